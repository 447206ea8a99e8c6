package paxos

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	heartbeatEvery = 50 * time.Millisecond // between the leader and its learners, and when there is no leader
	slowHeartbeats = 5                     // spares get only one heartbeat in this many
	aliveFor       = 4 * heartbeatEvery    // how long a node is taken to be alive after its heartbeat
	searchContacts = 3                     // nodes outside the groups to try with each heartbeat
)

// heartbeat is how a leader shows that it lives, and how other nodes look for one. Each heartbeat is
// answered with one, which is how the leader hears from the members.
func (c *Core) heartbeat() {
	v := &c.view
	if c.now < v.heartbeatAt {
		return
	}
	v.heartbeatAt, v.heartbeats = c.now+heartbeatEvery, v.heartbeats+1
	v.recent = [...]ledger.Height{v.recent[1], v.recent[2], c.chain.Height()}
	c.keepWatch()
	c.timeRequests()
	c.review()
	switch {
	case c.lead != nil:
		c.heartbeatAsLeader()
	case !c.trustedLeaderAlive() && (c.following() || c.membership().Member(c.seat.Node) == nil || v.heartbeats%slowHeartbeats == 1):
		c.send(c.ownHeartbeat(), c.searchParty()...)
	}
}

// heartbeatAsLeader sends heartbeats to the learners, the other matchmakers, and now and then the spares.
func (c *Core) heartbeatAsLeader() {
	_ = c.admit(c.NodeInfo) // as it does for those who answer; an error would not change
	learners := c.learners(c.lead.charter)
	toLearners := c.ownHeartbeat()
	toLearners.IsLearner = true
	c.send(toLearners, learners...)

	rest := c.others(c.membership().Keys(func(m *state.Member) bool {
		return m.Matchmaker || m.Spare() && c.view.heartbeats%slowHeartbeats == 0
	}))
	c.send(c.ownHeartbeat(), slices.DeleteFunc(rest, func(node ledger.Key) bool { return slices.Contains(learners, node) })...)
}

// searchParty lists the nodes most likely to know who leads, and a few others in turn.
func (c *Core) searchParty() []ledger.Key {
	certified, membership := c.chain.Charter(), c.membership()
	far := c.others(c.view.contacts, membership.Keys(func(m *state.Member) bool { return m.Standing != state.Released && !m.Relayed() }))
	var some []ledger.Key
	for i := range min(searchContacts, len(far)) {
		some = append(some, far[(c.view.heartbeats*searchContacts+i)%len(far)])
	}
	if c.view.hint != (ledger.Key{}) {
		some = append(some, c.view.hint)
	}
	return c.others(certified.Acceptors.Nodes(), certified.Matchmakers().Nodes(), membership.Keys((*state.Member).HasRole), some)
}

func (c *Core) ownHeartbeat() *Heartbeat {
	p := &Heartbeat{
		NodeInfo: c.NodeInfo, Incarnation: c.seat.Incarnation, Highest: c.view.highest,
		Committed: c.chain.Height(), Holding: c.holding, Unfit: c.congested || c.retiring, Problems: c.complaints,
	}
	if c.campaign != nil && c.campaign.book != nil {
		p.Campaigning = c.campaign.round
	}
	if c.lead != nil {
		p.Leading = &Leading{c.signer.Proposed().Tip(), c.chain.Certificate(), c.view.pace, c.report.healthyThrough, c.report.problems}
	} else if leader := c.membership().Member(c.view.leader.Leader.Node); leader != nil && c.leaderAlive() {
		p.Leader, p.LeaderAddress = leader.Key(), leader.PeerAddress
	}
	return p
}

// sendHeartbeat sends a heartbeat to one node. Unless it is a reply, that node answers with its own.
func (c *Core) sendHeartbeat(to ledger.Key, reply bool) {
	if to != c.seat.Node {
		p := c.ownHeartbeat()
		p.Reply, p.Dismissed = reply, c.released(to)
		p.IsLearner = c.lead != nil && slices.Contains(c.learners(c.lead.charter), to)
		c.send(p, to)
	}
}

// onHeartbeat updates the view. At the leader it also admits a sender that is not yet a member.
func (c *Core) onHeartbeat(from ledger.Key, m *Heartbeat) error {
	v := &c.view
	if from != m.NodeInfo.Enrolment.Key || m.Leading != nil && m.Leading.Tip.Round.Leader != m.Seat() {
		return fmt.Errorf("the heartbeat of %v speaks for another", from)
	}
	m = c.discount(from, m)
	if v.peers[from] != nil || len(v.peers) < maxPeers {
		lasts := aliveFor
		if member := c.membership().Member(from); member == nil || !member.HasRole() && !member.IsLeaver() {
			lasts *= slowHeartbeats
		}
		p := cmp.Or(v.peers[from], new(peer))
		v.peers[from], p.Heartbeat, p.aliveUntil = p, m, c.now+lasts
	}
	if member := c.membership().Member(from); member == nil {
		c.Introduce(from)
	}
	if m.Leader != (ledger.Key{}) {
		v.hint = m.Leader
	}
	seated := c.seated(from)
	if seated && m.IsLearner {
		c.Wake()
	}
	if seated {
		c.noteRound(m.Highest)
	}
	if seated && m.Campaigning.Leader == m.Seat() {
		c.hearCandidate(m.Campaigning)
	}
	// If an acceptor has committed more than this leader has proposed, another leader has
	// come, and perhaps gone. An idle leader would otherwise never find that out.
	if c.lead != nil && m.Committed > c.signer.Proposed().Height && slices.Contains(c.lead.charter.Acceptors.Nodes(), from) {
		c.stepDown()
	}
	var err error
	switch {
	case m.Leading != nil && seated:
		err = c.onLeading(m)
	case m.Leading != nil:
		c.doubt(m)
	case c.lead != nil:
		err = c.admit(m.NodeInfo)
	}
	if m.Leading != nil {
		c.askRival(from)
	}
	if m.Dismissed {
		c.hearDismissal(from)
	}
	if !m.Reply {
		c.sendHeartbeat(from, true)
	}
	return err
}

// onLeading takes the leader's heartbeat, which makes up for a lost certificate or a lost vote.
// Lost blocks are fetched.
func (c *Core) onLeading(m *Heartbeat) error {
	leading := m.Leading
	if !c.hearLeader(leading.Tip.Round, m.IsLearner) {
		return nil
	}
	c.view.healthyThrough, c.view.problems = leading.HealthyThrough, leading.Problems
	c.setPace(leading.Pace)
	if !m.Dismissed {
		c.view.dismissedUntil = 0
	}
	if self := c.membership().Member(c.seat.Node); self != nil && self.Matchmaker {
		c.view.leaderUntil = c.now + aliveFor
	}
	if c.signer.Voted() == leading.Tip && m.Committed < leading.Tip.Height {
		c.sendVote()
	}
	if leading.Certificate == nil || !c.following() {
		return nil
	}
	return c.onCertificate(leading.Certificate)
}
