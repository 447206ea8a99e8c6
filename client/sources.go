package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// A reader counts time in ticks, and only while it waits for a node. So neither a
// slow caller nor a pause of the whole process is held against the node.
const (
	// A read counts its timeouts in ticks, so that a pause of this process is not held against a node.
	tickInterval = 50 * time.Millisecond

	suspectTicks    = 3   // before another node is asked where the log ends
	minTimeoutTicks = 6   // before a silent node is left for that one
	minLateTicks    = 5   // or a slow one, whose slowness took a while to show
	maxTimeoutTicks = 64  // both double with each move, until the read has caught up
	minGiveUpTicks  = 50  // before a node is left even if no other has answered
	maxGiveUpTicks  = 800 // that doubles too, in case it is this client's link that is slow
	probeEveryTicks = 30  // while the log seems idle, or a better node exists

	// A page that is arriving has longer, since it would start again at the next node, and this client's link may be the thin one.
	// That doubles with each page that is given up, until the read has caught up.
	minArrivingTicks = 240
	maxArrivingTicks = minArrivingTicks << 10

	// A read with more than heavyBytes to catch up gives its own hospital's node this long before it turns to others, unless the node is silent.
	// When the log is busy many nodes are late at once, and the acceptors could not serve all their readers.
	ownNodeTicks = 40
	heavyBytes   = 1 << 20

	busyPages    = 20       // after this many, a pause is suspect
	flowingBytes = 32 << 10 // since the goal was set: a page is on its way

	// A read that is behind takes chunks from up to maxFeeds nodes at once.
	// A node fetches whole segments of 8 MiB from the archive. So a read that is far behind takes chunks
	// that are several times as long, or each segment would be fetched by every one of its nodes.
	maxFeeds        = 4
	maxChunkBytes   = 32 << 20
	minChunkEntries = 256
	// A read whose feeds only divided a thin link keeps to one for this long.
	narrowFor = 2 * time.Minute
)

// sources is how a reader chooses its nodes. All that it goes by is hints, and can cost only time.
//
// The reader sets itself a goal, the end of the log as it knows it, and is late if it has not got
// there in time. A late reader with much to read spreads it over several nodes. With
// little to read, it moves to a node that has just answered.
type sources struct {
	timeout, giveUp, arriving pace.Backoff[int] // in ticks

	silent    int   // ticks since the first feed's last byte
	quiet     int   // ticks since the last page that got further
	overtaken int   // ticks that the first feed has kept a finished one waiting
	received  int64 // by the first feed, as of the last tick
	carried   int64 // by its connection, likewise
	arrived   int64 // bytes since the last page that got further

	goal, goalFrom ledger.Position // and where the read was when it set that
	late           int             // ticks since then
	flowed         int64           // bytes since then
	behind         ledger.Position // when the read was last late

	probing      chan answer[ledger.Position] // nil unless a probe is on its way
	standby      answer[ledger.Position]      // of the last probe, while that is recent
	standbyTicks int                          // since the last probe ended
	pages        int                          // since the last probe began
	avoided      map[*node]time.Time
	lastFailure  error
	refused      refusals // since the last page that got further

	entryBytes int             // lately
	chunk      ledger.Position // 0 unless the read is spread
	widely     bool            // beyond the hospital's own nodes
	fastest    *feed
	narrowedAt time.Time
}

func newSources() sources {
	return sources{
		timeout:      pace.NewBackoff(minTimeoutTicks, maxTimeoutTicks),
		giveUp:       pace.NewBackoff(minGiveUpTicks, maxGiveUpTicks),
		arriving:     pace.NewBackoff(minArrivingTicks, maxArrivingTicks),
		standbyTicks: suspectTicks,
		entryBytes:   1 << 10,
		avoided:      map[*node]time.Time{},
	}
}

// progress notes a page that took the read further.
func (s *sources) progress(p *page) {
	s.quiet = 0
	s.arrived = 0
	s.giveUp.Reset()
	s.refused = nil
	s.pages++
	if len(p.entries) > 0 {
		s.entryBytes = (s.entryBytes + p.bytes/len(p.entries) + 1) / 2
	}
}

