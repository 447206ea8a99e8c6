//go:build unix

package index

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheIndexIsClosedToOtherUsers(t *testing.T) {
	fresh, open := t.TempDir()+"/keys", t.TempDir()
	if err := os.Chmod(open, 0o755); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{fresh, open} {
		closed := must(openTable(vfs.Default, dir)).db.Close()
		if info, err := os.Stat(dir); errors.Join(closed, err) != nil || info.Mode().Perm() != 0o700 {
			t.Errorf("the folder is %v: %v, %v", info, closed, err)
		}
	}
}
