package gather

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/ledger"
)

const (
	// With an archive, an acceptor gathers a block that the archive has not taken within custodyLag.
	custodyLag = 30 * time.Second
	// After a change of round it gives the archive this long to take the earlier blocks. Leavers keep their
	// copies meanwhile, and seven acceptors that copied those blocks would fill the links just when writers are moving.
	roundGrace = 4 * time.Second

	// A walk pauses while this much that it has asked for is missing, or this many blocks are unfinished.
	aheadBytes  = 64 << 20
	aheadBlocks = 2048
	// The live walk may go this many times as fast as the log, however busy the link.
	assuredRate  = 1.15
	assuredBurst = 100 * time.Millisecond
	// History also pauses while this much waits for the disk, since appends share that.
	maxBacklogBytes = 8 << 20

	// An acceptor is behind when this much of the log is due and not gathered: about three seconds of the peak.
	behindBytes = 384 << 20
	// A node that is further behind than this skips to the end, and leaves the gap to be copied as history.
	maxBehindBlocks = 1 << 13

	// History is asked for in small lots, evenly, since a burst would queue.
	askTogether = 32
	leastWait   = 2 * time.Millisecond

	markEvery = 50 * time.Millisecond
	// A body that has come and is still not synced after this long has been lost.
	syncWithin = 5 * time.Second

	blockedRest = 5 * time.Millisecond
	busyRest    = 50 * time.Millisecond
	idleRest    = time.Second
	stuckAfter  = 5 * time.Second // before blocks that no one can fill are reported
	paceOver    = 2 * time.Second // the time left is worked out from about this much progress
)

// A walker makes whole the blocks that this node must hold. One walk follows the end of the
// log, in order. Another copies history, from the top of each hole down, as outlines come in that order.
type walker struct {
	*Gatherer
	commits        signal
	committedBytes atomic.Uint64
	cursor         atomic.Uint64 // the live walk has asked for all that it needs below this height
	settled        atomic.Uint64 // it has finished with the blocks up to this height

	mu       sync.Mutex
	marks    []mark
	lostUpTo ledger.Height
	base     ledger.Height // of the present round
	baseAt   time.Time
	progress Progress
}

// A mark says how far the log had got at a time.
type mark struct {
	at     time.Time
	height ledger.Height
	bytes  uint64
}

// Progress says how a node stands with what it must gather.
type Progress struct {
	Due    ledger.Height // it should be whole from KeepFrom up to here by now
	Behind bool          // it is seconds behind the live log, so appends should be pushed back
	Left   time.Duration // about how long copying history will take; 0 if there is none to copy, or no telling yet
	Stuck  error         // why history cannot be copied
}

func newWalker(g *Gatherer) *walker {
	w := &walker{Gatherer: g, commits: newSignal()}
	committed := uint64(g.config.View().Committed)
	w.cursor.Store(committed + 1)
	w.settled.Store(committed)
	return w
}

// Progress is cheap.
func (g *Gatherer) Progress() Progress {
	g.walker.mu.Lock()
	defer g.walker.mu.Unlock()
	return g.walker.progress
}

func (w *walker) reached() ledger.Height { return ledger.Height(w.cursor.Load()) }

func (w *walker) commit(b *ledger.Block) {
	all, own := blockBytes(b), 0
	for i := range b.Packs {
		if p := &b.Packs[i]; p.Signer.Key == w.config.Self {
			own += weight(&p.PackHeader)
		}
	}
	w.excuses.note(all, own)
	now, bytes := time.Now(), w.committedBytes.Add(uint64(all)) //nolint:gosec // not negative
	w.mu.Lock()
	if n := len(w.marks); n > 0 && now.Sub(w.marks[n-1].at) < markEvery {
		w.marks[n-1].height, w.marks[n-1].bytes = b.Height, bytes
	} else {
		w.marks = append(w.marks, mark{now, b.Height, bytes})
	}
	w.mu.Unlock()
	w.commits.raise()
}

// due returns the heights that the live walk should have asked for by now.
// A replica goes on below KeepFrom, for its readers' sake, while other nodes still have those bodies.
func (w *walker) due(view View, stillKept bool) disk.Range {
	plan := w.currentPlan(view)
	due := disk.Range{Low: w.reached(), High: view.Committed}
	if !plan.replica() || !stillKept {
		due.Low = max(due.Low, view.Membership.KeepFrom)
	}
	lost := plan.acceptor && w.config.Archived && w.gauge.lostHolder()
	w.mu.Lock()
	defer w.mu.Unlock()
	done := max(ledger.Height(w.settled.Load()), view.Membership.KeepFrom-1)
	w.marks = slices.DeleteFunc(w.marks, func(m mark) bool { return m.height <= done })
	marks := w.marks
	switch {
	case !plan.acceptor && !plan.replica():
		due.Low = due.High + 1
	case plan.acceptor && w.config.Archived:
		old, _ := slices.BinarySearchFunc(marks, time.Now().Add(-custodyLag), func(m mark, t time.Time) int { return m.at.Compare(t) })
		if marks, due.High = marks[:old], due.Low-1; old > 0 {
			due.High = max(due.High, marks[old-1].height)
		}
	}
	if due.Len() > maxBehindBlocks {
		due.Low = due.High + 1
	}
	if lost {
		w.lostUpTo = view.Committed
	}
	if base := view.Charter.Base.Height; base != w.base {
		w.base, w.baseAt = base, time.Now()
	}
	// A round's blocks are on a majority of its seats. Earlier blocks may have been on seats that have gone.
	w.progress.Due = max(ledger.Height(w.settled.Load()), w.lostUpTo, view.Charter.Base.Height)
	w.progress.Behind = plan.acceptor && len(marks) > 0 && marks[len(marks)-1].bytes-marks[0].bytes > behindBytes
	return due
}

