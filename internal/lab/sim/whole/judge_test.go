package whole

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
)

// A promise is named at the head of each failure.
type promise string

const (
	progress   promise = "progress"   // every entry of every hospital gets its receipt, within a bound
	delivery   promise = "delivery"   // every hospital's reader gets every entry, within a bound
	recovery   promise = "recovery"   // soon after a shortage, waits and delivery are normal
	saved      promise = "saved"      // an entry that has a receipt is on the disks of a majority
	copies     promise = "copies"     // a pack has five copies, and no more when it is late
	traffic    promise = "traffic"    // nor do hospitals take in more for each committed byte
	work       promise = "work"       // nor do processors and disks do more
	background promise = "background" // history takes what the live log leaves of a link, and at least the floor
	archived   promise = "archive"    // each store keeps up, takes in the log once, and has it read back once
)

// A run has one load throughout. The cluster warms up, is calm, has its trouble, gets over it, and must be normal again.
const (
	warmFor   = time.Second
	calmFor   = time.Second
	settleFor = 2 * time.Second
	normalFor = 500 * time.Millisecond

	// The calm begins with no more on its way than this, or it would be credited with entries whose cost came before it.
	calmBacklogBytes = logRate / 5
)

// The bounds are the rehearsal's. Those on time are held against the worst entry, not a percentile.
const (
	usualWait     = 300 * time.Millisecond  // a replacement's worst second
	usualDelivery = 1500 * time.Millisecond // between hospitals, while another is thin or paused
	archiveLag    = 5 * time.Second

	// rise is how much more a committed byte may cost from the trouble on than it did in the calm.
	rise = 1.4
	// framing is the bytes that carry one byte of an entry. These packs are small, so it is more than at the real peak.
	framing = 1.25
	// once is the most that counts as one copy of the log in the archive. A run has only a few segments, so one stand-in adds a fifth.
	once = 1.5
)

// A story is some trouble, and what it may cost.
type story struct {
	layout
	trouble  func(*cluster) // the machines are mended when it returns
	shortFor time.Duration  // how long all are short; a wait or a delivery may then last until the cluster has settled
	wait     time.Duration  // the bound on any wait, if it is not usualWait
	lag      time.Duration  // the bound on any delivery, if it is not usualDelivery
	uploads  float64        // the bound on the archive's bytes, if it is not once
	long     bool

	// Targets that are not yet met, each as a part of its failure's text. Any other failure fails the story.
	misses  string // in every run, so the story fails if it is met
	mayMiss string // in some runs
}

func (s story) play(t *testing.T, seed uint64) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(context.Background())
		c := &cluster{story: s, t: t, ctx: ctx, rng: rand.New(rand.NewPCG(seed, 0))}
		if c.shares == nil {
			c.shares = slices.Repeat([]int{1}, 6)
		}
		c.link = cmp.Or(c.link, linkRate)
		defer c.judgeMiss()
		defer time.Sleep(idleConnectionsEnd)
		defer c.tasks.Wait()
		defer stop()
		c.start()
		endLoad := c.startLoad()
		defer endLoad()
		defer c.judgeSaved() // even if a wait ends the story early

		time.Sleep(warmFor)
		c.await(progress, "the backlog of the start to drain", func() bool {
			n := c.counts()
			return (n.offered-n.committed)*entryBytes < calmBacklogBytes
		})
		warm := c.tally()
		time.Sleep(calmFor)
		calm := c.tally()
		c.calm = calm.since(warm)

		s.trouble(c)
		c.mendAll()
		time.Sleep(settleFor)
		settledAt := c.now()
		time.Sleep(normalFor)
		end := c.tally()
		endLoad()
		c.await(progress, "every entry to be committed", func() bool { n := c.counts(); return n.committed == n.offered })
		c.await(delivery, "every entry to be delivered", func() bool { n := c.counts(); return n.delivered == n.offered })

		c.judgeTimes(warm.at, settledAt)
		c.judgeCopies()
		c.judgeCosts(end.since(calm))
		if !c.noArchive {
			c.judgeArchive()
		}
	})
}

// idleConnectionsEnd is longer than any timer that outlives a node. A bubble must not end before its goroutines.
const idleConnectionsEnd = 10 * time.Minute

// startLoad has each hospital write its share and follow the log. The writing stops with end.
func (c *cluster) startLoad() (end func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var writers sync.WaitGroup
	total := 0
	for _, share := range c.shares {
		total += share
	}
	for i, h := range c.hospitals {
		seed := c.rng.Uint64()
		if c.shares[i] > 0 {
			writers.Go(func() { c.write(ctx, h, logRate*c.shares[i]/total, seed) })
		}
		c.tasks.Go(func() { c.follow(h) })
	}
	return func() {
		cancel()
		c.tasks.Go(writers.Wait)
	}
}

func (c *cluster) judgeTimes(warmAt, settledAt time.Duration) {
	normalWait := cmp.Or(c.wait, usualWait)
	var shortage time.Duration
	if c.shortFor > 0 {
		shortage = c.shortFor + settleFor
	}
	wait, lag := c.longest(warmAt, c.short)
	c.within(progress, "the longest wait", wait, max(normalWait, shortage))
	c.within(delivery, "the longest delivery", lag, max(cmp.Or(c.lag, usualDelivery), shortage))
	wait, lag = c.longest(settledAt, nil)
	c.within(recovery, "the longest wait afterwards", wait, normalWait)
	c.within(recovery, "the longest delivery afterwards", lag, usualDelivery)
}

