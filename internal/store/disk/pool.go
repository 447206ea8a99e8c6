package disk

import (
	"crypto/rand"
	"errors"
	"io/fs"

	"example.com/kestrel/internal/store/disk/vfs"
)

const (
	// MinSegmentBytes is the size of segment on the smallest disks.
	MinSegmentBytes = 256 << 10

	maxSegmentBytes      = 64 << 20
	segmentsPerRetention = 16

	// MaxFreeSegments is how many dropped files a pool keeps for reuse.
	MaxFreeSegments = 4

	// maxReadsAtOnce keeps readers of old data from crowding out the live writes.
	maxReadsAtOnce = 2
)

// SegmentBytesFor returns the size of segment that suits a node which keeps
// retainBytes of entries, or all of them if that is 0.
func SegmentBytesFor(retainBytes int64) int {
	if retainBytes == 0 {
		return maxSegmentBytes
	}
	return int(min(max(retainBytes/segmentsPerRetention, MinSegmentBytes), maxSegmentBytes))
}

// A Pool makes a folder's segments, from files that retention has freed or from blanks, if there are any:
// overwriting spares the file system a change of size at every sync.
type Pool struct {
	SegmentBytes int // the size past which a journal moves on to a new file

	folder  Folder
	numbers [Journals]uint64  // the last that each journal has given a segment; one goroutine at a time makes a journal's segments
	spare   chan *SegmentFile // the live journal's next segment
	free    chan SegmentID
	reading chan struct{} // one token for each Read
}

// NewPool takes 0 for the largest segments.
func NewPool(f Folder, segmentBytes int) *Pool {
	if segmentBytes == 0 {
		segmentBytes = maxSegmentBytes
	}
	return &Pool{
		SegmentBytes: segmentBytes,
		folder:       f,
		spare:        make(chan *SegmentFile),
		free:         make(chan SegmentID, MaxFreeSegments),
		reading:      make(chan struct{}, maxReadsAtOnce),
	}
}

// NumberAfter has a journal's new segments numbered above one that it has had. It is for a start, before any is made.
func (p *Pool) NumberAfter(j JournalID, number uint64) { p.numbers[j] = max(p.numbers[j], number) }

// New makes a journal's next segment, whose name is durable.
func (p *Pool) New(j JournalID) (*SegmentFile, error) {
	p.numbers[j]++
	f := p.folder
	id := SegmentID{Journal: j, Number: p.numbers[j]}
	rand.Read(id.Salt[:])
	select {
	case old := <-p.free:
		err := f.FS.Rename(f.Path(old.File()), f.Path(id.File()))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	default:
		if err := p.takeBlank(id); err != nil {
			return nil, err
		}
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

// PrepareSpares keeps the live journal's next segment ready, until closing is closed or one cannot be made.
func (p *Pool) PrepareSpares(closing <-chan struct{}) error {
	defer close(p.spare)
	for {
		next, err := p.New(LiveJournal)
		if err != nil {
			return err
		}
		select {
		case p.spare <- next:
		case <-closing:
			_ = next.Close() // nothing was written to it
			return nil
		}
	}
}

// MaxOverrun is how many times its size a segment may grow before writes wait for
// the next. Retention drops only whole segments, so this keeps the disk within twice its retention.
const MaxOverrun = 13

// RollIfDue moves a journal on to its next segment, if it has none or the present one is full, and reports whether it did.
// All that was added must have been synced. For the live journal, PrepareSpares must have been started.
func (p *Pool) RollIfDue(j *Journal, id JournalID) (bool, error) {
	next, err := p.nextIfDue(j, id)
	if next == nil {
		return false, err
	}
	j.Roll(next)
	return true, nil
}

// nextIfDue lets a live segment run over its size, up to a point, so that a vote does not wait for the next.
// Once the store has failed or is closing there are no more spares, and a receive gives nil.
func (p *Pool) nextIfDue(j *Journal, id JournalID) (*SegmentFile, error) {
	switch {
	case j.file != nil && j.Offset() < p.SegmentBytes:
		return nil, nil
	case id == FillJournal:
		return p.New(id)
	case j.file == nil:
		if next := <-p.spare; next != nil {
			return next, nil
		}
		return p.New(id)
	case j.Offset() >= MaxOverrun*p.SegmentBytes:
		return <-p.spare, nil
	}
	select {
	case next := <-p.spare:
		return next, nil
	default:
		return nil, nil
	}
}

// Read returns as much of a part of a segment as is there. It reads past the page cache,
// so that old data evicts nothing, and a scrub sees the disk itself.
func (p *Pool) Read(id SegmentID, offset, length int) ([]byte, error) {
	p.reading <- struct{}{}
	defer func() { <-p.reading }()
	return p.folder.Read(id.File(), vfs.Direct, offset, length)
}

// Release keeps a dropped segment's file for reuse, or deletes it. One that ran
// well over its size is deleted, for a reused file never shrinks. So is one that
// a recovery has shared with a folder that it set aside.
func (p *Pool) Release(id SegmentID, bytes uint64) error {
	if int(bytes) <= p.SegmentBytes+p.SegmentBytes/8 && !vfs.Shared(p.folder.Path(id.File())) {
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
	if int(largestBytes) > MaxFreeSegments*p.SegmentBytes {
		return p.removeFree()
	}
	return nil
}

// FreeSpares deletes the files that are kept for reuse, and the blanks.
func (p *Pool) FreeSpares() error {
	blanks, err := p.folder.List(blanksDir)
	for name := range blanks {
		err = errors.Join(err, p.folder.Remove(blanksDir+"/"+name))
	}
	return errors.Join(err, p.removeFree())
}

func (p *Pool) removeFree() error {
	for {
		select {
		case id := <-p.free:
			if err := p.folder.Remove(id.File()); err != nil {
				return err
			}
		default:
			return nil
		}
	}
}
