package scope

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	// A hole with more entries than this is copied from other nodes, if they can give it. So is one whose outlines cannot be read.
	maxReadEntries = 1 << 20
	copyAgainAfter = 10 * time.Second

	// A hole is read from its top down, in steps that double while they take less than stepTime.
	firstStepBlocks = 1 << 8
	stepTime        = 5 * time.Second
	// While no question waits, reading rests this many times as long as it works.
	fillRest = 4
)

// A filler sees to all but the last run: it drops damaged files, merges small ones, and fills holes.
type filler struct {
	*Patients
	step       ledger.Height
	unreadable bool      // the last step failed
	copyAt     time.Time // not before
}

func (p *Patients) fill(ctx context.Context) error {
	f := &filler{Patients: p, step: firstStepBlocks}
	for ctx.Err() == nil {
		v := p.view.Load()
		var err error
		if i := slices.IndexFunc(v.runs, isDamaged); i >= 0 {
			err = f.drop(v.runs[i])
		} else if due := dueToMerge(v.runs); due != nil && f.hasReached(due[len(due)-1]) {
			err = p.save(ctx, due...)
		} else if !f.fillHole(ctx, v) {
			select {
			case <-v.moved:
				await.Sleep(ctx, pace.FirstRetry)
			case <-time.After(pace.SlowestRetry):
			case <-ctx.Done():
			}
		}
		if err != nil && !errors.Is(err, errDamaged) && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// hasReached reports whether the node has committed a run's blocks since its start. Before that it may not know the run's [parting].
func (f *filler) hasReached(r run) bool {
	head, _ := f.config.Head()
	return r.extent().Tip.Height <= head.Height
}

func isDamaged(r run) bool {
	file, saved := r.(*fileRun)
	return saved && file.damaged.Load()
}

// drop makes a hole of a file.
func (f *filler) drop(damaged run) error {
	name := runName(damaged.extent())
	f.config.Logger.Warn("damage found on the disk", "what", "the sets of patients", "file", f.config.Folder.Path(name))
	if runs := f.view.Load().runs; runs[len(runs)-1] == damaged { // with no run above it, it would leave no hole
		return errors.Join(errors.New("the last file of the sets is damaged"), f.config.Folder.Remove(name))
	}
	f.change(func(v *view) { v.runs = slices.DeleteFunc(v.runs, func(r run) bool { return r == damaged }) })
	return f.config.Folder.Remove(name)
}

// nextHole returns the hole to see to, and whether a release may be waiting for it. That is the highest hole, unless one
// has blocks that are written off, and is yet to be filled or given up. Its top is then the highest block to read.
func (f *filler) nextHole(v *view) (h hole, top ledger.Height, awaited, ok bool) {
	if membership := f.config.Membership(); !oldestGo(membership) {
		h, lost, ok := v.holeOver(membership.Custody.Lost)
		if coming, silent := v.shortfall(h, ok); coming || len(silent)+len(f.Offer().Holders) > 0 && ok && time.Now().After(f.copyAt) {
			return h, min(lost+1, h.high), true, true
		}
	}
	h, ok = v.holeBelow(v.high)
	return h, h.high, false, ok
}

// fillHole fills some of the next hole that it can, and reports whether it got anywhere.
func (f *filler) fillHole(ctx context.Context, v *view) bool {
	h, top, awaited, ok := f.nextHole(v)
	if top < h.high { // a run just above the gap parts the hole in two
		if f.note(ctx, f.read(ctx, top, top)) {
			return true
		}
	}
	if ok && (h.entries > maxReadEntries && !awaited || f.unreadable || v.gone[h.high]) && time.Now().After(f.copyAt) {
		err := f.copyThrough(ctx, h)
		if err == nil {
			f.config.Logger.Info("copied the sets of patients", "through", h.high)
			return f.note(ctx, nil)
		}
		f.config.Logger.Debug("cannot copy the sets of patients", "why", err)
		if v.gone[h.high] {
			_ = f.narrowOrigins(ctx, h.high) // it is tried again with the copy
		}
		f.noteUncopied(err, v.gone[h.high])
	}
	if awaited && v.gone[h.high] { // the holes above it need not wait
		h, ok = v.holeBelow(v.high)
		awaited = false
	}
	for ok && v.gone[h.high] {
		h, ok = v.holeBelow(h.low - 1)
	}
	if !ok {
		return false
	}
	began := time.Now()
	err := f.read(ctx, h.high-min(h.high-h.low, f.step-1), h.high)
	if gone, ok := errors.AsType[*history.GoneError](err); ok && gone.Blocks.High < h.high {
		err = f.read(ctx, gone.Blocks.High+1, h.high)
	} else if ok && f.step == 1 { // a disk may still have the end of a gap
		f.change(func(v *view) {
			known := v.gone
			v.gone = map[ledger.Height]bool{h.high: true}
			maps.Copy(v.gone, known)
		})
		f.copyAt = time.Time{}
	}
	f.unreadable = err != nil
	if err == nil && time.Since(began) < stepTime {
		f.step = min(2*f.step, v.high)
	} else {
		f.step = max(f.step/2, 1)
	}
	if isGone(err) {
		f.problem.Store(&err)
	} else if f.note(ctx, err) && f.waiting.Load() == 0 && !awaited {
		await.Sleep(ctx, fillRest*min(time.Since(began), stepTime))
	}
	return true
}

// noteUncopied says why a hole was not copied. If a release waits for the copy, it is soon tried again.
func (f *filler) noteUncopied(err error, onlyWay bool) {
	why, final := errors.AsType[noCopyError](err)
	if onlyWay {
		f.change(func(v *view) { v.uncopied = why })
	}
	wait := copyAgainAfter
	if onlyWay && (!final || len(why.silent) > 0) {
		wait = pace.SlowestRetry
	}
	f.copyAt = time.Now().Add(wait)
}

// read makes runs of some blocks that no run covers.
func (f *filler) read(ctx context.Context, low, high ledger.Height) error {
	m := newMemoryRun()
	for low <= high {
		span, err := f.outlines(ctx, low, archive.ReadTimeout)
		if err != nil {
			return err
		}
		for _, b := range span.Blocks[:min(ledger.Height(len(span.Blocks)), high-low+1)] {
			if !m.takes(&b.Header) {
				if err := f.save(ctx, m); err != nil {
					return err
				}
				m = newMemoryRun()
			}
			keys, err := f.keys.of(b)
			if err != nil {
				return err
			}
			m.add(b, keys)
			low++
		}
	}
	return f.save(ctx, m)
}
