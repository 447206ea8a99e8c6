package follow

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

const (
	// After a change of round an acceptor gives the archive this long to take the earlier blocks. Leavers keep their
	// copies meanwhile, and seven acceptors that copied those blocks would fill the links just when writers are moving.
	roundGrace = 4 * time.Second

	// A walk pauses while this much that it has asked for is missing, or this many blocks are unfinished.
	aheadBytes  = 64 << 20
	aheadBlocks = 2048
	// What a replica forwards has a window of its own.
	forwardBytes = aheadBytes / groupSize
	// History has far less on its way, so that it keeps no queue at a source that is the limit.
	historyAheadBytes = 8 << 20
	// History also pauses while this much waits for the disk, since appends share that.
	maxBacklogBytes = 8 << 20

	// A newcomer that has no seat yet takes more new blocks than this at once for history. They are those since its snapshot.
	maxJoiningBlocks = 32

	// An acceptor is behind when this much of the log is due and not fetched: about three seconds of the peak.
	behindBytes = 384 << 20

	// No append waits for the bodies that an acceptor lacks, so it asks for several blocks' at once.
	acceptorAsksEvery = 30 * time.Millisecond

	// History is asked for in small lots, evenly, since a burst would queue.
	askTogether = 32
	leastWait   = 2 * time.Millisecond

	// A body that has come and is still not synced after this long has been lost.
	syncWithin = 5 * time.Second

	// StuckAfter is how long blocks may stay unfilled before that is reported. It is far over the pauses of a busy peer.
	StuckAfter = 5 * time.Second
	paceOver   = 2 * time.Second // the time left is worked out from about this much progress
)

// A walker makes whole the blocks that this node must hold. One walk follows the end of the
// log, in order. Another copies history, from the top of each hole down, as outlines come in that order.
type walker struct {
	*BodyFetcher
	commits        await.Signal
	committedBytes atomic.Uint64
	lackedBytes    atomic.Int64  // of those, the ones that were not here when they were committed
	cursor         atomic.Uint64 // the live walk has asked for all that it needs below this height
	settled        atomic.Uint64 // it has finished with the blocks up to this height

	mu       sync.Mutex
	marks    []logMark
	lostUpTo ledger.Height
	base     ledger.Height // of the present round
	baseAt   time.Time
	progress Progress

	settledLacked int64 // that of the last mark that has been forgotten
}

// A logMark says how far the log had got at a time.
type logMark struct {
	at     time.Time
	height ledger.Height
	bytes  uint64
	lacked int64
}

// Progress says how a node stands with what it must fetch.
type Progress struct {
	Due    ledger.Height // it should be whole from KeepFrom up to here by now
	Behind bool          // it is seconds behind the live log, so appends should be pushed back
	Left   time.Duration // about how long copying history will take; 0 if there is none to copy, or no telling yet
	Stuck  error         // why history cannot be copied
}

func newWalker(g *BodyFetcher) *walker {
	w := &walker{BodyFetcher: g, commits: await.NewSignal()}
	committed := uint64(g.config.View().Committed)
	w.cursor.Store(committed + 1)
	w.settled.Store(committed)
	return w
}

// Progress is cheap.
func (g *BodyFetcher) Progress() Progress {
	g.walker.mu.Lock()
	defer g.walker.mu.Unlock()
	return g.walker.progress
}

func (w *walker) reached() ledger.Height { return ledger.Height(w.cursor.Load()) }

func (w *walker) commit(b *ledger.Block) {
	now := time.Now()
	bytes := w.committedBytes.Add(uint64(blockBytes(b))) //nolint:gosec // not negative
	w.mu.Lock()
	if n := len(w.marks); n > 0 && now.Sub(w.marks[n-1].at) < BusyRest {
		w.marks[n-1].height, w.marks[n-1].bytes, w.marks[n-1].lacked = b.Height, bytes, w.lackedBytes.Load()
	} else {
		w.marks = append(w.marks, logMark{now, b.Height, bytes, w.lackedBytes.Load()})
	}
	w.mu.Unlock()
	w.commits.Raise()
}

