package container

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"strconv"
	"strings"
)

// Memory returns the least limit on memory of the process's control group and of those above it, or math.MaxInt64 if there is none.
func Memory() int64 { return memoryIn(os.DirFS("/")) }

func memoryIn(root fs.FS) int64 {
	least := int64(math.MaxInt64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // only Linux has any
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		mount, files := "sys/fs/cgroup", []string{"memory.max", "memory.high"}
		if strings.Contains(controllers, "memory") { // version 1
			mount, files = "sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}
		} else if controllers != "" {
			continue
		}
		// A container may have only its own group mounted, at the top, whatever that group's name is.
		for group, more := path.Join("/", group), true; more; group = path.Dir(group) {
			for _, file := range files {
				text, _ := fs.ReadFile(root, path.Join(mount, group, file))
				if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
					least = min(least, limit)
				}
			}
			more = group != "/"
		}
	}
	return least
}

// LimitsProcessors reports whether the process may use less processor time than so many cores give, and than the machine has.
// It reads what Go has concluded from the control group, so call it before GOMAXPROCS is set.
func LimitsProcessors(cores int) bool { return runtime.GOMAXPROCS(0) < min(cores, runtime.NumCPU()) }
