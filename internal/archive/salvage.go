package archive

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The outlines hold every proposal and certificate, and the charters have objects of their own. So where no evidence
// will do, a reader works it out from the outlines, and then verifies it just as if it had read it.

// eachSegment visits the names of evidence, as [Archive.each] does. Unless that has settled the matter, it then visits those of outlines.
func (r *Reader) eachSegment(ctx context.Context, from ledger.Height, settled func() bool, visit func(Name) bool) error {
	if err := r.archive.each(ctx, Evidence, from, visit); err != nil || r.NeedsEvidence || settled() {
		return err
	}
	return r.archive.each(ctx, Outlines, from, func(n Name) bool {
		n.ofOutlines = true
		return visit(n)
	})
}

// salvageEvidence gives a segment that is named by its outlines their proposals and certificates. It verifies nothing.
func (a *Archive) salvageEvidence(ctx context.Context, p *Segment) error {
	p.outlines = p.Name
	var outlined Segment
	if err := a.get(ctx, Outlines, p.outlines, outlinesOf{&outlined}); err != nil {
		return err
	}
	p.Evidence = outlined.Spans.evidence()
	return nil
}

// salvageCharters gives such a segment its charters. The last block is judged first, so that a false object costs one search.
func (r *Reader) salvageCharters(ctx context.Context, p *Segment) (err error) {
	e := &p.Evidence
	for i, b := range slices.Backward(e.Proposals) {
		last := i == len(e.Proposals)-1
		if !last && b.Hash() != e.Proposals[i+1].Parent {
			return damaged(Outlines, p.Name, ledger.ErrMalformed)
		}
		one := &Segment{Name: Name{Range: disk.Range{Low: b.Height, High: b.Height}}}
		one.Evidence.Proposals = e.Proposals[i : i+1]
		if err = r.learnAncestors(ctx, one); err == nil && last {
			commit := &ledger.Commit{Proposals: one.Evidence.Proposals, Certificate: e.Certificates[len(e.Certificates)-1]}
			err = damaged(Outlines, p.Name, r.lineage.JudgeCommit(commit))
		}
		if err != nil {
			return err
		}
	}
	p.began, e.Charters, err = chartersOf(r.lineage, e.Proposals)
	return damaged(Outlines, p.Name, err)
}

// salvageBodies tries each object of bodies that claims just the segment's blocks, since only the evidence named the right one.
func (a *Archive) salvageBodies(ctx context.Context, p *Segment) error {
	failure := damaged(Bodies, p.Name, fs.ErrNotExist)
	listErr := a.each(ctx, Bodies, p.Name.High, func(n Name) bool {
		if n.Range == p.Name.Range {
			p.bodies = n
			if err := a.getNamedBodies(ctx, p); err == nil || Lacks(failure) || Unusable(failure) && !Unusable(err) {
				failure = err
			}
		}
		return failure != nil && n.High == p.Name.High && ctx.Err() == nil
	})
	if failure == nil {
		return nil
	}
	return cmp.Or(listErr, ctx.Err(), failure)
}

// Rejoin makes whole a segment that has the block at h and has lost its outlines, from its evidence, its bodies and a node's own outlines.
// It tries each such segment, since sound evidence can name false bodies. certificate returns nil for a block that the node has none for.
func (r *Reader) Rejoin(ctx context.Context, h ledger.Height, outline func(ledger.Height) (*ledger.Block, error),
	certificate func(ledger.Height) *ledger.Certificate,
) (*Segment, error) {
	return r.first(ctx, h, func(n Name) (*Segment, error) {
		p, err := r.Get(ctx, n, EvidenceOnly)
		if err == nil {
			err = r.takeOutlines(p, outline, certificate)
		}
		if err == nil {
			err = r.archive.getBodies(ctx, p)
		}
		return p, err
	})
}

// takeOutlines gives a node's own outlines to a segment whose evidence has been checked.
func (r *Reader) takeOutlines(p *Segment, outline func(ledger.Height) (*ledger.Block, error), certificate func(ledger.Height) *ledger.Certificate) error {
	kept := p.Evidence.Certificates
	var blocks []*ledger.Block
	for h := p.Name.Low; h <= p.Name.High; h++ {
		b, err := outline(h)
		if err != nil {
			return err
		} else if b.Header != p.Proposal(h).Header {
			return fmt.Errorf("this node's block %d is not the archive's", h)
		}
		blocks = append(blocks, b.Outline())
		end := certificate(h)
		if kept[0].Tip.Height == h {
			end = &kept[0]
			kept = kept[1:]
		}
		if end != nil {
			p.Spans = append(p.Spans, ledger.Span{Blocks: blocks, Certificate: *end})
			blocks = nil
		}
	}
	for i := range p.Spans {
		if err := r.lineage.JudgeSpan(&p.Spans[i]); err != nil {
			return err
		}
	}
	return nil
}
