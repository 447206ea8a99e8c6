package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A block may be pending in every folder that has it, while its certificate survives elsewhere: in the [Evidence],
// or in a folder that has lost the block. A node that had both would have committed it,
// so a recovery keeps it too. It does so only where no other source goes on, only if the block is whole,
// and not if any certificate disputes it. What is left out is still listed by [Orphans].

// certified is the survivors' pending blocks, and what is known to commit them.
type certified struct {
	blocks       pool                             // signed by their leaders
	certificates []ledger.Certificate             // of some of those, verified, lowest first
	line         map[ledger.Height]*ledger.Header // those that go on from the last committed block, with no rival
}

// findCertified fills s.certified.
func (s *Survivors) findCertified() {
	c := &s.certified
	*c = certified{blocks: pool{}, line: map[ledger.Height]*ledger.Header{}}
	for _, f := range s.allFolders() {
		for _, b := range f.pending {
			if s.lineage.CheckProposal(&b.Proposal) == nil && b.CheckBody() == nil {
				c.blocks.add(b)
			}
		}
	}
	if len(c.blocks) == 0 || s.last.Height == 0 {
		return
	}
	commits := s.commitsOfPending()
	for _, certificate := range s.certificatesOfPending(commits) {
		b := c.blocks[certificate.Tip.Hash]
		if b == nil {
			continue
		}
		commit := &ledger.Commit{Proposals: []ledger.Proposal{b.Proposal}, Certificate: certificate}
		if s.judge.JudgeCommit(commit) == nil && !s.wasGivenUp(b.Tip()) {
			c.certificates = append(c.certificates, certificate)
			commits = append(commits, commit)
		}
	}
	slices.SortStableFunc(c.certificates, func(a, b ledger.Certificate) int { return cmp.Compare(a.Tip.Height, b.Tip.Height) })
	c.certificates = slices.CompactFunc(c.certificates, func(a, b ledger.Certificate) bool { return a.Tip == b.Tip })
	s.drawLine(commits)
}

// commitsOfPending returns the valid commits of the evidence that are as high as some pending block.
func (s *Survivors) commitsOfPending() []*ledger.Commit {
	lowest := s.last.Height + 1
	for _, b := range s.certified.blocks {
		lowest = min(lowest, b.Height)
	}
	return slices.DeleteFunc(slices.Concat(s.held.sorted(), s.Given.sorted()), func(c *ledger.Commit) bool {
		return c.Certificate.Tip.Height < lowest || s.judge.JudgeCommit(c) != nil
	})
}

// certificatesOfPending returns those that may be of a pending block. It verifies none.
func (s *Survivors) certificatesOfPending(commits []*ledger.Commit) (certificates []ledger.Certificate) {
	for _, commit := range commits {
		certificates = append(certificates, commit.Certificate)
	}
	if s.Ceiling != nil {
		certificates = append(certificates, *s.Ceiling)
	}
	for _, f := range s.allFolders() {
		for _, b := range s.certified.blocks {
			if b.Height > f.Inventory().Top.Height {
				continue
			}
			if e, err := f.Evidence(blockstore.Range{Low: b.Height, High: b.Height}); err == nil { // a failed read fails Close
				certificates = append(certificates, e.Certificates...)
			}
		}
	}
	return certificates
}

// wasGivenUp reports whether an era has been signed, or entered, that may have gone on without a block, or the block's own era is disowned.
func (s *Survivors) wasGivenUp(block ledger.Tip) bool {
	if s.lineage.Disowned(block.Round.Generation.Era()) {
		return true
	}
	entered := block.Height > s.last.Height && slices.ContainsFunc(s.eras, func(era uint64) bool { return era > block.Round.Generation.Era() })
	return entered || slices.ContainsFunc(s.earlier, func(r *ledger.Recovery) bool { return r.Overrides(block) })
}

