package recovery

import (
	"context"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

const (
	// The log is down meanwhile, and an old archive takes hours to list. So the newest blocks go first, and the rest are left out.
	listFor    = time.Minute
	listBlocks = 1 << 15 // at a time
)

// Damage is what the survivors lack that does not keep the log from going on, and that the operator must be told of.
type Damage struct {
	// Missing is the blocks below KeepFrom whose entries no survivor has, by the names of the archive's objects.
	// They may have been discarded, or have expired.
	Missing blockstore.Ranges
	// Unlisted is the old blocks that there was no time to look for.
	Unlisted blockstore.Range
	// Doubt names an object above the end that cannot be verified, and has been declared lost. It may be nil.
	Doubt error
}

// damageBelow looks for the blocks that a plan does not need, since the log had left them to its archive.
func (s *Survivors) damageBelow(ctx context.Context, keepFrom ledger.Height) (Damage, error) {
	old := blockstore.Range{Low: 1, High: max(keepFrom, 1) - 1}
	d := Damage{Doubt: s.doubt}
	if s.archive == nil {
		d.Missing = d.Missing.With(old)
	}
	for began := time.Now(); s.archive != nil && old.Len() > 0; {
		if time.Since(began) > listFor {
			d.Unlisted = old
			break
		}
		heights := old.Top(listBlocks)
		for _, kind := range []archive.Kind{archive.Outlines, archive.Bodies} { // these can be read without their evidence
			gaps, err := s.archive.reader.Gaps(ctx, kind, heights)
			if err != nil {
				return d, err
			}
			for _, gap := range gaps {
				d.Missing = d.Missing.With(gap)
			}
		}
		old.High = heights.Low - 1
	}
	for _, f := range s.folders {
		whole, err := s.wholeOnBranch(ctx, f, blockstore.Range{Low: 1, High: max(keepFrom, 1) - 1})
		if err != nil {
			return d, err
		}
		for _, run := range whole {
			d.Missing = d.Missing.Without(run)
		}
	}
	return d, nil
}
