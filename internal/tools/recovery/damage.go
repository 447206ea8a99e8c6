package recovery

import (
	"context"
	"errors"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

const (
	// The log is down meanwhile, and an old archive takes hours to list. So the newest blocks go first, and the rest are left out.
	// What the listing leaves of this time goes to reading, in the same way.
	listFor    = time.Minute
	listBlocks = 1 << 15 // at a time
	readBlocks = 1 << 10 // likewise
)

// Damage is what the survivors lack that does not keep the log from going on, and that the operator must be told of.
type Damage struct {
	// Missing is the blocks below KeepFrom whose entries no survivor has.
	// They may have been discarded, or have expired.
	Missing blockstore.Ranges
	// Unlisted is the old blocks that there was no time to look for.
	Unlisted blockstore.Range
	// Unread is the old blocks that were not all read and verified, so that rot among them may have gone unnoticed. It includes Unlisted.
	Unread blockstore.Range
	// Doubt names an object, above the end or of an unknown era, that cannot be verified, and has been declared lost. It may be nil.
	Doubt error
}

// damageBelow looks for the blocks that a plan does not need, since the log had left them to its archive.
func (s *Survivors) damageBelow(ctx context.Context, keepFrom ledger.Height) (Damage, error) {
	old := blockstore.Range{Low: 1, High: max(keepFrom, 1) - 1}
	d := Damage{Doubt: s.doubt}
	if s.archive == nil {
		d.Missing = d.Missing.With(old)
	} else {
		d.Doubt = errors.Join(s.archive.unknownEra, s.doubt)
	}
	began := time.Now()
	for s.archive != nil && old.Len() > 0 {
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
	if s.archive != nil {
		reading, cancel := context.WithDeadline(ctx, began.Add(listFor))
		s.archive.findRot(reading, blockstore.Range{Low: 1, High: max(keepFrom, 1) - 1}, &d)
		cancel()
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
	return d, ctx.Err()
}

// findRot reads old blocks, since a name cannot tell rot or a false object from the true one. It adds to d.Missing those that are not sound.
// The log can go on without them, so a failure of the store only ends the search, as does the end of ctx.
func (a *archived) findRot(ctx context.Context, old blockstore.Range, d *Damage) {
	for old.Len() > 0 {
		heights := old.Top(readBlocks)
		for h := heights.Low; h <= heights.High; {
			next, lost, err := a.readOld(ctx, blockstore.Range{Low: h, High: heights.High}, d.Missing)
			if err != nil {
				d.Unread = old
				return
			} else if lost {
				d.Missing = d.Missing.With(blockstore.Range{Low: h, High: next - 1})
			}
			h = next
		}
		old.High = heights.Low - 1
	}
}

// readOld judges the first of some blocks, and returns the next that is still to be judged. All before that are sound, or known to be missing, or else all are lost.
func (a *archived) readOld(ctx context.Context, heights blockstore.Range, missing blockstore.Ranges) (next ledger.Height, lost bool, err error) {
	if err := ctx.Err(); err != nil {
		return 0, false, err
	} else if run, ok := missing.Around(heights.Low); ok {
		return run.High + 1, false, nil
	}
	next = a.reader.ReadBack(ctx, heights)
	if next > heights.Low {
		return next, false, nil
	}
	p, err := a.reader.Find(ctx, heights.Low, archive.WithBodies)
	if err == nil {
		return p.Name.High + 1, false, nil
	} else if !archive.Lacks(err) {
		return 0, false, err
	}
	next, err = a.reader.Resume(ctx, heights.Low, heights.High+1)
	return next, true, err
}