// review runs at each tick. It returns an error if the first feed has failed.
func (r *reader) review(ctx context.Context) error {
	f := r.feeds[0]
	r.count(f)
	if !f.backedUp() {
		r.probe(ctx, f)
	}
	standby := r.standby.node
	ahead := r.finishedAhead()
	late := r.late > 0 && r.late%(r.timeout.Wait()*minLateTicks/minTimeoutTicks) == 0
	waited := time.Duration(r.quiet) * tickInterval
	arriving := f.busy() && pace.TimeFor(float64(r.arrived), ask.LeastBytesPerSecond) >= waited
	switch overdue := min(r.quiet, r.late); {
	case arriving && overdue >= r.arrivingTicks():
		r.arriving.Grow()
		return stalled(waited)
	case r.silent >= r.giveUp.Wait(), !arriving && overdue >= r.giveUp.Wait():
		return stalled(time.Duration(r.giveUp.Next()) * tickInterval)
	case f.backedUp():
		r.silent, r.overtaken = 0, 0
	case r.waitsForOwnNode(f):
	case arriving && r.quiet >= minGiveUpTicks && r.othersCrawl():
		r.narrow()
	case standby != nil && r.silent >= r.timeout.Wait() && !r.thin():
		r.lastFailure = r.client.nodes.blame(f.node, errSilent)
		r.move(ctx, standby)
	case ahead != nil && r.overtaken >= max(r.timeout.Wait(), ahead.tookTicks())/2:
		ahead.tookOver = true // only once: each move restarts the clocks that would show its node to have failed since
		r.move(ctx, ahead.node)
	case standby != nil && len(r.feeds) == 1 && (f.leaving || r.better(standby, f.node) && r.standby.value >= r.goalFrom):
		r.move(ctx, standby)
	case !late || r.filtered() || r.thin() || r.spread(ctx):
	case f.last == nil && r.timeout.Wait() == maxTimeoutTicks: // all are slow to begin, as from a far archive, so one must be given the time
	case standby != nil && r.standby.value > r.next && r.flowed < flowingBytes:
		r.timeout.Grow()
		r.move(ctx, standby)
	}
	if late {
		r.goal = r.knownEnd()
		r.goalFrom = r.next
		r.flowed = 0
	}
	return nil
}

// thin reports whether several nodes were lately slow at once. It is then this client's link that is slow,
// and a move would only fill it with pages that are thrown away.
func (r *reader) thin() bool { return time.Since(r.narrowedAt) < narrowFor }

// arrivingTicks is how long a page that is arriving may take.
func (r *reader) arrivingTicks() int {
	ticks := max(r.arriving.Wait(), r.giveUp.Wait())
	if r.thin() || r.standby.node == nil { // no other node is likely to be quicker
		return max(ticks, int(narrowFor/tickInterval))
	}
	return ticks
}

func (r *reader) waitsForOwnNode(f *feed) bool {
	waitedEnough := r.late >= ownNodeTicks || r.silent >= r.timeout.Wait()
	if len(r.feeds) > 1 || f.leaving || r.filtered() || waitedEnough {
		return false
	}
	behind := r.knownEnd() - min(r.next, r.knownEnd())
	return behind > ledger.Position(heavyBytes/r.entryBytes) && r.client.nodes.rank(f.node) == rankOwn
}

// count moves the clocks on by one tick.
func (r *reader) count(f *feed) {
	received, carried := f.received.Load(), f.carried.Load()
	came := received - r.received
	if f.midPage() {
		came = carried - r.carried
	}
	r.silent++
	if came > 0 || received > r.received {
		r.silent = 0
	}
	r.flowed += came
	r.arrived += came
	r.received, r.carried = received, carried
	r.overtaken++
	if r.finishedAhead() == nil {
		r.overtaken = 0
	}
	r.standbyTicks++
	if r.standbyTicks > 2*r.timeout.Wait() {
		r.standby.node = nil
	}
	r.quiet++
	r.late++
	if r.next >= r.goal {
		if r.late > 1 { // it has caught up
			r.timeout.Reset()
			r.arriving.Reset()
			r.behind = 0
		}
		r.goal = r.knownEnd()
		r.goalFrom = r.next
		r.late = 0
		r.flowed = 0
	}
}

// knownEnd is how far the read could have got by now.
func (r *reader) knownEnd() ledger.Position {
	head := r.client.verifier.latest()
	return min(max(head.End(), r.feeds[0].end), r.stop)
}

// finishedAhead returns a later feed that has verified all of its chunk, and whose node may take over the first. Otherwise it returns nil.
func (r *reader) finishedAhead() *feed {
	for _, f := range r.feeds[1:] {
		if f.took.Load() > 0 && !f.tookOver && f.node != r.feeds[0].node {
			return f
		}
	}
	return nil
}

// usable picks the nodes that follow the log, and have not lately failed or been left.
func (r *reader) usable() filter {
	var avoided []*node
	for n, since := range r.avoided {
		if time.Since(since) < failedFor {
			avoided = append(avoided, n)
		}
	}
	return func(n *node) bool {
		return r.client.nodes.following(n) && r.serves(n) && !n.failedLately() && !slices.Contains(avoided, n)
	}
}

