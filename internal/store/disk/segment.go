package disk

import (
	"fmt"
	"iter"

	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// SegmentsDir is where a folder keeps its segments.
const SegmentsDir = "segments"

// A JournalID names one of a store's journals.
type JournalID uint8

// A store has two journals, so that copying history never queues ahead of a vote.
const (
	LiveJournal JournalID = iota // what a vote may wait for
	FillJournal                  // backfill and repair
	Journals
)

func (j JournalID) String() string { return [Journals]string{"live", "fill"}[j] }

// A SegmentID is all that is needed to find and read a segment.
type SegmentID struct {
	Journal JournalID
	Number  uint64
	Salt    Salt
}

// Base is the segment's name within SegmentsDir.
func (id SegmentID) Base() string {
	return fmt.Sprintf("%s-%012d-%x", id.Journal, id.Number, id.Salt[:])
}

// File is the segment's name within its folder.
func (id SegmentID) File() string { return SegmentsDir + "/" + id.Base() }

// ParseSegmentName is the inverse of Base.
func ParseSegmentName(base string) (SegmentID, bool) {
	for j := range Journals {
		id := SegmentID{Journal: j}
		s := []byte(nil)
		if _, err := fmt.Sscanf(base, j.String()+"-%d-%x", &id.Number, &s); err == nil {
			copy(id.Salt[:], s)
			return id, id.Base() == base
		}
	}
	return SegmentID{}, false
}

func (id *SegmentID) Code(c *ledger.Codec) {
	ledger.Byte(c, &id.Journal)
	if id.Journal >= Journals {
		c.Reject("unknown journal")
	}
	ledger.Uint64(c, &id.Number)
	c.Fixed(id.Salt[:])
}

// A SegmentFile is a segment that is ready to be written.
type SegmentFile struct {
	vfs.File
	ID SegmentID
}

// FirstOffset is where a segment's records begin, after its label.
const FirstOffset = vfs.Alignment

// Segments returns the size of each segment's file.
func (f Folder) Segments() (map[SegmentID]int64, error) {
	files, err := f.List(SegmentsDir)
	if err != nil {
		return nil, err
	}
	sizes := make(map[SegmentID]int64, len(files))
	for base, size := range files {
		if id, ok := ParseSegmentName(base); ok {
			sizes[id] = size
		}
	}
	return sizes, nil
}

// ScanSegment yields each whole record from an offset on, with its offset in the segment.
// It passes over rot and a torn tail, which cost only the records that they touch. A missing segment has no records.
// With an [UnreadableError] it still yields the records that it could read.
func (f Folder) ScanSegment(id SegmentID, from int) (iter.Seq2[int, Record], error) {
	label, err := f.Read(id.File(), vfs.Direct, 0, LabelBytes)
	if UnlessUnreadable(err) != nil { // the records speak for themselves
		return nil, err
	}
	if err := CheckLabel(f.Path(id.File()), label, f.Log); err != nil {
		return nil, err
	}
	data, err := f.Read(id.File(), vfs.Direct, from, ToEnd)
	if UnlessUnreadable(err) != nil {
		return nil, err
	}
	return func(yield func(int, Record) bool) {
		for at, record := range Records(data, id.Salt) {
			if !yield(from+at, record) {
				return
			}
		}
	}, err
}

// SyncScanned syncs a segment whose records a start has scanned and is about to claim.
// A process that was killed may have left its last writes in the page cache only.
func (f Folder) SyncScanned(id SegmentID) error {
	return f.Update(id.File(), func(vfs.File, int64) error { return nil })
}

// An Extent is what retention needs to know of a segment.
type Extent struct {
	High    ledger.Height // of its newest block or pack
	Bytes   uint64
	Written uint64 // when it was last written, by this node's clock, in Unix seconds
}
