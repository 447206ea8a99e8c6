package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A replay reads one journal from its cursor on. It writes nothing.
//
// Records are numbered, so damage shows as a gap. The gap is rot if a later
// record says that it had been synced. Otherwise it is a torn tail, and what
// follows it is left out too, so that the state is that of a prefix of the writes.
type replay struct {
	store   *Store
	journal disk.JournalID
	waiting []replayed // whole records behind a gap that is not yet known to be rot
	synced  uint64     // the most that any record has claimed

	// doubt is the greatest height that a block lost to rot can have had.
	doubt ledger.Height

	// A start goes on past sectors that it cannot read only if they held nothing but hard states that have been replaced.
	unreadable error
	lostMore   bool
}

type replayed struct {
	event
	before disk.Tally
}

func (r *replay) tally() *disk.Tally { return &r.store.Cursors[r.journal].Tally }

func (r *replay) run(segments []disk.SegmentID) error {
	from := r.store.Cursors[r.journal]
	for _, id := range segments {
		var err error
		switch {
		case id == from.Segment:
			err = r.readSegment(id, int(from.Offset))
		case id.Journal == r.journal && id.Number > from.Segment.Number:
			err = r.readSegment(id, disk.FirstOffset)
		}
		if err != nil {
			return err
		}
	}
	if r.unreadable != nil && (r.lostMore || len(r.waiting) > 0 || r.store.HardState == nil) {
		return r.unreadable
	}
	if len(r.waiting) > 0 && r.synced > r.tally().Records {
		r.lose(r.waiting[0].before) // rot that runs on into the torn tail
	}
	return nil
}

func (r *replay) readSegment(id disk.SegmentID, offset int) error {
	f := r.store.folder
	records, err := f.ScanSegment(id, offset)
	unreadable, isUnreadable := errors.AsType[*disk.UnreadableError](err)
	if isUnreadable {
		r.unreadable = unreadable
	} else if err != nil {
		return err
	}
	last := 0 // where the last record begins
	now := uint64(time.Now().Unix())
	for at, record := range records {
		e, err := decodeEvent(&record)
		if err != nil {
			return fmt.Errorf("%s at offset %d: %w", f.Path(id.File()), at, err)
		}
		e.at = location{id, uint64(at), uint64(record.Size()), e.whole, e.weight}
		e.written = now
		e.after = tallyAfter(record.Before, &e)
		r.take(replayed{e, record.Before}, record.Synced)
		last = at
	}
	if isUnreadable && last < unreadable.End { // it would pass for a torn tail
		return unreadable
	}
	return nil
}

func (r *replay) take(next replayed, synced uint64) {
	// An incarnation that began after a torn tail numbers its records from where that began.
	if n := len(r.waiting); n > 0 && next.before.Records <= r.waiting[n-1].before.Records {
		r.waiting = nil
	}
	r.synced = max(r.synced, synced)
	r.waiting = append(r.waiting, next)
	for ; len(r.waiting) > 0; r.waiting = r.waiting[1:] {
		first := &r.waiting[0]
		if first.before.Records > r.tally().Records {
			if first.before.Records > r.synced {
				return
			}
			r.lose(first.before)
		}
		r.store.apply(&first.event)
	}
}

// lose notes that the records from the cursor up to the given tally were synced and are gone.
func (r *replay) lose(until disk.Tally) {
	t := r.tally()
	r.store.logger.Warn("synced records are missing from the disk",
		"journal", r.journal.String(), "first", t.Records, "count", until.Records-t.Records)
	if until.Records-t.Records > until.HardStates-t.HardStates {
		r.lostMore = true
	}
	if until.HardStates > t.HardStates {
		r.store.HardState = nil
	}
	if until.Blocks > t.Blocks {
		r.doubt = max(r.doubt, until.Highest)
	}
}

var proposalBytes = ledger.Size(&ledger.Proposal{})

// decodeEvent copies what it keeps, so that the segment's bytes can be let go.
func decodeEvent(r *disk.Record) (e event, err error) {
	e.kind = r.Kind
	switch r.Kind {
	case kindHardState, kindReminder:
		e.hardState = append([]byte(nil), r.Body...)
	case kindCharter:
		e.charter = new(ledger.Charter)
		err = ledger.Unmarshal(slices.Clone(r.Body), e.charter)
	case kindBlock:
		err = ledger.Unmarshal(r.Body[:min(blockHeadBytes, len(r.Body))], &e.blockHead)
	case kindCommit:
		if err = ledger.Unmarshal(r.Body, &e.commit); err == nil && len(e.commit.Proposals) == 0 {
			err = fmt.Errorf("%w: a commit with no block", ledger.ErrMalformed)
		}
	default:
		err = fmt.Errorf("%w: a record of unknown kind %d", ErrForeign, r.Kind)
	}
	return e, err
}

// A survey is what loading a folder found, besides the store's contents.
type survey struct {
	segments []disk.SegmentID // every file, in order
	before   [disk.Journals]cursor
	doubt    ledger.Height
	rebuilt  bool // the catalog was missing or damaged
}

func inOrder(sizes map[disk.SegmentID]int64) []disk.SegmentID {
	return slices.SortedFunc(maps.Keys(sizes), func(a, b disk.SegmentID) int { return cmp.Compare(a.Number, b.Number) })
}

// load finds the store's contents without changing any file.
func (s *Store) load() (*survey, error) {
	saved, err := disk.ReadItem[catalog](s.folder, catalogFile)
	if err != nil {
		return nil, err
	} else if saved != nil {
		s.catalog = *saved
	}
	if s.charterStore, err = charterstore.Open(s.folder.FS, s.folder.Path(evidenceDir), s.folder.Log); err != nil {
		return nil, err
	}
	sizes, err := s.folder.Segments()
	if err != nil {
		return nil, err
	}
	found := &survey{before: s.Cursors, rebuilt: saved == nil}
	found.segments = inOrder(sizes)
	if live := s.Cursors[disk.LiveJournal]; sizes[live.Segment] < int64(live.Offset) {
		// The journal once went further than this, and nothing says what it held.
		s.logger.Warn("a segment is missing or cut short", "file", live.Segment.File())
		s.HardState = nil
	}
	for j := range disk.Journals {
		r := replay{store: s, journal: j}
		if err := r.run(found.segments); err != nil {
			return nil, err
		}
		if j == disk.LiveJournal {
			found.doubt = r.doubt
		}
	}
	return found, nil
}
