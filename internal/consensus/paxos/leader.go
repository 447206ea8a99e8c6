package paxos

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	fullBlockBytes  = 4 << 20 // a block takes no further batch beyond this
	maxQueueChanges = 64

	// How much the leader may propose ahead of the last certificate.
	maxUncertifiedBlocks = 64
	maxUncertifiedBytes  = 32 << 20

	// Checkpoints bound what a newcomer must fetch, and a start must replay.
	maxCheckpointBlocks = 1024
	maxCheckpointBytes  = 64 << 20
)

// A leader is the state of a node that owns a round. It lasts through the
// rounds that the node opens one after another, so nothing queued is lost.
type leader struct {
	charter *ledger.Charter
	hash    ledger.Hash // of charter

	// These wait for a block.
	changes  []state.Change
	barriers []state.Barrier

	proposeAt       time.Duration
	checkpoint      ledger.Height // the last one proposed
	sinceCheckpoint int           // bytes

	movedAt time.Duration // when it last committed, or had nothing to commit
	reconciler
}

// A draft is a block being put together.
type draft struct {
	controls state.Controls
	snapshot *state.Snapshot
	batches  []BatchID
	drawnOn  []*state.Batch
	entries  [][]byte
	leaves   []ledger.Hash
	bytes    int
}

func newLeader(now time.Duration) *leader {
	return &leader{reconciler: reconciler{since: now, laggedAt: map[ledger.Key]time.Duration{}, soundAt: map[ledger.Key]time.Duration{}}}
}

func (l *leader) begin(charter *ledger.Charter, now time.Duration) {
	l.charter, l.hash, l.movedAt = charter, charter.Hash(), now
	l.beganAt, l.succession, l.transfer = now, nil, nil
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
	if l == nil || len(l.changes)+len(l.barriers) == 0 && !c.mempool.waiting() || c.signer.Yielded(l.charter.Round) || c.congested {
		return false
	}
	uncertified, ok := c.chain.path(c.signer.Proposed().Hash())
	bytes := 0
	for _, block := range uncertified {
		bytes += block.bytes
	}
	return ok && len(uncertified) < maxUncertifiedBlocks && bytes < maxUncertifiedBytes
}

// propose orders what is waiting into the next block.
func (c *Core) propose() {
	l, parent := c.lead, c.signer.Proposed().Header
	s := c.chain.stateAfter(parent.Hash())
	place := &ledger.Header{Height: parent.Height + 1, First: parent.End()}
	d := &draft{}

	// A checkpoint at each replacement leaves its newcomers little to fetch.
	replacing := slices.ContainsFunc(l.changes, func(change state.Change) bool { return change.Kind == state.Replace })
	if replacing || l.sinceCheckpoint >= c.CheckpointBytes || place.Height >= max(l.checkpoint, c.chain.checkpoint())+maxCheckpointBlocks {
		d.snapshot = s.Snapshot(place.Height)
		d.controls.Checkpoint = new(d.snapshot.Hash())
	}
	for d.bytes < fullBlockBytes {
		b := c.mempool.next(c.now)
		if b == nil {
			break
		}
		before := len(d.entries)
		if s.Membership.Member(b.ID.Gateway.Node).MaySend(&b.Batch) {
			for _, appends := range b.Batch.Appends {
				d.admit(appends, s.Sessions, place)
			}
		}
		if len(d.entries) > before {
			d.batches, d.drawnOn, d.bytes = append(d.batches, b.ID), append(d.drawnOn, &b.Batch), d.bytes+b.bytes
		}
	}
	for _, change := range l.changes {
		if membership, err := s.Membership.With(&change, l.charter.Round); err == nil {
			s.Membership, d.controls.Changes = membership, append(d.controls.Changes, change)
		}
	}
	d.controls.Barriers, l.barriers, l.changes = l.barriers, nil, nil
	if len(d.entries)+len(d.controls.Barriers)+len(d.controls.Changes) == 0 {
		return // it was all resends
	}
	l.sinceCheckpoint += d.bytes
	if d.snapshot != nil {
		l.checkpoint, l.sinceCheckpoint = place.Height, 0
	}
	l.proposeAt = max(l.proposeAt, c.now-burstBlocks*minPace) + c.view.pace
	c.extend(&parent, d, nil)
}

// admit adds whatever part of the appends is next for their writer.
func (d *draft) admit(a state.Appends, sessions *state.Sessions, place *ledger.Header) {
	session, err := sessions.Lookup(a.Writer)
	if err != nil || a.First > session.Next || session.Next-a.First >= uint64(len(a.Entries)) {
		return
	}
	applied := session.Next - a.First
	run := state.Run{Writer: a.Writer, First: session.Next, Count: uint64(len(a.Entries)) - applied, Previous: session.Last}
	if sessions.Admit(run, place) != nil {
		return
	}
	d.controls.Runs = append(d.controls.Runs, run)
	d.entries, d.leaves = append(d.entries, a.Entries[applied:]...), append(d.leaves, a.Leaves[applied:]...)
}

// extend signs and proposes the block after parent. The draft has been applied to
// the working state. The proposal goes out while this node's own disk is still writing the block.
func (c *Core) extend(parent *ledger.Header, d *draft, opening *ledger.Charter) {
	l, s := c.lead, c.chain.stateAfter(parent.Hash())
	tree := ledger.NewTree(d.leaves)
	b := &ledger.Block{Records: ledger.Marshal(&d.controls), Entries: d.entries, Leaves: d.leaves}
	b.Header = ledger.Header{
		Round: l.charter.Round, Charter: l.hash, Height: parent.Height + 1, Parent: parent.Hash(),
		First: parent.End(), Count: uint64(len(d.entries)), Time: max(parent.Time, c.clock()),
		Skip: s.Frontier.Skip(parent.Height + 1), Nonces: d.controls.BarrierTree().Root(),
		Root: tree.Root(), Control: sha256.Sum256(b.Records),
	}
	s.Frontier = s.Frontier.With(&b.Header)
	var err error
	if b.Proposal, err = c.signer.Propose(b.Header); err != nil {
		c.chain.workingAt = ledger.Hash{} // the working state has the draft in it
		c.stepDown()
		return
	}
	block := &state.Block{Block: b, Controls: d.controls, Tree: tree, Packs: state.PacksOf(d.drawnOn, len(d.entries))}

	c.chain.extend(block, d.snapshot).proposedAt = c.now
	c.send(&Propose{Outline: block.Outline(), Batches: d.batches, Charter: opening}, c.learners(l.charter)...)
	c.noteIfLone(block, d.batches)
	c.vote(&b.Proposal)
}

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

// onVote counts a vote. A leader that has yielded still finishes its blocks.
func (c *Core) onVote(m *Vote) error {
	block := c.chain.pending[m.Tip.Hash]
	if block == nil {
		return nil
	}
	if slices.ContainsFunc(block.votes, func(v ledger.Vote) bool { return v.By == m.Vote.By }) {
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
	block.votes = append(block.votes, m.Vote)
	if len(block.votes) != charter.Acceptors.Majority() {
		return nil
	}
	certify := &Certify{ledger.Certificate{Tip: m.Tip, Votes: slices.Clip(block.votes)}}
	if block.Round.Leader == c.seat {
		c.send(certify, c.learners(charter)...)
		c.adjustPace(c.now - block.proposedAt)
	}
	return c.onCertificate(&certify.Certificate)
}
