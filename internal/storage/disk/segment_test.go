package disk

import (
	"bytes"
	"testing"

	"example.com/kestrel/internal/storage/disk/vfs"
	"example.com/kestrel/ledger"
)

func TestANewSegmentHasItsLabelAfterALossOfPower(t *testing.T) {
	files := vfs.NewMem()
	folder := Folder{FS: files, Dir: "data", Log: ledger.Hash{1}}
	segment, err := NewPool(folder, 0).New(LiveJournal, 1)
	if err != nil {
		t.Fatal(err)
	}
	folder.FS = files.Crash(func() bool { return false })
	if label, err := folder.Read(segment.ID.File(), 0, 0, LabelBytes); !bytes.Equal(label, Label(folder.Log)) {
		t.Errorf("it begins with %q: %v", label, err)
	}
}
