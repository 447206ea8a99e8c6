package bench

import (
	"cmp"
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

	// With WatchMarked, one append in each markInterval has markKey in place of its patient, and watchers read that key alone.
	markKey      = "delivery-mark"
	markInterval = 20 * time.Millisecond
)

// A delivery times appends from when they were due until readers had verified them.
type delivery struct {
	from, every ledger.Position
	readers     []timedReader

	marked   bool          // the marked appends are timed, instead of evenly spaced positions
	scoped   bool          // none is timed here, but each by its own stamp
	nextMark time.Duration // only the schedule uses it

	mu   sync.Mutex
	due  map[ledger.Position]time.Duration // of the timed appends that were acknowledged
	last mark                              // after the highest of those positions
	late [][2]time.Duration                // if scoped: when each entry was due and when it came, if those are in different seconds
	end  time.Duration                     // when the readers were stopped
}

type timedReader struct {
	next atomic.Uint64 // the position that it reads next
	at   map[ledger.Position]time.Duration
}

func newDelivery(config *Config, from ledger.Position) *delivery {
	rate := config.Rate
	if rate == 0 {
		rate = flatOutRate
	}
	d := &delivery{
		from: from, every: 1 + ledger.Position(rate*config.Duration.Seconds()/deliverySamples),
		readers: make([]timedReader, max(1, len(config.Watch))), due: map[ledger.Position]time.Duration{},
		marked: config.WatchMarked && len(config.Watch) > 0, scoped: config.Scoped,
	}
	for i := range d.readers {
		d.readers[i].next.Store(uint64(from))
		d.readers[i].at = map[ledger.Position]time.Duration{}
	}
	return d
}

// marks reports whether the append that is due next is to be marked.
func (d *delivery) marks(due time.Duration) bool {
	if !d.marked || due < d.nextMark {
		return false
	}
	d.nextMark = due + markInterval
	return true
}

// timed reports whether an entry counts, given whether it is marked.
func (d *delivery) timed(position ledger.Position, marked bool) bool {
	if d.marked || d.scoped {
		return marked
	}
	n := position - d.from
	return n%d.every == 0 && n/d.every < maxSampled
}

func (d *delivery) ack(position ledger.Position, due time.Duration, marked bool) {
	if d.timed(position, marked) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.due[position] = due
		d.last.raise(position + 1)
	}
}

func (d *delivery) read(reader int, e *client.Entry, now func() time.Duration) {
	r := &d.readers[reader]
	if d.timed(e.Position, e.Key == markKey) {
		r.at[e.Position] = now()
	}
	r.next.Store(uint64(e.Position) + 1)
}

// each yields when every timed append was due, and when it reached a reader, for all the readers.
// They must have stopped. What a reader never got waited until the end.
func (d *delivery) each(yield func(due, at time.Duration) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, times := range d.late {
		if !yield(times[0], times[1]) {
			return
		}
	}
	for i := range d.readers {
		for position, due := range d.due {
			if !yield(due, cmp.Or(d.readers[i].at[position], d.end)) {
				return
			}
		}
	}
}

// report adds the figures of all the readers together.
func (d *delivery) report(r *Result, end time.Duration) {
	d.end = end
	var waits histogram
	for due, at := range d.each {
		waits.add(at-due, 1)
		if n := int(due / time.Second); n < len(r.Series) {
			r.Series[n].DeliveryMaxMS = max(r.Series[n].DeliveryMaxMS, Milliseconds(at-due))
		}
	}
	r.DeliveryP50MS, r.DeliveryP99MS = Milliseconds(waits.percentile(50)), Milliseconds(waits.percentile(99))
	r.DeliveryMaxMS = Milliseconds(waits.longest)
}

// omitted returns an error if a reader, which must have stopped, went past a timed append without getting it.
func (d *delivery) omitted(names []string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, name := range names {
		for position := range d.due {
			if _, got := d.readers[i].at[position]; !got && uint64(position) < d.readers[i].next.Load() {
				return fmt.Errorf("the reader at %s was not given position %d", name, position)
			}
		}
	}
	return nil
}

// watch follows the log at one node until ctx is done, and allows it no gap or repeat.
func (l *Load) watch(ctx context.Context, i int, next ledger.Position) {
	query := client.Query{From: next, Follow: true}
	if l.delivery.marked {
		query.Key = markKey
	}
	for e, err := range l.connections[l.config.Clients+1+i].Read(ctx, query) {
		if err == nil && (e.Position < next || e.Position > next && !l.delivery.marked && !l.checker.filtered) {
			err = fmt.Errorf("position %d came in place of %d", e.Position, next)
		}
		if err != nil {
			if ctx.Err() == nil {
				l.fail(fmt.Errorf("the reader at %s failed: %w", l.config.Watch[i], err))
			}
			return
		}
		l.delivery.read(i, &e, l.Elapsed)
		next = e.Position + 1
	}
}

// awaitWatchers waits until they have got as far as the reader, for as long as they make progress.
func (l *Load) awaitWatchers(ctx context.Context) {
	end := uint64(l.checker.next.get())
	if l.delivery.marked {
		end = uint64(l.delivery.last.get())
	}
	for i, name := range l.config.Watch {
		var reached uint64
		since := time.Now()
		await(ctx, func() bool {
			if next := l.delivery.readers[i].next.Load(); next > reached {
				reached = next
				since = time.Now()
			}
			return reached >= end || time.Since(since) > l.config.Drain
		})
		if reached < end {
			l.fail(fmt.Errorf("the reader at %s stopped at position %d of %d", name, reached, end))
		}
	}
}
