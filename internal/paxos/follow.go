package paxos

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

const (
	wakeFor = 10 * time.Second // a spare follows the log this long after it was last wanted

	// A block may simply be on its way, behind the pulse that named it.
	stuckAfter = 3 * pulseEvery

	fetchTimeout = time.Second
	pollFor      = fetchTimeout / 2 // how long a fetch waits at its source for a commit
	maxSlowness  = 4
	maxPolls     = 1024

	// FetchBytes is about how much of the committed log one reply should carry.
	FetchBytes       = 4 << 20
	maxFetchCharters = 1024

	maxEarlyBytes        = 2 * maxUncertifiedBytes
	maxEarlyBlocks       = 1024
	maxEarlyCertificates = maxUncertifiedBlocks
)

// A follower keeps a node's chain up with the log. The leader feeds its
// audience, which fetches only to fill gaps; a spare polls, and a replica is relayed to.
type follower struct {
	wantedUntil time.Duration
	fedUntil    time.Duration
	grewAt      time.Duration

	// What came before its parent, or before its block.
	early        []*state.Block
	earlyBytes   int
	certificates []*ledger.Certificate

	source   ledger.Key // of the fetch in flight, or zero
	askedAt  time.Duration
	slowness int // doubles the timeout, so that a thin link is not filled with copies of one reply
	askAt    time.Duration
	failures int          // picks the source
	known    ledger.Round // how far a long lineage has come

	polls []poll // other nodes', waiting for a commit
}

type poll struct {
	from  ledger.Key
	fetch *Fetch
	until time.Duration
}

// Wake makes the node follow the log for a while, even if it has no part.
func (c *Core) Wake() { c.follow.wantedUntil = c.now + wakeFor }

// relayed reports whether the node leaves it to its caller to find the log, and
// to step it with Blocks. Such a core sends nothing unless it is spoken to, so
// any number of them cost the acceptors nothing.
func (c *Core) relayed() bool {
	if !c.Card.Replica && !c.Card.GatewayOnly || c.now < c.follow.wantedUntil || c.dismissed() {
		return false
	}
	self := c.roster().Member(c.seat.Node)
	return self == nil || self.Standing == state.Serving && !self.HasPart()
}

func (c *Core) following() bool {
	if c.dismissed() {
		return false
	}
	self := c.roster().Member(c.seat.Node)
	if self != nil && (self.HasPart() || self.Departing()) || c.now < c.follow.wantedUntil {
		return true
	}
	return c.Card.Replica && (self == nil || self.Standing != state.Released)
}

func (f *follower) keepEarly(b *state.Block) {
	f.early, f.earlyBytes = append(f.early, b), f.earlyBytes+ledger.Size(b)
	for f.earlyBytes > maxEarlyBytes || len(f.early) > maxEarlyBlocks {
		f.earlyBytes -= ledger.Size(f.early[0])
		f.early = slices.Delete(f.early, 0, 1)
	}
}

func (f *follower) keepCertificate(certificate *ledger.Certificate) {
	if f.certificates = append(f.certificates, certificate); len(f.certificates) > maxEarlyCertificates {
		f.certificates = slices.Delete(f.certificates, 0, 1)
	}
}

// retryEarly takes in whatever the chain has now reached.
func (c *Core) retryEarly() error {
	f := &c.follow
	var errs []error
	blocks, certificates := f.early, f.certificates
	f.early, f.earlyBytes, f.certificates = nil, 0, nil
	slices.SortStableFunc(blocks, func(a, b *state.Block) int { return int(a.Height) - int(b.Height) })
	for _, b := range blocks {
		if b.Round.Less(c.chain.committed.Round) {
			continue // superseded
		}
		if err := c.accept(b); errors.Is(err, errEarly) {
			f.keepEarly(b)
		} else {
			errs = append(errs, err)
		}
	}
	for _, certificate := range certificates {
		errs = append(errs, c.onCertificate(certificate))
	}
	c.pursueBid()
	return errors.Join(errs...)
}

