package chain

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A Commit tells the node's gateway and readers of newly committed blocks.
type Commit struct {
	Skipped     bool // the blocks do not follow the last commit, after a start or the install of a snapshot
	Blocks      []*state.Block
	Certificate ledger.Certificate
}

// Span returns the blocks and their certificate.
func (c *Commit) Span() *ledger.Span {
	span := &ledger.Span{Certificate: c.Certificate}
	for _, b := range c.Blocks {
		span.Blocks = append(span.Blocks, b.Block)
	}
	return span
}

// Commit commits the certified block, which the chain must hold as pending.
func (ch *Chain) Commit(certificate *ledger.Certificate) error {
	path, _ := ch.Path(certificate.Tip.Hash)
	if len(path) == 0 {
		return ErrEarly
	}
	if err := ch.lineage.CheckCertificate(certificate, &path[len(path)-1].Header); err != nil {
		return err
	}
	commit := Commit{Certificate: *certificate, Skipped: !ch.announced}
	var snapshot *state.Snapshot
	for _, l := range path {
		ch.write(l)
		mustApply(ch.state.Follow(l.Block, l.tables))
		commit.Blocks = append(commit.Blocks, l.Block)
		if l.snapshot != nil {
			snapshot = l.snapshot
		}
	}
	ch.advance(commit, snapshot)
	return nil
}

// Take commits a span, by way of a snapshot if it starts beyond the committed block.
// If the node still lacks chunks of that snapshot, it keeps those that came and commits nothing.
func (ch *Chain) Take(snapshot *state.Snapshot, blocks []*state.Block, certificate *ledger.Certificate) error {
	if len(blocks) == 0 || certificate.Tip.Height <= ch.committed.Height {
		return nil
	}
	// Check the certificate first, because these blocks are not held to the bounds on pending ones.
	proof := (&Commit{Blocks: blocks, Certificate: *certificate}).Span().Commit(0)
	if err := ch.lineage.JudgeCommit(&proof); errors.Is(err, ledger.ErrOverridden) {
		return fmt.Errorf("the span is of a branch that leaves the committed log: %w", err)
	} else if err != nil {
		return err
	}
	if snapshot != nil && blocks[0].Height > ch.committed.Height+1 {
		return ch.installSnapshot(snapshot, blocks, certificate)
	}
	for _, b := range blocks {
		if _, err := ch.add(b); err != nil {
			return err
		}
	}
	return ch.Commit(certificate)
}

// installSnapshot goes on from a snapshot, given a checked span that begins at its checkpoint.
func (ch *Chain) installSnapshot(snapshot *state.Snapshot, blocks []*state.Block, certificate *ledger.Certificate) error {
	commit := Commit{Blocks: blocks, Certificate: *certificate, Skipped: true}
	if !ch.leadsTo(&blocks[0].Header) {
		return fmt.Errorf("the snapshot at height %d is of a branch that leaves the committed log", snapshot.Height)
	}
	if snapshot.IsSignedFor(&blocks[0].Header, ch.lineage) {
		return ch.installForgotten(snapshot, commit)
	}
	if err := snapshot.Check(blocks[0]); err != nil {
		return err
	}
	snapshot = ch.collect(snapshot)
	if snapshot.Lacks() > 0 {
		return nil
	}
	defer ch.unpin()
	if !ch.pin(blocks[len(blocks)-1].Charter) {
		return ErrEarly
	}
	s, err := snapshot.Restore(blocks[0], ch.lineage)
	if err != nil {
		return err
	}
	for _, b := range blocks {
		if err := s.Apply(b); err != nil {
			return err
		}
	}
	ch.skipTo(s, commit, snapshot)
	return nil
}

// skipTo commits blocks that do not follow the last, given the state after them.
func (ch *Chain) skipTo(s *state.State, commit Commit, snapshot *state.Snapshot) {
	blocks := commit.Blocks
	ch.signer.Rejoin(blocks[0].Tip())
	for _, b := range blocks {
		ch.out.Writes = append(ch.out.Writes, Write{Block: b.Block})
		ch.signer.Hold(&b.Proposal)
	}
	ch.state = s
	ch.replayable.marks = nil // it has no blocks before these
	ch.advance(commit, snapshot)
}

// leadsTo reports whether, as far as charters can tell, h descends from the committed block.
func (ch *Chain) leadsTo(h *ledger.Header) bool {
	left := ch.lineage.Departure(h, ch.committed.Round)
	if left == nil { // an anchor answers for the charters in between
		return !ch.lineage.Diverge(&ch.committed.Header, h)
	}
	if left.Height == ch.committed.Height {
		return left.Hash() == ch.hash
	}
	return left.Charter == ch.committed.Charter && left.Height > ch.committed.Height
}

// advance records a commit that has been applied to the state.
func (ch *Chain) advance(commit Commit, snapshot *state.Snapshot) {
	ch.committed = commit.Blocks[len(commit.Blocks)-1].Proposal
	ch.signer.Commit(&ch.committed)
	ch.hash = commit.Certificate.Tip.Hash
	ch.certificate = &commit.Certificate
	ch.announced = true
	ch.founding = nil
	maps.DeleteFunc(ch.pending, func(_ ledger.Hash, l *Pending) bool { return l.Height <= ch.committed.Height })
	ch.unwritten = slices.DeleteFunc(ch.unwritten, func(l *Pending) bool { return l.Height <= ch.committed.Height })
	ch.unpin()

	ch.auditTip(&commit)
	ch.out.Commits = append(ch.out.Commits, commit)
	ch.out.Writes = append(ch.out.Writes, Write{Commit: commit.Span()})
	for _, b := range commit.Blocks {
		ch.replayable.bytes += uint64(ledger.Size(b)) //nolint:gosec // not negative
	}
	if snapshot != nil {
		ch.replayable.noteCheckpoint(snapshot)
		ch.snapshot = snapshot
		ch.out.Writes = append(ch.out.Writes, Write{Snapshot: snapshot})
	}
	if highest := ch.collection.highest; highest != nil && highest.Height <= ch.committed.Height {
		ch.collection = collection{gains: ch.collection.gains}
	}
	ch.writePages()
}
