package index

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	backfillPositions = 1 << 19 // in one write, which is one run
	// The backfill's steps begin at firstStep positions, and double while they take less than stepTime.
	// A failure shortens them, so that the index gets near to whatever cannot be read.
	firstStep, leastStep = 1 << 14, 1 << 8
	stepTime             = 5 * time.Second
	youngLogTime         = 2 * time.Second
	// buildPatience is how long every lookup waits for the backfill, before it may be told how far that has got.
	buildPatience = 30 * time.Second
	// While no lookup waits, the backfill rests this many times as long as it works.
	backfillRest = 4
)

// backfill reads a young log for itself. If there is more, or that is slow, it prefers to copy another node's table.
// No step crosses the start of a stretch, since the stores may have all that is below one.
func (f *feeder) backfill(ctx context.Context) {
	if p := f.progress.Load(); p.lowest < p.From && p.From <= p.lowest+firstStep {
		young, cancel := context.WithTimeout(ctx, youngLogTime)
		_ = f.extendDown(young, p.lowest, p.From) // the loop meets any failure again
		cancel()
	}
	step := ledger.Position(firstStep)
	var copyFailed time.Time
	for p := f.awaitShortfall(ctx); p != nil; p = f.awaitShortfall(ctx) {
		if f.passShelved(p.coverage) {
			continue
		}
		bottom := max(p.lowest, startOf(stretchOf(p.From-1)))
		switch from, end, begun := f.config.Commitment().Covered(); {
		case f.keys != nil || !begun || p.From <= from: // nothing could check a copy
		case end < p.From:
			bottom = max(bottom, end)
		case time.Since(copyFailed) > copyAgainAfter:
			if f.copyDown(ctx, p) == nil {
				f.config.Logger.Info("copied part of the index", "folder", f.config.Dir, "from", f.progress.Load().From, "until", p.From)
				continue
			}
			copyFailed = time.Now()
		}
		began := time.Now()
		err := f.extendToGap(ctx, p.From-min(p.From-bottom, step), p.From)
		if gone, ok := errors.AsType[*history.GoneError](err); ok && gone.First > p.lowest {
			err = f.write(additions{}, func(c *coverage) { f.gone = min(gone.First, c.From) })
		}
		if err == nil && time.Since(began) < stepTime {
			step = min(2*step, backfillPositions)
		} else {
			step = max(step/2, leastStep)
		}
		if f.note(ctx, err) && f.waiting.Load() == 0 {
			await.Sleep(ctx, min(backfillRest*time.Since(began), pace.SlowestRetry))
		}
	}
}

// awaitShortfall returns the progress once the index reaches less far back than it should, or nil once ctx ends.
func (f *feeder) awaitShortfall(ctx context.Context) *progress {
	for ctx.Err() == nil {
		p := f.progress.Load()
		if p.From > p.lowest {
			return p
		}
		select {
		case <-p.moved:
		case <-ctx.Done():
		}
	}
	return nil
}

// extendToGap is extendDown. If a gap that has lost its headers is in the way, it adds what is above that, or says that it is written off.
func (f *feeder) extendToGap(ctx context.Context, from, until ledger.Position) error {
	err := f.extendDown(ctx, from, until)
	if _, gone := errors.AsType[*history.GoneError](err); err == nil || gone {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	switch proven, gone := f.config.Log.LastGap(asking); {
	case gone != nil && from < gone.First:
		return gone
	case from < proven && proven < until:
		return f.extendDown(ctx, proven, until)
	}
	return err
}

// extendDown adds the positions from one up to the start of the coverage.
func (f *feeder) extendDown(ctx context.Context, from, until ledger.Position) error {
	more, err := f.readRange(ctx, from, until)
	if err != nil {
		return err
	}
	return f.write(more, func(c *coverage) {
		if c.From == until { // or else retention has passed these meanwhile
			c.From = from
		}
	})
}

// readRange returns the rows of some positions, and the digests of their whole blocks.
func (x *Index) readRange(ctx context.Context, from, until ledger.Position) (additions, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*archive.ReadTimeout)
	defer cancel()
	height, err := x.config.Log.Locate(ctx, from)
	if err != nil {
		return additions{}, err
	}
	var more additions
	for end := from; end < until; {
		blocks, err := x.read(ctx, height, &more)
		if err != nil {
			return additions{}, err
		}
		last := blocks[len(blocks)-1]
		end = last.End()
		height = last.Height + 1
	}
	more.rows = slices.DeleteFunc(more.rows, func(r row) bool { return r.Position < from || r.Position >= until })
	return more, nil
}
