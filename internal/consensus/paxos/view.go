package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

const maxPeers = 4096

// A view is what a node believes about the others. Any of it may be wrong.
type view struct {
	highest ledger.Round // known to be booked anywhere
	opened  ledger.Round // the highest known to be open

	leader         ledger.Round  // the last one heard leading
	leaderUntil    time.Duration // it is taken to be alive until then
	healthyThrough ledger.Height // its verdict on the cluster
	problems       []string      // and its reasons
	pace           time.Duration // of its blocks
	dismissedUntil time.Duration // it has said that this node is released
	rumouredUntil  time.Duration // the same, from a leader that is not known to be seated
	hint           ledger.Key    // the leader, according to some other node

	candidate      ledger.Round  // the last one heard campaigning
	candidateUntil time.Duration // it is taken to be alive until then
	backoffUntil   time.Duration // and is left alone until then
	backoff        time.Duration // how long the next candidate will be left alone

	madeWayFor  ledger.Round  // the highest pre-vote for which this node has put off its own campaign
	electAt     time.Duration // when this node may campaign
	heartbeatAt time.Duration
	heartbeats  int
	recent      [3]ledger.Height // this node's committed height at each of its last heartbeats, oldest first

	peers    map[ledger.Key]*peer
	contacts []ledger.Key // every node heard of, in order
}

// A peer is another node's last heartbeat.
type peer struct {
	*Heartbeat
	aliveUntil time.Duration
	askAt      time.Duration // when askRival may next fetch from it
}

func newView() view {
	return view{peers: map[ledger.Key]*peer{}, backoff: firstBackoff, pace: minPace}
}

// Introduce names a node that may know who leads, in case the membership here is out of date.
func (c *Core) Introduce(node ledger.Key) {
	if v := &c.view; node != c.seat.Node && len(v.contacts) < maxPeers && !slices.Contains(v.contacts, node) {
		v.contacts = append(v.contacts, node)
	}
}

// peer returns what a node last said of itself, or nil if it has been silent.
func (c *Core) peer(node ledger.Key) *Heartbeat {
	if node == c.seat.Node {
		return c.ownHeartbeat()
	}
	if p := c.view.peers[node]; p != nil && c.now < p.aliveUntil {
		return p.Heartbeat
	}
	return nil
}

func (c *Core) alive(node ledger.Key) bool { return c.peer(node) != nil }

// leaderAlive reports whether a leader has been heard lately.
func (c *Core) leaderAlive() bool { return c.lead != nil || c.now < c.view.leaderUntil }

// noteOpened notes that a round is open.
func (c *Core) noteOpened(round ledger.Round) {
	c.noteRound(round)
	// A node that was behind may have believed a key that has since lost its seat.
	if opened := c.view.opened; opened != round && (opened.Less(round) || !c.seated(opened.Leader.Node)) {
		c.view.opened = round
	}
	if c.lead != nil && c.lead.charter.Round.Less(round) {
		c.stepDown()
	}
}

// hearLeader notes a live leader, and whether this node is one of its learners.
// It reports false for one that has been superseded.
func (c *Core) hearLeader(round ledger.Round, isLearner bool) bool {
	v := &c.view
	switch {
	case round.Less(c.chain.Charter().Round):
		return false
	case round == v.leader || !c.leaderAlive():
	case c.wild(round): // a node that is far behind believes it only for want of any other leader
		return false
	case round.Less(v.leader) && c.now < v.leaderUntil && !c.wild(v.leader):
		return false
	}
	if c.lead == nil && v.opened == v.leader && round.Less(v.leader) {
		v.opened = ledger.Round{} // the last leader may have made its round up
	}
	c.noteOpened(round)
	if round != v.leader {
		v.healthyThrough, v.problems = 0, nil
	}
	v.leader, v.leaderUntil = round, c.now+aliveFor*slowHeartbeats
	if isLearner {
		v.leaderUntil, c.follow.fedUntil = c.now+aliveFor, c.now+aliveFor
		c.Wake()
	}
	if !c.suspects(round.Leader.Node) {
		v.backoff = firstBackoff
		c.postponeElection(electionTimeout)
	}
	return true
}

// promptFirst moves to the front the nodes whose votes came in time for the last certificate.
func (c *Core) promptFirst(nodes []ledger.Key) {
	place := func(node ledger.Key) int {
		if last := c.chain.Certificate(); last != nil && slices.ContainsFunc(last.Votes, func(v ledger.Vote) bool { return v.By.Node == node }) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(nodes, func(a, b ledger.Key) int { return place(a) - place(b) })
}
