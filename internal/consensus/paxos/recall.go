package paxos

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// An image of a disk puts back every record that the node keeps of itself. So a process also asks a store of the archive,
// which has each round (state/stores_groups.go). Package custody judges what the stores say.
//
// Invariant: a process signs no recalled statement until its own reading of a store has shown no later round than its disk's, or an
// operator has vouched for it. Neither is ever saved. Firm statements need no reading, so no leader and no append waits for one.

// A Reading is what this process has so far learned from the stores.
type Reading struct {
	// Pending says that no store has yet borne out the disk. The zero Reading is that of a log with no store.
	Pending bool
	// Later is a verified certificate of a round above the disk's, or nil.
	Later *ledger.Certificate
}

// recall is what a process knows of its right to speak for its old seats.
type recall struct {
	Reading
	vouched  bool // an operator's word stands in for the reading
	withheld bool // it has been asked, and has had to wait
}

// ObserveReading tells the core what the stores have shown.
//
// A round may be in a store and committed on no disk, if the power failed just then. Its voters still hold the block, and the certificate commits it.
func (c *Core) ObserveReading(reading Reading) {
	c.recall.Reading = reading
	if c.shownOld() && c.chain.Holds(reading.Later.Tip.Hash) {
		_ = c.follower.onCertificate(reading.Later) // if it is refused, the node waits for its peers
	}
}

// shownOld reports whether a store has a round that this node has yet to commit. No vouch undoes that.
func (e *env) shownOld() bool { return e.recall.Later != nil && e.before(e.recall.Later.Tip.Round) }

// mayRecall reports whether this process may speak for an earlier one's seats.
func (e *env) mayRecall() bool { return !e.shownOld() && (!e.recall.Pending || e.recall.vouched) }

// withholds reports whether this node must leave a candidate without the statement of one of its seats.
// It tells the candidate so, if a vouch would help.
func (v *view) withholds(seat ledger.Seat, round ledger.Round, candidate ledger.Key) bool {
	if _, recorded := v.signed.SeatIn(ledger.Group{seat}); !recorded || seat == v.seat || v.mayRecall() {
		return false
	}
	v.recall.withheld = true
	p := v.peers[candidate]
	understood := candidate == v.seat.Node || v.membership().Protocol >= ledger.Protocol9 ||
		p != nil && p.Seat() == round.Leader && p.NodeInfo.Protocol >= ledger.Protocol9 // its node may have gone back to an earlier program
	if understood && !v.shownOld() {
		v.send(&Withheld{Round: round, Seat: seat}, candidate)
	}
	return true
}

// onVouched takes an operator's word that this process did not start from an old disk.
func (e *env) onVouched(m *Vouched) error {
	vouch, membership := &m.Vouch, e.membership()
	ours := vouch.Seat.Node == e.seat.Node && vouch.Recaller == e.seat.Incarnation
	if e.recall.vouched || !ours || vouch.Round.Generation != membership.Generation || membership.Disowns(vouch.Operator.Key, vouch.Operator.Hospital) {
		return nil
	}
	if err := e.Lineage.CheckVouch(vouch, vouch.Round); err != nil {
		return fmt.Errorf("the vouch for %v: %w", vouch.Seat, err)
	}
	e.recall.vouched = true
	return nil
}

// onWithheld notes a seat for operators to vouch for, and hands its node the vouch once there is one.
func (c *candidate) onWithheld(from ledger.Key, m *Withheld) {
	b := c.campaign
	if b == nil || m.Round != b.round || m.Seat.Node != from || !slices.Contains(b.asked, m.Seat) || c.ignores(from) {
		return
	}
	b.withheld = addSeats(b.withheld, m.Seat)
	if i := slices.IndexFunc(b.vouches, func(v ledger.Vouch) bool { return v.Seat == m.Seat }); i >= 0 {
		c.send(&Vouched{b.vouches[i]}, from)
	}
}

// withheldOf returns those of some silent seats whose nodes are up, and wait for a store. It gives a sound store time to answer first.
func (c *candidate) withheldOf(silent ledger.Group) ledger.Group {
	b := c.campaign
	if c.now <= b.startedAt+planTimeout {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(silent), func(seat ledger.Seat) bool {
		return !slices.Contains(b.withheld, seat) || !c.view.alive(seat.Node)
	})
}

// reviewReading says why a node with no leader takes no part in elections, if a store has shown that its disk is old.
func (rv *reviewer) reviewReading(r *report) {
	if rv.shownOld() {
		r.say("the disk of %s is old: a store of the archive has the later round %v. Do not vouch: start the nodes that have that round, or let this one reach them",
			rv.membership().NameOf(rv.seat.Node), rv.recall.Later.Tip.Round)
	}
}

// maxLeaversNamed bounds the sentences on leavers that wait for a store, which would otherwise crowd out every other problem.
const maxLeaversNamed = 4

// reviewAwaitedStores says which stores have held up releases for long, and returns the leavers that need no sentence of their own.
func (rv *reviewer) reviewAwaitedStores(r *report) (unnamed []ledger.Key) {
	membership, certified := rv.membership(), rv.chain.Charter()
	stores := membership.StoresHoldingReleases(certified)
	if len(stores) == 0 {
		return nil
	}
	overdue := false
	waiting := membership.Keys(func(m *state.Member) bool {
		d, noted := rv.view.departures[m.Key()]
		waits := noted && m.IsLeaver() && membership.AwaitsStores(m, certified)
		overdue = overdue || waits && rv.now > d.since+leaverGrace
		return waits
	})
	if !overdue {
		return nil
	}
	for _, name := range stores {
		r.say("no leaver is released until the store %s has the present groups (leavers that wait: %d). Appends and replacements go on. "+
			"Put that store right, or operators of two hospitals run kestrel archive waive %[1]s", name, len(waiting))
	}
	return waiting[min(len(waiting), maxLeaversNamed):]
}
