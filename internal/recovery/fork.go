package recovery

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// unprovedFork stands in a recovery for a proof that is missing or too long. With nothing there, readers take it that the
// log had one branch, and that all below the base's end is kept. To refuse instead would stop the log for good if no one can be blamed.
const unprovedFork = "fork"

// showFork reports whether the survivors show a second branch, or that a fork has halted a node in the base's era.
func (s *Survivors) showFork(ctx context.Context, base *ledger.Header) (bool, error) {
	for _, dir := range s.dirs {
		if _, err := os.Stat(forkdetector.ForkPath(dir, base.Round.Generation.Era())); !errors.Is(err, fs.ErrNotExist) {
			return true, err
		}
	}
	if s.Rival != nil || s.passedOver.Load() {
		return true, nil
	}
	return s.apart(ctx, &s.Top)
}

// seekRival has the archive's reader judge each segment that overlaps another, and ends among the heights. A rival sets passedOver.
func (s *Survivors) seekRival(ctx context.Context, heights blockstore.Range) error {
	names, err := s.archive.reader.Contested(ctx, heights)
	for _, name := range names {
		if s.passedOver.Load() {
			break
		}
		if _, err := s.archive.reader.Get(ctx, name, archive.EvidenceOnly); err != nil && !archive.Unusable(err) {
			return err
		}
	}
	return err
}
