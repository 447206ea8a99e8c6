package recovery

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

// A light node has no blocks, but headers and the receipts of its hospital's entries. Those may be the last copies.

// addLight takes a light node's store, and what the node has cut from that. Any other folder has neither.
func (o *Orphans) addLight(f *folder) error {
	var stores []string
	if store := filepath.Join(f.dir, chartstore.Folder); f.Inventory().Top.Height == 0 {
		if found, err := exists(store); err != nil {
			return err
		} else if found {
			stores = append(stores, store)
		}
	}
	cuts, err := os.ReadDir(filepath.Join(f.dir, chartstore.AsideFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, cut := range cuts {
		if cut.IsDir() {
			stores = append(stores, filepath.Join(f.dir, chartstore.AsideFolder, cut.Name()))
		}
	}
	for _, dir := range stores {
		if err := o.addStore(dir); err != nil { // one must not keep the others off the lists
			o.noteGap("%s could not all be read: %v", dir, err)
		}
	}
	return nil
}

// addStore goes down through a store's blocks, and takes those that are not known to be kept.
func (o *Orphans) addStore(dir string) (failure error) {
	store, err := chartstore.OpenToRead(dir)
	if err != nil {
		return err
	}
	defer store.Close()
	var lowest *ledger.Header // of the run of abandoned blocks that is being read
	endRun := func() {
		if lowest != nil {
			o.noteParting(lowest)
			o.firsts = append(o.firsts, lowest)
		}
		lowest = nil
	}
	defer endRun()
	var keptParent ledger.Hash
	for height := chartstore.Top; ; {
		block, err := store.HeaderBelow(height)
		if block == nil || err != nil {
			return errors.Join(failure, err)
		}
		height = block.Height
		hash := block.Hash()
		if lowest != nil && lowest.Parent != hash {
			endRun()
		}
		if o.kept[hash] || hash == keptParent || o.era > 0 && block.Round.Generation.Era() >= o.era {
			keptParent = block.Parent
			if complete, found := store.Coverage().Complete.Around(height); found {
				height = complete.Low
			}
			endRun()
			continue
		}
		lowest = block
		if err := o.addStored(store, block); err != nil {
			failure = fmt.Errorf("block %d: %w", block.Height, err)
		}
		if o.unlisted(block) == 0 { // otherwise another folder may have the block pending, and is yet to be searched
			o.taken[hash] = true
		} else if len(o.positions[hash]) == 0 { // the commit of any receipt names the lack
			o.lacks = append(o.lacks, lack{dir, blockstore.Range{Low: block.Height, High: block.Height}, block})
		}
	}
}

// addStored takes the entries that a store has of an abandoned block.
func (o *Orphans) addStored(store *chartstore.Store, block *ledger.Header) error {
	receipts, err := store.AllOf(block.Height)
	if err != nil || len(receipts) == 0 {
		return err
	}
	for i := range receipts {
		r := &receipts[i]
		if err := o.lineage.CheckReceipt(r); err != nil {
			return err
		} else if r.Commit.Proposals[0].Header != *block {
			return errors.New("its commit is of another block")
		}
		o.addOf(block.Hash(), r.Position, r.Entry, Lost, block.Round)
	}
	o.receipts.Add(audit.Record{Commit: &receipts[0].Commit})
	return nil
}
