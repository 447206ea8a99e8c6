package archive

import (
	"context"
	"errors"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// SealedGaps returns the heights that no sealed object claims. It reads only names and sizes.
func (a *Archive) SealedGaps(ctx context.Context, heights disk.Range) (disk.Ranges, error) {
	gaps := disk.Ranges{}.With(heights)
	if len(gaps) == 0 {
		return nil, nil
	}
	err := a.each(ctx, Headers, heights.Low, func(n Name) bool {
		gaps = gaps.Without(n.Range)
		return len(gaps) > 0 && n.High <= TileOf(heights.High).High
	})
	return gaps, err
}

// Sealed reads a sealed object, and verifies every signature in it. It does not check which branch the headers are of.
// The reader's lineage must have their charters: if it lacks one, the error does not call the object damaged.
func (r *Reader) Sealed(ctx context.Context, n Name) (*blockstore.Evidence, error) {
	e, err := r.archive.GetSealed(ctx, n)
	if err != nil {
		return nil, err
	}
	err = r.verified.check(n, Headers, func() error { return checkSigned(r.lineage, n, e) })
	if errors.Is(err, ledger.ErrUnknownCharter) {
		return nil, err
	} else if err != nil {
		return nil, damaged(Headers, n, err)
	}
	return e, nil
}

func checkSigned(lineage *ledger.Lineage, n Name, e *blockstore.Evidence) error {
	for i := range e.Proposals {
		if err := lineage.CheckProposal(&e.Proposals[i]); err != nil {
			return err
		}
	}
	rest := n.Range
	for i := range e.Certificates {
		c := &e.Certificates[i]
		if !rest.Has(c.Tip.Height) {
			return errors.New("a certificate is out of order, or for none of its blocks")
		} else if err := lineage.CheckCertificate(c, &e.Proposals[c.Tip.Height-n.Low].Header); err != nil {
			return err
		}
		rest.Low = c.Tip.Height + 1
	}
	return nil
}

// sealedWith returns sealed headers, of which the one at a height has the given hash. It remembers the last, since a descent asks for many of one tile.
func (r *Reader) sealedWith(ctx context.Context, h ledger.Height, hash ledger.Hash) (*Segment, error) {
	for n, err := range r.archive.SealedAt(ctx, h) {
		if err != nil {
			return nil, err
		}
		p := r.lastSealed.Load()
		if p == nil || p.Name != n {
			e, err := r.archive.GetSealed(ctx, n)
			if Unusable(err) {
				continue
			} else if err != nil {
				return nil, err
			}
			p = &Segment{Name: n, Evidence: *e}
		}
		if p.Proposal(h).Hash() == hash {
			r.lastSealed.Store(p)
			return p, nil
		}
	}
	return nil, ErrNotArchived
}
