package paxos

import (
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// An object of the archive may have rotted unnoticed. So a leaver reads back the entries that the acceptors lack, and the leader
// waits for its word on that. Only what it says as a leaver counts: with a seat, it speaks of its retention, and may hold far more.

// leaverGrace is how long a leaver must be silent to be taken for dead. A dead one must still be released within ten seconds.
const leaverGrace = 5 * time.Second

// A departure is the leader's note of when it first found a leaver in no certified group.
type departure struct {
	at      time.Duration
	changed ledger.Height // the block that made it a leaver
	knownBy ledger.Height // a leaver that has committed this block knows that it has no seat
}

// noteDepartures keeps a departure for just the given leavers.
func (v *view) noteDepartures(leavers []ledger.Key) {
	known := v.departures
	v.departures = nil
	for _, node := range leavers {
		leaver := v.membership().Member(node)
		if leaver == nil || !leaver.IsLeaver() {
			continue
		}
		d, ok := known[node]
		if !ok || d.changed != leaver.Changed {
			d = departure{at: v.now, changed: leaver.Changed, knownBy: max(leaver.Changed, v.chain.Charter().Base.Height+1)}
		}
		if v.departures == nil {
			v.departures = map[ledger.Key]departure{}
		}
		v.departures[node] = d
	}
}

// awaitsReading reports whether a leaver may have entries that the acceptors lack, and that it has not read back from the archive.
func (v *view) awaitsReading(leaver *state.Member) bool {
	if !v.membership().HasArchive() || v.membership().Waived(leaver) || v.membership().IsRevoked(leaver.Key()) {
		return false
	}
	var from ledger.Position
	last := v.peers[leaver.Key()]
	switch d, noted := v.departures[leaver.Key()]; {
	case !noted:
	case d.foundDead(last, v.now):
		return false
	case last != nil && last.Committed >= d.knownBy:
		from = last.Holding.unreadFrom()
	}
	group, sharers := v.chain.Charter().Acceptors, 0
	for _, seat := range group {
		if p := v.peer(seat.Node); p != nil && p.Holding.Oldest <= from {
			sharers++
		}
	}
	return sharers < group.Majority()
}

// foundDead reports whether a leaver has been silent from about when it left.
// One that has outlived the grace is being kept for its entries, and a later silence does not make those spare.
func (d departure) foundDead(last *peer, now time.Duration) bool {
	heardAt := d.at
	if last != nil {
		heardAt = max(heardAt, last.heardAt)
	}
	return heardAt < d.at+leaverGrace && now > heardAt+leaverGrace
}

// ownHolding returns the holding for this node's heartbeat. The core learns that the seat is gone a moment before
// it is given a leaver's holding, and the leader would take the old one for a leaver's word.
func (v *view) ownHolding() Holding {
	h, membership := v.holding, v.membership()
	if self := membership.Member(v.seat.Node); !h.ofLeaver && self != nil && self.IsLeaver() && membership.HasArchive() && !v.chain.Charter().Acceptors.Has(v.seat) {
		h.Oldest, h.Lacking = 0, 0
	}
	return h
}
