package archive

import (
	"cmp"
	"context"
	"errors"

	"example.com/kestrel/ledger"
)

// CheckRivals is for a sound segment that nothing links to the log. Any other certified branch among its heights may be the true one,
// so it requires a sound segment of each. If one has none, [Unusable] is true of the error.
func (r *Reader) CheckRivals(ctx context.Context, p *Segment, depth Depth) (err error) {
	for _, kind := range []Kind{Evidence, Outlines} { // either shows a branch, and either may be what has rotted
		listErr := r.each(ctx, kind, p.Name.Low, func(n Name) bool {
			if n.Low <= p.Name.High && n.Hash != p.Name.Hash && n.Hash != p.outlines.Hash && !r.givenUp(n) {
				if kind != Evidence {
					n = n.standingIn(kind)
				}
				err = r.checkRival(ctx, p, n, depth)
			}
			return err == nil && n.High < p.Name.High+maxSegmentBlocks
		})
		if err = cmp.Or(err, listErr); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) checkRival(ctx context.Context, p *Segment, n Name, depth Depth) error {
	rival, err := r.Get(ctx, n, EvidenceOnly)
	if Unusable(err) {
		return nil // any node can leave a false object
	} else if err != nil {
		return err
	}
	last := min(n.High, p.Name.High)
	for h := max(n.Low, p.Name.Low); h <= last; h++ {
		if sameAt(rival, p, h) {
			continue
		}
		sound, err := r.first(ctx, h, func(n Name) (*Segment, error) {
			q, err := r.Get(ctx, n, depth)
			if err == nil && !sameAt(rival, q, min(n.High, last)) {
				return nil, damaged(Evidence, n, errors.New("it is of another branch"))
			}
			return q, err
		})
		if err != nil {
			return err
		}
		h = sound.Name.High
	}
	return nil
}

func sameAt(a, b *Segment, h ledger.Height) bool { return a.Proposal(h).Header == b.Proposal(h).Header }
