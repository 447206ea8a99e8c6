package custody

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// This file is the reading side of rule 6: whether the stores bear out the disk that this process started from.
// Every record that it goes by is from that disk, so it holds just as well if the disk is an old one.
//
// Invariant: once the disk's log has a witness, the process is cleared only by a store with the marker that the disk has for it, which still
// has the last round that the disk records there, and shows no later round than the disk's. No release since then can have passed that store by,
// unless operators have waived or dropped it.

const (
	// witnessGrace is how long the other stores may take, once one bears the disk out. That one may have been waived or dropped since.
	witnessGrace = time.Second
	// strangerGrace is how long the stores may take, where the disk knows of no witness among them.
	strangerGrace = 5 * time.Second
	// askAgainAfter is the rest before a store is asked again, since a cold start may be waiting.
	askAgainAfter = 250 * time.Millisecond
)

// A recall is one process's reading of the stores. It is never saved.
type recall struct {
	*node
	inquiries []*inquiry // one for each store that this node has an address for

	asking  bool
	began   time.Duration
	cleared bool                // for good
	later   *ledger.Certificate // of a round above the disk's
}

// An inquiry is the reading of one store.
type inquiry struct {
	name string
	slot
	round ledger.Round // the disk's, when the store was last asked

	ended    bool // some task has
	answered bool // the last one found no fault, and no later round
	unproven bool
	witness  bool // and the store is as the disk's log has it
}

func newRecall(n *node) *recall {
	r := &recall{node: n}
	for _, name := range n.config.Stores {
		r.inquiries = append(r.inquiries, &inquiry{name: name})
	}
	return r
}

func (r *recall) tick() {
	if r.later != nil && !r.log.Round.Less(r.later.Tip.Round) { // the node has caught up that far, and there may be more
		r.later, r.asking = nil, false
	}
	if r.cleared || r.later != nil || !r.log.Recalls {
		return
	}
	if !r.asking {
		r.asking, r.began = true, r.now
		for _, q := range r.inquiries {
			r.cancel(q.task)
			*q = inquiry{name: q.name}
		}
	}
	r.judge()
	if r.cleared {
		return
	}
	for _, q := range r.inquiries {
		if q.round != r.log.Round && r.running[q.task] != nil { // it may be reading a long line of charters that the node now has
			r.cancel(q.task)
		} else if r.running[q.task] == nil && r.now >= q.restUntil {
			r.ask(q)
		}
	}
}

// ask has a store listed from the last round that the disk records there, or from the disk's own round if that is earlier.
func (r *recall) ask(q *inquiry) {
	log := r.log
	var record state.Store
	if s := log.Membership.Store(q.name); s != nil && !log.Membership.ReadsBack() {
		record = *s
	}
	from, owesRound := log.RoundBegan, record.GroupsAt >= log.EraBegan && record.GroupsAt > 0
	if r.founding() {
		from, owesRound = 1, false
	} else if owesRound {
		from = min(from, record.GroupsAt)
	}
	q.round, q.restUntil = log.Round, r.now+askAgainAfter
	task := Task{Kind: FindLater, Store: q.name, Marker: record.Marker, Round: log.Round, Era: log.Membership.Generation.Era(), Blocks: onwards(from), Check: true}
	q.task = r.start(task, func(d Done) {
		found := d.Groups
		q.ended, q.answered, q.unproven = true, d.Err == nil && found.Later == nil, found.Unproven || q.unproven && d.Err != nil
		q.witness = q.answered && record.Marker != ledger.Hash{} && found.Marker == record.Marker && (found.Found || !owesRound)
		if r.now > r.began+strangerGrace {
			q.restUntil = r.now + retryAfter
		}
		if found.Later != nil && r.later == nil {
			r.later = found.Later
		}
		r.judge()
	})
}

// founding reports whether the disk has no block of its era, as at the first start of a log or after a recovery.
func (r *recall) founding() bool {
	return r.log.Height == 0 || r.log.Round.Generation.Era() < r.log.Membership.Generation.Era()
}

// judge clears the process once the stores have said enough.
func (r *recall) judge() {
	some := func(is func(*inquiry) bool) bool { return slices.ContainsFunc(r.inquiries, is) }
	heardAll := func(grace time.Duration) bool {
		return r.now >= r.began+grace || !some(func(q *inquiry) bool { return !q.ended })
	}
	switch {
	case r.later != nil || some(func(q *inquiry) bool { return q.unproven }):
	case r.witnessed():
		r.cleared = heardAll(witnessGrace)
	case r.founding(): // no store can have the era yet, unless this disk is a copy
		r.cleared = some(func(q *inquiry) bool { return q.answered }) && heardAll(strangerGrace)
	case !r.log.Membership.HasWitness(): // a store can still show that the disk is old, but its silence proves nothing
		r.cleared = heardAll(strangerGrace)
	}
	if r.cleared {
		for _, q := range r.inquiries {
			r.cancel(q.task)
		}
	}
}

// witnessed reports whether a store bears the disk out. Releases have passed a waived store by, so one counts only if every store agrees.
func (r *recall) witnessed() bool {
	stores, agreeing := r.log.Membership.Stores, 0
	for i := range stores {
		if slices.ContainsFunc(r.inquiries, func(q *inquiry) bool { return q.name == stores[i].Name && q.witness }) {
			if !stores[i].Waived() {
				return true
			}
			agreeing++
		}
	}
	return agreeing > 0 && agreeing == len(stores)
}
