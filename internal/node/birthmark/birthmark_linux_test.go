package birthmark

import (
	"os"
	"path/filepath"
	"testing"
)

// A power cut can leave a file that was not synced with its size, and without its bytes.
func TestOnlyAnotherTimeOfBirthShowsACopy(t *testing.T) {
	path := filepath.Join(t.TempDir(), name)
	if err := Make(path); err != nil {
		t.Fatal(err)
	}
	original, copied := Original, Copy
	if born(path) == "" { // this file system keeps no such time
		original, copied = Unknown, Unknown
	}
	if got := Judge(path); got != original {
		t.Errorf("a new birthmark is judged %d, want %d", got, original)
	}
	for text, want := range map[string]Verdict{"1700000000.000000001\n": copied, string(make([]byte, 21)): Unknown, "17000": Unknown, "": Unknown} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := Judge(path); got != want {
			t.Errorf("%q is judged %d, want %d", text, got, want)
		}
	}
}
