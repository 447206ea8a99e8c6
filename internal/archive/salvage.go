package archive

import (
	"cmp"
	"context"
	"io/fs"
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The outlines hold every proposal and certificate, and the charters have objects of their own. So where no evidence
// will do, a reader works it out from the outlines, and then verifies it just as if it had read it.

// eachSegment visits the names of evidence, as [Reader.each] does. Unless that has settled the matter, it then visits those of outlines,
// and then perhaps those of bodies.
func (r *Reader) eachSegment(ctx context.Context, from ledger.Height, settled func() bool, visit func(Name) bool) error {
	if err := r.each(ctx, Evidence, from, visit); err != nil || r.NeedsEvidence || settled() {
		return err
	}
	err := r.each(ctx, Outlines, from, func(n Name) bool { return visit(n.standingIn(Outlines)) })
	if err != nil || !r.TakesBodiesAlone || settled() {
		return err
	}
	return r.each(ctx, Bodies, from, func(n Name) bool { return visit(n.standingIn(Bodies)) })
}

// standingIn returns the name of outlines or bodies as that of their segment.
func (n Name) standingIn(kind Kind) Name {
	n.ofOutlines = true
	n.ofBodies = kind == Bodies
	return n
}

// salvageEvidence gives a segment that is named by its outlines their proposals and certificates. It verifies nothing.
func (a *Archive) salvageEvidence(ctx context.Context, p *Segment) (err error) {
	p.outlines = p.Name
	var outlined Segment
	if p.Name.ofBodies {
		p.bodies = p.Name
		p.outlines.Bytes, err = a.getCopiedOutlines(ctx, p.bodies, &outlined)
	} else {
		err = a.get(ctx, Outlines, p.outlines, outlinesOf{&outlined})
	}
	if err == nil {
		p.Evidence = outlined.Spans.evidence()
	}
	return err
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
			err = damaged(Outlines, p.Name, r.judge(r.lineage, commit))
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
	listErr := merge(ctx, rightSized(func(n Name) bool {
		if n.Range == p.Name.Range {
			p.bodies = n
			if err := a.getNamedBodies(ctx, p); err == nil || Lacks(failure) || Unusable(failure) && !Unusable(err) {
				failure = err
			}
		}
		return failure != nil && n.High == p.Name.High && ctx.Err() == nil
	}), a.oneEra(Bodies, p.Name.Era, p.Name.High))
	if failure == nil {
		return nil
	}
	return cmp.Or(listErr, ctx.Err(), failure)
}
