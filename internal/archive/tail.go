package archive

import (
	"context"
	"slices"

	"example.com/kestrel/ledger"
)

// Every block is served under a certificate, and the blocks just before a declared loss may have none short of that loss.
// Their segment then has a tail: the outlines of the blocks after its own, up to that certificate, without any body.
// From an outline that is lost too, the tail has only bare headers.
//
// Invariant: a segment's name claims only blocks that it has whole. So a listing, a check or a drop need not know of tails,
// and a tail that a liar adds hides nothing. A tail is served with the blocks before it, and so must be of the log's branch too.

// Last returns the header of the certified block on which a segment ends: the last that its name claims, or else the last of its tail.
func (p *Segment) Last() *ledger.Header {
	return &p.Evidence.Proposals[len(p.Evidence.Proposals)-1].Header
}

// HasTail reports whether a span lacks a body, or an outline, short of its certificate.
func HasTail(span *ledger.Span) bool {
	return len(span.Beyond) > 0 || slices.ContainsFunc(span.Blocks, func(b *ledger.Block) bool { return !b.Whole() })
}

// wholeThrough returns the height before the first block that lacks a body. Only the last span may have such a block, and not as its first.
func (s Spans) wholeThrough() (_ ledger.Height, ok bool) {
	for i, span := range s {
		if at := slices.IndexFunc(span.Blocks, func(b *ledger.Block) bool { return !b.Whole() || b.IsBare() }); at >= 0 {
			return span.Blocks[at].Height - 1, at > 0 && i == len(s)-1
		}
	}
	return s[len(s)-1].Certificate.Tip.Height, true
}

// fillTail gives the blocks of a page's tail the bodies that other segments have. Those that are lost stay without.
func (r *Reader) fillTail(ctx context.Context, page *ledger.Span) error {
	for i, b := range page.Blocks {
		if b.Whole() {
			continue
		}
		other, err := r.At(ctx, b.Height, WithBodies)
		if Unusable(err) {
			continue
		} else if err != nil {
			return err
		}
		if whole := other.page(b.Height, 0, func(*ledger.Block) int { return 1 }).Blocks[0]; whole.Header == b.Header {
			page.Blocks[i] = whole
		}
	}
	return nil
}

// withBare returns the spans as they are stored.
func (s Spans) withBare() Spans {
	s = slices.Clone(s)
	for i := range s {
		s[i] = *s[i].WithBare()
	}
	return s
}
