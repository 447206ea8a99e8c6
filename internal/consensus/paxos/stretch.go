package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// The core's timeouts are sized for round trips of up to usualTrip. Where most of the acceptors are further away, whether by the
// network or by starved processors, every answer would come after its timeout, and no round could open. So the clock of the timeouts
// runs slow, by as many times as the round trip is long. The round trip is that of the quickest majority, so a minority that is slow
// or lies stretches nothing while the rest answer. Only an answer counts: silence stretches nothing either.

const (
	usualTrip  = 3 * heartbeatEvery
	maxStretch = 32
	// tripLife is how long a measured round trip counts, so that a dead node's last does not.
	tripLife = maxStretch * usualTrip
	// easeAfter is how long a stretch must have been needless before it halves.
	easeAfter = time.Second
	// A follower times the others in one heartbeat in this many. More would crowd out the leader's on a thin link.
	measureHeartbeats = 20
	// A leader within tolerableTrip of a majority is never outpaced. So a liar that is quick for some and slow
	// for others can move the lead only where no majority is that near without it.
	tolerableTrip = 2 * time.Second
)

// A trip is how long a peer took over its last answer to a heartbeat. The zero value is none.
type trip struct{ took, until time.Duration }

// noteTrip times a reply.
func (v *view) noteTrip(p *peer, m *Heartbeat) {
	if p.Heartbeat != nil && p.Incarnation != m.Incarnation {
		p.trip = trip{}
	}
	if m.Reply && m.Sent > 0 && m.Sent <= v.ran {
		p.trip = trip{took: v.ran - m.Sent, until: v.ran + tripLife}
		p.noteDistance(v.ran)
	}
}

// judgeDistance sets the stretch, at each heartbeat.
func (v *view) judgeDistance() {
	acceptors := v.chain.Charter().Acceptors
	var trips []time.Duration
	for _, seat := range acceptors {
		switch p := v.peers[seat.Node]; {
		case seat.Node == v.seat.Node:
			trips = append(trips, 0)
		case p != nil && v.ran < p.trip.until:
			trips = append(trips, p.trip.took)
		}
	}
	v.quorumTrip = 0
	if len(trips) >= acceptors.Majority() {
		slices.Sort(trips)
		v.quorumTrip = max(1, trips[acceptors.Majority()-1])
	}
	v.stretch = max(stretchFor(v.quorumTrip), v.lateness.judge(v.ran))
}

// Starved processors are late in fits, so the last round trip says little of the next. A node that has just been kept from running
// expects more of the same. That stretch at most doubles in a heartbeat, so one pause, however long, stretches little.
type lateness struct {
	pause   time.Duration // this process's longest since the last heartbeat
	stretch int
	easeAt  time.Duration // by env.ran
}

// noteTick takes the time since the last tick. A very long one is a frozen process or a clock that was set, and foretells nothing.
func (l *lateness) noteTick(after time.Duration) {
	if after <= tripLife {
		l.pause = max(l.pause, after)
	}
}

// judge returns the stretch that the recent pauses call for.
func (l *lateness) judge(ran time.Duration) int {
	wanted := stretchFor(l.pause)
	l.pause = 0
	switch {
	case wanted >= l.stretch:
		l.stretch = min(wanted, max(1, 2*l.stretch))
		l.easeAt = ran + easeAfter
	case ran >= l.easeAt:
		l.stretch = max(wanted, l.stretch/2)
		l.easeAt = ran + easeAfter
	}
	return l.stretch
}

func stretchFor(quorumTrip time.Duration) int { return int(min(1+quorumTrip/usualTrip, maxStretch)) }

// answerDue reports whether to answer a heartbeat. A stretched leader must send more than it needs answered, for followers that
// are not stretched, and the answers may be what fills its link. A false round trip costs only its sender answers.
func (v *view) answerDue(from ledger.Key, m *Heartbeat) bool {
	p := v.peers[from]
	if p == nil || m.Leading == nil {
		return true
	}
	stretch := stretchFor(m.QuorumTrip)
	if stretch > 1 && m.Sent >= p.answered && m.Sent < p.answered+time.Duration(stretch)*heartbeatEvery {
		return false
	}
	p.answered = m.Sent
	return true
}

// outpaced reports whether this leader is far from the acceptors, while a majority of them each reach a majority in half its time.
// The fault is then its own link's. Its heartbeats may still go out on time, and its timeouts are stretched, so nothing else would replace it.
// Those that it cannot hear may be of that majority. So one node's word is enough only where the leader has no majority without that node,
// and only if that node could be elected, or has a quick majority without the leader, which shows that some of the silent are up.
func (v *view) outpaced() bool {
	if v.quorumTrip <= tolerableTrip {
		return false
	}
	quicker, silent, successor := 0, 0, false
	for _, seat := range v.led.Acceptors {
		if p := v.peer(seat.Node); p == nil {
			silent++
		} else if p.QuorumTrip > 0 && p.QuorumTrip < v.quorumTrip/2 {
			quicker++
			timed := v.peers[seat.Node]
			withoutLeader := timed != nil && v.ran < timed.trip.until && p.QuorumTrip < timed.trip.took/2
			successor = successor || withoutLeader || !p.Unfit && v.trusts(seat.Node) && !v.outgoingFor(seat.Node, 0)
		}
	}
	majority := v.led.Acceptors.Majority()
	return quicker >= majority || successor && quicker+silent >= majority
}

// mustMeasure reports whether a follower should time the other acceptors, from which it does not otherwise hear.
// The leader's word is a reason to look, and no more.
func (v *view) mustMeasure() bool {
	leader := v.peer(v.leader.Leader.Node)
	return v.following() && v.heartbeats%measureHeartbeats == 0 && (v.stretch > 1 || leader != nil && leader.Leading != nil && leader.Leading.Stretched)
}
