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

// maxSeatSearch bounds the charters that are searched for a leaver's last seat.
const maxSeatSearch = 16

// An Errand has the leader's node read the archive back for a leaver, upwards from the lower of a position and a block.
type Errand struct {
	Leaver    ledger.Key
	At        ledger.Height // the log's height when it was given, so that no earlier reading counts
	From      ledger.Position
	FromBlock ledger.Height
}

// Readings gives, for each errand, the position below which the node has found the archive sound.
type Readings map[Errand]ledger.Position

// ObserveReadings tells the core how far its errands have got. It keeps the map.
func (c *Core) ObserveReadings(readings Readings) { c.readings = readings }

// A departure is the leader's note of a leaver that it has found in no certified group.
type departure struct {
	changed ledger.Height // the block that made it a leaver
	knownBy ledger.Height // a leaver that has committed this block knows that it has no seat
	seat    ledger.Seat   // its last as an acceptor; zero if none was found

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
			d.seat, d.own.at = v.lastSeat(node), v.now
		}
		if v.departures == nil {
			v.departures = map[ledger.Key]departure{}
		}
		v.departures[node] = v.followReading(node, d)
	}
}

func (v *view) lastSeat(node ledger.Key) ledger.Seat {
	for charter, n := v.chain.Charter(), 0; charter != nil && n < maxSeatSearch; charter, n = v.Lineage.Charter(charter.Base.Charter), n+1 {
		if seat, ok := charter.Acceptors.SeatOf(node); ok {
			return seat
		}
	}
	return ledger.Seat{}
}

// followReading notes how far a leaver has got, and gives this node an errand while the leaver is silent or gets no further.
func (v *view) followReading(node ledger.Key, d departure) departure {
	last := v.peers[node]
	d.sharedFrom = min(d.sharedFrom, v.sharedFrom())
	d.own.note(d.unreadFrom(last), v.now)
	switch wanted := d.mayHold(last, len(v.membership().Custody.Lost) > 0); {
	case v.alive(node) && !v.cannotRead(node, d):
		d.errand = Errand{}
	case d.errand == Errand{} || wanted.From < d.errand.From:
		d.errand, d.ofLeader = wanted, frontier{at: v.now}
		d.errand.Leaver, d.errand.At = node, v.chain.Height()
	}
	d.ofLeader.note(v.readings[d.errand], v.now)
	return d
}

func (v *view) cannotRead(node ledger.Key, d departure) bool {
	return v.membership().IsRevoked(node) || v.now > d.own.at+leaverGrace
}

// unreadFrom returns the first position of which a leaver may have the last sound copy, by its word as a leaver.
func (d departure) unreadFrom(last *peer) ledger.Position {
	if last == nil || last.Committed < d.knownBy {
		return 0
	}
	return last.Holding.unreadFrom()
}

// mayHold returns where the reading for a leaver must begin. What it said with a seat counts only if that was its last,
// since a restart can raise its retention, and if nothing was amiss: a node keeps what it cannot read back, and says nothing of what it has below a hole,
// such as blocks that have been written off.
func (d departure) mayHold(last *peer, writtenOff bool) Errand {
	if last == nil || last.Committed >= d.knownBy {
		return Errand{From: d.unreadFrom(last), FromBlock: math.MaxUint64}
	}
	h := last.Holding
	amiss := h.ArchiveFault || h.Lacking > 0 || last.Facts != nil && last.Facts.Restocking > 0 || h.Oldest == math.MaxUint64
	if amiss || writtenOff || last.Seat() != d.seat {
		return Errand{}
	}
	return Errand{From: h.Oldest, FromBlock: h.From}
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
