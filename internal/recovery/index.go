package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// An index says which blocks of the branch to keep survive, and in which [source].
// It has no row for each block, since a log may have billions. Each question goes to the sources' own catalogs.
type index struct {
	lineage   *ledger.Lineage
	folders   []*folder // the one that has got furthest comes first
	givenUp   []*folder // those that end on blocks which an earlier recovery gave up; they give only what hashes link to the branch to keep
	archive   *archived // or nil
	certified certified // found for each draft

	last   ledger.Header  // of the branch to keep
	linker archive.Linker // has the headers of every source

	// If declaring is set, a block that does not survive whole is declared lost, and is no obstacle.
	declaring bool
}

func (x *index) declare(lost bool) {
	x.declaring = lost
	if x.archive != nil {
		x.archive.withheldIsLost = lost
	}
}

// allFolders returns every folder that may have a block or a body.
func (x *index) allFolders() []*folder { return slices.Concat(x.folders, x.givenUp) }

func (x *index) isGivenUp(f *folder) bool { return slices.Contains(x.givenUp, f) }

// sources returns those of committed blocks, in the order in which they are asked. Each gives only the branch to keep.
func (x *index) sources() (sources []source) {
	for _, f := range x.folders {
		sources = append(sources, keptInFolder{f, x.apart})
	}
	for _, f := range x.givenUp {
		sources = append(sources, keptInFolder{f, x.unlinked})
	}
	if x.archive != nil {
		sources = append(sources, keptInArchive{x.archive})
	}
	return sources
}

// keptInFolder is a folder, less the spans that end on a block which is left out.
type keptInFolder struct {
	*folder
	leftOut func(context.Context, *ledger.Header) (bool, error)
}

func (k keptInFolder) span(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	span, err := readSpaced(maxBytes, func(maxBytes int) (*ledger.Span, error) { return k.ReadBy(blockstore.AsWhole, from, maxBytes) })
	if errors.Is(err, blockstore.ErrMissing) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", k.dir, err)
	}
	if leftOut, err := k.leftOut(ctx, lastBlock(span)); err != nil {
		return nil, fmt.Errorf("the archive: %w", err)
	} else if leftOut {
		return nil, nil
	}
	return span, nil
}

// keptInArchive is an archive whose reader keeps to the branch. Where it has lost the bodies it gives outlines, which folders may fill.
type keptInArchive struct{ *archived }

func (k keptInArchive) span(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	span, err := k.archived.span(ctx, from, maxBytes)
	if span == nil && err == nil {
		span, err = k.outlines(ctx, from)
	}
	if err != nil {
		return nil, fmt.Errorf("the archive, at block %d: %w", from, err)
	} else if span != nil && len(span.Beyond) > 0 { // no plan can carry it, and no replay pass it
		return nil, nil
	}
	return span, nil
}

// A holding is what one folder has of the branch to keep.
type holding struct {
	runs    blockstore.Ranges // its headers, less any that an earlier recovery may have given up
	held    blockstore.Ranges // those of the runs of which it has outlines
	whole   blockstore.Ranges // those of the wanted blocks that have been read back, with every body
	lenders map[*folder]bool  // the other folders that gave some of the bodies
}

// holdingOf looks in a folder for some blocks below the base.
func (x *index) holdingOf(ctx context.Context, f *folder, base *ledger.Header, wanted blockstore.Ranges) (_ holding, err error) {
	runs := f.Inventory().Runs()
	if x.isGivenUp(f) {
		if runs, err = x.keptRuns(ctx, f, base); err != nil {
			return holding{}, err
		}
	}
	sound, lenders, err := x.readShared(ctx, f, within(wanted, runs))
	if err != nil {
		return holding{}, fmt.Errorf("%s: %w", f.dir, err)
	}
	whole, err := x.onBranch(ctx, f, sound)
	held := within(f.Inventory().Held, runs) // after the reading, which may have found rot
	return holding{runs: runs, held: held, whole: whole, lenders: lenders}, err
}

// A query is all of an index as one source. It gives spans of which every body survives somewhere.
// When losses are being declared, and there is no such span, it gives one that lacks some.
type query struct {
	stepwise
	index   *index
	ceiling *ledger.Certificate      // of the highest block that is wanted, or nil
	carry   bool                     // the span must have its bodies; otherwise they are only known to be there
	check   func(*ledger.Span) error // the first span to pass it is the answer
}

func (q query) span(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	type attempt struct {
		sources  []source
		maxBytes int
		partial  bool
	}
	committed := q.index.sources()
	attempts := []attempt{
		{sources: committed, maxBytes: maxBytes},
		{sources: committed, maxBytes: 1}, // finds the last certified block before a hole
		{sources: []source{keptPending{index: q.index}}},
	}
	if q.index.declaring {
		attempts = append(attempts, attempt{sources: committed, maxBytes: 1, partial: true})
	}
	for _, a := range attempts {
		for _, s := range a.sources {
			span, err := s.span(ctx, from, a.maxBytes)
			if err != nil {
				return nil, err
			} else if span == nil {
				continue
			}
			span = q.complete(span, a.partial)
			if span != nil && q.check(span) == nil {
				return span, nil
			}
		}
	}
	return nil, nil
}

// complete cuts a span at the ceiling, and finds its bodies. It returns nil if nothing is left, or if a body is missing and partial is not set.
func (q query) complete(span *ledger.Span, partial bool) *ledger.Span {
	span = underCeiling(span, q.ceiling)
	if span == nil {
		return nil
	}
	folders := q.index.allFolders()
	blocks := make([]*ledger.Block, len(span.Blocks))
	for i, b := range span.Blocks {
		blocks[i] = q.index.certified.blocks.withRiders(b)
		if !partial && !claimBodies(blocks[i], folders) {
			return nil
		}
	}
	if q.carry {
		for i, b := range blocks {
			blocks[i] = withBodies(b, folders...)
		}
		if !partial && slices.ContainsFunc(blocks, func(b *ledger.Block) bool { return !b.Whole() }) {
			return nil
		}
	}
	return &ledger.Span{Blocks: blocks, Certificate: span.Certificate}
}

// claimBodies reports whether each of a block's bodies rides in it, or is in some folder's catalog.
func claimBodies(b *ledger.Block, folders []*folder) bool {
	return !slices.ContainsFunc(b.Packs, func(l ledger.Listing) bool {
		return l.Body == nil && !slices.ContainsFunc(folders, func(f *folder) bool { return f.packs.Has(&l.PackHeader) })
	})
}