// A walk is the blocks that have been asked for and are not yet known to be whole, in order.
type walk struct {
	*Gatherer
	class  class
	steps  []*step
	asks   []request     // not yet given to the fetcher
	failed ledger.Height // the last block that could not be made whole, or 0
	made   int           // how many blocks it has made whole
}

type step struct {
	block   *ledger.Block
	lacking atomic.Int64
	failed  atomic.Bool
	cameAt  time.Time // when it was first seen to lack nothing
}

// add takes on a block, and returns the requests that will make it whole.
func (k *walk) add(b *ledger.Block) (lacking []request) {
	s := &step{block: b}
	k.steps = append(k.steps, s)
	then := func(body []byte) {
		if body == nil {
			s.failed.Store(true)
		}
		s.lacking.Add(-1)
	}
	for _, r := range requestsFor(b, k.class, true) {
		if !k.config.Packs.Holds(r.key) {
			r.then = then
			s.lacking.Add(1)
			lacking = append(lacking, r)
		}
	}
	return lacking
}

func (k *walk) flush() {
	if len(k.asks) > 0 {
		k.fetcher.add(k.asks)
		k.asks = nil
	}
}

// room returns how many more bytes the walk may ask for now.
func (k *walk) room() int {
	if len(k.steps) >= aheadBlocks {
		return 0
	}
	return aheadBytes - k.fetcher.missingBytes(k.class)
}

// reap records the first blocks as whole, once their bodies are synced.
func (k *walk) reap() {
	for len(k.steps) > 0 && k.steps[0].lacking.Load() == 0 {
		s := k.steps[0]
		if s.cameAt.IsZero() {
			s.cameAt = time.Now()
		}
		switch {
		case k.config.Packs.MarkWhole(s.block):
			k.made++
		case s.failed.Load() || time.Since(s.cameAt) > syncWithin:
			k.failed = s.block.Height
		default:
			return
		}
		k.steps[0], k.steps = nil, k.steps[1:]
	}
}

// A follower is the walk along the end of the log. It may always go as fast as the log has lately grown.
// It catches up with what the link has to spare, since this node's own appends wait in the same queues.
type follower struct {
	walker *walker
	walk

	paced      []pacedBlock // taken on, and not yet asked for in full
	pacedBytes int
	credit     float64 // bytes
	creditAt   time.Time
	spareAt    time.Time // when its last use of the spare link is paid for
}

type pacedBlock struct {
	requests []request
	bytes    int
}

func (w *walker) followLive(ctx context.Context) {
	f := &follower{walker: w, walk: walk{Gatherer: w.Gatherer, class: live}}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.commits:
		case <-timer.C:
		}
		timer.Reset(f.step())
	}
}

// step does what is due, and says how long it may be until the next.
func (f *follower) step() time.Duration {
	view := f.config.View()
	plan, due := f.currentPlan(view), f.walker.due(view, f.failed >= view.Membership.KeepFrom || f.failed == 0)
	f.failed = 0
	carriers, room := f.excuses.carriers(plan), f.room()
	for ; due.Len() > 0 && room > 0 && f.pacedBytes < behindBytes && len(f.steps) < aheadBlocks; due.Low++ {
		b, err := f.config.Outline(due.Low)
		if err != nil { // a snapshot has passed over it
			continue
		}
		paced := pacedBlock{bytes: blockBytes(b)}
		for _, r := range f.add(b) {
			if plan.carries(r.stripe, carriers) { // its mates wait for this
				f.asks, room = append(f.asks, r), room-weight(&r.pack.PackHeader)
			} else {
				paced.requests = append(paced.requests, r)
			}
		}
		if len(paced.requests) > 0 {
			f.paced, f.pacedBytes = append(f.paced, paced), f.pacedBytes+paced.bytes
		}
	}
	f.release(room)
	f.flush()
	f.walker.cursor.Store(uint64(due.Low))
	f.reap()
	settled := due.Low - 1
	if len(f.steps) > 0 {
		settled = f.steps[0].block.Height - 1
	}
	f.walker.settled.Store(uint64(settled))
	switch {
	case due.Len() > 0 || len(f.paced) > 0:
		return blockedRest
	case plan.acceptor:
		return busyRest
	case len(f.steps) > 0:
		return watchEvery
	default:
		return idleRest
	}
}

