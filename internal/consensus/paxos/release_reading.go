package paxos

import (
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// An object of the archive may have rotted unnoticed. So a leaver reads back the entries that the acceptors lack, and the leader
// waits for its word on that. Only what it says as a leaver counts: with a seat, it speaks of its retention, and may hold far more.
// The leader reads for a leaver that is down, revoked or stuck.

// leaverGrace is how long a leaver must make no headway for the leader's reading to count. Its own word is better, since it knows what it holds.
const leaverGrace = 5 * time.Second

// An Errand has the leader's node read the archive back for a leaver, upwards from a position.
type Errand struct {
	Leaver ledger.Key
	At     ledger.Height // the log's height when it was given, so that no earlier reading counts
	From   ledger.Position
}

// Readings gives, for each errand, the position below which the node has found the archive sound.
type Readings map[Errand]ledger.Position

// ObserveReadings tells the core how far its errands have got. It keeps the map.
func (c *Core) ObserveReadings(readings Readings) { c.readings = readings }

// A departure is the leader's note of a leaver that it has found in no certified group.
type departure struct {
	changed ledger.Height // the block that made it a leaver
	knownBy ledger.Height // a leaver that has committed this block knows that it has no seat

	// sharedFrom is the lowest position from which most acceptors have had their share since. Each reads back what it drops.
	sharedFrom ledger.Position

	own, ofLeader frontier
	errand        Errand // zero while the leaver reads for itself
}

// A frontier is the furthest that a reading has got, and when.
type frontier struct {
	below ledger.Position
	at    time.Duration
}

func (p *frontier) note(below ledger.Position, now time.Duration) {
	if below > p.below {
		*p = frontier{below, now}
	}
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
			d = departure{changed: leaver.Changed, knownBy: max(leaver.Changed, v.chain.Charter().Base.Height+1), sharedFrom: math.MaxUint64}
			d.own.at = v.now
		}
		if v.departures == nil {
			v.departures = map[ledger.Key]departure{}
		}
		v.departures[node] = v.followReading(node, d)
	}
}

// followReading notes how far a leaver has got, and gives this node an errand while the leaver is silent or gets no further.
func (v *view) followReading(node ledger.Key, d departure) departure {
	from := d.unreadFrom(v.peers[node])
	d.sharedFrom = min(d.sharedFrom, v.sharedFrom())
	d.own.note(from, v.now)
	switch {
	case v.alive(node) && !v.cannotRead(node, d):
		d.errand = Errand{}
	case d.errand == Errand{} || from < d.errand.From:
		d.errand, d.ofLeader = Errand{Leaver: node, At: v.chain.Height(), From: from}, frontier{at: v.now}
	}
	d.ofLeader.note(v.readings[d.errand], v.now)
	return d
}

func (v *view) cannotRead(node ledger.Key, d departure) bool {
	return v.membership().IsRevoked(node) || v.now > d.own.at+leaverGrace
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

// awaitsReading reports whether a leaver may have entries that the acceptors lack, and that no one has read back from the archive.
func (v *view) awaitsReading(leaver *state.Member) bool {
	node := leaver.Key()
	if !v.membership().HasArchive() || v.membership().Waived(leaver) {
		return false
	}
	switch d, noted := v.departures[node]; {
	case !noted:
		return v.sharedFrom() > 0
	case d.unreadFrom(v.peers[node]) >= v.sharedFrom():
		return false
	case !v.cannotRead(node, d):
		return true
	case leaver.Standing == state.Withdrawing || leaver.Scoped || leaver.GatewayOnly: // it keeps its disk, or has no entries
		return false
	default:
		return v.readings[d.errand] < d.sharedFrom
	}
}

// errands returns the readings that releases wait for.
func (v *view) errands() (errands []Errand) {
	if len(v.departures) == 0 {
		return nil
	}
	for _, node := range v.membership().Keys((*state.Member).IsLeaver) {
		if e := v.departures[node].errand; e != (Errand{}) && v.awaitsReading(v.membership().Member(node)) {
			errands = append(errands, e)
		}
	}
	return errands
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
