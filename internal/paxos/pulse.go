package paxos

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

const (
	pulseEvery     = 50 * time.Millisecond // between the leader and its audience, and when there is no leader
	slowPulses     = 5                     // other members get one in this many
	aliveFor       = 4 * pulseEvery        // after a pulse
	searchContacts = 3                     // nodes outside the groups to try with each pulse
	maxPeers       = 4096

	// Acceptors stand for election one after another, so that they seldom collide.
	electionTimeout = aliveFor + pulseEvery
	electionStagger = 30 * time.Millisecond

	// A candidate that is alive but getting nowhere is left alone for this long,
	// and each one after it for twice as long as the last.
	firstPatience = 4 * grace
	maxPatience   = 8 * firstPatience
	// In a long outage it is left for a share of the time so far. Each leaves a
	// booking behind, and days of them would make lists too long to send.
	outageShares = 16

	// maxRoundJump keeps a corrupt node from using up the round numbers.
	maxRoundJump = 1 << 32
)

// A view is what a node believes about the others. Any of it may be wrong.
type view struct {
	highest ledger.Round // known to be booked anywhere
	opened  ledger.Round // the highest known to be open

	leader         ledger.Round // the last one heard leading
	leaderUntil    time.Duration
	healthyThrough ledger.Height // its verdict
	problems       []string      // and its reasons
	dismissedUntil time.Duration // its word that this node is released
	rumouredUntil  time.Duration // the same, from one that is not known to be seated
	hint           ledger.Key    // the leader, as another node has it

	candidate      ledger.Round // the last one heard bidding
	candidateUntil time.Duration
	patientUntil   time.Duration
	patience       time.Duration

	madeWayFor ledger.Round // the highest canvass that has put off its own
	electAt    time.Duration
	pulseAt    time.Duration
	pulses     int

	peers    map[ledger.Key]*peer
	contacts []ledger.Key // every node heard of, in order
}

// A peer is another node's last pulse.
type peer struct {
	*Pulse
	aliveUntil time.Duration
	askAt      time.Duration // as a rival leader
}

func newView() view { return view{peers: map[ledger.Key]*peer{}, patience: firstPatience} }

// Introduce names a node to ask the way, for one whose roster is out of date.
func (c *Core) Introduce(node ledger.Key) {
	if v := &c.view; node != c.seat.Node && len(v.contacts) < maxPeers && !slices.Contains(v.contacts, node) {
		v.contacts = append(v.contacts, node)
	}
}

// peer returns what a node last said of itself, or nil if it has been silent.
func (c *Core) peer(node ledger.Key) *Pulse {
	if node == c.seat.Node {
		return c.ownPulse()
	}
	if p := c.view.peers[node]; p != nil && c.now < p.aliveUntil {
		return p.Pulse
	}
	return nil
}

func (c *Core) alive(node ledger.Key) bool { return c.peer(node) != nil }

// leaderAlive reports whether a leader has been heard lately.
func (c *Core) leaderAlive() bool { return c.lead != nil || c.now < c.view.leaderUntil }

// spokenFor reports whether a leader or a candidate should be left to its work.
func (c *Core) spokenFor() bool {
	return c.leaderAlive() || c.now < min(c.view.candidateUntil, c.view.patientUntil)
}

func (c *Core) wild(round ledger.Round) bool {
	return round.Number > c.view.highest.Number+maxRoundJump
}

// noteRound notes a booked round. One of a generation not yet known could never be outbid.
func (c *Core) noteRound(round ledger.Round) {
	if round.Generation <= c.roster().Generation && !c.wild(round) {
		c.view.highest = higher(c.view.highest, round)
	}
}

// noteOpened notes that a round is open. Its charter may be nil.
func (c *Core) noteOpened(round ledger.Round, charter *ledger.Charter) {
	c.noteRound(round)
	// A node that was behind may have believed a key that has since lost its seat.
	if opened := c.view.opened; opened != round && (opened.Less(round) || !c.seated(opened.Leader.Node)) && !c.wild(round) {
		// After a yield every block stands, and the next leader holds every batch that waits.
		c.out.Resend = c.out.Resend || charter == nil || len(charter.Promises) > 0 || c.view.opened == ledger.Round{}
		c.view.opened, c.pool.news = round, true
	}
	if c.lead != nil && c.lead.charter.Round.Less(round) {
		c.stepDown()
	}
}

