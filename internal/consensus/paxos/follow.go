package paxos

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	wakeFor = 10 * time.Second // a spare follows the log this long after it was last wanted

	// stuckAfter is how long a node waits for a block that a heartbeat has named before it
	// fetches it. The block may simply be on its way, behind the heartbeat.
	stuckAfter = 3 * heartbeatEvery

	fetchTimeout = time.Second
	maxSlowness  = 4 // how often that timeout may double

	// These bound what is kept because it came before the block that it needs.
	maxEarlyBytes        = 2 * maxUncertifiedBytes
	maxEarlyBlocks       = 1024
	maxEarlyCertificates = maxUncertifiedBlocks
)

// A follower keeps a node's chain up with the log. There are three ways to get blocks.
// The leader sends its proposals to its learners, who fetch only to fill gaps. Other
// nodes poll for commits. A replica leaves it all to the relay.
type follower struct {
	wantedUntil time.Duration // it follows until then, even if it has no role
	fedUntil    time.Duration // until then it counts on the leader's proposals
	grewAt      time.Duration // when the chain last took a block or a commit
	committedAt time.Duration

	// Blocks that came before their parents, and certificates that came before their blocks.
	early        []*state.Block
	earlyBytes   int
	certificates []*ledger.Certificate

	source   ledger.Key // of the fetch in flight, or zero
	askedAt  time.Duration
	slowness int           // doubles the timeout, so that a thin link is not filled with copies of one reply
	askAt    time.Duration // no fetch is sent before this
	failures int           // each moves it on to the next source
	known    ledger.Round  // the last round of a lineage that takes several replies, or zero

	polls []poll // other nodes', waiting for a commit
}

// Wake makes the node follow the log for a while, even if it has no role.
func (c *Core) Wake() { c.follow.wantedUntil = c.now + wakeFor }

// relayed reports whether the node leaves it to its caller to find the log, and
// to step it with Blocks. Such a core sends nothing unless it is spoken to, so
// any number of them cost the acceptors nothing.
func (c *Core) relayed() bool {
	if !c.NodeInfo.Replica && !c.NodeInfo.GatewayOnly || c.now < c.follow.wantedUntil || c.dismissed() {
		return false
	}
	self := c.membership().Member(c.seat.Node)
	return self == nil || self.Standing == state.Serving && !self.HasRole()
}

// following reports whether the node should keep up with the log. An idle spare and a
// released node do not.
func (c *Core) following() bool {
	if c.dismissed() {
		return false
	}
	self := c.membership().Member(c.seat.Node)
	if self != nil && (self.HasRole() || self.IsLeaver()) || c.now < c.follow.wantedUntil {
		return true
	}
	return c.NodeInfo.Replica && (self == nil || self.Standing != state.Released)
}

// keepEarly keeps a block whose parent or charter has not come, at the cost of the oldest such.
func (f *follower) keepEarly(b *state.Block) {
	f.early, f.earlyBytes = append(f.early, b), f.earlyBytes+ledger.Size(b)
	for f.earlyBytes > maxEarlyBytes || len(f.early) > maxEarlyBlocks {
		f.earlyBytes -= ledger.Size(f.early[0])
		f.early = slices.Delete(f.early, 0, 1)
	}
}

// keepCertificate keeps a certificate whose block has not come, at the cost of the oldest such.
func (f *follower) keepCertificate(certificate *ledger.Certificate) {
	f.certificates = append(f.certificates, certificate)
	if len(f.certificates) > maxEarlyCertificates {
		f.certificates = slices.Delete(f.certificates, 0, 1)
	}
}

// retryEarly tries the early blocks and certificates again, now that the chain has grown.
func (c *Core) retryEarly() error {
	f := &c.follow
	var errs []error
	blocks, certificates := f.early, f.certificates
	f.early, f.earlyBytes, f.certificates = nil, 0, nil
	slices.SortStableFunc(blocks, func(a, b *state.Block) int { return int(a.Height) - int(b.Height) })
	for _, b := range blocks {
		if b.Round.Less(c.chain.Committed().Round) {
			continue // superseded
		}
		if err := c.accept(b); errors.Is(err, chain.ErrEarly) {
			f.keepEarly(b)
		} else {
			errs = append(errs, err)
		}
	}
	for _, certificate := range certificates {
		errs = append(errs, c.onCertificate(certificate))
	}
	c.pursueCampaign()
	return errors.Join(errs...)
}

// fetch asks one node for what this one lacks, unless it is waiting for a reply.
func (c *Core) fetch() {
	f := &c.follow
	if f.source != (ledger.Key{}) {
		late := c.now >= f.askedAt+fetchTimeout<<f.slowness
		if !late && !c.needsBaseElsewhere() {
			return
		}
		if late {
			f.slowness = min(f.slowness+1, maxSlowness)
		}
		c.fetchFailed()
	}
	if c.now < f.askAt || c.congested || !c.following() || c.relayed() {
		return
	}
	m := &Fetch{From: c.chain.Height() + 1, After: c.chain.Hash(), Known: ledger.MaxRound(f.known, c.chain.Committed().Round)}
	if tip := new(c.signer.Tip()).Hash(); c.chain.Holds(tip) {
		m.Have = tip
	}
	if source := c.chooseSource(m); source == c.seat.Node {
		c.dropHolder(source) // its own tip did not survive on its disk
	} else if source != (ledger.Key{}) {
		f.source, f.askedAt = source, c.now
		c.send(m, source)
	}
}

