package paxos

import (
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A seated liar can stall the log in more ways than can be listed, but it must not be able to prevent its own
// replacement. So each node times what operators ask for, and when that is overdue it suspects
//
//   - the members that are on their way out, if they are a minority of the acceptors, and
//   - a leader that keeps a request out of the log, or opens no round for newcomers that are ready.
//
// A suspect is treated as a dead node would be, as far as leading goes: nobody waits for it, backs its campaigns
// or believes its word on rounds. Its votes and its blocks in the certified round still count, so appends go
// on. If a majority suspect the leader, an ordinary election follows. Suspicion bears on nothing but progress.

const (
	// overdueAfter is how long one leader has to commit a request, and again to seat ready newcomers.
	overdueAfter = 2 * time.Second
	// distrustFor is how long a leader that failed to is then suspected.
	distrustFor = 30 * time.Second

	// A member is suspected suspectAfter the request that it should go. An honest leader has handed over by then.
	handOverAfter = 2500 * time.Millisecond
	suspectAfter  = 4 * time.Second

	// If no other node opens a round in pardonAfter, the log may need the suspects. For as long again, there are none.
	pardonAfter = 5 * time.Second
)

// suspicion is one node's timing of what operators have asked for.
type suspicion struct {
	outgoingSince map[ledger.Key]time.Duration
	overdue       int // how many of those had been outgoing for suspectAfter, at the last heartbeat

	leader       ledger.Key    // the one that is being timed
	requestSince time.Duration // it has had the oldest held request since then
	readySince   time.Duration // the newcomers have been ready since then
	readyPause   time.Duration // no leader is blamed for newcomers before this, in case no leader can seat them

	distrusted    ledger.Key
	distrustUntil time.Duration
	forRequest    bool // committing the request ends the distrust

	stuckSince, pardonUntil time.Duration
}

// outgoing lists the seated members that are leaving or revoked.
func outgoing(membership *state.Membership) []ledger.Key {
	return membership.Keys(func(m *state.Member) bool {
		return m.IsLeaver() || m.HasRole() && (membership.IsRevoked(m.Key()) || membership.BeingRevoked(m.Key()))
	})
}

// suspects reports whether a node is to be treated as dead in elections and campaigns.
func (v *view) suspects(node ledger.Key) bool {
	s := &v.suspicion
	overdue := v.outgoingFor(node, suspectAfter) || node == s.distrusted && v.now < s.distrustUntil
	return overdue && node != v.seat.Node && v.now >= s.pardonUntil
}

// trusts reports whether a node is no suspect.
func (v *view) trusts(node ledger.Key) bool { return !v.suspects(node) }

// outgoingFor reports whether a node has been on its way out for at least d.
func (v *view) outgoingFor(node ledger.Key, d time.Duration) bool {
	since, is := v.suspicion.outgoingSince[node]
	return is && v.now >= since+d
}

// trustedLeaderAlive reports whether a leader has been heard lately, and is no suspect.
func (v *view) trustedLeaderAlive() bool {
	return v.leads() || v.leaderAlive() && !v.suspects(v.leader.Leader.Node)
}

// heedsSuspect reports whether a suspect's message is taken.
func (v *view) heedsSuspect(message Message) bool {
	switch m := message.(type) {
	case *PreVote, *Book, *Stop, *Prepare, *Transfer:
		return false
	case *Propose:
		return m.Round == v.chain.Committed().Round
	default:
		return true
	}
}

// discount returns a suspect's heartbeat without its claims about rounds, and about blocks that this leader lacks.
// A newcomer hears of a request later than the acceptors do. It doubts a leaver's rounds at once, or
// it would pass them on as its own word after the acceptors had stopped listening.
func (v *view) discount(from ledger.Key, m *Heartbeat) *Heartbeat {
	suspect := v.suspects(from)
	if !suspect && (!v.outgoingFor(from, 0) || v.chain.Charter().Acceptors.Has(v.seat)) {
		return m
	}
	p := *m
	p.Highest, p.Campaigning = ledger.Round{}, ledger.Round{}
	if !suspect {
		return &p
	}
	if p.Leading != nil && p.Leading.Tip.Round != v.chain.Committed().Round {
		p.Leading = nil
	}
	if v.leads() {
		p.Committed = min(p.Committed, v.chain.Height())
	}
	return &p
}
