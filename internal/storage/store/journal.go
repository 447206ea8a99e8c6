package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"example.com/kestrel/internal/consensus/pack"
	"example.com/kestrel/internal/storage/store/vfs"
	"example.com/kestrel/ledger"
)

// A store has two journals, so that copying history never queues ahead of a vote.
type journalID uint8

const (
	liveJournal journalID = iota // the core's writes
	fillJournal                  // backfill and repair
	journals
)

var journalNames = [journals]string{"live", "fill"}

// A segmentID is all that is needed to find and read a segment.
type segmentID struct {
	Journal journalID
	Number  uint64
	Salt    salt
}

func (id segmentID) base() string {
	return fmt.Sprintf("%s-%012d-%x", journalNames[id.Journal], id.Number, id.Salt[:])
}

func (id segmentID) file() string { return segmentsDir + "/" + id.base() }

func parseSegmentName(base string) (segmentID, bool) {
	for j := range journals {
		id, s := segmentID{Journal: j}, []byte(nil)
		if _, err := fmt.Sscanf(base, journalNames[j]+"-%d-%x", &id.Number, &s); err == nil {
			copy(id.Salt[:], s)
			return id, id.base() == base
		}
	}
	return segmentID{}, false
}

func (id *segmentID) Code(c *ledger.Codec) {
	ledger.Byte(c, &id.Journal)
	if id.Journal >= journals {
		c.Reject("unknown journal")
	}
	ledger.Uint64(c, &id.Number)
	c.Fixed(id.Salt[:])
}

// A location is where a record is.
type location struct {
	Segment        segmentID
	Offset, Length uint64
	Unpacked       uint64 // if it is a block: its size in memory, which is what bounds a read
}

func (l location) end() uint64 { return l.Offset + l.Length }

func (l *location) Code(c *ledger.Codec) {
	l.Segment.Code(c)
	ledger.Uint64(c, &l.Offset)
	ledger.Uint64(c, &l.Length)
	ledger.Uint64(c, &l.Unpacked)
}

// A segmentFile is a segment that is ready to be written.
type segmentFile struct {
	vfs.File
	id segmentID
}

// firstOffset is where a segment's records begin, after its label.
const firstOffset = vfs.Alignment

// newSegment makes a segment, from a file that retention has freed if there is
// one: overwriting spares the file system a change of size at every sync.
func (s *Store) newSegment(j journalID, number uint64) (*segmentFile, error) {
	id := segmentID{Journal: j, Number: number}
	rand.Read(id.Salt[:])
	select {
	case old := <-s.free:
		err := s.folder.fs.Rename(s.folder.path(old.file()), s.folder.path(id.file()))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	default:
	}
	file, err := s.folder.fs.Open(s.folder.path(id.file()), vfs.Write|vfs.Direct)
	if err != nil {
		return nil, err
	}
	first := vfs.Aligned(firstOffset)
	copy(first, label(s.folder.log))
	if _, err = file.WriteAt(first, 0); err == nil {
		err = errors.Join(file.Sync(), s.folder.fs.SyncDir(s.folder.path(segmentsDir)))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segmentFile{file, id}, nil
}

// flushBytes is how much a journal gathers before it writes, with or without a sync.
const flushBytes = 4 << 20

// A journal appends records to segments. Every write begins on a new sector,
// so a torn one cannot harm what was synced before it.
type journal struct {
	file   *segmentFile
	offset int    // of buf in the file
	buf    []byte // aligned
	tally  tally
	synced uint64
	events []event // since the last sync
	err    error
}

// roll moves on to the next segment. All that was added must have been synced.
func (j *journal) roll(next *segmentFile) {
	j.close()
	j.file, j.offset = next, firstOffset
}

// shrink lets go of buffers that may have grown large. All that was added must have been synced.
func (j *journal) shrink() { j.buf, j.events = nil, nil }

func (j *journal) close() {
	if j.file != nil {
		j.err = errors.Join(j.err, j.file.Close())
		j.file = nil
	}
}

func (j *journal) addBlock(b *ledger.Block, packs []pack.Pack) {
	packed := packBlock(b, packs)
	j.add(event{kind: kindBlock, blockHead: packed.blockHead}, packed, ledger.Size(packed))
}

func (j *journal) addCommit(span *ledger.Span) {
	commit := span.Commit(0)
	j.add(event{kind: kindCommit, commit: commit}, &commit, ledger.Size(&commit))
}

func (j *journal) addCharter(c *ledger.Charter) {
	j.add(event{kind: kindCharter, charter: c}, c, ledger.Size(c))
}

func (j *journal) addHardState(k kind, hardState []byte) {
	j.add(event{kind: k, hardState: hardState}, raw(hardState), len(hardState))
}

// add encodes a body of the given size straight into the buffer. A failure is kept for sync.
func (j *journal) add(e event, body ledger.Coder, size int) {
	start := len(j.buf)
	if need := vfs.AlignUp(start + headBytes + size + checksumBytes); need > cap(j.buf) {
		j.buf = append(vfs.Contiguous(2 * need)[:0], j.buf...)
	}
	j.buf = appendRecord(j.buf, head{Salt: j.file.id.Salt, Before: j.tally, Synced: j.synced, Kind: e.kind}, body)
	j.tally = j.tally.after(&e)
	e.at, e.after = location{j.file.id, uint64(j.offset + start), uint64(len(j.buf) - start), e.unpacked}, j.tally
	j.events = append(j.events, e)
	if len(j.buf) >= flushBytes {
		j.flush()
	}
}

func (t tally) after(e *event) tally {
	t.Records++
	switch e.kind {
	case kindHardState:
		t.HardStates++
	case kindBlock:
		t.Blocks++
		t.Highest = max(t.Highest, e.proposal.Height)
	}
	return t
}

func (j *journal) flush() {
	padded := j.buf[:vfs.AlignUp(len(j.buf))]
	clear(padded[len(j.buf):])
	if j.err == nil && len(padded) > 0 {
		_, j.err = j.file.WriteAt(padded, int64(j.offset))
	}
	j.offset, j.buf = j.offset+len(padded), j.buf[:0]
}

// sync makes durable, and returns, what was added since the last one. The
// events are good until the next add. After an error the journal stays failed.
func (j *journal) sync() ([]event, error) {
	events := j.events
	j.flush()
	if j.err == nil && len(events) > 0 {
		j.err = j.file.Sync()
	}
	j.synced, j.events = j.tally.Records, events[:0]
	now := uint64(time.Now().Unix())
	for i := range events {
		events[i].written = now
	}
	return events, j.err
}