func (r *reader) better(a, b *node) bool { return r.client.nodes.rank(a) < r.client.nodes.rank(b) }

// probe asks another node where the log ends, if there is reason to doubt the first feed or to prefer
// another. The answer moves the verified head, which shows up a node that lags, and names a node to move to.
func (r *reader) probe(ctx context.Context, f *feed) {
	suspect := f.leaving || max(r.silent, r.late) >= suspectTicks || r.quiet >= suspectTicks && r.pages >= busyPages
	if r.probing != nil || r.standbyTicks < suspectTicks || !suspect && r.standbyTicks%probeEveryTicks != 0 {
		return
	}
	usable := r.usable()
	suits := func(n *node) bool { return n != f.node && usable(n) }
	others := r.client.nodes.best(suits)
	stale := r.quiet >= suspectTicks || f.last != nil && time.Since(timeOf(f.last)) > probeEveryTicks*tickInterval/2
	if len(others) == 0 || !suspect && !stale && !r.better(others[0], f.node) {
		return
	}
	probing := make(chan answer[ledger.Position], 1)
	r.probing = probing
	r.pages = 0
	go func() {
		ctx, cancel := context.WithTimeout(ctx, asideTimeout)
		defer cancel()
		probed := r.client.ends.pickByEnd(ctx, suits, false)
		if probed.err != nil {
			probed.node = nil
		}
		probing <- probed
	}()
}

// move gives what is left of the first feed to another node.
func (r *reader) move(ctx context.Context, to *node) {
	f := r.feeds[0]
	f.close()
	r.skipAnchor = r.lackedAnchor(f)
	r.avoided[f.node], r.feeds[0], r.standby.node = time.Now(), r.open(ctx, to, r.next, f.stop), nil
	r.watchFirst()
	r.goal, r.late = r.next, 0 // the node that was left may have made it up
}

// lackedAnchor reports whether a feed began at the anchor's entry, and has brought none after it.
func (r *reader) lackedAnchor(f *feed) bool { return r.anchor != nil && f.start+1 == r.next }

// watchFirst starts the clocks of a feed that has become the first.
func (r *reader) watchFirst() {
	r.silent = 0
	r.quiet = 0
	r.overtaken = 0
	r.arrived = 0
	r.received = r.feeds[0].received.Load()
	r.carried = r.feeds[0].carried.Load()
}

// failOver replaces a feed that has failed, by way of any node that answers. It returns a refusal that is to be believed.
func (r *reader) failOver(ctx context.Context, failure error) error {
	f := r.feeds[0]
	f.close()
	if gone, ok := errors.AsType[*GoneError](failure); ok && gone.Next() <= r.next {
		if f.last == nil && r.lackedAnchor(f) { // or a liar could keep the read by sending one entry each time
			r.move(ctx, f.node)
			return nil
		}
		failure = fmt.Errorf("it refused position %d for the want of those before %d", r.next, gone.Next())
	}
	if hearsayError(failure) {
		r.refused.add(f.node, failure)
		if believed := r.refused.believed(r.client.core); believed != nil {
			return r.turnToLight(ctx, believed)
		} else if r.client.named(f.node) {
			return r.bearOut(ctx, failure)
		}
		r.lastFailure = r.refused.doubt()
	} else {
		r.lastFailure = r.client.nodes.blame(f.node, failure)
	}
	source := r.client.ends.pickByEnd(ctx, func(n *node) bool { return r.refused.lacks(n) && r.serves(n) }, false)
	if source.err != nil {
		return noting(source.err, r.lastFailure)
	}
	r.move(ctx, source.node)
	return nil
}

// keepsDiscarded reports whether a node may have entries that the log has discarded, and for which it has no list: those from before an upgrade or a gap.
func (c *core) keepsDiscarded(n *node) bool { return c.isOwnLight(n) && c.trusts(n) && !c.named(n) }

// turnToLight returns a refusal, unless it is of discarded positions that the hospital's light node has yet to be asked for.
func (r *reader) turnToLight(ctx context.Context, refusal error) error {
	gone, isGone := errors.AsType[*GoneError](refusal)
	if !isGone || gone.Next() <= r.discarded || r.wantsWhole() {
		return refusal
	}
	lights := r.client.nodes.best(r.client.keepsDiscarded)
	if len(lights) == 0 || slices.ContainsFunc(r.refused, func(a answer[struct{}]) bool { return r.client.isOwnLight(a.node) }) { // or it could do away with the lists
		return refusal
	}
	r.discarded, r.refused = gone.Next(), nil
	r.move(ctx, lights[0])
	return nil
}

