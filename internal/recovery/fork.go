package recovery

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"example.com/kestrel/internal/forkdetector"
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
