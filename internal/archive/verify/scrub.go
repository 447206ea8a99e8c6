package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The scrub goes round each store twice: quickly by its listing, which finds what has been deleted or cut short, and slowly by
// reading it. On a large log the reading is a sample. It need be no more, since a block is lost only if every store loses it.

const (
	// listEvery keeps the acceptors' listings to a thirtieth of the bytes of the peak. They still go over 200 times as fast as the log.
	listEvery = 4 * time.Second

	defaultScrubRate = 2 << 20
	// While the log grows the acceptors read at one part in busyShare of that rate, and one part in growthShare of the log's.
	busyShare   = 8
	growthShare = 64
	// The log counts as growing for this long after its last entry.
	busyFor = 3 * time.Second
)

// listingChore lists a lot at each step.
type listingChore struct {
	store *Store
	rota  rota
}

func newListing(s *Store) chore {
	return (&listingChore{store: s, rota: rota{lotBlocks: listBlocks}}).step
}

func (l *listingChore) step(ctx context.Context, w *watch) time.Duration {
	s, began := l.store, time.Now()
	blocks := l.rota.next(w)
	if blocks.Len() == 0 {
		s.problems.set(unlisted, nil)
		return disk.LeastScrubPause
	}
	r, err := s.List(ctx, w.marker, blocks)
	s.tell(w.marker, r)
	if err != nil {
		s.problems.set(unlisted, s.unlessAway(ctx, w.marker, err))
		return disk.LeastScrubPause
	}
	s.problems.set(unlisted, nil)
	l.rota.take(blocks.High + 1)
	return max(pace.TimeFor(float64(blocks.Len()), listBlocks/listEvery.Seconds()), restFactor*time.Since(began))
}

// tell passes on what the scrub has found.
func (s *Store) tell(marker ledger.Hash, r Result) {
	if len(r.Sound)+len(r.Missing) > 0 {
		s.config.Found(s.name, marker, r)
	}
}

// unlessAway returns the failure of a chore, unless the whole store is away, which is another problem.
func (s *Store) unlessAway(ctx context.Context, marker ledger.Hash, err error) error {
	if err == nil || s.checkMarker(ctx, marker) != nil {
		return nil
	}
	return err
}

// readingChore reads a segment at each step that the rate allows.
type readingChore struct {
	store *Store
	rota  rota

	// Rot comes in runs, and a sample would take long to find each segment of one. So the segments beside rot are read at once.
	beside ranges.Ranges // the first block of each
	rotten ranges.Ranges // what has been found since beside was last empty

	debt         float64 // bytes that were read, and that the rate has yet to allow
	paidAt       time.Time
	head         ledger.Header // the log's at that time
	grewAt       time.Time
	spreadFor    int // the size of a segment that spread last allowed for
	measuredAt   time.Time
	roundBegan   time.Time
	failingSince time.Time // zero if the last step succeeded
}

func newReading(s *Store) chore {
	return (&readingChore{store: s, rota: rota{lotBlocks: segmentBlocks}}).step
}

func (c *readingChore) step(ctx context.Context, w *watch) time.Duration {
	s := c.store
	c.beside = c.beside.Common(w.has)
	if len(c.beside) > 0 {
		return c.followRot(ctx, w)
	}
	if wait := c.pay(w); wait > 0 {
		return min(wait, choreEvery)
	} else if c.roundBegan.IsZero() {
		c.roundBegan = time.Now()
	}
	blocks := c.rota.next(w)
	if blocks.Len() == 0 {
		return c.endRound(w)
	}
	var next ledger.Height
	began := time.Now()
	r, err := s.marked(ctx, w.marker, func(r *Result) error {
		bytes, err := bounded(ctx, func(ctx context.Context) (bytes uint64, err error) {
			next, bytes, err = s.readOne(ctx, blocks, r)
			return bytes, err
		})
		c.debt = float64(bytes) * float64(w.acceptors)
		if len(r.Sound) > 0 {
			s.sample.add(bytes, r.Sound.Count(), (time.Since(began)+stepPause)/time.Duration(w.acceptors))
		}
		return err
	})
	s.tell(w.marker, r)
	c.noteRot(ctx, r.Missing)
	if err != nil && !errors.Is(err, ErrNotLinked) {
		c.noteFailure(s.unlessAway(ctx, w.marker, err))
		return disk.LeastScrubPause
	}
	c.noteFailure(nil)
	c.rota.take(next)
	return stepPause
}

