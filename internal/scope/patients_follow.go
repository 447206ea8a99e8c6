package scope

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	followEvery = 200 * time.Millisecond // unless a question waits
	saveEvery   = 10 * time.Second       // bounds what is read again after a power loss
	spanBytes   = 2 << 20                // of outlines, read at once
	// Sets that are further behind than this go on from the end of the log, and fill the hole afterwards.
	maxBehindBlocks = 1 << 13

	originsFile = "origins"
)

var errNewEra = errors.New("the log has been recovered")

// origins is the hospitals that had written to the log when this node began to keep the sets.
// Any other hospital's set is whole at once, however old the log is.
type origins struct {
	version   uint8
	tip       ledger.Tip
	hospitals []string
}

func (o *origins) Code(c *ledger.Codec) {
	ledger.Byte(c, &o.version)
	if o.version != formatVersion {
		c.Reject("unknown version")
	}
	o.tip.Code(c)
	ledger.Each(c, &o.hospitals, c.String)
}

func (o *origins) mayHaveWritten(hospital string, by ledger.Height) bool {
	return by > o.tip.Height || lists(o.hospitals, hospital)
}

// lists reports whether some origins have a hospital, by name or as one of those that are not known.
func lists(origins []string, hospital string) bool {
	return slices.Contains(origins, hospital) || slices.Contains(origins, state.AnyHospital)
}

// Run keeps the sets until ctx ends, from when they are first needed. Sets that were once begun are kept after a restart too.
func (p *Patients) Run(ctx context.Context) {
	if files, _ := p.config.Folder.List(runsDir); len(files) > 0 {
		p.asked.Store(true)
	}
	for ctx.Err() == nil {
		if head, _ := p.config.Head(); head.Height == 0 || !p.needed() {
			p.rest(ctx, pace.SlowestRetry)
		} else if err := p.keep(ctx); !errors.Is(err, errNewEra) && ctx.Err() == nil {
			p.config.Logger.Warn("cannot keep the sets of patients", "err", err)
			p.note(ctx, err)
		}
	}
}

func (p *Patients) needed() bool {
	membership := p.config.Membership()
	self := membership.Member(p.config.Self.Key)
	serves := self != nil && (self.Acceptor || self.Replica)
	return p.config.Scoped || p.asked.Load() || self != nil && self.Acceptor && p.config.OutlinesMayGo() ||
		serves && hasScoped(membership)
}

// rest ends early for a question.
func (p *Patients) rest(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-p.hurry:
	case <-ctx.Done():
	}
}

// note records how a step went, and waits after a failure.
func (p *Patients) note(ctx context.Context, err error) (ok bool) {
	p.problem.Store(&err)
	if err != nil {
		await.Sleep(ctx, pace.SlowestRetry)
	}
	return err == nil
}

// keep reads the runs from the disk and adds to them, until the era ends or the disk fails.
func (p *Patients) keep(ctx context.Context) error {
	if err := p.open(ctx); err != nil {
		return err
	}
	defer p.change(func(v *view) { v.runs, v.high, v.gone, v.uncopied = nil, 0, nil, noCopyError{} })
	tasks, running := errgroup.WithContext(ctx)
	full := make(chan *memoryRun, 1)
	tasks.Go(func() error {
		defer close(full)
		return p.follow(running, full)
	})
	tasks.Go(func() error { return p.fill(running) })
	tasks.Go(func() error { return p.countersign(running) })
	var unsaved error
	for m := range full { // the last comes once ctx has ended
		if unsaved == nil {
			err := p.save(context.WithoutCancel(ctx), m)
			unsaved = err
			tasks.Go(func() error { return err }) // a failure ends the other tasks
		}
	}
	return tasks.Wait()
}

func isGone(err error) bool { return errors.As(err, new(*history.GoneError)) }

// save writes one file for some consecutive runs, and puts it in their place.
func (p *Patients) save(ctx context.Context, runs ...run) error {
	file, err := merge(ctx, p.config.Folder, p.parting(), runs...)
	if err != nil {
		return err
	}
	return p.install(file)
}

// install puts a file in the place of the runs that it covers.
func (p *Patients) install(file *fileRun) (err error) {
	var replaced []run
	p.change(func(v *view) {
		byLow := func(r run, height ledger.Height) int { return cmp.Compare(r.extent().Low, height) }
		low, _ := slices.BinarySearchFunc(v.runs, file.covered.Low, byLow)
		high, _ := slices.BinarySearchFunc(v.runs, file.covered.Tip.Height+1, byLow)
		replaced = slices.Clone(v.runs[low:high])
		v.runs = slices.Replace(v.runs, low, high, run(file))
	})
	for _, r := range replaced {
		if name := runName(r.extent()); name != runName(file.covered) {
			err = errors.Join(err, p.config.Folder.Remove(name))
		}
	}
	return err
}

// A follower adds new blocks to the last run, which is in memory.
type follower struct {
	*Patients
	last    *memoryRun // or nil
	begunAt time.Time
	full    chan<- *memoryRun
}

// follow sends each run that it has finished to be saved.
func (p *Patients) follow(ctx context.Context, full chan<- *memoryRun) error {
	f := &follower{Patients: p, full: full}
	defer f.finish()
	for ctx.Err() == nil {
		if time.Since(f.begunAt) >= saveEvery || f.last != nil && uint64(f.last.extent().Low) < p.saveBelow.Load() {
			f.finish()
		}
		v := p.view.Load()
		switch head, moved := p.config.Head(); {
		case p.era() != v.era:
			return errNewEra
		case head.Height <= v.high:
			select {
			case <-moved:
			case <-p.hurry:
			case <-time.After(saveEvery):
			case <-ctx.Done():
			}
		default:
			if err := f.extend(ctx, v, head); err != nil {
				return err
			} else if p.view.Load().high >= head.Height {
				p.rest(ctx, followEvery)
			}
		}
	}
	return nil
}

func (f *follower) finish() {
	if f.last != nil {
		f.full <- f.last
		f.last = nil
	}
}

// extend adds the blocks that follow a view's last, or else the end of the log.
func (f *follower) extend(ctx context.Context, v *view, head *ledger.Header) error {
	from := v.high + 1
	if v.high == 0 {
		from = min(v.origins.tip.Height, head.Height)
	}
	if head.Height-from > maxBehindBlocks {
		from = head.Height
	}
	span, err := f.outlines(ctx, from, wholeWithin)
	if err != nil { // new blocks need not wait for old ones that are hard to get
		head, _ = f.config.Head()
		span, err = f.outlines(ctx, head.Height, wholeWithin)
	}
	if err != nil {
		f.note(ctx, err)
		return nil
	}
	for _, b := range span.Blocks {
		if b.Round.Generation.Era() > v.era {
			return errNewEra
		} else if err := f.add(b); err != nil {
			return err
		}
	}
	f.change(func(v *view) { v.high = span.Blocks[len(span.Blocks)-1].Height })
	return nil
}

func (f *follower) add(b *ledger.Block) error {
	keys, err := f.keys.of(b)
	if err != nil {
		return err
	}
	if f.last != nil && f.last.takes(&b.Header) {
		f.last.add(b, keys)
		return nil
	}
	f.finish()
	f.last, f.begunAt = newMemoryRun(), time.Now()
	f.last.add(b, keys)
	f.change(func(v *view) { v.runs = append(v.runs, f.last) })
	return nil
}

func (p *Patients) outlines(ctx context.Context, from ledger.Height, within time.Duration) (*ledger.Span, error) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return p.config.Log.Outlines(ctx, from, spanBytes)
}