// longest returns the longest wait and the longest delivery that began after a moment, at all but some hospitals.
func (c *cluster) longest(from time.Duration, except []*member) (wait, lag time.Duration) {
	for _, h := range c.hospitals {
		if slices.Contains(except, h.member) {
			continue
		}
		h.note(func() {
			wait = max(wait, slices.Max(lengthsSince(from, h.receipts)))
			lag = max(lag, slices.Max(lengthsSince(from, h.deliveries)))
		})
	}
	return wait, lag
}

// medianDelivery is of those that began after a moment, and have ended.
func (c *cluster) medianDelivery(from time.Duration) time.Duration {
	var lengths []time.Duration
	for _, h := range c.hospitals {
		h.note(func() { lengths = append(lengths, lengthsSince(from, h.deliveries)...) })
	}
	slices.Sort(lengths)
	return lengths[len(lengths)/2]
}

// lengthsSince begins with a zero, so that it is never empty.
func lengthsSince(from time.Duration, spans []span) []time.Duration {
	lengths := []time.Duration{0}
	for _, s := range spans {
		if s.from >= from {
			lengths = append(lengths, s.to-s.from)
		}
	}
	return lengths
}

func (c *cluster) judgeSaved() {
	var counted []int
	for _, h := range c.hospitals {
		h.note(func() { counted = append(counted, h.copies...) })
	}
	if len(counted) == 0 {
		c.t.Error("no receipt was looked for on the disks")
		return
	}
	c.atMost(saved, "the copies that a receipt was short of a majority", float64(majority-slices.Min(counted)), 0)
}

func (c *cluster) judgeCopies() {
	want := holders
	if c.oneCopy {
		want = 1
	}
	c.atMost(copies, "the packers' bytes for each committed byte, in the calm", c.calm.perByte(c.fromPackers), framing*float64(want))
}

// judgeCosts compares all that followed the calm with the calm.
func (c *cluster) judgeCosts(late tally) {
	c.atMost(copies, "the rise in the bytes that acceptors take in", late.perByte(c.toAcceptors)/c.calm.perByte(c.toAcceptors), rise)
	c.atMost(traffic, "the rise in the bytes that hospitals take in", late.perByte(c.toHospitals)/c.calm.perByte(c.toHospitals), rise)
	more := float64(late.committed) / float64(c.calm.committed)
	c.atMost(work, "the rise in the processors' work", float64(late.processor)/float64(c.calm.processor)/more, rise)
	c.atMost(work, "the rise in the disks' work", float64(late.disk)/float64(c.calm.disk)/more, rise)
}

// judgeArchive leaves out what the acceptors read. That is their scrub, whose rate is fixed and is not scaled here.
func (c *cluster) judgeArchive() {
	began := time.Now()
	c.await(archived, "the archive to have every entry", func() bool { return c.archiveStatus().LagSeconds == 0 })
	c.within(archived, "the wait for the last entries to be archived", time.Since(began), archiveLag)
	all := c.tally()
	times := cmp.Or(c.uploads, once)
	if c.shortFor > 0 {
		times *= 2 // hospitals fall behind unevenly, so any of the run's few segments may need a stand-in
	}
	for _, s := range c.stores {
		uploaded := all.perByte(func(f Flow) bool { return f.To == s.Machine })
		c.atMost(archived, "the bytes uploaded to "+s.Name+" for each committed byte", uploaded, times)
		readBack := all.perByte(func(f Flow) bool { return f.From == s.Machine && c.isHospital(f.To) })
		c.atMost(archived, "the bytes read back from "+s.Name+" for each committed byte", readBack, times)
	}
}

func (c *cluster) within(p promise, what string, took, bound time.Duration) {
	c.t.Helper()
	c.atMost(p, what+", in seconds", took.Seconds(), bound.Seconds())
}

// atMost logs each figure beside its bound, so that -v shows the margins.
func (c *cluster) atMost(p promise, what string, got, bound float64) {
	c.t.Helper()
	figure := fmt.Sprintf("%s: %s: %.3f (at most %.3f)", p, what, got, bound)
	if got <= bound {
		c.t.Log(figure)
		return
	}
	if !c.knownMiss(figure) {
		c.t.Error(broken + figure)
	}
}

// knownMiss reports whether the story expects a failure, and if so notes it.
func (c *cluster) knownMiss(failure string) bool {
	switch {
	case c.misses != "" && strings.Contains(failure, c.misses):
		c.missed = errors.New(failure)
	case c.mayMiss != "" && strings.Contains(failure, c.mayMiss):
		c.t.Log("missed, as in some runs: " + failure)
	default:
		return false
	}
	return true
}

// cutShort is the panic that ends a story at a wait which it is known to miss.
type cutShort struct{}

// judgeMiss must be deferred.
func (c *cluster) judgeMiss() {
	if p := recover(); p != nil && p != (cutShort{}) {
		panic(p)
	}
	if c.misses != "" {
		knownbug.Expect(c.t, c.missed, c.misses)
	}
}

// broken comes before the name of a promise that a run has broken.
const broken = "BROKEN "
