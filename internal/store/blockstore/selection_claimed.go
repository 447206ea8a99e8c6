package blockstore

import (
	"fmt"

	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// salvagedAtOnce is how many bytes of blocks are read at a time for their headers.
const salvagedAtOnce = 1 << 20

// ReadClaimed is [ReadSelection] for a folder that no node may be there to repair. It takes from the blocks themselves the headers
// that the catalog claims and the evidence files lack. It fails if the last header of a run is lost, since the rest
// would then pass for a shorter log. An auditor can see any other hole for itself.
func ReadClaimed(dir string, log ledger.Hash, part *Selection, visit func(*Evidence) error) error {
	s := newStore(dir, Options{FS: vfs.NewReadOnly(vfs.OS{}), Log: log, ReadOnly: true})
	var given Ranges
	var certified ledger.Height // the highest
	note := func(e *Evidence) error {
		for i := range e.Proposals {
			if h, last := e.Proposals[i].Height, len(given)-1; last >= 0 && given[last].High+1 == h {
				given[last].High = h
			} else {
				given = given.With(Range{Low: h, High: h})
			}
		}
		for _, c := range e.Certificates {
			certified = max(certified, c.Tip.Height)
		}
		return visit(e)
	}
	if err := s.readSelection(part, note); err != nil {
		return err
	}
	claimed := s.Inventory()
	asked := part.heightsOf(claimed)
	for _, heights := range asked {
		for _, lacking := range given.Without(Range{Low: certified + 1, High: EveryHeight.High}).Holes(heights) {
			if err := s.eachSalvaged(claimed.Held, lacking, note); err != nil {
				return err
			}
		}
	}
	for _, run := range claimed.Runs() {
		if asked.Has(run.High) && !given.Has(run.High) {
			return fmt.Errorf("its catalog claims block %d, whose header it has lost: see that its %s folder was copied whole", run.High, evidenceDir)
		}
	}
	return nil
}

// eachSalvaged visits the evidence in those held blocks, among some heights, that can be read.
func (s *Store) eachSalvaged(held Ranges, heights Range, visit func(*Evidence) error) error {
	for _, run := range held {
		for rest := run.Overlap(heights); rest.Len() > 0; rest.Low++ {
			span, err := s.Read(rest.Low, salvagedAtOnce)
			if err != nil {
				continue
			}
			if err := visit(&Evidence{Proposals: span.Commit(0).Proposals, Certificates: []ledger.Certificate{span.Certificate}}); err != nil {
				return err
			}
			rest.Low = max(rest.Low, span.Certificate.Tip.Height)
		}
	}
	return nil
}