// noteRot has the segments on both sides of some missing blocks read next. The listing finds those that have no evidence.
func (c *readingChore) noteRot(ctx context.Context, missing ranges.Ranges) {
	if len(c.beside)+len(missing) == 0 {
		c.rotten = nil
	}
	c.rotten = c.rotten.Union(missing)
	for _, run := range missing {
		c.beside = c.beside.With(ranges.Range{Low: run.High + 1, High: run.High + 1})
		below, err := bounded(ctx, func(ctx context.Context) (*archive.Segment, error) {
			return c.store.whole.unlinked.Find(ctx, max(run.Low-1, 1), archive.EvidenceOnly)
		})
		if err == nil {
			c.beside = c.beside.With(below.Name.Bottom(1))
		}
	}
	c.beside = c.beside.Minus(c.rotten)
}

// followRot reads one segment beside rot. The rate does not hold that back, and a failure leaves the segment to the rota.
func (c *readingChore) followRot(ctx context.Context, w *watch) time.Duration {
	s, first := c.store, c.beside[0].Bottom(1)
	c.beside = c.beside.Without(first)
	s.archive.Yield(ctx)
	had, _ := w.has.Around(first.Low)
	blocks := ranges.Range{Low: first.Low, High: had.High}.Bottom(segmentBlocks)
	r, _ := s.marked(ctx, w.marker, func(r *Result) error {
		_, err := bounded(ctx, func(ctx context.Context) (next ledger.Height, err error) {
			next, _, err = s.readOne(ctx, blocks, r)
			return next, err
		})
		return err
	})
	s.tell(w.marker, r)
	c.noteRot(ctx, r.Missing)
	return stepPause
}

// pay takes off the debt what the rate has allowed since the last step. It returns how long the rest will take.
func (c *readingChore) pay(w *watch) time.Duration {
	now, head := time.Now(), w.status.Committed
	if c.paidAt.IsZero() {
		c.paidAt, c.head = now, head
		return choreEvery / 4 // to see whether the log grows
	}
	if head.End() > c.head.End() {
		c.spread(w, now)
		c.grewAt = now
		c.debt -= float64(head.Height-c.head.Height) * c.store.sample.blockBytes() / growthShare
	}
	rate := c.store.config.ScrubRate
	if now.Sub(c.grewAt) < busyFor {
		rate /= busyShare
	}
	c.store.sample.setRate(rate)
	rate = c.store.scrubRate(w.has.Count())
	if c.store.archive.Behind() { // a wait would have all the acceptors go on at the same moment
		rate /= restFactor
	}
	c.debt = max(0, c.debt-rate*now.Sub(c.paidAt).Seconds())
	c.paidAt, c.head = now, head
	return pace.TimeFor(c.debt, rate)
}

// spread puts the next reading off until this acceptor's part of a turn, whenever the log's segments have doubled in size.
// A reading is paid for afterwards, so acceptors that all began with a large segment would far exceed the rate.
func (c *readingChore) spread(w *watch, now time.Time) {
	if c.spreadFor > segmentBytes/2 || now.Sub(c.measuredAt) < choreEvery {
		return
	}
	c.measuredAt = now
	if bytes := c.store.newestSegmentBytes(&w.status.Committed); bytes > 2*c.spreadFor {
		c.spreadFor = bytes
		c.debt = (float64(w.place) + rand.Float64()) * float64(bytes) //nolint:gosec // any spread will do
	}
}