// hearLeader notes a live leader, and whether this node is in its audience.
// It reports false for one that has been superseded.
func (c *Core) hearLeader(round ledger.Round, inAudience bool) bool {
	v := &c.view
	if round.Less(c.chain.charter().Round) || round.Less(v.leader) && c.now < v.leaderUntil || c.wild(round) {
		return false
	}
	c.noteOpened(round, nil)
	if round != v.leader {
		v.healthyThrough, v.problems = 0, nil
	}
	v.leader, v.leaderUntil, v.patience = round, c.now+aliveFor*slowPulses, firstPatience
	if inAudience {
		v.leaderUntil, c.follow.fedUntil = c.now+aliveFor, c.now+aliveFor
		c.Wake()
	}
	c.postponeElection(electionTimeout)
	return true
}

// NoteEnded tells the core that a node's process seems to have ended, because its machine
// refuses connections. If it led, the others need not wait out its silence.
func (c *Core) NoteEnded(node ledger.Key) {
	if v := &c.view; c.lead == nil && node == v.leader.Leader.Node && c.now < v.leaderUntil {
		v.leaderUntil = c.now
		c.postponeElection(choreEvery) // by when the others should know too
	}
}

func (c *Core) hearCandidate(round ledger.Round) {
	v := &c.view
	if c.noteRound(round); round != v.highest || round.Leader == c.seat {
		return
	}
	if round != v.candidate {
		patience := max(v.patience, (c.now-v.leaderUntil)/outageShares)
		v.candidate, v.patientUntil, v.patience = round, c.now+patience, min(2*v.patience, maxPatience)
	}
	v.candidateUntil = c.now + aliveFor
	if c.now < v.patientUntil {
		c.postponeElection(electionTimeout)
	}
}

func (c *Core) postponeElection(by time.Duration) {
	rank := slices.Index(c.chain.charter().Acceptors.Nodes(), c.seat.Node)
	c.view.electAt = c.now + by + time.Duration(max(rank, 0))*electionStagger
}

// campaign stands for election. Only the certified acceptors do, with no change of nodes.
func (c *Core) campaign() {
	nodes := c.chain.charter().Acceptors.Nodes()
	if c.bid == nil && c.now >= c.view.electAt && !c.spokenFor() && !c.retiring && !c.congested && !c.dismissed() && slices.Contains(nodes, c.seat.Node) {
		c.startBid(nodes, ledger.Seat{})
	}
}

// pulse is how a leader shows that it lives, and how other nodes look for one.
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

func (c *Core) pulseAsLeader() {
	c.lead.recent = [...]ledger.Height{c.lead.recent[1], c.lead.recent[2], c.chain.committed.Height}
	audience := c.audience(c.lead.charter)
	feeding := c.ownPulse()
	feeding.Feeding = true
	c.send(feeding, audience...)

	rest := c.others(c.roster().Keys(func(m *state.Member) bool {
		return m.Matchmaker || m.Spare() && c.view.pulses%slowPulses == 0
	}))
	c.send(c.ownPulse(), slices.DeleteFunc(rest, func(node ledger.Key) bool { return slices.Contains(audience, node) })...)
}

// searchParty lists the nodes most likely to know the way, and a few others in turn.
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
		p.Leading = &Leading{c.proposed.Tip(), c.chain.certificate, c.report.healthyThrough, c.report.problems}
	} else if leader := c.roster().Member(c.view.leader.Leader.Node); leader != nil && c.leaderAlive() {
		p.Leader, p.LeaderAddress = leader.Key(), leader.PeerAddress
	}
	return p
}

func (c *Core) sendPulse(to ledger.Key, reply bool) {
	if to != c.seat.Node {
		p := c.ownPulse()
		p.Reply, p.Dismissed = reply, c.lead != nil && c.released(to)
		p.Feeding = c.lead != nil && slices.Contains(c.audience(c.lead.charter), to)
		c.send(p, to)
	}
}

func (c *Core) onPulse(from ledger.Key, m *Pulse) error {
	v := &c.view
	if from != m.Card.Enrolment.Key || m.Leading != nil && m.Leading.Tip.Round.Leader != m.Seat() {
		return fmt.Errorf("the pulse of %v speaks for another", from)
	}
	if v.peers[from] != nil || len(v.peers) < maxPeers {
		lasts := aliveFor
		if member := c.roster().Member(from); member == nil || !member.HasPart() && !member.Departing() {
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
	// Another leader has come and perhaps gone. This one may have nothing pending to stall on.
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

// onLeading makes up for lost certificates and votes. Lost blocks are fetched.
func (c *Core) onLeading(m *Pulse) error {
	leading := m.Leading
	if !c.hearLeader(leading.Tip.Round, m.Feeding) {
		return nil
	}
	c.view.healthyThrough, c.view.problems = leading.HealthyThrough, leading.Problems
	if c.view.dismissedUntil = 0; m.Dismissed {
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
