package recovery

import (
	"context"
	"fmt"
	"path/filepath"
	"sort"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// SaveGivenUp copies the blocks that a new era would give up, and that the archive has whole, with their certificates and charters. Its readers
// pass over them afterwards. Each branch gets a data folder in dir, for [Orphans]. It returns how many entries it has saved.
// It fails at a segment that the store withholds, unless losses are being declared.
func (s *Survivors) SaveGivenUp(ctx context.Context, base ledger.Height, dir string, declareLost bool) (entries uint64, err error) {
	if s.archive == nil {
		return 0, nil
	}
	s.declare(declareLost)
	above := blockstore.Range{Low: base + 1, High: max(s.Top.Height, s.last.Height)}
	if entries, err = s.saveFrom(ctx, s.archive, above, filepath.Join(dir, "after-the-base")); err != nil || s.Rival == nil {
		return entries, err
	}
	rival := newArchived(s.archive.place, s.lineage)
	rival.withheldIsLost = declareLost
	linker := &archive.Linker{Reader: rival.reader}
	linker.KeepTo(s.Rival)
	shared := sort.Search(int(s.Rival.Height), func(i int) bool { //nolint:gosec // a height
		way, err := linker.Descend(ctx, s.Rival, ledger.Height(i+1)) //nolint:gosec // not negative
		if err != nil {
			return true // where there is doubt, more is saved
		}
		unlinked, _ := s.unlinked(ctx, way[len(way)-1])
		return unlinked
	})
	apart := blockstore.Range{Low: ledger.Height(shared + 1), High: s.Rival.Height} //nolint:gosec // not negative
	more, err := s.saveFrom(ctx, rival, apart, filepath.Join(dir, "other-branch"))
	return entries + more, err
}

func (s *Survivors) saveFrom(ctx context.Context, from *archived, heights blockstore.Range, dir string) (entries uint64, _ error) {
	err := s.saveSpans(ctx, from, heights, dir, func(b *ledger.Block) { entries += uint64(b.End() - b.First) })
	if err != nil {
		return 0, fmt.Errorf("copying from the archive: %w", err)
	}
	return entries, nil
}

// saveSpans makes a data folder of what a source has at some heights, and calls saved for each block.
func (s *Survivors) saveSpans(ctx context.Context, from source, heights blockstore.Range, dir string, saved func(*ledger.Block)) error {
	f, err := openFolder(dir, s.lineage.ID())
	if err != nil {
		return err
	}
	defer f.Close()
	for found, err := range walk(ctx, from, heights) {
		if err != nil {
			return err
		} else if found.span == nil || len(found.span.Beyond) > 0 {
			continue
		} else if err := f.save(s.lineage, found.span); err != nil {
			return err
		}
		for _, b := range found.span.Blocks {
			saved(b)
		}
	}
	if err := f.closePacks(); err != nil {
		return err
	}
	return f.Store.Close()
}

// save commits whole blocks, which need not follow those before.
func (f *folder) save(lineage *ledger.Lineage, span *ledger.Span) error {
	if err := f.FillCharters(lineage.Path(lastBlock(span).Charter, ledger.Round{})...); err != nil {
		return err
	}
	outlines, err := f.keep(span.Blocks)
	if err != nil {
		return err
	}
	var writes []chain.Write
	for _, b := range outlines {
		writes = append(writes, chain.Write{Block: b})
	}
	return f.sync(append(writes, chain.Write{Commit: &ledger.Span{Blocks: outlines, Certificate: span.Certificate}})...)
}