// needsBaseElsewhere reports whether the fetch in flight, perhaps to a dead leader, holds up a campaign.
func (c *Core) needsBaseElsewhere() bool {
	_, holder, missing := c.missingBase()
	return missing && holder != c.follow.source
}

// missingBase returns the block that a campaign must build on, a node that has it, and
// whether this node lacks it.
func (c *Core) missingBase() (base ledger.Hash, holder ledger.Key, missing bool) {
	if c.campaign == nil {
		return base, holder, false
	}
	best, holder := c.bestTip()
	return best.Hash(), holder, !c.chain.Holds(best.Hash())
}

// fetchFailed gives up on the present source.
func (c *Core) fetchFailed() {
	f := &c.follow
	if c.campaign != nil {
		c.dropHolder(f.source)
	}
	f.source, f.failures = ledger.Key{}, f.failures+1
}

// chooseSource completes the fetch and says whom to send it to, if anyone.
func (c *Core) chooseSource(m *Fetch) ledger.Key {
	f, committed := &c.follow, c.chain.Height()
	if base, holder, missing := c.missingBase(); missing {
		m.Want = base
		return holder
	}
	leading := c.view.leader.Leader.Node
	leader := c.peer(leading)
	switch {
	case c.lead != nil:
		return ledger.Key{}
	case leader == nil || leader.Leading == nil || !c.leaderAlive(): // no leader is heard
		return c.inTurn(c.ahead())
	case c.now >= f.fedUntil: // the leader sends this node no proposals
		m.Poll = true
	case len(f.early) == 0 && (c.now < f.grewAt+stuckAfter || c.reached(leader)): // nothing is missing, or not for long
		return ledger.Key{}
	case leader.Committed <= committed+maxUncertifiedBlocks:
		m.Want = leader.Leading.Tip.Hash // only the leader is sure to have the pending blocks
		return leading
	}
	// Ask another acceptor, to save the leader the work. But if the round has changed,
	// the acceptors that this node knows of may be long gone.
	acceptors := slices.DeleteFunc(c.others(c.chain.Charter().Acceptors.Nodes()), func(node ledger.Key) bool { return node == leading })
	if len(acceptors) == 0 || leader.Leading.Tip.Round != c.chain.Committed().Round {
		return leading
	}
	return c.inTurn(acceptors)
}

// ahead lists the live nodes that have committed more than this one.
func (c *Core) ahead() []ledger.Key {
	var nodes []ledger.Key
	for node, p := range c.view.peers {
		if c.now < p.aliveUntil && p.Committed > c.chain.Height() {
			nodes = append(nodes, node)
		}
	}
	return c.others(nodes)
}

// inTurn keeps to one of the nodes until it fails. Different askers start at different ones.
func (c *Core) inTurn(nodes []ledger.Key) ledger.Key {
	if len(nodes) == 0 {
		return ledger.Key{}
	}
	return nodes[(c.follow.failures+int(c.seat.Node[0]))%len(nodes)]
}

// reached reports whether this node has all that the leader had at its last heartbeat.
func (c *Core) reached(leader *Heartbeat) bool {
	tip, committed := leader.Leading.Tip, c.chain.Height()
	return committed >= leader.Committed && (committed >= tip.Height || c.chain.Holds(tip.Hash))
}

// onBlocks takes the reply to a fetch. It asks the same source for more if the reply
// helped, and another if it did not.
func (c *Core) onBlocks(from ledger.Key, m *Blocks) error {
	f := &c.follow
	heightBefore, pendingBefore := c.chain.Height(), c.chain.Len()
	err := c.takeBlocks(m)
	if err != nil {
		f.known = ledger.Round{} // the charters so far may have been of another line
	}
	if errors.Is(err, chain.ErrEarly) || errors.Is(err, ledger.ErrUnknownCharter) {
		err = nil // it answers an earlier fetch
	}
	if c.chain.Height() > heightBefore {
		c.afterCommit()
	}
	helped := c.chain.Height() > heightBefore || c.chain.Len() > pendingBefore
	if known, ok := m.Paged(c.Lineage); ok && f.known.Less(known) {
		f.known, helped = known, true
	}
	if from == f.source && helped {
		if c.now < f.askedAt+fetchTimeout/2 {
			f.slowness = max(f.slowness-1, 0)
		}
		f.source = ledger.Key{}
	} else if from == f.source {
		f.askAt = f.askedAt + retryEvery
		c.fetchFailed()
	}
	err = errors.Join(err, c.retryEarly())
	c.fetch()
	return err
}

// Learn adds the charters that the proposals lead to, so that a relay can check blocks before it has them all.
func (c *Core) Learn(charters []*ledger.Charter, proposals []ledger.Proposal) error {
	var named []*ledger.Proposal
	for i := range proposals {
		named = append(named, &proposals[i])
	}
	return c.chain.Learn(charters, named...)
}

// takeBlocks adds the charters, then the committed blocks, then the pending ones.
func (c *Core) takeBlocks(m *Blocks) error {
	var proposals []*ledger.Proposal
	for _, b := range slices.Concat(m.Committed, m.Pending) {
		proposals = append(proposals, &b.Proposal)
	}
	if err := c.chain.Learn(m.Charters, proposals...); err != nil {
		return err
	}
	if err := c.chain.Take(m.Snapshot, m.Committed, &m.Certificate); err != nil {
		return err
	}
	for _, b := range m.Pending {
		if err := c.accept(b); err != nil {
			return err
		}
	}
	return nil
}