// fetch asks one node for what this one lacks, unless it is waiting for a reply.
func (c *Core) fetch() {
	f := &c.follow
	if f.source != (ledger.Key{}) {
		if late := c.now >= f.askedAt+fetchTimeout<<f.slowness; !late && !c.needsBaseElsewhere() {
			return
		} else if late {
			f.slowness = min(f.slowness+1, maxSlowness)
		}
		c.fetchFailed()
	}
	if c.now < f.askAt || c.congested || !c.following() || c.relayed() {
		return
	}
	m := &Fetch{From: c.chain.committed.Height + 1, After: c.chain.hash, Known: higher(f.known, c.chain.committed.Round)}
	if tip := c.memory.tip.Hash(); c.chain.holds(tip) {
		m.Have = tip
	}
	if source := c.chooseSource(m); source == c.seat.Node {
		c.dropHolder(source) // its own tip did not survive on its disk
	} else if source != (ledger.Key{}) {
		f.source, f.askedAt = source, c.now
		c.send(m, source)
	}
}

// needsBaseElsewhere reports whether the fetch in flight, perhaps to a dead leader, holds up a bid.
func (c *Core) needsBaseElsewhere() bool {
	_, holder, missing := c.missingBase()
	return missing && holder != c.follow.source
}

func (c *Core) missingBase() (base ledger.Hash, holder ledger.Key, missing bool) {
	if c.bid == nil {
		return base, holder, false
	}
	best, holder := c.bestTip()
	return best.Hash(), holder, !c.chain.holds(best.Hash())
}

func (c *Core) fetchFailed() {
	f := &c.follow
	if c.bid != nil {
		c.dropHolder(f.source)
	}
	f.source, f.failures = ledger.Key{}, f.failures+1
}

// chooseSource completes the fetch and says whom to send it to, if anyone.
func (c *Core) chooseSource(m *Fetch) ledger.Key {
	f, committed := &c.follow, c.chain.committed.Height
	if base, holder, missing := c.missingBase(); missing {
		m.Want = base
		return holder
	}
	leading := c.view.leader.Leader.Node
	leader := c.peer(leading)
	switch {
	case c.lead != nil:
		return ledger.Key{}
	case leader == nil || leader.Leading == nil:
		return c.inTurn(c.ahead())
	case c.now >= f.fedUntil:
		m.Poll = true
	case len(f.early) == 0 && (c.now < f.grewAt+stuckAfter || c.reached(leader)):
		return ledger.Key{}
	case leader.Committed <= committed+maxUncertifiedBlocks:
		m.Want = leader.Leading.Tip.Hash // only the leader is sure to have the pending blocks
		return leading
	}
	// Spare the leader, unless the acceptors that this node knows of may be long gone.
	acceptors := slices.DeleteFunc(c.others(c.chain.charter().Acceptors.Nodes()), func(node ledger.Key) bool { return node == leading })
	if len(acceptors) == 0 || leader.Leading.Tip.Round != c.chain.committed.Round {
		return leading
	}
	return c.inTurn(acceptors)
}

