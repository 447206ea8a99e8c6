package recovery

import (
	"fmt"

	"example.com/kestrel/internal/storage/packstore"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

// openPacks opens the pack store of a data folder whose block store is open.
func openPacks(dir string, log ledger.Hash) (*packstore.Store, error) {
	return packstore.Open(dir, packstore.Options{Log: log, SegmentBytes: storeOptions(log).SegmentBytes})
}

// checkBodies requires that a folder has the body of every pack that the given blocks list.
func checkBodies(dir string, log ledger.Hash, heights store.Range) error {
	s, _, err := openFolder(dir, log)
	if err != nil {
		return err
	}
	defer s.Close()
	packs, err := openPacks(dir, log)
	if err != nil {
		return err
	}
	defer packs.Close()
	for _, unsure := range packs.Whole().Holes(heights) {
		for h := unsure.Low; h <= unsure.High; h++ {
			if b, err := s.ReadBlock(h); err != nil || !packs.MarkWhole(b) {
				return fmt.Errorf("%s lacks entries of block %d: choose another acceptor of its branch, or run it beside them until it has copied those", dir, h)
			}
		}
	}
	return nil
}
