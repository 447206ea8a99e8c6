package archive

import (
	"context"
	"errors"
	"iter"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A reader reaches an old block by the hashes in later headers, so a segment that is lost with its headers would cut off blocks before it.
// Each segment therefore has a spine: its bare headers, in an object of their own that never expires, and that only a descent reads.
//
// Invariant: a header is taken from a spine only by its hash. So a spine is never verified, and a false one costs only time.

type spine []ledger.Header

func (s *spine) Code(c *ledger.Codec) { ledger.List(c, (*[]ledger.Header)(s)) }

// putSpine stores that of a segment whose evidence has been worked out.
func (a *Archive) putSpine(ctx context.Context, p *Segment) error {
	var headers spine
	for i := range p.Evidence.Proposals {
		headers = append(headers, p.Evidence.Proposals[i].Header)
	}
	_, err := a.put(ctx, Spines, Name{Range: disk.Range{Low: p.Name.Low, High: p.Last().Height}, Era: p.Name.Era}, &headers)
	return err
}

// SpinesOf yields the spines that claim any of some blocks, of every era and branch.
func (a *Archive) SpinesOf(ctx context.Context, blocks disk.Range) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		err := a.each(ctx, Spines, blocks.Low, func(n Name) bool {
			return n.High < blocks.High+maxSegmentBlocks && (n.Overlap(blocks).Len() == 0 || yield(Object{Spines, n}, nil))
		})
		if err != nil {
			yield(Object{}, err)
		}
	}
}

// spineWith returns, as a segment with unsigned proposals, a spine whose header at a height has the given hash.
func (a *Archive) spineWith(ctx context.Context, h ledger.Height, hash ledger.Hash) (*Segment, error) {
	for o, err := range a.SpinesOf(ctx, disk.Range{Low: h, High: h}) {
		var headers spine
		if err == nil {
			err = a.get(ctx, Spines, o.Name, &headers)
		}
		if err == nil && (len(headers) != o.Len() || headers[h-o.Low].Hash() != hash) {
			err = damaged(Spines, o.Name, errors.New("it is of another branch"))
		}
		if Unusable(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		p := &Segment{Name: o.Name}
		for _, header := range headers {
			p.Evidence.Proposals = append(p.Evidence.Proposals, ledger.Proposal{Header: header})
		}
		return p, nil
	}
	return nil, ErrNotArchived
}
