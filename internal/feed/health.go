package feed

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// A trouble is a problem once this many checks in a row, a second apart, have found it. So a pause of this process makes none.
	patientChecks = 10
	// differFor is for how long roots that differed are a problem.
	differFor = 5 * time.Minute
)

// A Status is what a node can tell of the feeds.
type Status struct {
	Awake       bool
	Ready       bool          // this node has its table, and has caught up
	Witnessed   ledger.Height // the newest tick that is
	Signers     int           // the voices of the nodes that are signing
	Needed      int
	Differences uint64 // signatures on other roots than this node's own, since it started
	Rows        int64  // in memory
	Spilled     int    // hospitals that are beyond their share of rows
	ListBytes   int64  // on the disk
	Ailing      bool   // too few nodes sign, no new root is witnessed, or roots differ
	Problems    []string
}

// health judges the feeds once a second. It is safe for concurrent use.
type health struct {
	*Config
	witness *witness
	table   atomic.Pointer[table] // nil unless this node is ready

	mu               sync.Mutex
	failure, unsaved error
	status           Status
	tooFew, stalled  int // checks in a row
	failing          int
}

func (h *health) running(t *table) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.table.Store(t)
	h.failure = nil
}

func (h *health) stopped() { h.table.Store(nil) }

// fail notes why the pass stands still, and reports whether that is news.
func (h *health) fail(err error) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	news := h.failure == nil || h.failure.Error() != err.Error()
	h.failure = err
	return news
}

func (h *health) noteUnsaved(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unsaved = err
}

func (h *health) check() {
	head, _ := h.Head()
	signers, _ := h.signersOf(head)
	heard := h.witness.heard()
	w := h.witness
	w.mu.Lock()
	newest, differedAt, differedIn := w.newest, w.differedAt, w.differedIn
	now := Status{Awake: h.serves(), Needed: signers.Needed, Differences: w.differences}
	if w.latest != nil {
		heard = append(heard, h.self())
	}
	w.mu.Unlock()
	now.Signers = signers.Count(heard)
	if newest != nil {
		now.Witnessed = newest.Root.Height
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	moves := newest != nil && (now.Witnessed >= head.Height || now.Witnessed > h.status.Witnessed && newest.Header.Time+staleMillis >= head.Time)
	inARow(&h.tooFew, now.Awake && now.Signers < now.Needed)
	inARow(&h.failing, now.Awake && h.failure != nil)
	inARow(&h.stalled, now.Awake && h.table.Load() != nil && !moves)
	say := func(format string, args ...any) { now.Problems = append(now.Problems, fmt.Sprintf(format, args...)) }
	switch {
	case h.failing >= patientChecks:
		say("it cannot work out the feeds: %v", h.failure)
	case h.tooFew >= patientChecks:
		say("it hears %d of the %d signers that the feeds need, so light nodes get nothing new: start the acceptors that are down, or wait for their tables", now.Signers, now.Needed)
	case h.stalled >= patientChecks:
		say("its newest witnessed root of the feeds is behind the log, so its light nodes are too: see whether it or the acceptors are short of processors")
	}
	if now.Awake && time.Since(differedAt) < differFor {
		say("nodes have signed different roots of the feeds, from block %d, so a table is damaged or a signer lies: "+
			"a node that is outvoted copies the others' table, and logs that", differedIn)
	}
	if now.Awake && h.unsaved != nil {
		say("it cannot save the feeds' lists: %v", h.unsaved)
	}
	now.Ailing = max(h.tooFew, h.stalled) >= patientChecks || now.Awake && time.Since(differedAt) < differFor
	h.status = now
}

func inARow(checks *int, found bool) {
	*checks++
	if !found {
		*checks = 0
	}
}

// Status returns what was so at most a second ago.
func (f *Feeds) Status() Status {
	f.health.mu.Lock()
	status, table := f.health.status, f.health.table.Load()
	f.health.mu.Unlock()
	if status.Awake {
		status.ListBytes, _ = f.shelf.use()
	}
	if newest, _ := f.witness.newestTick(); newest != nil {
		status.Witnessed = newest.Root.Height
	}
	if table != nil {
		status.Ready, status.Rows, status.Spilled = true, table.total.Load(), table.spilled()
	}
	return status
}

// Inheriting reports whether this node should agree to no release yet: it cannot sign, and a leaver can. The consensus loop calls it, so it takes no lock.
// A leaver that does not sign has nothing to give, so feeds that are broken everywhere hold up no replacement.
func (f *Feeds) Inheriting() bool {
	wokeAt := f.wokeAt.Load()
	if wokeAt == nil || !f.config.serves() {
		return false
	}
	if f.health.table.Load() != nil {
		return false
	}
	membership := f.config.Membership()
	return time.Since(*wokeAt) < heardFor || slices.ContainsFunc(membership.Keys((*state.Member).IsLeaver), func(leaver ledger.Key) bool {
		return f.witness.hears(leaver) && !membership.Waived(membership.Member(leaver))
	})
}
