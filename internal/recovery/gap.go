package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A node copies and serves only what hashes lead down to. If the headers of some blocks are lost, those lead on
// only to the blocks that later headers name as their Skip, and to all below these. The blocks in between are cut off,
// unless they are buried: see [archive.Reader.Buried].

// highestLinked returns the way from the base to the highest block, at or below a height, that hashes lead to. It is nil if there is none.
func highestLinked(ctx context.Context, linker *archive.Linker, base *ledger.Header, height ledger.Height) ([]*ledger.Header, error) {
	for height > 0 {
		way, err := linker.Descend(ctx, base, height)
		unlinked, isUnlinked := errors.AsType[*archive.UnlinkedError](err)
		if !isUnlinked {
			return way, err
		}
		// Every way down goes through the missing header, unless it jumps from one of those before it.
		height = 0
		for _, above := range append(ledger.Descent(base.Height, unlinked.Height), base.Height) {
			if jump := ledger.Jump(above); above > unlinked.Height && jump < unlinked.Height {
				height = max(height, jump)
			}
		}
	}
	return nil, nil
}

// A givenFolder is what a node can get from a folder that it is given as history.
type givenFolder struct {
	*folder
	linked ledger.Height // the last block that it can copy
	served ledger.Height // the last of those with a certificate
}

func (g givenFolder) header(h ledger.Height) (*ledger.Header, error) {
	if h > g.linked {
		return nil, blockstore.ErrMissing
	}
	return g.Header(h)
}

// linkFolder adds to the plan the way to each of a folder's runs that ends below keepFrom, and has wanted blocks.
// A node that copies them has no archive to lead it there.
func (s *survey) linkFolder(ctx context.Context, f *folder, runs, wanted blockstore.Ranges) (givenFolder, error) {
	g := givenFolder{folder: f}
	for _, held := range runs {
		if held.High >= s.keepFrom {
			return givenFolder{f, held.High, held.High}, nil
		} else if !wanted.Overlaps(held) {
			continue
		}
		way, err := highestLinked(ctx, &s.linker, s.plan.Base(), held.High)
		if err != nil {
			return g, err
		} else if way == nil {
			continue
		}
		top := way[len(way)-1]
		if own, err := f.Header(top.Height); err != nil || *own != *top {
			continue
		}
		for _, header := range way[1:] {
			s.plan.Links = append(s.plan.Links, *header)
		}
		g.linked = top.Height
		span := f.lastSpan(blockstore.Range{Low: held.Low, High: top.Height})
		if span == nil || s.lineage.JudgeSpan(span) != nil {
			continue
		}
		g.served = span.Certificate.Tip.Height
		if span.Certificate.Tip == top.Tip() {
			s.plan.Earlier = slices.Insert(s.plan.Earlier, 0, ledger.Span{Blocks: []*ledger.Block{withBodies(span.Blocks[0], f)}, Certificate: span.Certificate})
		}
	}
	return g, nil
}

// runsInto returns those of a folder's runs that end below keepFrom, and that have headers of blocks in the gaps. Those link what a gap cuts off,
// even if the folder has dropped the blocks themselves.
func runsInto(all, gaps blockstore.Ranges, keepFrom ledger.Height) (runs blockstore.Ranges) {
	for _, run := range all {
		if run.High < keepFrom && gaps.Overlaps(run) {
			runs = append(runs, run)
		}
	}
	return runs
}

// lastSpan returns the last of some blocks that has a certificate of its own, or nil.
func (f *folder) lastSpan(heights blockstore.Range) *ledger.Span {
	for h := heights.High; heights.Has(h); h-- {
		if span, err := f.Read(h, 1); err == nil && len(span.Blocks) == 1 {
			return span
		}
	}
	return nil
}

// findCutOff adds to s.Unlinked the blocks that the archive's gaps cut off, going by the headers that the new era's nodes will have.
// The log can go on without them, so a failure of the store only ends the search. It adds to s.needed the folders with packs that fill in.
func (s *survey) findCutOff(ctx context.Context, gaps blockstore.Ranges, given []givenFolder) error {
	base := s.plan.Base()
	linker := &archive.Linker{Reader: s.archive.reader}
	linker.Local = append(linker.Local, s.certified.header) // the plan or the folders give those to the nodes
	for _, g := range given {
		linker.Local = append(linker.Local, g.header)
	}
	reading, cancel := context.WithTimeout(ctx, listFor)
	defer cancel()
	var cut blockstore.Ranges
	for _, gap := range slices.Backward(gaps) {
		run, err := s.cutOff(reading, linker, gap)
		if err != nil {
			s.Unread = blockstore.Range{Low: 1, High: max(s.Unread.High, gap.Low-1)}
			break
		}
		cut = cut.With(run)
	}
	for _, g := range given {
		sound, lenders, err := s.readShared(ctx, g.folder, cut.Without(blockstore.Range{Low: g.served + 1, High: base.Height}))
		if err != nil {
			return fmt.Errorf("%s: %w", g.dir, err)
		}
		cut = without(cut, sound)
		maps.Copy(s.needed, lenders)
	}
	for _, run := range without(cut, s.Missing) {
		s.Unlinked = s.Unlinked.With(run)
	}
	return nil
}

// cutOff returns the blocks just below a gap that a node could not take from the archive. It takes a segment only if its last block is linked.
func (s *survey) cutOff(ctx context.Context, linker *archive.Linker, gap blockstore.Range) (blockstore.Range, error) {
	cut := blockstore.Range{Low: 1, High: gap.Low - 1}
	for _, from := range s.footholds(gap) {
		way, err := highestLinked(ctx, linker, from, min(from.Height, cut.High))
		if err != nil {
			return cut, err
		} else if way != nil {
			cut.Low = max(cut.Low, way[len(way)-1].Height+1)
		}
	}
	if deep := cut.High - min(cut.High, archive.BuriedDepth); deep >= cut.Low {
		if _, err := s.archive.reader.Buried(ctx, deep, gap.Low, s.plan.Base()); err == nil {
			s.buried = s.buried.With(blockstore.Range{Low: cut.Low, High: deep})
			cut.Low = deep + 1
		} else if !archive.Unusable(err) && !errors.Is(err, archive.ErrRival) {
			return cut, err
		}
	}
	if cut.Low == 1 || cut.Len() == 0 {
		return cut, nil
	}
	p, err := s.archive.reader.Find(ctx, cut.Low, archive.EvidenceOnly)
	if archive.Unusable(err) {
		return cut, nil
	} else if err == nil {
		cut.Low = p.Name.Low
	}
	return cut, err
}

// footholds returns the blocks from which a node would descend to those just below a gap: the plan's base, and the charters' nearest bases on either side.
func (s *survey) footholds(gap blockstore.Range) []*ledger.Header {
	from := []*ledger.Header{s.plan.Base()}
	if above := s.lineage.BaseFrom(from[0], gap.Low-1); above != nil {
		from = append(from, above)
	}
	if below := s.lineage.Charter(from[len(from)-1].Charter); below != nil {
		from = append(from, &below.Base.Header)
	}
	return from
}
