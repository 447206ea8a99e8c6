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
	Genesis *ledger.Genesis
	Eras    []uint64
	Folders []string // of stopped nodes that have followed those eras
	Stores  []string // the URLs of any that those eras may have written to
}

// Save copies the eras' blocks, with their certificates and charters, to data folders in dir, for [Orphans].
// It returns how many entries it has saved.
func (d *Disowning) Save(ctx context.Context, dir string) (entries uint64, _ error) {
	for _, era := range d.Eras {
		saved, err := d.saveEra(ctx, era, filepath.Join(dir, fmt.Sprint("era-", era)))
		if err != nil {
			return 0, fmt.Errorf("era %d: %w", era, err)
		}
		entries += saved
	}
	return entries, nil
}

// saveEra reads one era as a recovery would that kept it. It counts the entries of the blocks that it saves whole.
func (d *Disowning) saveEra(ctx context.Context, era uint64, dir string) (entries uint64, err error) {
	later := slices.DeleteFunc(slices.Clone(d.Eras), func(other uint64) bool { return other <= era })
	s := newSurvivors(d.Genesis, d.Folders, nil)
	s.lineage.Disown(later...)
	if err := s.open(ctx, d.Stores); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if s.last.Round.Generation.Era() != era {
		return 0, nil
	}
	s.declare(true) // whatever is left of a block is worth saving
	if err := s.gatherEvidence(); err != nil {
		return 0, err
	}
	s.findCertified()
	last := s.last.Height + ledger.Height(len(s.certified.line))
	heights := blockstore.Range{Low: s.lineage.Recovery(era).Base.Height + 1, High: last}
	err = s.saveSpans(ctx, query{index: &s.index, carry: true, check: s.lineage.JudgeSpan}, heights, dir, func(b *ledger.Block) {
		if b.Whole() {
			entries += uint64(b.End() - b.First)
		}
	})
	return entries, err
}
