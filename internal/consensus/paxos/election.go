package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// Acceptors stand for election one after another, so that they seldom collide.
	electionTimeout = aliveFor + heartbeatEvery
	electionStagger = 30 * time.Millisecond

	// A candidate that is alive but getting nowhere is left alone for this long,
	// and each one after it for twice as long as the last.
	firstBackoff = 4 * grace
	maxBackoff   = 8 * firstBackoff
	// In a long outage it is left alone for the time so far divided by this. Each candidate
	// leaves a booking behind, and days of them would make the lists too long to send.
	outageShares = 16
)

// runForLeader stands for election when its time has come. Only the certified acceptors do, and
// they campaign for the same nodes, since only a leader changes the members.
func (c *Core) runForLeader() {
	nodes := c.chain.Charter().Acceptors.Nodes()
	fit := !c.retiring && !c.congested && !c.dismissed() && slices.Contains(nodes, c.seat.Node)
	if fit && c.campaign == nil && c.now >= c.view.electAt && !c.spokenFor() {
		c.startCampaign(nodes, ledger.Seat{})
	}
}

// spokenFor reports whether a leader or a candidate should be left to its work.
func (c *Core) spokenFor() bool {
	return c.trustedLeaderAlive() || c.now < min(c.view.candidateUntil, c.view.backoffUntil) && !c.suspects(c.view.candidate.Leader.Node)
}

// postponeElection puts this node's next campaign off, and further by its rank among the acceptors.
func (c *Core) postponeElection(by time.Duration) {
	rank := slices.Index(c.chain.Charter().Acceptors.Nodes(), c.seat.Node)
	c.view.electAt = c.now + by + time.Duration(max(rank, 0))*electionStagger
}

// hearCandidate notes a live candidate for the highest round, and makes way for it for a while.
func (c *Core) hearCandidate(round ledger.Round) {
	v := &c.view
	c.noteRound(round)
	if round != v.highest || round.Leader == c.seat {
		return
	}
	if round != v.candidate {
		backoff := max(v.backoff, (c.now-v.leaderUntil)/outageShares)
		v.candidate, v.backoffUntil, v.backoff = round, c.now+backoff, min(2*v.backoff, maxBackoff)
	}
	v.candidateUntil = c.now + aliveFor
	if c.now < v.backoffUntil {
		c.postponeElection(electionTimeout)
	}
}

// NoteEnded tells the core that a node's process seems to have ended, because its machine
// refuses connections. If it led, the others need not wait out its silence.
func (c *Core) NoteEnded(node ledger.Key) {
	if v := &c.view; c.lead == nil && node == v.leader.Leader.Node && c.now < v.leaderUntil {
		v.leaderUntil = c.now
		c.postponeElection(choreEvery) // by when the others should know too
	}
}
