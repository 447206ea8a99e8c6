//go:build unix

package birthmark

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// refuseSyncs puts a pipe behind this process's descriptor of a file. It takes writes, and cannot be synced.
func refuseSyncs(t *testing.T, path string) {
	reader, writer, err := os.Pipe()
	check(t, err)
	defer writer.Close()
	t.Cleanup(func() { reader.Close() })
	var file, open unix.Stat_t
	check(t, unix.Stat(path, &file))
	for fd := range 1024 {
		if unix.Fstat(fd, &open) == nil && open.Dev == file.Dev && open.Ino == file.Ino {
			check(t, unix.Dup2(int(writer.Fd()), fd))
			return
		}
	}
	t.Fatal("the file is not open")
}

// A power cut can keep a new name and lose the bytes that were not synced. So the old birthmark must stay until the new one is.
func TestABirthmarkIsReplacedOnlyByOneThatIsSynced(t *testing.T) {
	for kind, c := range map[string]clock{"this one": system, "no time of birth": {none, changed}} {
		t.Run(kind, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), name)
			check(t, c.mark(path))
			failing := clock{func(next string) string { refuseSyncs(t, next); return c.born(next) }, c.changed}
			if failing.mark(path) == nil {
				t.Error("a birthmark was made, and not synced")
			}
			if got := c.judge(path); got != Original {
				t.Errorf("the one that is left is judged %d", got)
			}
		})
	}
}
