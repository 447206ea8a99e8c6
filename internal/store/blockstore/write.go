package blockstore

import (
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// Writes that nobody waits for ride on the next sync, or get their own after lingerTime.
	lingerTime = 20 * time.Millisecond // before writes that no one waits for get a sync of their own

	// A replica's waits are this many times as long, up to maxUnhurried, which bounds what it must fetch again after a power cut.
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
	if s.failure.Err() != nil {
		return
	}
	bytes := 0
	for _, w := range writes {
		bytes += len(w.HardState)
		if w.Block != nil {
			bytes += ledger.Size(w.Block)
		} else if w.Commit != nil {
			s.recent.add(w.Commit)
		}
	}
	s.backlog.Add(int64(bytes))
	q := &s.queue
	q.writes = append(q.writes, writes...)
	q.bytes += bytes
	if synced != nil {
		q.synced = append(q.synced, synced)
	}
	s.trigger.Queued(synced != nil, q.bytes)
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

// Busy returns how long the present sync has taken so far, or 0 if there is none.
func (s *Store) Busy() time.Duration { return s.trigger.Busy() }

// A writer is the goroutine that owns the live journal.
type writer struct {
	store     *Store
	journal   journal
	hardState []byte
	next      ledger.Height // after the core's last commit
	era       uint64        // of that commit
	skipped   bool          // since the last snapshot
}

func (w *writer) run() {
	defer w.journal.Close()
	for s, closing := w.store, false; !closing; {
		closing = s.trigger.Await(s.linger, s.closing)
		s.mu.Lock()
		g := s.queue
		s.queue = group{}
		s.mu.Unlock()
		if s.failure.Note(w.write(g.writes)) != nil || s.failure.Err() != nil {
			return
		}
		s.backlog.Add(-int64(g.bytes))
		for _, synced := range g.synced {
			synced()
		}
	}
}

func (s *Store) linger() time.Duration { return s.stretch(lingerTime) }

func (w *writer) write(writes []chain.Write) error {
	if len(writes) == 0 {
		return nil
	}
	rolled, err := w.store.pool.RollIfDue(&w.journal.Journal, disk.LiveJournal)
	if err != nil {
		return err
	}
	if rolled {
		w.remind()
	}
	var snapshot *state.Snapshot
	var upcoming []state.Chunk
	for _, write := range writes {
		switch {
		case write.Block != nil:
			w.journal.addBlock(write.Block)
		case write.Commit != nil:
			if err := w.enterEra(write.Commit); err != nil {
				return err
			}
			w.journal.addCommit(write.Commit)
			w.skipped = w.skipped || write.Commit.Blocks[0].Height > w.next
			w.next = write.Commit.Certificate.Tip.Height + 1
		case write.Charter != nil:
			w.journal.addCharter(write.Charter)
		case write.Chunks != nil:
			upcoming = write.Chunks
		case write.Snapshot == nil:
			w.hardState = write.HardState
			w.journal.addHardState(kindHardState, w.hardState)
		case !w.skipped:
			snapshot = write.Snapshot
		default:
			// Nothing after an installed snapshot may be durable before it. Most of its chunks were written as they came.
			if err := w.sync(write.Snapshot); err != nil {
				return err
			}
			if err := w.store.saveSnapshot(); err != nil {
				return err
			}
			snapshot, w.skipped = nil, false
		}
	}
	if err := w.sync(snapshot); err != nil {
		return err
	}
	if upcoming != nil {
		w.store.mu.Lock()
		w.store.upcoming = upcoming
		w.store.mu.Unlock()
		w.store.offered.Raise()
	}
	return nil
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
		s.apply(&events[i])
		if events[i].kind == kindCommit {
			s.recent.synced()
		}
	}
	s.changed = true
	if snapshot != nil {
		s.snapshot = snapshot
		s.offered.Raise()
	}
	return nil
}

// remind repeats the hard state at the head of a segment, so that retention never drops the last record of it.
func (w *writer) remind() { w.journal.addHardState(kindReminder, w.hardState) }
