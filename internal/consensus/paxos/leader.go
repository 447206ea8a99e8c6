package paxos

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	maxQueueChanges = 64

	// How much the leader may propose ahead of the last certificate.
	maxUncertifiedBlocks = chain.MaxPendingBlocks / 16
	maxUncertifiedBytes  = chain.MaxPendingBytes / 16

	// Checkpoints bound what a newcomer must fetch, and a start must replay.
	maxCheckpointBlocks = 1024
	maxCheckpointBytes  = 512 << 20 // of entries, whose outlines are about a twentieth of that

	// earlyCheckpointEvery bounds the snapshots that an operator can cause.
	earlyCheckpointEvery = time.Second
)

// A leader is the state of a node that owns a round. It lasts through the
// rounds that the node opens one after another, so nothing queued is lost.
type leader struct {
	charter *ledger.Charter
	hash    ledger.Hash // of charter

	// These wait for a block.
	changes  []state.Change
	barriers []state.Barrier

	// pushingBack holds packs back while most acceptors are seconds behind in gathering committed ones.
	pushingBack bool

	proposeAt         time.Duration
	checkpoint        ledger.Height // the last one proposed
	earlyCheckpointAt time.Duration // no replacement brings one before this
	sinceCheckpoint   int           // bytes

	movedAt time.Duration // when it last committed, or had nothing to commit
	reconciler
}

func newLeader(now time.Duration) *leader {
	return &leader{reconciler: reconciler{since: now, headway: map[ledger.Key]headway{}, soundAt: map[ledger.Key]time.Duration{}}}
}

func (l *leader) begin(charter *ledger.Charter, now time.Duration) {
	l.charter, l.hash, l.movedAt = charter, charter.Hash(), now
	l.beganAt, l.succession, l.transfer, l.petitions, l.snubs = now, nil, nil, nil, 0
}

// stepDown gives up the lead, with any changes that were waiting for a block.
func (c *Core) stepDown() {
	if c.lead != nil {
		c.lead, c.view.leaderUntil = nil, max(c.view.leaderUntil, c.now)
		c.postponeElection(electionTimeout)
	}
}

// canPropose reports whether the node leads, has something to order, and may run further ahead
// of its certificates.
func (c *Core) canPropose() bool {
	l := c.lead
	if l == nil || c.signer.Yielded(l.charter.Round) || c.congested || !c.hasWork() {
		return false
	}
	uncertified, ok := c.chain.Path(c.signer.Proposed().Hash())
	bytes := 0
	for _, block := range uncertified {
		bytes += block.Size
	}
	return ok && len(uncertified) < maxUncertifiedBlocks && bytes < maxUncertifiedBytes
}

// hasWork reports whether something waits for the leader's next block.
func (c *Core) hasWork() bool {
	last := c.signer.Proposed().Hash()
	return len(c.lead.changes)+len(c.lead.barriers) > 0 || !c.lead.pushingBack && c.chain.Holds(last) && c.mempool.Waiting(c.chain.StateAfter(last))
}

// draft returns an empty block of the leader's round, to follow parent.
func (c *Core) draft(parent *ledger.Header) *state.Block {
	b := &state.Block{Block: new(ledger.Block)}
	b.Header = ledger.Header{
		Round: c.lead.charter.Round, Charter: c.lead.hash, Height: parent.Height + 1, Parent: parent.Hash(),
		First: parent.End(), Time: max(parent.Time, c.clock()),
	}
	return b
}

