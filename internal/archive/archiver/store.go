package archiver

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/archive/upload"
	"example.com/kestrel/internal/archive/verify"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// lookEvery is how often an archiver reads a store's marker, as does any node that misses the store.
	lookEvery = time.Second
	// bystanderLookEvery takes its place on other nodes, of which there may be hundreds.
	bystanderLookEvery = 10 * time.Second
	// firstLookEvery takes its place on an archiver until the store has a marker, so that a new log's first entries do not wait.
	firstLookEvery = lookEvery / 4

	// behindAfter is the lag at which a store's spare work is held back. A segment is open for half of that.
	behindAfter = 5 * time.Second
	// caughtUpWithin is the lag just after a segment is recorded, if the next has waited for no more than one of the filling.
	caughtUpWithin = 4 * time.Second
	// behindLasts is longer than a segment is open, since the lag falls by that much each time that one is stored.
	behindLasts = 2500 * time.Millisecond
)

// A store is one that this node has an address for.
type store struct {
	archiver *Archiver
	name     string
	place    *archive.Archive
	work     *verify.Store

	lookNow     await.Signal
	markFailure atomic.Pointer[error] // of this node's last attempt to write a marker
	wrap        atomic.Pointer[ownWrap]
	backup      backup

	// These belong to tick.
	archivers *custody.Archivers
	refill    refill
	behindAt  time.Time
}

// A StoreStanding is what a node knows of one store. It is zero for a store that the log does not use, or that the node has no address for.
type StoreStanding struct {
	// Marker is zero unless the node finds the store present.
	Marker ledger.Hash
	// Reliable says that it is present, and more than a backup.
	Reliable bool
	// Lag is the age of the oldest entry that waits to be stored there and checked. Only an archiver knows it.
	Lag time.Duration
	// Refill is about how long the store will take to get what it lacks, or 0 if there is no telling.
	Refill time.Duration

	has       ranges.Ranges
	archivers *custody.Archivers // nil unless this node is to upload to it
	isBackup  bool               // the log records nothing of it, so its progress is known only from its listing
	lost      ranges.Ranges      // what a backup had, and lacks
	failure   error              // of this node's uploads and checks, or of its attempt to mark or list the store
}

// stand returns the store's standing, given what the machine makes of it.
func (s *store) stand(status *paxos.Status, verdict *custody.Verdict, v *custody.StoreVerdict, now time.Time) StoreStanding {
	membership, leader := status.Membership, status.Committed.Round.Leader.Node
	if s.archivers == nil || !s.archivers.Suits(membership, leader) {
		s.archivers = custody.NewArchivers(membership, leader, s.name)
	}
	progress := s.archiver.uploads.Progress(s.name)
	standing := StoreStanding{Marker: v.Marker, Reliable: v.Reliable, Lag: progress.Lag, has: v.Has, failure: progress.Failure}
	present := v.Marker != ledger.Hash{}
	if progress.Lag > behindAfter {
		s.behindAt = now
	}
	s.place.SetBehind(present && now.Sub(s.behindAt) < behindLasts)
	s.place.SetCaughtUp(progress.Lag < caughtUpWithin)
	if failure := s.markFailure.Load(); failure != nil && !present {
		standing.failure = *failure
	}

	record := membership.Store(s.name)
	if record != nil {
		standing.Refill = s.refill.estimate(membership.Lacks(record).Count(), now)
	}
	if status.Following && s.archivers.Has(s.archiver.self) && (record == nil || !record.Leaving()) {
		standing.archivers = s.archivers
	}
	standing.isBackup = s.backup.is(membership, present, verdict)
	if standing.isBackup {
		copied, known := s.backup.copied(v.Marker)
		standing.has, standing.lost = standing.has.Union(copied), s.backup.lacks(membership).Minus(v.Has).Minus(v.Missing)
		if failure := s.backup.failure.Load(); failure != nil && present {
			standing.failure = *failure
		}
		if !known && present {
			standing.archivers = nil
		}
	}
	return standing
}

// view tells a store's uploader of the log as it is now, and of the store as it was at the last tick.
func (a *Archiver) view(name string) upload.View {
	status, standing := a.config.Status(), a.outcome.Load().stores[name]
	membership := status.Membership
	view := upload.View{Archivers: standing.archivers, Committed: status.Committed, KeepFrom: membership.KeepFrom, Marker: standing.Marker}
	if view.Archivers != nil && view.Archivers.DealtAt() != membership.DealtAt { // no old pair may count for a block of the new deal
		view.Archivers = custody.NewArchivers(membership, status.Committed.Round.Leader.Node, name)
	}
	if record := membership.Store(name); record != nil {
		view.Settled = record.Has.Union(record.Damaged).Union(membership.Custody.Lost)
		if record.Marker != view.Marker && record.Marker != (ledger.Hash{}) {
			view.Marker = ledger.Hash{}
		}
	}
	if standing.isBackup {
		view.Settled = view.Settled.Union(standing.has)
	}
	return view
}

// keepLooking tells the machine what is at the store's address.
func (s *store) keepLooking(ctx context.Context) {
	var lookedAt time.Time
	var sought ledger.Hash
	for ctx.Err() == nil {
		status, outcome := s.archiver.config.Status(), s.archiver.outcome.Load()
		standing, recorded := outcome.stores[s.name], recordedMarker(status.Membership, s.name)
		present := standing.Marker != ledger.Hash{}
		if outcome.standing.IsArchiver || !present || recorded != sought || time.Since(lookedAt) >= bystanderLookEvery {
			lookedAt, sought = time.Now(), recorded
			s.look(ctx, recorded)
		}
		rest := lookEvery
		if standing.isBackup && present && outcome.standing.IsArchiver && s.backup.follow(ctx, s, standing.Marker) {
			rest = leastTickGap
		} else if outcome.standing.IsArchiver && recorded == (ledger.Hash{}) && !present && s.isUsed(status.Membership) {
			rest = firstLookEvery
		}
		select {
		case <-time.After(await.Aligned(rest)):
		case <-s.lookNow:
		case <-ctx.Done():
		}
	}
}

func (s *store) look(ctx context.Context, recorded ledger.Hash) {
	seen := s.work.Look(ctx, recorded)
	if seen.Marker != (ledger.Hash{}) {
		s.markFailure.Store(nil)
		s.archiver.volumes.note(s.name, seen.Volume)
	}
	s.archiver.custody.step(custody.Looked{Store: s.name, Marker: seen.Marker, Err: seen.Err, Flaw: seen.Flaw, Volume: seen.Volume, Evidenced: s.work.Evidenced()})
	if seen.Marker != s.archiver.outcome.Load().stores[s.name].Marker {
		s.archiver.wake.Raise()
	}
}

// mark writes a marker, if the place has none.
func (s *store) mark(ctx context.Context) error {
	if _, err := s.work.Mark(ctx); err != nil {
		if ctx.Err() == nil {
			s.markFailure.Store(new(fmt.Errorf("it takes no marker: %w", err)))
		}
		return err
	}
	s.lookNow.Raise()
	return nil
}

// isUsed reports whether the log lists the store, or may take it for its one archive.
func (s *store) isUsed(membership *state.Membership) bool {
	return membership.Store(s.name) != nil || membership.ReadsBack() && s.name == state.MainStore
}

func recordedMarker(membership *state.Membership, name string) ledger.Hash {
	if record := membership.Store(name); record != nil {
		return record.Marker
	}
	return ledger.Hash{}
}