// due returns the heights that the live walk should have asked for by now, and brings the progress up to date.
// For a replica that is all that is committed. An acceptor with an archive leaves the last archive.MaxLag to it.
// A run that is too long to follow is given up, and so becomes a hole for the walk through history.
func (w *walker) due(view FetchView) disk.Range {
	plan := w.currentPlan(view)
	due := disk.Range{Low: max(w.reached(), view.Membership.KeepFrom), High: view.Committed}
	lost := plan.acceptor && w.config.Archived && w.watcher.lostHolder()
	w.mu.Lock()
	defer w.mu.Unlock()
	done := max(ledger.Height(w.settled.Load()), view.Membership.KeepFrom-1)
	for len(w.marks) > 0 && w.marks[0].height <= done {
		w.settledLacked, w.marks = w.marks[0].lacked, w.marks[1:]
	}
	marks := w.marks
	switch {
	case !plan.acceptor && !plan.replica():
		due.Low = due.High + 1
	case plan.acceptor && w.config.Archived:
		old, _ := slices.BinarySearchFunc(marks, time.Now().Add(-archive.MaxLag), func(m logMark, t time.Time) int { return m.at.Compare(t) })
		marks = marks[:old]
		due.High = due.Low - 1
		if old > 0 {
			due.High = max(due.High, marks[old-1].height)
		}
	}
	_, seated := view.Charter.Acceptors.SeatOf(w.config.Self)
	if due.Len() > maxBehindBlocks || plan.acceptor && !seated && due.Len() > maxJoiningBlocks {
		due.Low = due.High + 1
	}
	if lost {
		w.lostUpTo = view.Committed
	}
	if base := view.Charter.Base.Height; base != w.base {
		w.base = base
		w.baseAt = time.Now()
	}
	// A round's blocks are on a majority of its seats. Earlier blocks may have been on seats that have gone.
	w.progress.Due = max(ledger.Height(w.settled.Load()), w.lostUpTo, view.Charter.Base.Height)
	w.progress.Behind = plan.acceptor && len(marks) > 0 && marks[len(marks)-1].bytes-marks[0].bytes > behindBytes
	return due
}

// A walk is the blocks that have been asked for and are not yet known to be whole, in order.
type walk struct {
	*BodyFetcher
	class  class
	steps  []*walkStep
	asks   []bodyRequest // not yet given to the scheduler
	failed ledger.Height // the last block that could not be made whole, or 0
	made   int           // how many blocks it has made whole
}

type walkStep struct {
	block   *ledger.Block
	lacking atomic.Int64
	failed  atomic.Bool
	cameAt  time.Time // when it was first seen to lack nothing
}

// add takes on a block, and returns the requests that will make it whole.
func (k *walk) add(b *ledger.Block) (lacking []bodyRequest) {
	s := &walkStep{block: b}
	k.steps = append(k.steps, s)
	then := func(body []byte) {
		if body == nil {
			s.failed.Store(true)
		}
		s.lacking.Add(-1)
	}
	for _, r := range k.requestsFor(b, archive.EveryPack, k.class, true) {
		if !k.config.Packs.Holds(r.key) {
			r.then = then
			r.walk = true
			s.lacking.Add(1)
			lacking = append(lacking, r)
		}
	}
	return lacking
}

func (k *walk) flush() {
	if len(k.asks) > 0 {
		k.scheduler.add(k.asks)
		k.asks = nil
	}
}

// room returns how many more bytes the walk may ask for now.
func (k *walk) room() int {
	if len(k.steps) >= aheadBlocks {
		return 0
	}
	return min(aheadBytes, k.config.Room.ForCommitted()) - k.scheduler.missingBytes(k.class)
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
		case s.failed.Load() || k.hasLost(s.block) || time.Since(s.cameAt) > syncWithin:
			k.failed = s.block.Height
		default:
			return
		}
		k.steps[0], k.steps = nil, k.steps[1:]
	}
}

// hasLost reports whether damage or retention has taken a body of a block since the walk counted it, so that no sync will make the block whole.
func (k *walk) hasLost(b *ledger.Block) bool {
	return slices.ContainsFunc(b.Packs, func(l ledger.Listing) bool {
		return l.Body == nil && !k.config.Packs.Holds(packstore.KeyOf(&l.PackHeader))
	})
}

// A liveWalk is the walk along the end of the log. A replica asks at once for
// what it forwards, however far behind it is with the rest, since its mates wait for that.
type liveWalk struct {
	walker *walker
	walk
	deferred []bodyRequest // the rest, until there is room
	carrying atomic.Int64  // bytes that it has asked for in order to carry, and that have not come
}

func (w *walker) followLive(ctx context.Context) {
	f := &liveWalk{walker: w, walk: walk{BodyFetcher: w.BodyFetcher, class: live}}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.commits:
		case <-timer.C:
		}
		timer.Reset(await.Aligned(f.step()))
		if f.currentPlan(f.config.View()).acceptor && f.scheduler.missingBytes(live) > 0 {
			await.Sleep(ctx, acceptorAsksEvery)
		}
	}
}

// step does what is due, and says how long it may be until the next.
func (f *liveWalk) step() time.Duration {
	view := f.config.View()
	plan := f.currentPlan(view)
	due := f.walker.due(view)
	if plan.replica() && f.overtaken(view.Membership.KeepFrom) {
		f.abandon()
		due.Low = due.High + 1
	}
	for ; due.Len() > 0 && f.carrying.Load() < forwardBytes && len(f.steps) < aheadBlocks; due.Low++ {
		b, err := f.config.Outline(due.Low)
		if err != nil { // a snapshot has passed over it
			continue
		}
		for _, r := range f.add(b) {
			if plan.forwards(r.way, f.shedder.shedding()) {
				f.carry(r)
			} else {
				f.deferred = append(f.deferred, r)
			}
		}
	}
	f.release(f.room())
	f.flush()
	f.walker.cursor.Store(uint64(due.Low))
	f.reap()
	settled := due.Low - 1
	if len(f.steps) > 0 {
		settled = f.steps[0].block.Height - 1
	}
	f.walker.settled.Store(uint64(settled))
	switch {
	case due.Len() > 0 || len(f.deferred) > 0:
		return blockedRest
	case plan.acceptor:
		return BusyRest
	case len(f.steps) > 0:
		return watchEvery
	default:
		return IdleRest
	}
}