// release asks for the paced blocks that the link has room for.
func (f *follower) release(room int) {
	now, rate := time.Now(), assuredRate*f.excuses.note(0, 0)
	f.credit, f.creditAt = min(f.credit+rate*now.Sub(f.creditAt).Seconds(), rate*assuredBurst.Seconds()), now
	for ; len(f.paced) > 0 && room > 0 && (f.credit > 0 || !now.Before(f.spareAt)); f.paced = f.paced[1:] {
		b := f.paced[0]
		if f.credit > 0 {
			f.credit -= float64(b.bytes)
		} else {
			f.spareAt = now.Add(f.gauge.reserve(inward, b.bytes))
		}
		f.paced[0], f.asks, f.pacedBytes, room = pacedBlock{}, append(f.asks, b.requests...), f.pacedBytes-b.bytes, room-b.bytes
	}
}

// holes returns the blocks that should be whole and are not, leaving out those that the live walk is about.
func (w *walker) holes() disk.Ranges {
	view := w.config.View()
	plan, top := w.currentPlan(view), ledger.Height(w.settled.Load())
	if !plan.acceptor && !plan.replica() {
		return nil
	}
	if plan.acceptor && w.config.Archived {
		w.mu.Lock()
		if top = max(top, w.lostUpTo); time.Since(w.baseAt) > roundGrace {
			top = w.progress.Due
		}
		w.mu.Unlock()
	}
	return w.config.Packs.Whole().Holes(disk.Range{Low: view.Membership.KeepFrom, High: top})
}

func (w *walker) copyHistory(ctx context.Context) {
	c := &copier{walker: w, walk: walk{Gatherer: w.Gatherer, class: history}}
	for rest := time.Duration(0); sleep(ctx, rest); {
		began := time.Now()
		if rest = idleRest; w.currentPlan(w.config.View()).acceptor {
			rest = busyRest
		}
		c.pass(ctx)
		if c.stuckAt = c.failed; c.failed == 0 {
			c.soundAt = time.Now()
		} else {
			rest = max(rest, min(time.Since(c.soundAt), idleRest), time.Since(began))
		}
		c.report()
	}
}

// A copier is the walk through history.
type copier struct {
	walker *walker
	walk
	stuckAt  ledger.Height // a block that the last pass could not fill, or 0
	soundAt  time.Time     // when a pass last ended with no failure
	reportAt time.Time
	pace     float64 // blocks a second
}

// pass tries once to fill every hole whose outlines are here.
func (c *copier) pass(ctx context.Context) {
	c.failed = 0
	for _, hole := range slices.Backward(c.walker.holes()) {
		for _, held := range slices.Backward(c.config.Held()) {
			run := hole.Overlap(held)
			for h := run.High; run.Has(h) && h >= c.config.View().Membership.KeepFrom && ctx.Err() == nil; h-- {
				if b, err := c.config.Outline(h); err == nil {
					c.copy(ctx, b)
				}
			}
		}
	}
	for c.flush(); len(c.steps) > 0 && sleep(ctx, blockedRest); {
		c.reap()
	}
}

// copy asks for a block's bodies, once the link and the disk have room for them.
func (c *copier) copy(ctx context.Context, b *ledger.Block) {
	for _, r := range c.add(b) {
		if wait := c.gauge.reserve(inward, weight(&r.pack.PackHeader)); wait > leastWait || len(c.asks) >= askTogether {
			c.flush()
			sleep(ctx, wait)
		}
		c.asks = append(c.asks, r)
	}
	for c.reap(); (c.room() <= 0 || c.fetcher.historyFull() || c.config.Packs.Backlog() > maxBacklogBytes) && sleep(ctx, blockedRest); c.reap() {
		c.flush()
	}
	if time.Since(c.reportAt) > watchEvery {
		c.report()
	}
}

// report works out how long the copying will take, or why it cannot be done.
func (c *copier) report() {
	left := 0
	for _, hole := range c.walker.holes() {
		left += hole.Len()
	}
	took := time.Since(c.reportAt)
	if pace := float64(c.made) / took.Seconds(); left == 0 || c.pace == 0 {
		c.pace = min(pace, float64(left)*pace)
	} else if took > 0 {
		c.pace += (pace - c.pace) * min(1, took.Seconds()/paceOver.Seconds())
	}
	c.made, c.reportAt = 0, time.Now()
	c.walker.mu.Lock()
	defer c.walker.mu.Unlock()
	p := &c.walker.progress
	if p.Left, p.Stuck = 0, nil; c.pace >= 1 {
		p.Left = time.Duration(float64(left) / c.pace * float64(time.Second))
	}
	if c.stuckAt != 0 && left > 0 && time.Since(c.soundAt) > stuckAfter {
		p.Stuck = fmt.Errorf("the entries of block %d are missing here: %w", c.stuckAt, ErrMissing)
	}
}
