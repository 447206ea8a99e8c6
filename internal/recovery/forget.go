package recovery

import (
	"context"
	"errors"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A replay cannot pass a block whose outline is lost. When losses are being declared, the log goes on beyond it all the same,
// from a state that has forgotten every writer: see [state.State.Forget]. The later entries then keep their positions and their receipts.

// goPastHoles returns a base beyond the outlines that are lost just after a replay's end, and notes those blocks as lost.
// It returns nil if no entry survives there, if the log is below protocol version 9, or if a header is lost that the next blocks must name.
func (s *Survivors) goPastHoles(ctx context.Context, replayed *base) (*base, error) {
	if !s.declaring || replayed.membership.Protocol < ledger.Protocol9 {
		return nil, nil
	}
	carried := replayed.state.Clone()
	last := replayed.Proposal
	var holes blockstore.Ranges
	entries := false
	surviving := query{index: &s.index, ceiling: s.Ceiling, check: s.lineage.JudgeSpan}
	for found, err := range walk(ctx, surviving, blockstore.Range{Low: replayed.Height + 1, High: s.last.Height}) {
		switch {
		case err != nil:
			return nil, err
		case found.span == nil:
			holes = holes.With(found.Range)
			continue
		case len(holes) == 0: // the replay has refused this block, and not lacked it
			return nil, nil
		}
		blocks, ok := s.following(&last.Header, found.span, carried.Membership.Protocol)
		if !ok {
			break
		}
		for _, b := range blocks {
			carried.Overlook(b)
			entries = entries || b.Count > 0
		}
		last = blocks[len(blocks)-1].Proposal
	}
	if !entries {
		return nil, ctx.Err()
	}
	frontier, err := s.frontierAt(ctx, &last.Header, replayed)
	if frontier == nil {
		return nil, err
	}
	s.forgotten = within(holes, blockstore.Ranges{{Low: 1, High: last.Height}})
	s.lost = s.lost.Union(s.forgotten.Without(blockstore.Range{Low: carried.Membership.KeepFrom, High: last.Height})) // gather judges the rest
	snapshot := carried.Forget(&last.Header, frontier)
	return &base{Proposal: last, membership: carried.Membership, snapshot: snapshot}, nil
}

// following opens a span's blocks, if they are of a protocol version and can come after a block, with or without a hole between.
func (s *Survivors) following(last *ledger.Header, span *ledger.Span, protocol ledger.Protocol) (blocks []*state.Block, ok bool) {
	first := &span.Blocks[0].Header
	if first.Height == last.Height+1 && s.lineage.CheckLink(last, first) != nil || first.First < last.End() || s.lineage.Diverge(last, first) {
		return nil, false
	}
	for _, b := range span.Blocks {
		opened, err := state.Open(b)
		if err != nil || opened.Protocol != protocol {
			return nil, false
		}
		blocks = append(blocks, opened)
	}
	return blocks, true
}

// frontierAt returns the hashes that the blocks after one must name, or nil if some cannot be had or are not of the replay's branch.
// Those that lie before the holes are the replay's own.
func (s *Survivors) frontierAt(ctx context.Context, block *ledger.Header, replayed *base) (ledger.Frontier, error) {
	before := map[ledger.Height]ledger.Frontier{0: {}} // the replay's frontier, up to each of its heights
	for h, f := replayed.Height, replayed.state.Frontier; h > 0; h, f = ledger.Jump(h), f[:len(f)-1] {
		before[h] = f
	}
	frontier := ledger.Frontier{block.Hash()} // highest first
	for h := block.Height; ; h = ledger.Jump(h) {
		way, err := s.linker.Descend(ctx, block, h)
		lost := errors.As(err, new(*archive.UnlinkedError))
		if err != nil && !lost {
			return nil, err
		}
		lower, known := before[ledger.Jump(h)]
		switch {
		case known && !lost && len(lower) > 0 && lower[len(lower)-1] != way[len(way)-1].Skip, !known && lost:
			return nil, nil
		case known:
			slices.Reverse(frontier)
			return slices.Concat(lower, frontier), nil
		}
		frontier = append(frontier, way[len(way)-1].Skip)
	}
}