// bearOut ends a read that the named node has refused: with the refusal if another hospital's node gives it too, and otherwise as unavailable.
func (r *reader) bearOut(ctx context.Context, refusal error) error {
	c := r.client
	asked := pageRequest{from: r.next, stop: r.stop, origin: r.query.Origin, key: r.query.Key, scoped: c.Scoped(), outlined: r.filtered(), whole: r.wantsWhole()}
	return pick(ctx, c.nodes, c.servesReads, func(ctx context.Context, n *node) (*api.ReadResponse, error) {
		if c.named(n) {
			return nil, refusal
		}
		page, err := n.link().ReadPage(ctx, asked.wire())
		return page, callError(err)
	}).err
}

// spread has a late read take chunks from several nodes, and reports whether it does. Other
// hospitals' nodes are spared while the hospital's own are gaining on the log.
func (r *reader) spread(ctx context.Context) bool {
	behind := r.knownEnd() - min(r.next, r.knownEnd())
	most := ledger.Position(max(1, maxChunkBytes/r.entryBytes))
	chunk := min(max(r.next-r.goalFrom, behind/(2*maxFeeds), minChunkEntries), most)
	r.widely = r.widely || r.behind > 0 && behind >= r.behind
	r.behind = behind
	if r.chunk > 0 {
		r.chunk = chunk
		return len(r.feeds) > 1
	}
	if behind < 2*chunk || r.idleNode() == nil {
		return false
	}
	r.chunk = chunk
	r.fastest = nil
	r.feeds[0].stop = r.next + chunk
	r.addFeeds(ctx)
	return true
}

// othersCrawl reports whether the read is spread, and each later feed has spent seconds on its first megabyte too.
func (r *reader) othersCrawl() bool {
	return len(r.feeds) > 1 && !slices.ContainsFunc(r.feeds[1:], func(f *feed) bool {
		return !f.midPage() || f.received.Load() > heavyBytes || time.Since(f.opened) < minGiveUpTicks*tickInterval
	})
}

// narrow gives the whole link to the first feed.
func (r *reader) narrow() {
	for _, f := range r.feeds[1:] {
		f.close()
	}
	r.feeds = r.feeds[:1]
	r.feeds[0].stop = r.feeds[0].askedStop
	r.chunk = 0
	r.widely = false
	r.narrowedAt = time.Now()
}

// idleNode returns the best node that has no feed and may be given one, or nil.
func (r *reader) idleNode() *node {
	nodes := r.client.nodes.best(r.usable())
	for _, n := range nodes {
		if !slices.ContainsFunc(r.feeds, func(f *feed) bool { return f.node == n }) && (r.widely || !r.better(nodes[0], n)) {
			return n
		}
	}
	return nil
}

// addFeeds asks idle nodes for the chunks that follow those already asked for, as far as the log is known to go.
func (r *reader) addFeeds(ctx context.Context) {
	for r.chunk > 0 && len(r.feeds) < maxFeeds {
		from := r.next
		if len(r.feeds) > 0 {
			from = r.feeds[len(r.feeds)-1].stop
		}
		n := r.idleNode()
		if n == nil || from >= r.goal || r.goal-from < r.chunk/2 {
			return
		}
		r.feeds = append(r.feeds, r.open(ctx, n, from, from+min(r.chunk, r.goal-from)))
	}
}

// nextFeed goes on from a chunk that is done. After the last, the fastest node is asked for all the rest.
func (r *reader) nextFeed(ctx context.Context) {
	done := r.feeds[0]
	done.close()
	if r.fastest == nil || done.pace() > r.fastest.pace() {
		r.fastest = done
	}
	r.goal = max(r.goal, r.knownEnd())
	r.feeds = r.feeds[1:]
	r.addFeeds(ctx)
	if len(r.feeds) == 0 {
		r.feeds = []*feed{r.open(ctx, r.fastest.node, r.next, r.stop)}
		r.chunk = 0
		r.widely = false
	}
	r.watchFirst()
}

// tookTicks is how long a feed took over its chunk. The first feed may keep it waiting for half as long, since a move wastes what is on its way.
func (f *feed) tookTicks() int { return int(time.Duration(f.took.Load()) / tickInterval) }

// pace is the positions a second at which a feed delivered its chunk. It is next to nothing if the chunk was cut from a longer feed.
func (f *feed) pace() float64 {
	took := time.Duration(f.took.Load())
	return float64(f.stop-f.start) / cmp.Or(took, unmeasured).Seconds()
}
