package recovery

import (
	"context"
	"errors"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// An EntryVisitor is given a verified entry with its block. Its first error ends the reading.
type EntryVisitor func(*ledger.Header, ledger.Position, *ledger.Entry) error

// FolderEntries visits, in order, the certified entries that a data folder has from a height up, of whichever branch. It changes nothing.
func FolderEntries(ctx context.Context, dir string, genesis *ledger.Genesis, from ledger.Height, visit EntryVisitor) error {
	lineage := ledger.NewLineage(genesis)
	return readFolder(dir, lineage.ID(), func(f *folder) error {
		if err := teach(lineage, f); err != nil {
			return err
		}
		for _, run := range f.Inventory().Runs() {
			run.Low = max(run.Low, from)
			for found, err := range walk(ctx, f, run) {
				if err == nil && found.span != nil {
					err = visitSpan(lineage, found.span, f.packs, visit)
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// ArchiveEntries is [FolderEntries] for the archive at a URL. It ends at the first block that the archive lacks.
func ArchiveEntries(ctx context.Context, address string, genesis *ledger.Genesis, from ledger.Height, visit EntryVisitor) error {
	lineage := ledger.NewLineage(genesis)
	a, err := openArchive(ctx, lineage, address)
	for from = max(from, blockstore.EveryHeight.Low); err == nil; {
		var span *ledger.Span
		if span, err = a.reader.Read(ctx, from, readBytes); archive.Lacks(err) {
			return nil
		} else if err == nil {
			err = visitSpan(lineage, span, nil, visit)
			from = lastBlock(span).Height + 1
		}
	}
	return err
}

func visitSpan(lineage *ledger.Lineage, span *ledger.Span, packs *packstore.Store, visit EntryVisitor) error {
	err := lineage.CheckSpan(span)
	for i := 0; i < len(span.Blocks) && err == nil; i++ {
		err = visitBlock(span.Blocks[i], packs, visit)
	}
	return err
}

// visitBlock visits the entries of the packs whose bodies the block or the store has.
func visitBlock(b *ledger.Block, packs *packstore.Store, visit EntryVisitor) (err error) {
	end := b.First
	for _, l := range b.Packs {
		first := end
		end += ledger.Position(l.Taken())
		if l.Body == nil && packs == nil {
			continue
		} else if l.Body == nil {
			if l.Body, err = packs.Body(&l.PackHeader); errors.Is(err, packstore.ErrMissing) {
				continue
			} else if err != nil {
				return err
			}
		}
		entries, _, err := pack.Open(&l.Pack)
		if err != nil {
			return err
		}
		for offset := range l.Taken() {
			e := new(ledger.Entry)
			if err := e.Decode(entries[l.Skips.Index(offset)]); err != nil {
				return err
			} else if err := visit(&b.Header, first+ledger.Position(offset), e); err != nil {
				return err
			}
		}
	}
	return nil
}
