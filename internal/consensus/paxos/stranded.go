package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// Only a leader gives seats. A restarted acceptor is stranded if the leader cannot reach it, though others can. To the leader it looks
// dead or deaf, so the followers report it, and the leader hands over to one of them. It takes as many reports as would make a majority
// with the stranded node, and they must last. So one false report moves nothing, unless the group is of three, and none moves the lead fast.

// strandedFor is how long a leader is told of a stranded acceptor before it makes way.
const strandedFor = 5 * time.Second

// seatableTrip is the longest round trip over which a node can count on giving a seat, before any stretch.
const seatableTrip = planTimeout * 4 / 5

// waitsForSeat reports whether this acceptor has long been without a seat. It must then show itself to the followers, since the leader may not hear it.
func (v *view) waitsForSeat() bool {
	old, seated := v.chain.Charter().Acceptors.SeatOf(v.seat.Node)
	return seated && old != v.seat && v.now > strandedFor && v.following()
}

// findStranded runs at each heartbeat. Now and then it asks each acceptor that may be stranded whether that hears this node, and soon enough to be seated by it.
func (v *view) findStranded() {
	v.stranded = ledger.Key{}
	v.ageReports()
	if v.leads() || !v.leaderAlive() {
		return
	}
	for _, seat := range v.chain.Charter().Acceptors {
		p := v.peers[seat.Node]
		if seat.Node == v.seat.Node || !v.dueNewSeat(seat) || p.Leading != nil {
			continue
		}
		if v.heartbeats%wakeHeartbeats == 0 {
			v.sendHeartbeat(seat.Node)
		}
		if v.ran < p.trip.until && p.trip.took < seatableTrip*time.Duration(v.stretch) {
			v.stranded = seat.Node
			p.reported, p.reportedAt = seat, v.now
		}
	}
}

// ageReports has a leader forget its own report once no follower has repeated it for a while. The next is then of another fault.
func (v *view) ageReports() {
	if !v.leads() {
		return
	}
	for _, seat := range v.led.Acceptors {
		p := v.peers[seat.Node]
		switch {
		case p == nil || p.reported != seat:
		case slices.ContainsFunc(v.led.Acceptors, func(by ledger.Seat) bool { return v.alive(by.Node) && v.peer(by.Node).Stranded == seat.Node }):
			p.reportedAt = v.now
		case v.now > p.reportedAt+strandedFor:
			p.reported = ledger.Seat{}
		}
	}
}

// makeWayForStranded hands the lead to a node that can seat a stranded acceptor.
func (r *reconciler) makeWayForStranded() {
	witnesses := r.reachStranded()
	switch {
	case len(witnesses) == 0:
		r.strandedAt = 0
	case r.strandedAt == 0:
		r.strandedAt = r.now
	case r.now > r.strandedAt+strandedFor && r.candidate.campaign == nil:
		r.strandedAt = 0
		r.transferTo(witnesses, r.view.led.Acceptors.Nodes())
	}
}

// reachStranded returns the followers that report one stranded acceptor, if they are enough.
func (r *reconciler) reachStranded() []ledger.Key {
	acceptors := r.view.led.Acceptors
	for _, seat := range acceptors {
		if p := r.view.peer(seat.Node); p != nil && p.Seat() == seat {
			continue
		}
		if p := r.view.peers[seat.Node]; p != nil && p.reported == seat {
			continue // this node seemed as well placed as they do, so the lead would go round for ever
		}
		witnesses := slices.DeleteFunc(r.fitToTakeOver(acceptors.Nodes()), func(node ledger.Key) bool {
			return node == seat.Node || r.view.peer(node).Stranded != seat.Node
		})
		if len(witnesses) >= max(1, acceptors.Majority()-1) {
			return witnesses
		}
	}
	return nil
}