// newestSegmentBytes returns about the size of a segment that ends at the log's head.
func (s *Store) newestSegmentBytes(head *ledger.Header) (bytes int) {
	const segmentMillis = 2000
	for h := head.Height; h > 0 && head.Height-h < segmentBlocks && bytes < segmentBytes; h-- {
		b, err := s.config.Outline(h)
		if err != nil || b.Time+segmentMillis < head.Time {
			break
		}
		bytes += blockstore.WholeBytes(b)
	}
	return bytes
}

// endRound returns the rest after this node has read all of a small store. The acceptors together have then read it several times.
func (c *readingChore) endRound(w *watch) time.Duration {
	pass := time.Since(c.roundBegan) / time.Duration(w.acceptors)
	c.roundBegan = time.Time{}
	c.noteFailure(nil)
	rest := min(restFactor*pass, disk.LongestScrubPause)
	if period := c.store.scrubPeriod(); period > 0 {
		rest = min(rest, period/restFactor)
	}
	return max(rest, disk.LeastScrubPause)
}

// noteFailure reports a reading that keeps failing with no verdict on the object, since the scrub gets no further.
func (c *readingChore) noteFailure(err error) {
	switch {
	case err == nil:
		c.failingSince = time.Time{}
		c.store.problems.set(unscrubbed, nil)
	case c.failingSince.IsZero():
		c.failingSince = time.Now()
	case time.Since(c.failingSince) > archive.MaxLag:
		c.store.problems.set(unscrubbed, fmt.Errorf("the archive is failing to give what it lists: %w", err))
	}
}

// A sample is what the scrub has read of one store. The lots are taken evenly, so it tells the store's size.
type sample struct {
	mu            sync.Mutex
	bytes, blocks uint64
	took          time.Duration // that the acceptors together would need for those, with no rests
	rate          float64       // that the acceptors share, but for the log's growth and ScrubPeriod
}

func (s *sample) add(bytes, blocks uint64, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if bytes > 0 {
		s.bytes, s.blocks, s.took = s.bytes+bytes, s.blocks+blocks, s.took+took
	}
}

func (s *sample) setRate(rate float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rate = rate
}

// blockBytes returns the mean size of a block, or 0 if none has been read.
func (s *sample) blockBytes() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return float64(s.bytes) / float64(max(s.blocks, 1))
}

// blockSeconds returns the least mean time for a block, whatever rate is allowed. Each acceptor reads one segment at a time.
func (s *sample) blockSeconds() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.took.Seconds() / float64(max(s.blocks, 1))
}

// scrubPeriod is the log's limit, or else this node's setting.
func (s *Store) scrubPeriod() time.Duration {
	return s.config.Status().Membership.Limits.Duration(state.LimitScrubPeriod, s.config.ScrubPeriod)
}

// scrubRate returns the bytes a second that the acceptors together read from a store of so many blocks.
func (s *Store) scrubRate(blocks uint64) float64 {
	s.sample.mu.Lock()
	rate := max(s.sample.rate, s.config.ScrubRate/busyShare)
	s.sample.mu.Unlock()
	if period := s.scrubPeriod(); period > 0 {
		rate = max(rate, float64(blocks)*s.sample.blockBytes()/period.Seconds())
	}
	return rate
}

// ScrubTakes returns about how long the acceptors would take to read the whole store once. It is 0 until this node has scrubbed some.
func (s *Store) ScrubTakes() time.Duration {
	const longest = 250 * 365 * 24 * time.Hour // a Duration holds that
	_, has := s.config.Watched(s.name)
	seconds := float64(has.Count()) * max(s.sample.blockBytes()/s.scrubRate(has.Count()), s.sample.blockSeconds())
	return time.Duration(min(seconds, longest.Seconds()) * float64(time.Second))
}
