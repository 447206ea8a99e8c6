// Package disk is what a node's two stores, of blocks and of packs, share: labelled
// files of checksummed records, and journals that append records to reusable segment
// files with direct I/O. docs/storage.md gives the formats.
package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"example.com/kestrel/internal/storage/disk/vfs"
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
		id, s := SegmentID{Journal: j}, []byte(nil)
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

const (
	minSegmentBytes      = 256 << 10
	maxSegmentBytes      = 64 << 20
	segmentsPerRetention = 16

	// MaxFreeSegments is how many dropped files a pool keeps for reuse.
	MaxFreeSegments = 4
)

// SegmentBytesFor returns the size of segment that suits a node which keeps
// retainBytes of entries, or all of them if that is 0.
func SegmentBytesFor(retainBytes int64) int {
	if retainBytes == 0 {
		return maxSegmentBytes
	}
	return int(min(max(retainBytes/segmentsPerRetention, minSegmentBytes), maxSegmentBytes))
}

// A Pool makes a folder's segments, from files that retention has freed if there are any:
// overwriting spares the file system a change of size at every sync.
type Pool struct {
	SegmentBytes int // the size past which a journal moves on to a new file

	folder Folder
	free   chan SegmentID
}

// NewPool takes 0 for the largest segments.
func NewPool(f Folder, segmentBytes int) *Pool {
	if segmentBytes == 0 {
		segmentBytes = maxSegmentBytes
	}
	return &Pool{segmentBytes, f, make(chan SegmentID, MaxFreeSegments)}
}

// New makes a segment whose name is durable.
func (p *Pool) New(j JournalID, number uint64) (*SegmentFile, error) {
	f, id := p.folder, SegmentID{Journal: j, Number: number}
	rand.Read(id.Salt[:])
	select {
	case old := <-p.free:
		err := f.FS.Rename(f.Path(old.File()), f.Path(id.File()))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	default:
	}
	file, err := f.FS.Open(f.Path(id.File()), vfs.Write|vfs.Direct)
	if err != nil {
		return nil, err
	}
	first := vfs.Aligned(FirstOffset)
	copy(first, Label(f.Log))
	if _, err = file.WriteAt(first, 0); err == nil {
		err = errors.Join(file.Sync(), f.FS.SyncDir(f.Path(SegmentsDir)))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &SegmentFile{file, id}, nil
}

// PrepareSpares keeps the live journal's next segment ready in spares, until closing is closed.
func (p *Pool) PrepareSpares(number uint64, spares chan<- *SegmentFile, closing <-chan struct{}) error {
	for ; ; number++ {
		next, err := p.New(LiveJournal, number)
		if err != nil {
			return err
		}
		select {
		case spares <- next:
		case <-closing:
			_ = next.Close() // nothing was written to it
			return nil
		}
	}
}

// MaxOverrun is how many times its size a segment may grow before writes wait for
// the next. Retention drops only whole segments, so this keeps the disk within twice its retention.
const MaxOverrun = 13

// NextIfDue returns the spare that a journal should move on to, or nil. It lets a segment
// run over its size, up to a point, rather than wait for the next.
func (p *Pool) NextIfDue(j *Journal, spares <-chan *SegmentFile) *SegmentFile {
	switch {
	case j.Offset() >= MaxOverrun*p.SegmentBytes:
		return <-spares // nil once the store has failed or is closing
	case j.Offset() >= p.SegmentBytes:
		select {
		case next := <-spares:
			return next
		default:
		}
	}
	return nil
}

// Release keeps a dropped segment's file for reuse, or deletes it. One that ran
// well over its size is deleted, for a reused file never shrinks.
func (p *Pool) Release(id SegmentID, bytes uint64) error {
	if int(bytes) <= p.SegmentBytes+p.SegmentBytes/8 {
		select {
		case p.free <- id:
			return nil
		default:
		}
	}
	return p.folder.Remove(id.File())
}

// MakeUpFor deletes the files that are kept for reuse, if a segment of the given size takes their room.
func (p *Pool) MakeUpFor(largestBytes uint64) error {
	for int(largestBytes) > MaxFreeSegments*p.SegmentBytes {
		select {
		case id := <-p.free:
			if err := p.folder.Remove(id.File()); err != nil {
				return err
			}
		default:
			return nil
		}
	}
	return nil
}

// An Extent is what retention needs to know of a segment.
type Extent struct {
	High    ledger.Height // of its newest block or pack
	Bytes   uint64
	Written uint64 // when it was last written, by this node's clock, in Unix seconds
}
