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
	pulseEvery     = 50 * time.Millisecond // between the leader and its audience, and when there is no leader
	slowPulses     = 5                     // spares get only one pulse in this many
	aliveFor       = 4 * pulseEvery        // how long a node is taken to be alive after its pulse
	searchContacts = 3                     // nodes outside the groups to try with each pulse
)

// pulse is how a leader shows that it lives, and how other nodes look for one. Each pulse is
// answered with one, which is how the leader hears from the members.
func (c *Core) pulse() {
	v := &c.view
	if c.now < v.pulseAt {
		return
	}
	v.pulseAt, v.pulses = c.now+pulseEvery, v.pulses+1
	c.review()
	switch {
	case c.lead != nil:
		c.pulseAsLeader()
	case !c.leaderAlive() && (c.following() || c.roster().Member(c.seat.Node) == nil || v.pulses%slowPulses == 1):
		c.send(c.ownPulse(), c.searchParty()...)
	}
}

// pulseAsLeader pulses the audience, the other matchmakers, and now and then the spares.
func (c *Core) pulseAsLeader() {
	c.lead.recent = [...]ledger.Height{c.lead.recent[1], c.lead.recent[2], c.chain.committed.Height}
	c.planDetours()
	audience := c.audience(c.lead.charter)
	toAudience := c.ownPulse()
	toAudience.InAudience = true
	c.send(toAudience, audience...)

	rest := c.others(c.roster().Keys(func(m *state.Member) bool {
		return m.Matchmaker || m.Spare() && c.view.pulses%slowPulses == 0
	}))
	c.send(c.ownPulse(), slices.DeleteFunc(rest, func(node ledger.Key) bool { return slices.Contains(audience, node) })...)
}

// searchParty lists the nodes most likely to know who leads, and a few others in turn.
func (c *Core) searchParty() []ledger.Key {
	certified, roster := c.chain.charter(), c.roster()
	far := c.others(c.view.contacts, roster.Keys(func(m *state.Member) bool { return m.Standing != state.Released && !m.Relayed() }))
	var some []ledger.Key
	for i := range min(searchContacts, len(far)) {
		some = append(some, far[(c.view.pulses*searchContacts+i)%len(far)])
	}
	if c.view.hint != (ledger.Key{}) {
		some = append(some, c.view.hint)
	}
	return c.others(certified.Acceptors.Nodes(), certified.Matchmakers().Nodes(), roster.Keys((*state.Member).HasPart), some)
}

func (c *Core) ownPulse() *Pulse {
	p := &Pulse{
		Card: c.Card, Life: c.seat.Life, Highest: c.view.highest,
		Committed: c.chain.committed.Height, Holding: c.holding, Unfit: c.congested || c.retiring, Problems: c.complaints,
	}
	if c.bid != nil && c.bid.book != nil {
		p.Bidding = c.bid.round
	}
	if c.lead != nil {
		p.Leading = &Leading{c.proposed.Tip(), c.chain.certificate, c.view.detours, c.view.pace, c.report.healthyThrough, c.report.problems}
	} else if leader := c.roster().Member(c.view.leader.Leader.Node); leader != nil && c.leaderAlive() {
		p.Leader, p.LeaderAddress = leader.Key(), leader.PeerAddress
	}
	return p
}

// sendPulse pulses one node. Unless it is a reply, that node answers with its own.
func (c *Core) sendPulse(to ledger.Key, reply bool) {
	if to != c.seat.Node {
		p := c.ownPulse()
		p.Reply, p.Dismissed = reply, c.lead != nil && c.released(to)
		p.InAudience = c.lead != nil && slices.Contains(c.audience(c.lead.charter), to)
		c.send(p, to)
	}
}

// onPulse updates the view. At the leader it also admits a sender that is not yet a member.
func (c *Core) onPulse(from ledger.Key, m *Pulse) error {
	v := &c.view
	if from != m.Card.Enrolment.Key || m.Leading != nil && m.Leading.Tip.Round.Leader != m.Seat() {
		return fmt.Errorf("the pulse of %v speaks for another", from)
	}
	if v.peers[from] != nil || len(v.peers) < maxPeers {
		lasts := aliveFor
		if member := c.roster().Member(from); member == nil || !member.HasPart() && !member.IsLeaver() {
			lasts *= slowPulses
		}
		p := cmp.Or(v.peers[from], new(peer))
		v.peers[from], p.Pulse, p.aliveUntil = p, m, c.now+lasts
	}
	if member := c.roster().Member(from); member == nil {
		c.Introduce(from)
	}
	if m.Leader != (ledger.Key{}) {
		v.hint = m.Leader
	}
	seated := c.seated(from)
	if seated {
		c.noteRound(m.Highest)
	}
	if seated && m.Bidding.Leader == m.Seat() {
		c.hearCandidate(m.Bidding)
	}
	// If an acceptor has committed more than this leader has proposed, another leader has
	// come, and perhaps gone. An idle leader would otherwise never find that out.
	if c.lead != nil && m.Committed > c.proposed.Height && slices.Contains(c.lead.charter.Acceptors.Nodes(), from) {
		c.stepDown()
	}
	var err error
	switch {
	case m.Leading != nil && seated:
		err = c.onLeading(m)
	case m.Leading != nil:
		c.doubt(m)
	case c.lead != nil:
		err = c.admit(m.Card)
	}
	if m.Leading != nil {
		c.askRival(from)
	}
	if !m.Reply {
		c.sendPulse(from, true)
	}
	return err
}

// onLeading takes the leader's pulse, which makes up for a lost certificate or a lost vote.
// Lost blocks are fetched.
func (c *Core) onLeading(m *Pulse) error {
	leading := m.Leading
	if !c.hearLeader(leading.Tip.Round, m.InAudience) {
		return nil
	}
	c.view.healthyThrough, c.view.problems = leading.HealthyThrough, leading.Problems
	c.setPace(leading.Pace)
	c.view.detours, c.view.dismissedUntil = leading.Detours, 0
	if m.Dismissed {
		c.view.dismissedUntil = c.now + dismissedFor
	}
	if self := c.roster().Member(c.seat.Node); self != nil && self.Matchmaker {
		c.view.leaderUntil = c.now + aliveFor
	}
	if c.voted == leading.Tip && m.Committed < leading.Tip.Height {
		c.sendVote()
	}
	if leading.Certificate == nil || !c.following() {
		return nil
	}
	return c.onCertificate(leading.Certificate)
}