func (f *liveWalk) carry(r bodyRequest) {
	bytes := int64(weight(&r.pack.PackHeader))
	then := r.then
	f.carrying.Add(bytes)
	r.then = func(body []byte) {
		f.carrying.Add(-bytes)
		then(body)
	}
	f.asks = append(f.asks, r)
}

// overtaken reports whether a window is full, and even the archive has passed what fills it.
func (f *liveWalk) overtaken(keepFrom ledger.Height) bool {
	full := len(f.deferred) > 0 || f.carrying.Load() >= forwardBytes
	i := slices.IndexFunc(f.steps, func(s *walkStep) bool { return s.lacking.Load() > 0 })
	return full && i >= 0 && f.steps[i].block.Height < keepFrom
}

// abandon gives up all that the walk lacks, which becomes history. Catching up would hold up the group for longer.
func (f *liveWalk) abandon() {
	for _, r := range f.deferred {
		r.then(nil)
	}
	f.deferred = nil
	f.scheduler.abandonLive()
}

// release asks for the deferred bodies that there is room for.
func (f *liveWalk) release(room int) {
	taken := 0
	for ; taken < len(f.deferred) && room > 0; taken++ {
		if r := f.deferred[taken]; f.config.Packs.Holds(r.key) { // a reader has fetched it meanwhile
			r.then([]byte{})
		} else {
			room -= weight(&r.pack.PackHeader)
			f.asks = append(f.asks, r)
		}
	}
	f.deferred = slices.Delete(f.deferred, 0, taken)
}

// holes returns the blocks that should be whole and are not, leaving out those that the live walk is about.
func (w *walker) holes() disk.Ranges {
	view := w.config.View()
	plan := w.currentPlan(view)
	top := ledger.Height(w.settled.Load())
	if !plan.acceptor && !plan.replica() {
		return nil
	}
	if plan.acceptor && w.config.Archived {
		w.mu.Lock()
		top = max(top, w.lostUpTo)
		if time.Since(w.baseAt) > roundGrace {
			top = w.progress.Due
		}
		w.mu.Unlock()
	}
	return w.config.Packs.Whole().Holes(disk.Range{Low: view.Membership.KeepFrom, High: top})
}

func (w *walker) copyHistory(ctx context.Context) {
	c := &copier{walker: w, walk: walk{BodyFetcher: w.BodyFetcher, class: history}}
	for rest := time.Duration(0); await.Sleep(ctx, await.Aligned(rest)); {
		began := time.Now()
		rest = IdleRest
		if w.currentPlan(w.config.View()).acceptor {
			rest = BusyRest
		}
		c.pass(ctx)
		c.stuckAt = c.failed
		if c.failed == 0 {
			c.soundAt = time.Now()
		} else {
			rest = max(rest, min(time.Since(c.soundAt), IdleRest), time.Since(began))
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
	c.flush()
	for len(c.steps) > 0 && await.Sleep(ctx, blockedRest) {
		c.reap()
	}
}

// copy asks for a block's bodies, once the link and the disk have room for them.
func (c *copier) copy(ctx context.Context, b *ledger.Block) {
	lacking := c.add(b)
	for len(lacking) > 0 && c.config.Room.ForCommitted() == 0 && await.Sleep(ctx, BusyRest) { // a block that lacks nothing needs no room
		c.flush()
	}
	for _, r := range lacking {
		wait := c.config.Link.In.Reserve(weight(&r.pack.PackHeader))
		if wait > leastWait || len(c.asks) >= askTogether {
			c.flush()
			await.Sleep(ctx, wait)
		}
		c.asks = append(c.asks, r)
	}
	c.reap()
	for c.blocked() && await.Sleep(ctx, blockedRest) {
		c.flush()
		c.reap()
	}
	if time.Since(c.reportAt) > watchEvery {
		c.report()
	}
}

// blocked reports whether too much is on its way, or waits for the disk.
func (c *copier) blocked() bool {
	ahead := min(historyAheadBytes, c.config.Room.ForCommitted())
	return len(c.steps) >= aheadBlocks || c.scheduler.missingBytes(history) > ahead || c.config.Packs.Backlog() > maxBacklogBytes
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
	c.made = 0
	c.reportAt = time.Now()
	c.walker.mu.Lock()
	defer c.walker.mu.Unlock()
	p := &c.walker.progress
	p.Left = 0
	p.Stuck = nil
	if c.pace >= 1 {
		p.Left = pace.TimeFor(float64(left), c.pace)
	}
	if c.stuckAt != 0 && left > 0 && time.Since(c.soundAt) > StuckAfter {
		p.Stuck = fmt.Errorf("the entries of block %d are missing here: %w", c.stuckAt, ErrMissing)
	}
}
