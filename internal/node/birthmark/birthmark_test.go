//go:build unix

package birthmark

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func none(string) string { return "" }

// written stands for a file system that gives the time of writing as the time of change.
func written(path string) string {
	info, err := os.Stat(path)
	if err != nil {
		return ""
	}
	return format(info.ModTime().Unix(), int64(info.ModTime().Nanosecond()))
}

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// awaitTick returns once the file system's clock, which is coarse, has moved.
func awaitTick(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tick")
	check(t, os.WriteFile(path, nil, 0o600))
	for first := changed(path); changed(path) == first; {
		check(t, os.Chmod(path, 0o600))
	}
}

func TestACopyIsNeverTakenForTheOriginal(t *testing.T) {
	for kind, c := range map[string]struct {
		clock
		original Verdict
	}{
		"this one":           {system, Original},
		"no time of birth":   {clock{none, changed}, Original},
		"no time of change":  {clock{none, none}, Copy},
		"a time that is set": {clock{none, written}, Copy},
	} {
		t.Run(kind, func(t *testing.T) {
			dir, backup := t.TempDir(), t.TempDir()
			path := filepath.Join(dir, name)
			want := func(what, path string, want Verdict) {
				if t.Helper(); c.judge(path) != want {
					t.Errorf("%s is judged %d, want %d", what, c.judge(path), want)
				}
			}
			check(t, c.mark(path))
			awaitTick(t)
			check(t, exec.CommandContext(t.Context(), "cp", "-a", dir+"/.", backup).Run())
			want("the original", path, c.original)
			want("its copy", filepath.Join(backup, name), Copy)

			check(t, c.mark(path))
			want("the next", path, c.original)
			if files, _ := os.ReadDir(dir); len(files) > 2 {
				t.Errorf("old files are left: %v", files)
			}
			check(t, exec.CommandContext(t.Context(), "cp", "-a", backup+"/.", dir).Run())
			want("a copy that is written over the next", path, Copy)
		})
	}
}

// A power cut can leave a file that was not synced with its size, and without its bytes.
func TestOnlyAnotherTimeShowsACopy(t *testing.T) {
	path := filepath.Join(t.TempDir(), name)
	for text, want := range map[string]Verdict{
		"1700000000.000000001\n": Copy, ".stamp1 1700000000.000000001\n": Copy, string(make([]byte, 21)): Unknown, "17000": Unknown, "": Unknown,
	} {
		check(t, os.WriteFile(path, []byte(text), 0o600))
		for _, c := range []clock{system, {none, changed}} {
			if got := c.judge(path); got != want {
				t.Errorf("%q is judged %d, want %d", text, got, want)
			}
		}
	}
}
