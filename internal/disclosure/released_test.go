package disclosure

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
)

// The files are n6's, after two lookups, a read and an orderly stop.
func TestTheRecordsThatTheReleaseWroteAreListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, log: ledgertest.New(1, 3, 3)}
		folder := disk.Folder{FS: vfs.NewMem(), Dir: filepath.Join("data", Folder)}
		w.must(folder.FS.MkdirAll(folder.Dir))
		names, err := filepath.Glob("testdata/0a5b7b2/*")
		w.must(err)
		for _, name := range names {
			data, err := os.ReadFile(name)
			w.must(err)
			w.must(folder.Replace(filepath.Base(name), data))
		}
		w.seat("n1", "n2", "n3")
		for _, name := range []string{"n1", "n2", "n3", "n4", "n5"} {
			w.start(name, vfs.NewMem())
		}
		w.start("n6", folder.FS.(*vfs.Mem))
		w.node("n6").Note(lookup("ann", "dr-c"))
		w.want("n1", "n6 ehr dr-a", "n6 ehr dr-b", "n6 feed", "n6 ehr dr-c")
	})
}