// ahead lists the live nodes that have committed more than this one.
func (c *Core) ahead() []ledger.Key {
	var nodes []ledger.Key
	for node, p := range c.view.peers {
		if c.now < p.aliveUntil && p.Committed > c.chain.committed.Height {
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

// reached reports whether this node has all that the leader had at its last pulse.
func (c *Core) reached(leader *Pulse) bool {
	tip, committed := leader.Leading.Tip, c.chain.committed.Height
	return committed >= leader.Committed && (committed >= tip.Height || c.chain.holds(tip.Hash))
}

func (c *Core) onFetch(from ledger.Key, m *Fetch) {
	f := &c.follow
	f.polls = slices.DeleteFunc(f.polls, func(p poll) bool { return p.from == from })
	if m.Poll && m.From > c.chain.committed.Height && len(f.polls) < maxPolls {
		f.polls = append(f.polls, poll{from, m, c.now + pollFor})
		return
	}
	c.serve(from, m)
}

func (c *Core) answerPolls() {
	c.follow.polls = slices.DeleteFunc(c.follow.polls, func(p poll) bool {
		due := p.fetch.From <= c.chain.committed.Height || c.now >= p.until
		if due {
			c.serve(p.from, p.fetch)
		}
		return due
	})
}

// serve replies with committed blocks if the asker lacks any, and otherwise
// with the pending ones up to the block that it wants.
func (c *Core) serve(to ledger.Key, m *Fetch) {
	ch := &c.chain
	pending, _ := ch.path(m.Want)
	newest := ch.committed.Charter
	if len(pending) > 0 {
		newest = pending[len(pending)-1].Charter
	}
	reply := &Blocks{Charters: c.Lineage.Path(newest, m.Known)}
	switch {
	case len(reply.Charters) >= maxFetchCharters:
		reply.Charters = reply.Charters[:maxFetchCharters]
	case m.From <= ch.committed.Height:
		c.out.Serve = append(c.out.Serve, Serve{to, m.From, m.After, m.From < ch.skipBelow, ch.snapshot, reply})
		return
	default:
		held := slices.IndexFunc(pending, func(l *link) bool { return l.hash == m.Have })
		for _, l := range pending[held+1:] {
			reply.Pending = append(reply.Pending, l.Block)
		}
	}
	c.send(reply, to)
}

// A Serve is a reply that still lacks its committed blocks.
type Serve struct {
	to       ledger.Key
	from     ledger.Height
	after    ledger.Hash
	far      bool // the asker had better skip
	snapshot *state.Snapshot
	reply    *Blocks
}

// Asker returns the asker's committed block.
func (s Serve) Asker() (ledger.Height, ledger.Hash) { return s.from - 1, s.after }

// Complete finishes the reply, given a way to read about FetchBytes of the
// committed log. It does not touch the core, so it may run beside it.
func (s Serve) Complete(read func(from ledger.Height) (*ledger.Span, error)) Envelope {
	var span *ledger.Span
	if !s.far {
		span, _ = read(s.from)
	}
	if span == nil && s.snapshot != nil && s.snapshot.Height > s.from {
		span, _ = read(s.snapshot.Height)
		s.reply.Snapshot = s.snapshot
	}
	if span == nil {
		s.reply.Snapshot = nil // an empty reply sends the asker elsewhere
	} else {
		s.reply.Certificate = span.Certificate
		for _, b := range span.Blocks {
			s.reply.Committed = append(s.reply.Committed, &state.Block{Block: b})
		}
	}
	return Envelope{[]ledger.Key{s.to}, s.reply}
}

func (c *Core) onBlocks(from ledger.Key, m *Blocks) error {
	f, before, grewAt := &c.follow, c.chain.committed.Height, len(c.chain.pending)
	err := c.takeBlocks(m)
	if errors.Is(err, errEarly) || errors.Is(err, ledger.ErrUnknownCharter) {
		err = nil // it answers an earlier fetch
	}
	if c.chain.committed.Height > before {
		c.afterCommit()
	}
	helped := c.chain.committed.Height > before || len(c.chain.pending) > grewAt
	if f.known = (ledger.Round{}); len(m.Charters) == maxFetchCharters && err == nil {
		f.known, helped = m.Charters[len(m.Charters)-1].Base.Round, true // nothing has named the last yet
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
	err = errors.Join(err, c.retryEarly(), c.fillProposals())
	c.fetch()
	return err
}

func (c *Core) takeBlocks(m *Blocks) error {
	var proposals []*ledger.Proposal
	for _, b := range slices.Concat(m.Committed, m.Pending) {
		proposals = append(proposals, &b.Proposal)
	}
	if err := c.chain.learn(c.Lineage.Named(m.Charters, proposals...)...); err != nil {
		return err
	}
	c.guardTip(m.Certificate.Tip)
	if err := c.chain.take(m.Snapshot, m.Committed, &m.Certificate); err != nil {
		return err
	}
	for _, b := range m.Pending {
		if err := c.accept(b); err != nil {
			return err
		}
	}
	return nil
}
