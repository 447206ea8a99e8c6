package container

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheLeastLimitOnMemoryIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		groups string
		files  map[string]string
		want   int64
	}{
		"no groups": {"", nil, math.MaxInt64},
		"no limit":  {"0::/\n", map[string]string{"memory.max": "max\n"}, math.MaxInt64},
		"a pod":     {"0::/\n", map[string]string{"memory.max": "3000\n", "memory.high": "max\n"}, 3000},
		"a slice":   {"0::/a.slice/kestrel\n", map[string]string{"a.slice/kestrel/memory.max": "3000\n", "a.slice/memory.high": "2000\n"}, 2000},
		"version 1": {"5:cpu:/other\n4:memory:/docker/1f\n", map[string]string{"memory/memory.limit_in_bytes": "1000\n", "other/memory.max": "1\n"}, 1000},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.groups)}}
		for file, text := range c.files {
			root["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := memoryIn(root); got != c.want {
			t.Errorf("%s: got %d", name, got)
		}
	}
}
