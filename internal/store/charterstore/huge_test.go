package charterstore

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// An auditor opens the folders of nodes that it does not trust, and a sparse file of any size costs a liar nothing.
func TestAHugeFileIsRefusedAndNotReadIntoMemory(t *testing.T) {
	for _, name := range []string{BundleFile, IndexFile} {
		path := filepath.Join(t.TempDir(), name)
		check(t, os.WriteFile(path, nil, 0o600))
		check(t, os.Truncate(path, 2<<30+1))
		if _, err := Open(vfs.OS{}, filepath.Dir(path), ledger.Hash{}); err == nil {
			t.Errorf("all of %s was read", name)
		}
	}
}
