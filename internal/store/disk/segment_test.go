package disk

import (
	"bytes"
	"errors"
	"testing"

	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func TestANewSegmentHasItsLabelAfterALossOfPower(t *testing.T) {
	files := vfs.NewMem()
	folder := Folder{FS: files, Dir: "data", Log: ledger.Hash{1}}
	segment, err := NewPool(folder, 0).New(LiveJournal)
	if err != nil {
		t.Fatal(err)
	}
	folder.FS = files.Crash(func() bool { return false })
	if label, err := folder.Read(segment.ID.File(), 0, 0, LabelBytes); !bytes.Equal(label, Label(folder.Log)) {
		t.Errorf("it begins with %q: %v", label, err)
	}
}

func TestBlanksAreUsedOnceAndMadeOnlyInANewFolder(t *testing.T) {
	const segmentBytes = 16 * vfs.Alignment
	folder := Folder{FS: vfs.NewMem(), Dir: "data"}
	pool := NewPool(folder, segmentBytes)
	if err := errors.Join(folder.FS.MkdirAll(folder.Path(SegmentsDir)), pool.MakeBlanks(2*segmentBytes)); err != nil {
		t.Fatal(err)
	}
	for number, want := range []int64{segmentBytes, segmentBytes, FirstOffset} {
		segment, err := pool.New(LiveJournal)
		if err != nil {
			t.Fatal(err)
		}
		if size, _ := segment.Size(); size != want {
			t.Errorf("segment %d has %d bytes", number, size)
		}
		if err := pool.MakeBlanks(2 * segmentBytes); err != nil {
			t.Fatal(err)
		}
	}
}

func TestATakenBlankIsWholeAndHasOneNameAfterALossOfPower(t *testing.T) {
	const segmentBytes = 16 * vfs.Alignment
	files := vfs.NewMem()
	folder := Folder{FS: files, Dir: "data"}
	pool := NewPool(folder, segmentBytes)
	id := SegmentID{Number: 1}
	if err := errors.Join(files.MkdirAll(folder.Path(SegmentsDir)), pool.MakeBlanks(segmentBytes)); err != nil {
		t.Fatal(err)
	}
	// The blank's first name may reach the disk at any time.
	if err := errors.Join(files.SyncDir(folder.Path(blanksDir)), pool.takeBlank(id)); err != nil {
		t.Fatal(err)
	}
	folder.FS = files.Crash(func() bool { return false })
	if sizes, err := folder.Segments(); sizes[id] != segmentBytes {
		t.Errorf("the segment has %d bytes: %v", sizes[id], err)
	}
	if blanks, err := folder.List(blanksDir); len(blanks) > 0 || err != nil {
		t.Errorf("it is still a blank: %v, %v", blanks, err)
	}
}
