package blockstore

import (
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The kinds of record in a segment. The numbers are part of the format.
const (
	kindHardState disk.Kind = 1 // the core's hard state
	kindReminder  disk.Kind = 2 // the same again, at the head of a segment; empty if it was lost
	kindCharter   disk.Kind = 3
	kindBlock     disk.Kind = 4 // a storedBlock
	kindCommit    disk.Kind = 5 // a ledger.Commit; in the fill journal its certificate may be empty
)

// A location is where a record is.
type location struct {
	Segment        disk.SegmentID
	Offset, Length uint64
	Whole, Weight  uint64 // if it is a block: WholeBytes, and its weight in a span
}

func (l location) end() uint64 { return l.Offset + l.Length }

func (l *location) Code(c *ledger.Codec) {
	l.Segment.Code(c)
	ledger.Uint64(c, &l.Offset)
	ledger.Uint64(c, &l.Length)
	ledger.Uint64(c, &l.Whole)
	ledger.Uint64(c, &l.Weight)
}

// A journal numbers its records, and remembers those that are not yet synced.
type journal struct {
	disk.Journal
	tally  disk.Tally
	synced uint64
	events []event // since the last sync
}

func (j *journal) addBlock(b *ledger.Block) {
	head := blockHead{b.Proposal, uint64(WholeBytes(b)), uint64(b.Weight())}
	j.add(event{kind: kindBlock, blockHead: head}, &storedBlock{head, b.Packs, b.Records})
}

func (j *journal) addCommit(span *ledger.Span) {
	commit := span.Commit(0)
	j.add(event{kind: kindCommit, commit: commit}, &commit)
}

func (j *journal) addCharter(c *ledger.Charter) {
	j.add(event{kind: kindCharter, charter: c}, c)
}

func (j *journal) addHardState(k disk.Kind, hardState []byte) {
	j.add(event{kind: k, hardState: hardState}, disk.Raw(hardState))
}

func (j *journal) add(e event, body ledger.Coder) {
	offset, length := j.Add(disk.Head{Before: j.tally, Synced: j.synced, Kind: e.kind}, body)
	j.tally = tallyAfter(j.tally, &e)
	e.at = location{j.Segment(), uint64(offset), uint64(length), e.whole, e.weight}
	e.after = j.tally
	j.events = append(j.events, e)
}

func tallyAfter(t disk.Tally, e *event) disk.Tally {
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

// sync makes durable, and returns, what was added since the last one. The
// events are good until the next add. After an error the journal stays failed.
func (j *journal) sync() ([]event, error) {
	events := j.events
	err := j.Sync()
	j.synced = j.tally.Records
	j.events = events[:0]
	now := uint64(time.Now().Unix())
	for i := range events {
		events[i].written = now
	}
	return events, err
}
