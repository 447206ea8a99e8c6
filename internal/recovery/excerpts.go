package recovery

import (
	"errors"
	"path/filepath"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// A scoped node has only some entries of other hospitals' packs. No block can be rebuilt from those, but they may be the last copies.

// openExcerpts opens a scoped node's store of them. Any other folder has none.
func (f *folder) openExcerpts(o disk.Options) error {
	dir := filepath.Join(f.dir, scope.Folder)
	scoped, err := exists(filepath.Join(dir, packstore.Dir))
	if scoped {
		f.excerpts, err = packstore.Open(dir, o)
	}
	return err
}

// visitExcerpts visits those entries of a verified block that the folder has without their packs.
func (f *folder) visitExcerpts(b *ledger.Block, visit EntryVisitor) error {
	for i := 0; i < len(b.Packs) && f.excerpts != nil; i++ {
		body, err := f.excerpts.Body(&b.Packs[i].PackHeader)
		if errors.Is(err, packstore.ErrMissing) {
			continue
		} else if err != nil {
			return err
		}
		proved, err := scope.DecodeExcerpt(body)
		if err == nil {
			_, err = pack.CheckProved(b, proved)
		}
		if err != nil {
			continue // as when another block listed the same pack; the caller finds the entries missing
		}
		for _, p := range proved {
			e := new(ledger.Entry)
			if err := e.Decode(p.Entry); err != nil {
				return err
			} else if err := visit(&b.Header, p.Position, e); err != nil {
				return err
			}
		}
	}
	return nil
}
