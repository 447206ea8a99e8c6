package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

const (
	// Delivery is timed at evenly spaced positions, about this many of the run's own.
	deliverySamples = 1 << 16
	// maxSampled bounds a reader's memory when the log has many other writers.
	maxSampled = 64 * deliverySamples
	// flatOutRate stands for the rate of a run that has none.
	flatOutRate = 200_000
)

// A delivery times appends from when they were due until readers had verified them.
type delivery struct {
	from, every ledger.Position
	readers     []timedReader

	mu  sync.Mutex
	due map[int]time.Duration // by sample
}

type timedReader struct {
	next atomic.Uint64   // the position that it reads next
	at   []time.Duration // by sample
}

func newDelivery(config *Config, from ledger.Position) *delivery {
	rate := config.Rate
	if rate == 0 {
		rate = flatOutRate
	}
	d := &delivery{
		from: from, every: 1 + ledger.Position(rate*config.Duration.Seconds()/deliverySamples),
		readers: make([]timedReader, max(1, len(config.Watch))), due: map[int]time.Duration{},
	}
	for i := range d.readers {
		d.readers[i].next.Store(uint64(from))
	}
	return d
}

func (d *delivery) sample(position ledger.Position) (_ int, timed bool) {
	n := position - d.from
	return int(n / d.every), n%d.every == 0 && n/d.every < maxSampled
}

func (d *delivery) ack(position ledger.Position, due time.Duration) {
	if sample, timed := d.sample(position); timed {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.due[sample] = due
	}
}

func (d *delivery) read(reader int, position ledger.Position, now func() time.Duration) {
	r := &d.readers[reader]
	if sample, timed := d.sample(position); timed {
		*grown(&r.at, sample) = now()
	}
	r.next.Store(uint64(position) + 1)
}

// report adds the figures of all the readers together, which must have stopped. What one never got waited until the end.
func (d *delivery) report(r *Result, end time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var waits histogram
	for i := range d.readers {
		for sample, due := range d.due {
			at := end
			if times := d.readers[i].at; sample < len(times) {
				at = times[sample]
			}
			waits.add(at-due, 1)
			if n := int(due / time.Second); n < len(r.Series) {
				r.Series[n].DeliveryMaxMS = max(r.Series[n].DeliveryMaxMS, Milliseconds(at-due))
			}
		}
	}
	r.DeliveryP50MS, r.DeliveryP99MS = Milliseconds(waits.percentile(50)), Milliseconds(waits.percentile(99))
	r.DeliveryMaxMS = Milliseconds(waits.longest)
}

// watch follows the log at one node until ctx is done, and allows it no gap or repeat.
func (l *Load) watch(ctx context.Context, i int, next ledger.Position) {
	for e, err := range l.connections[l.config.Clients+1+i].Read(ctx, client.Query{From: next, Follow: true}) {
		if err == nil && e.Position != next {
			err = fmt.Errorf("position %d came in place of %d", e.Position, next)
		}
		if err != nil {
			if ctx.Err() == nil {
				l.fail(fmt.Errorf("the reader at %s failed: %w", l.config.Watch[i], err))
			}
			return
		}
		l.delivery.read(i, next, l.Elapsed)
		next++
	}
}

// awaitWatchers waits until they have got as far as the reader, for as long as they make progress.
func (l *Load) awaitWatchers(ctx context.Context) {
	end := uint64(l.checker.next.get())
	for i, name := range l.config.Watch {
		var reached uint64
		since := time.Now()
		await(ctx, func() bool {
			if next := l.delivery.readers[i].next.Load(); next > reached {
				reached, since = next, time.Now()
			}
			return reached >= end || time.Since(since) > l.config.Drain
		})
		if reached < end {
			l.fail(fmt.Errorf("the reader at %s stopped at position %d of %d", name, reached, end))
		}
	}
}
