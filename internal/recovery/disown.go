package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// An era that a drill or a mistake began halts every node that meets it, since a node cannot tell it from a true recovery.
// The recovery key disowns it with a later era that goes on from the end of the true branch. That branch loses nothing,
// so the new era does not tell its readers that the log forked.

// checkNoneFollowed refuses a folder to keep that has blocks of a disowned era. If the log itself is in an era
// of that number, then disowning the era would give up the log's own entries.
func (s *Survivors) checkNoneFollowed() error {
	for _, f := range s.folders {
		if era := f.Inventory().Top.Round.Generation.Era(); slices.Contains(s.disowned, era) {
			return fmt.Errorf("%s has followed era %d, so it is not of the branch to keep: give it with --disowned-in, and its entries are saved. "+
				"If the true log is in an era %[2]d of its own, leave out --disown", f.dir, era)
		}
	}
	return nil
}

// wasHaltedByFork reports whether a fork has halted a folder's node in the given era. Meeting a disowned era does not count.
func (s *Survivors) wasHaltedByFork(dir string, era uint64) (bool, error) {
	exhibit, err := os.ReadFile(forkdetector.ForkPath(dir, era))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return true, err
	}
	metDisowned := false
	_, _ = audit.ReadBundle(bytes.NewReader(exhibit), func(r audit.Record) { // an alarm that cannot be read counts as a fork
		if r.Commit != nil && s.lineage.Disowned(audit.Era(r.Commit)) && s.judge.CheckCommit(r.Commit) == nil {
			metDisowned = true
		}
	})
	return !metDisowned, nil
}

// A Disowning saves the entries of eras that are to be disowned. Afterwards no reader of the log or the archive returns them.
type Disowning struct {
	Genesis  *ledger.Genesis
	Eras     []uint64
	Folders  []string // of stopped nodes that have followed those eras
	Archives []string // the URLs of any that those eras may have written to
}

// Save copies the eras' blocks, with their certificates and charters, to data folders in dir, for [Orphans].
// It returns how many entries it has saved.
func (d *Disowning) Save(ctx context.Context, dir string) (entries uint64, _ error) {
	archives := d.Archives
	if len(archives) == 0 {
		archives = []string{""}
	}
	whole := map[ledger.Hash]uint64{}
	for _, era := range d.Eras {
		for i, address := range archives {
			if err := d.saveEra(ctx, era, address, filepath.Join(dir, fmt.Sprintf("era-%d.%d", era, i+1)), whole); err != nil {
				return 0, fmt.Errorf("era %d: %w", era, err)
			}
		}
	}
	for _, count := range whole {
		entries += count
	}
	return entries, nil
}

// saveEra reads one era as a recovery would that kept it. It adds to whole the counts of the blocks that it saves with all their entries.
func (d *Disowning) saveEra(ctx context.Context, era uint64, archiveURL, dir string, whole map[ledger.Hash]uint64) (err error) {
	later := slices.DeleteFunc(slices.Clone(d.Eras), func(other uint64) bool { return other <= era })
	s := newSurvivors(d.Genesis, d.Folders, nil)
	s.lineage.Disown(later...)
	if err := s.open(ctx, archiveURL); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if s.last.Round.Generation.Era() != era {
		return nil
	}
	s.declare(true) // whatever is left of a block is worth saving
	if err := s.gatherEvidence(); err != nil {
		return err
	}
	s.findCertified()
	last := s.last.Height + ledger.Height(len(s.certified.line))
	heights := blockstore.Range{Low: s.lineage.Recovery(era).Base.Height + 1, High: last}
	return s.saveSpans(ctx, query{index: &s.index, carry: true, check: s.lineage.JudgeSpan}, heights, dir, func(b *ledger.Block) {
		if b.Whole() {
			whole[b.Hash()] = uint64(b.End() - b.First)
		}
	})
}
