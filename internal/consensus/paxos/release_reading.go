package paxos

import (
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Until the log lists its stores, the archive is one copy, and an object in it may have rotted unnoticed. So a leaver reads back the
// entries that the acceptors lack, and the leader waits for its word on that. Only what it says as a leaver counts: with a seat, it
// speaks of its retention, and may hold far more. One that cannot read takes a waiver. Once stores are listed, none of this applies.

// leaverGrace is how long a leaver may make no headway before the leader takes it to be unable to read.
const leaverGrace = 5 * time.Second

// A departure is the leader's note of a leaver that it has found in no certified group.
type departure struct {
	changed ledger.Height // the block that made it a leaver
	knownBy ledger.Height // a leaver that has committed this block knows that it has no seat
	since   time.Duration // when it was noted

	readBelow ledger.Position // the furthest that its reading has got
	movedAt   time.Duration   // and when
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
			d = departure{changed: leaver.Changed, knownBy: max(leaver.Changed, v.chain.Charter().Base.Height+1), since: v.now, movedAt: v.now}
		}
		if from := d.unreadFrom(v.peers[node]); from > d.readBelow {
			d.readBelow, d.movedAt = from, v.now
		}
		if v.departures == nil {
			v.departures = map[ledger.Key]departure{}
		}
		v.departures[node] = d
	}
}

// cannotRead reports whether a leaver is revoked, or has got no further for leaverGrace.
func (v *view) cannotRead(node ledger.Key, d departure) bool {
	return v.membership().IsRevoked(node) || v.now > d.movedAt+leaverGrace
}

// unreadFrom returns the first position of which a leaver may have the last sound copy, by its word as a leaver.
// A seated heartbeat does not tell of what a node has below a hole, or has yet to drop.
func (d departure) unreadFrom(last *peer) ledger.Position {
	if last == nil || last.Committed < d.knownBy {
		return 0
	}
	return last.Holding.unreadFrom()
}

// sharedFrom returns the position from which most acceptors have their share of every entry.
func (v *view) sharedFrom() ledger.Position {
	group := v.chain.Charter().Acceptors
	oldest := make([]ledger.Position, len(group))
	for i, seat := range group {
		oldest[i] = math.MaxUint64
		if p := v.peer(seat.Node); p != nil {
			oldest[i] = p.Holding.Oldest
		}
	}
	slices.Sort(oldest)
	return oldest[group.Majority()-1]
}

// awaitsReading reports whether a leaver may have entries that the acceptors lack, and that it has not read back from the archive.
func (v *view) awaitsReading(leaver *state.Member) bool {
	node := leaver.Key()
	if m := v.membership(); !m.ReadsBack() || !m.HasArchive() || m.Waived(leaver) {
		return false
	}
	switch d, noted := v.departures[node]; {
	case !noted:
		return v.sharedFrom() > 0
	case d.unreadFrom(v.peers[node]) >= v.sharedFrom():
		return false
	case !v.cannotRead(node, d):
		return true
	default: // one that withdraws keeps its disk, and the others have no entries
		return leaver.Standing != state.Withdrawing && !leaver.Scoped && !leaver.GatewayOnly
	}
}

// ownHolding returns the holding for this node's heartbeat. The core learns that the seat is gone a moment before
// it is given a leaver's holding, and the leader would take the old one for a leaver's word.
func (v *view) ownHolding() Holding {
	h, membership := v.holding, v.membership()
	if h.ofLeaver || !membership.ReadsBack() || !membership.HasArchive() {
		return h
	}
	if self := membership.Member(v.seat.Node); self != nil && self.IsLeaver() && !v.chain.Charter().Acceptors.Has(v.seat) {
		h.Oldest, h.Lacking = 0, 0
	}
	return h
}
