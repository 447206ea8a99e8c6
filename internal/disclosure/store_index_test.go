package disclosure

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A countingFS counts the openings of files of batches.
type countingFS struct {
	vfs.FS
	opened atomic.Int64
}

func (c *countingFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	if strings.Contains(name, "-routine-") && !strings.Contains(name, digestFolder) {
		c.opened.Add(1)
	}
	return c.FS.Open(name, flags)
}

func TestAStartReadsFewFilesAndRotInTheRestIsMended(t *testing.T) {
	inWorld(t, func(w *world) {
		w.node("n6").Note(lookup("ann", "dr-a"))
		filler := read("filler", 0, 0)
		filler.Keys = make([]pack.KeyHash, maxEventKeys)
		for range 3 * maxUnindexed {
			w.node("n6").Note(filler)
			w.rest()
		}
		before := w.node("n1").store
		w.node("n1").stop()
		counted := &countingFS{FS: w.node("n1").disk}
		after, id := &store{folder: before.folder}, w.node("n6").routine.id
		after.folder.FS = counted
		w.must(after.load())
		if a, b := after.series[id], before.series[id]; counted.opened.Load() > maxUnindexed || a.cost != b.cost || !reflect.DeepEqual(a.have, b.have) {
			t.Errorf("it read %d files of %d, and has %v of %v", counted.opened.Load(), len(b.files), a.have, b.have)
		}

		name := id.fileName("000000000001")
		data, err := before.folder.Read(name, 0, 0, disk.ToEnd)
		w.must(err)
		w.must(before.folder.Replace(name, []byte(strings.ReplaceAll(string(data), "dr-a", "dr-x"))))
		w.start("n1", w.node("n1").disk)
		w.want("n1", "n6 "+hole)
		w.node("n1").stop()
		w.start("n1", w.node("n1").disk)
		w.want("n1", "n6 ehr dr-a")
	})
}

func TestAFolderWhoseIndexIsStaleCanBeCopied(t *testing.T) {
	log, other, dir := ledger.Hash{1}, t.TempDir(), t.TempDir()
	if err := os.Mkdir(filepath.Join(other, Folder), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := disk.ReplaceItems(disk.Folder{FS: vfs.OS{}, Dir: other, Log: log}, indexFile, &indexed{name: "of a file that was dropped"}); err != nil {
		t.Fatal(err)
	}
	if err := Copy(other, dir, log); err != nil {
		t.Error(err)
	}
	if needed := Needed(log, []string{other}); len(needed) > 0 {
		t.Error("a folder with no records is needed")
	}
}
