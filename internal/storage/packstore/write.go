package packstore

import (
	"time"

	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/ledger"
)

const (
	// Puts that nobody waits for ride on the next sync, or get their own after lingerTime or lingerBytes.
	lingerTime  = 500 * time.Millisecond
	lingerBytes = 1 << 20

	// History is synced in steps this small, which is all that can be ahead of a live write in the disk's queue.
	fillStepBytes = 1 << 20
	// Before each step history stands aside, for a bounded time, while this much of the live journal is waiting.
	busyBytes      = 4 << 20
	standAsideStep = 2 * time.Millisecond
	maxStandAside  = 50 * time.Millisecond
)

// kindBody is the one kind of record in a segment. The number is part of the format.
const kindBody disk.Kind = 7

// A stored body is the content of a record. The block that lists the pack has the header and the summary.
type stored struct {
	id   ledger.Hash
	last ledger.Height
	body []byte
}

func (r *stored) Code(c *ledger.Codec) {
	r.id.Code(c)
	ledger.Uint64(c, &r.last)
	c.Bytes(&r.body)
}

// A put is a body on its way to the disk.
type put struct {
	stored
	writer *writer
	synced []func()
	at     place // zero if the disk had it already
}

// Put queues a pack's body, which the caller has checked and must not change. It never blocks,
// and writes nothing if the body is here already. If synced is not nil it is called once the
// body is durable, from one of the store's goroutines. It must not wait for the store.
//
// A pack that no new block can list goes to a journal of its own, where it delays no vote.
func (s *Store) Put(p *ledger.Pack, synced func()) {
	if p.Body == nil {
		panic("packstore: put of a pack without its body")
	}
	id := p.ID()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return
	}
	queued := s.pending[id]
	if queued == nil {
		w := s.writers[disk.FillJournal]
		if p.Last >= s.top {
			w = s.writers[disk.LiveJournal]
			s.recent.add(id, p.Body)
		}
		queued = &put{stored: stored{id, p.Last, p.Body}, writer: w}
		s.pending[id], w.queue = queued, append(w.queue, queued)
		s.backlog[w.id].Add(int64(len(p.Body)))
	}
	if synced != nil {
		queued.synced = append(queued.synced, synced)
	}
	if w := queued.writer; synced != nil || s.backlog[w.id].Load() >= lingerBytes {
		signal(w.hurry)
	} else {
		signal(w.queued)
	}
}

// Backlog returns the bytes that have been put and are not yet durable.
func (s *Store) Backlog() int {
	return int(s.backlog[disk.LiveJournal].Load() + s.backlog[disk.FillJournal].Load())
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// A writer is the goroutine that owns one journal.
type writer struct {
	store         *Store
	id            disk.JournalID
	journal       disk.Journal
	number        uint64 // of the fill journal's last segment
	queue         []*put // under the store's lock
	queued, hurry chan struct{}
}

func newWriter(s *Store, id disk.JournalID, number uint64) *writer {
	return &writer{store: s, id: id, number: number, queued: make(chan struct{}, 1), hurry: make(chan struct{}, 1)}
}

func (w *writer) run() {
	defer w.journal.Close()
	for s, closing := w.store, false; !closing; {
		closing = w.awaitPuts()
		s.mu.Lock()
		puts := w.queue
		w.queue = nil
		s.mu.Unlock()
		if len(puts) == 0 {
			w.journal.Shrink()
		}
		for len(puts) > 0 {
			n := w.pace(puts)
			if s.fail(w.write(puts[:n])) != nil {
				return
			}
			puts = puts[n:]
		}
	}
}

func (w *writer) awaitPuts() (closing bool) {
	var lingered <-chan time.Time
	for queued := w.queued; ; {
		select {
		case <-queued:
			queued, lingered = nil, time.After(lingerTime)
		case <-lingered:
			return false
		case <-w.hurry:
			return false
		case <-w.store.closing:
			return true
		}
	}
}

// pace returns how many of the puts share the next sync, once that may go ahead.
func (w *writer) pace(puts []*put) (n int) {
	room := w.store.pool.SegmentBytes
	if w.id == disk.FillJournal {
		room = min(room, fillStepBytes)
		for began := time.Now(); w.store.backlog[disk.LiveJournal].Load() > busyBytes && time.Since(began) < maxStandAside; {
			time.Sleep(standAsideStep)
		}
	}
	for ; n < len(puts) && room > 0; n++ {
		room -= len(puts[n].body)
	}
	return n
}

// write makes the puts durable with one sync, and only then claims them and says so.
func (w *writer) write(puts []*put) error {
	s := w.store
	if err := w.rollIfDue(); err != nil {
		return err
	}
	for _, p := range puts {
		// If the index cannot be read just now, a second copy does no harm.
		if found, _, _ := s.find(p.id, p.last); found == nil {
			offset, length := w.journal.Add(disk.Head{Kind: kindBody}, &p.stored)
			p.at = place{Offset: uint64(offset), Length: uint64(length), Keep: p.last}
		}
	}
	if err := w.journal.Sync(); err != nil {
		return err
	}
	if err := s.claim(w.journal.Segment(), puts); err != nil {
		return err
	}
	for _, p := range puts {
		for _, synced := range p.synced {
			synced()
		}
	}
	return nil
}

func (w *writer) rollIfDue() (err error) {
	var next *disk.SegmentFile
	switch s, none := w.store, w.journal.Segment() == (disk.SegmentID{}); {
	case w.id == disk.FillJournal && (none || w.journal.Offset() >= s.pool.SegmentBytes):
		w.number++
		next, err = s.pool.New(w.id, w.number)
	case w.id == disk.FillJournal:
	case none:
		if next = <-s.spares; next == nil { // the store is closing
			next, err = s.pool.New(w.id, w.number+1)
		}
	default:
		next = s.pool.NextIfDue(&w.journal, s.spares)
	}
	if next != nil {
		w.journal.Roll(next)
	}
	return err
}

// claim enters synced puts in their segment's index. Their callbacks no longer change after it.
func (s *Store) claim(id disk.SegmentID, puts []*put) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return s.failure
	}
	now := time.Now()
	for _, p := range puts {
		delete(s.pending, p.id)
		s.backlog[id.Journal].Add(-int64(len(p.body)))
		if p.at.Length == 0 {
			continue
		}
		g := s.current[id.Journal]
		if g == nil || g.ID != id {
			g = s.addSegment(entry{ID: id})
			s.current[id.Journal] = g
			s.setIndex(g, index{})
		}
		if height, listed := s.listings.take(p.id); listed {
			p.at.Keep = height
		}
		s.enter(g, p.id, p.last, p.at)
		g.Written, g.used = uint64(now.Unix()), now
	}
	return nil
}