// propose orders what is waiting into the next block.
func (c *Core) propose() {
	l, b := c.lead, c.draft(new(c.signer.Proposed().Header))
	s := c.chain.StateAfter(b.Parent)

	// A checkpoint at each replacement leaves its newcomers little to fetch.
	var snapshot *state.Snapshot
	replacing := c.now >= l.earlyCheckpointAt && slices.ContainsFunc(l.changes, func(change state.Change) bool { return change.Seats() })
	if replacing {
		l.earlyCheckpointAt = c.now + earlyCheckpointEvery
	}
	if replacing || l.sinceCheckpoint >= c.CheckpointBytes || b.Height >= max(l.checkpoint, c.chain.Checkpoint())+maxCheckpointBlocks {
		snapshot = s.Snapshot(b.Height)
		b.Checkpoint = new(snapshot.Hash())
	}
	if !l.pushingBack {
		c.mempool.Fill(s, b)
	}
	membership := s.Membership
	for _, change := range l.changes {
		if next, err := membership.With(&change, c.nextPlace()); err == nil {
			membership, b.Changes = next, append(b.Changes, change)
		}
	}
	b.Barriers, l.barriers, l.changes = l.barriers, nil, nil
	if len(b.Packs)+len(b.Barriers)+len(b.Changes) == 0 {
		return // none of it could be listed after all
	}
	l.sinceCheckpoint += b.Bytes()
	if snapshot != nil {
		l.checkpoint, l.sinceCheckpoint = b.Height, 0
	}
	l.proposeAt = max(l.proposeAt, c.now-burstBlocks*minPace) + c.view.pace
	c.extend(b, snapshot, nil)
}

// extend signs and proposes a block whose packs have been applied to the working state.
// The proposal goes out while this node's own disk is still writing the block.
func (c *Core) extend(b *state.Block, snapshot *state.Snapshot, opening *ledger.Charter) {
	pending, err := c.chain.Propose(b, snapshot)
	if err != nil {
		c.stepDown()
		return
	}
	c.tallies[pending.ID] = &tally{proposedAt: c.now}
	c.packWaits[pending.ID] = &availability{known: len(b.Packs)} // the mempool gives only packs that are available
	c.send(&Propose{Block: b, Charter: opening}, c.learners(c.lead.charter)...)
	c.holdAvailable()
}

// isLearner reports whether a member is sent every proposal: it is an acceptor, is about to be, or was until just now.
func isLearner(m *state.Member) bool { return m.Acceptor || m.IsLeaver() }

// learners lists the other nodes that are sent each proposal of a round.
func (c *Core) learners(charter *ledger.Charter) []ledger.Key {
	return c.others(charter.Acceptors.Nodes(), c.membership().Keys(isLearner))
}

// others merges lists of nodes, leaving out this one.
func (c *Core) others(lists ...[]ledger.Key) []ledger.Key {
	nodes := slices.Concat(lists...)
	slices.SortFunc(nodes, ledger.Key.Compare)
	return slices.DeleteFunc(slices.Compact(nodes), func(node ledger.Key) bool { return node == c.seat.Node })
}

// A tally is the votes for one of this seat's blocks.
type tally struct {
	votes      []ledger.Vote
	proposedAt time.Duration
}

// onVote counts a vote. A leader that has yielded still finishes its blocks.
func (c *Core) onVote(m *Vote) error {
	block, tally := c.chain.Find(m.Tip.Hash), c.tallies[m.Tip.Hash]
	if block == nil || tally == nil {
		return nil
	}
	if slices.ContainsFunc(tally.votes, func(v ledger.Vote) bool { return v.By == m.Vote.By }) {
		return nil
	}
	charter := c.Lineage.Charter(block.Charter)
	if m.Tip != block.Tip() || !charter.Acceptors.Has(m.Vote.By) {
		return fmt.Errorf("%v may not vote for %v", m.Vote.By, m.Tip)
	}
	vote := ledger.Statement{Kind: ledger.KindVote, By: m.Vote.By, Tip: m.Tip, Signature: m.Vote.Signature}
	if err := vote.Verify(c.Lineage.ID()); err != nil {
		return err
	}
	tally.votes = append(tally.votes, m.Vote)
	if len(tally.votes) != charter.Acceptors.Majority() {
		return nil
	}
	certify := &Certify{ledger.Certificate{Tip: m.Tip, Votes: slices.Clip(tally.votes)}}
	c.send(certify, c.learners(charter)...)
	c.adjustPace(c.now - tally.proposedAt)
	return c.onCertificate(&certify.Certificate)
}
