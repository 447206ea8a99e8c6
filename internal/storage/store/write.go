package store

import (
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/ledger"
)

// Writes that nobody waits for ride on the next sync, or get their own after
// lingerTime or lingerBytes.
const (
	lingerTime  = 20 * time.Millisecond
	lingerBytes = 1 << 20

	unhurriedFactor = 50
	maxUnhurried    = 3 * time.Second
)

// A group is the writes that share one sync.
type group struct {
	writes []chain.Write
	synced []func()
	bytes  int
}

// Write queues writes and never blocks. If synced is not nil it is called, in
// order, once these and all earlier writes are durable. It must not wait for the store.
func (s *Store) Write(writes []chain.Write, synced func()) {
	if len(writes) == 0 && synced == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return
	}
	bytes := 0
	for _, w := range writes {
		if bytes += len(w.HardState); w.Block != nil {
			bytes += ledger.Size(w.Block)
		} else if w.Commit != nil {
			s.recent.add(w.Commit)
		}
	}
	s.backlog.Add(int64(bytes))
	q := &s.queue
	q.writes, q.bytes = append(q.writes, writes...), q.bytes+bytes
	if synced != nil {
		q.synced = append(q.synced, synced)
	}
	if synced != nil || q.bytes >= lingerBytes {
		signal(s.hurry)
	} else {
		signal(s.queued)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// SetUnhurried says whether no other node counts on this disk, as with a replica.
// Writes that nobody waits for are then synced and filed less often.
func (s *Store) SetUnhurried(unhurried bool) { s.unhurried.Store(unhurried) }

func (s *Store) stretch(wait time.Duration) time.Duration {
	if s.unhurried.Load() {
		return min(unhurriedFactor*wait, maxUnhurried)
	}
	return wait
}

// Backlog returns the bytes that have been written and are not yet durable.
func (s *Store) Backlog() int { return int(s.backlog.Load()) }

// A writer is the goroutine that owns the live journal.
type writer struct {
	store     *Store
	journal   journal
	hardState []byte
	next      ledger.Height // after the core's last commit
	skipped   bool          // since the last snapshot
}

func (w *writer) run() {
	defer w.journal.Close()
	for s, closing := w.store, false; !closing; {
		closing = s.awaitWrites()
		s.mu.Lock()
		g := s.queue
		s.queue = group{}
		s.mu.Unlock()
		if s.fail(w.write(g.writes)) != nil || s.err() != nil {
			return
		}
		if s.unhurried.Load() && g.bytes < lingerBytes {
			w.journal.shrink() // a quiet replica should be small
		}
		s.backlog.Add(-int64(g.bytes))
		for _, synced := range g.synced {
			synced()
		}
	}
}

func (s *Store) awaitWrites() (closing bool) {
	var lingered <-chan time.Time
	for queued := s.queued; ; {
		select {
		case <-queued:
			queued, lingered = nil, time.After(s.stretch(lingerTime))
		case <-lingered:
			return false
		case <-s.hurry:
			return false
		case <-s.closing:
			return true
		}
	}
}

func (w *writer) write(writes []chain.Write) error {
	if len(writes) == 0 {
		return nil
	}
	if next := w.store.pool.NextIfDue(&w.journal.Journal, w.store.spare); next != nil {
		w.begin(next)
	}
	var snapshot *state.Snapshot
	for _, write := range writes {
		switch {
		case write.Block != nil:
			w.journal.addBlock(write.Block)
		case write.Commit != nil:
			w.journal.addCommit(write.Commit)
			w.skipped = w.skipped || write.Commit.Blocks[0].Height > w.next
			w.next = write.Commit.Certificate.Tip.Height + 1
		case write.Charter != nil:
			w.journal.addCharter(write.Charter)
		case write.Snapshot == nil:
			w.hardState = write.HardState
			w.journal.addHardState(kindHardState, w.hardState)
		case !w.skipped:
			snapshot = write.Snapshot
		default:
			// Nothing after an installed snapshot may be durable before it.
			if err := w.sync(write.Snapshot); err != nil {
				return err
			}
			if err := w.store.saveSnapshot(); err != nil {
				return err
			}
			snapshot, w.skipped = nil, false
		}
	}
	return w.sync(snapshot)
}

// sync makes the journal durable, and only then offers the snapshot, if any, for saving.
func (w *writer) sync(snapshot *state.Snapshot) error {
	events, err := w.journal.sync()
	if err != nil {
		return err
	}
	s := w.store
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range events {
		if s.apply(&events[i]); events[i].kind == kindCommit {
			s.recent.synced()
		}
	}
	if s.changed = true; snapshot != nil {
		s.snapshot = snapshot
	}
	return nil
}

// begin repeats the hard state in each segment, so that retention never drops the last record of it.
func (w *writer) begin(next *disk.SegmentFile) {
	w.journal.Roll(next)
	w.journal.addHardState(kindReminder, w.hardState)
}

// prepareSpares keeps the live journal's next segment ready.
func (s *Store) prepareSpares(number uint64) {
	defer close(s.spare)
	_ = s.fail(s.pool.PrepareSpares(number, s.spare, s.closing))
}