// drawLine finds the certified blocks above the last committed one. It ends below any that one of the commits disputes, since only an operator may choose a branch.
func (s *Survivors) drawLine(commits []*ledger.Commit) {
	c := &s.certified
	committed := ledger.Headers{}
	if s.Rival == nil && s.Top.Height > s.last.Height {
		committed[s.Top.Hash()] = new(s.Top)
	}
	for _, commit := range commits {
		for i := range commit.Proposals {
			h := &commit.Proposals[i].Header
			for h.Height > s.last.Height && committed[h.Hash()] == nil {
				committed[h.Hash()] = h
				if parent := c.blocks[h.Parent]; parent != nil {
					h = &parent.Header
				}
			}
		}
	}
	rivals := slices.Collect(maps.Values(committed))
	for _, certificate := range c.certificates {
		path := c.path(s.last.Height+1, certificate.Tip)
		if len(path) == 0 || path[0].Parent != s.last.Hash() {
			continue
		}
		for _, b := range path {
			if c.line[b.Height] != nil {
				continue
			}
			if slices.ContainsFunc(rivals, func(h *ledger.Header) bool { return s.judge.Diverge(&b.Header, h) }) {
				return
			}
			c.line[b.Height] = &b.Header
		}
	}
}

// path returns the pending blocks from a height up to a tip, or nil if any is missing.
func (c *certified) path(from ledger.Height, to ledger.Tip) (path []*ledger.Block) {
	for height, hash := to.Height, to.Hash; height >= from; height-- {
		b := c.blocks[hash]
		if b == nil || b.Height != height {
			return nil
		}
		path = append(path, b)
		hash = b.Parent
	}
	slices.Reverse(path)
	return path
}

// startWouldDecide reports whether pending blocks with entries follow the base, and the folders are those of most of their acceptors.
// A plain start then commits any of those blocks that was acknowledged, with no need of its certificate.
func (s *Survivors) startWouldDecide(base *ledger.Header) bool {
	var incarnations []ledger.Incarnation
	for _, f := range s.folders {
		incarnations = append(incarnations, safety.Disk{HardState: f.found.HardState}.Incarnations()...)
	}
	for _, b := range s.certified.blocks {
		path := s.certified.path(base.Height+1, b.Tip())
		if b.Count == 0 || len(path) == 0 || path[0].Parent != base.Hash() || s.wasGivenUp(b.Tip()) {
			continue
		}
		acceptors := s.lineage.Charter(b.Charter).Acceptors
		here := slices.DeleteFunc(slices.Clone(acceptors), func(seat ledger.Seat) bool { return !slices.Contains(incarnations, seat.Incarnation) })
		if len(here) >= acceptors.Majority() {
			return true
		}
	}
	return false
}

// header returns that of a block of the line.
func (c *certified) header(h ledger.Height) (*ledger.Header, error) {
	if c.line[h] == nil {
		return nil, blockstore.ErrMissing
	}
	return c.line[h], nil
}

// A pool is uncommitted blocks by their hashes, each with the bodies that ride in any copy of it.
type pool map[ledger.Hash]*ledger.Block

func (p pool) add(b *ledger.Block) { p[b.Hash()] = p.withRiders(b) }

// withRiders returns a block with the bodies that ride in its pending copies. A crash may have kept those from the pack store.
func (p pool) withRiders(b *ledger.Block) *ledger.Block {
	pending := p[b.Hash()]
	if pending == nil || len(pending.Packs) != len(b.Packs) {
		return b
	}
	filled := &ledger.Block{Proposal: b.Proposal, Packs: slices.Clone(b.Packs), Records: b.Records}
	for i := range filled.Packs {
		if l := &filled.Packs[i]; l.Body == nil && l.BodyHash == pending.Packs[i].BodyHash {
			l.Body = pending.Packs[i].Body
		}
	}
	return filled
}

// keptPending is the source of the pending blocks that are of the branch to keep.
type keptPending struct {
	stepwise
	index *index
}

// span gives whole blocks, up to the nearest certificate.
func (k keptPending) span(ctx context.Context, from ledger.Height, _ int) (*ledger.Span, error) {
	x := k.index
	for _, certificate := range x.certified.certificates {
		span := &ledger.Span{Blocks: x.certified.path(from, certificate.Tip), Certificate: certificate}
		if len(span.Blocks) == 0 || blockstore.BareSpan(span) {
			continue
		}
		tip := lastBlock(span)
		if inLine := x.certified.line[tip.Height]; inLine == nil || *inLine != *tip {
			unlinked, err := x.unlinked(ctx, tip)
			if err != nil {
				return nil, fmt.Errorf("the archive: %w", err)
			} else if unlinked {
				continue
			}
		}
		for i, b := range span.Blocks {
			span.Blocks[i] = withBodies(b, x.allFolders()...)
			if !span.Blocks[i].Whole() {
				return nil, nil
			}
		}
		return span, nil
	}
	return nil, nil
}
