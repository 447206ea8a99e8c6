package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// A reader counts time in ticks, and only while it waits for a node. So neither a
// slow caller nor a pause of the whole process is held against the node.
const (
	tickInterval = 50 * time.Millisecond

	suspectTicks    = 3   // before another node is asked where the log ends
	minTimeoutTicks = 8   // before a silent node is left for that one
	minLateTicks    = 5   // or a slow one, whose slowness took a while to show
	maxTimeoutTicks = 64  // both double with each move, until the read has caught up
	minGiveUpTicks  = 50  // before a node is left even if no other has answered
	maxGiveUpTicks  = 800 // that doubles too, in case it is this client's link that is slow
	probeEveryTicks = 30  // while the log seems idle, or a better node exists

	busyPages    = 20       // after this many, a pause is suspect
	flowingBytes = 32 << 10 // since the goal was set: a page is on its way
	avoidTime    = 5 * time.Second
	probeTimeout = 2 * time.Second

	// A read that is behind takes chunks from up to maxFeeds nodes at once.
	maxFeeds        = 4
	maxChunkBytes   = 8 << 20
	minChunkEntries = 256
)

// sources is how a reader chooses its nodes. All that it goes by is hints, and can cost only time.
//
// The reader sets itself a goal, the end of the log as it knows it, and is late if it has not got
// there in time. A late reader with much to read spreads it over several nodes. With
// little to read, it moves to a node that has just answered.
type sources struct {
	timeout, giveUp int

	silent    int   // ticks since the first feed's last byte
	quiet     int   // ticks since the last page that got further
	overtaken int   // ticks that the first feed has kept a finished one waiting
	received  int64 // by the first feed, as of the last tick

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

	entryBytes int             // lately
	chunk      ledger.Position // 0 unless the read is spread
	widely     bool            // beyond the hospital's own nodes
	fastest    *feed
}

func newSources() sources {
	return sources{timeout: minTimeoutTicks, giveUp: minGiveUpTicks, standbyTicks: suspectTicks, entryBytes: 1 << 10, avoided: map[*node]time.Time{}}
}

// progress notes a page that took the read further.
func (s *sources) progress(p *page) {
	s.quiet, s.giveUp = 0, minGiveUpTicks
	if s.pages++; len(p.entries) > 0 {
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
	standby, ahead := r.standby.node, r.finishedAhead()
	late := r.late > 0 && r.late%(r.timeout*minLateTicks/minTimeoutTicks) == 0
	switch {
	case max(r.silent, min(r.quiet, r.late)) >= r.giveUp:
		err := stalled(time.Duration(r.giveUp) * tickInterval)
		r.giveUp = min(2*r.giveUp, maxGiveUpTicks)
		return err
	case f.backedUp():
		r.silent, r.overtaken = 0, 0
	case standby != nil && r.silent >= r.timeout:
		r.lastFailure = r.client.nodes.blame(f.node, errSilent)
		r.move(ctx, standby)
	case ahead != nil && r.overtaken >= r.timeout/2:
		r.move(ctx, ahead.node)
	case standby != nil && len(r.feeds) == 1 && (f.leaving || r.better(standby, f.node) && r.standby.value >= r.goalFrom):
		r.move(ctx, standby)
	case !late || r.query.filtered() || r.spread(ctx):
	case standby != nil && r.standby.value > r.next && r.flowed < flowingBytes:
		r.timeout = min(2*r.timeout, maxTimeoutTicks)
		r.move(ctx, standby)
	}
	if late {
		r.goal, r.goalFrom, r.flowed = r.knownEnd(), r.next, 0
	}
	return nil
}

// count moves the clocks on by one tick.
func (r *reader) count(f *feed) {
	received := f.received.Load()
	if r.silent++; received > r.received {
		r.silent = 0
	}
	r.flowed, r.received = r.flowed+received-r.received, received
	if r.overtaken++; r.finishedAhead() == nil {
		r.overtaken = 0
	}
	if r.standbyTicks++; r.standbyTicks > 2*r.timeout {
		r.standby.node = nil
	}
	r.quiet++
	if r.late++; r.next >= r.goal {
		if r.late > 1 { // it has caught up
			r.timeout, r.behind = minTimeoutTicks, 0
		}
		r.goal, r.goalFrom, r.late, r.flowed = r.knownEnd(), r.next, 0, 0
	}
}

// knownEnd is how far the read could have got by now.
func (r *reader) knownEnd() ledger.Position {
	head := r.client.verifier.latest()
	return min(max(head.End(), r.feeds[0].end), r.stop)
}

// finishedAhead returns a later feed that has verified all of its chunk, or nil.
func (r *reader) finishedAhead() *feed {
	if i := slices.IndexFunc(r.feeds[1:], func(f *feed) bool { return f.took.Load() > 0 }); i >= 0 {
		return r.feeds[1+i]
	}
	return nil
}

// usable picks the nodes that follow the log, and have not lately failed or been left.
func (r *reader) usable() filter {
	var avoided []*node
	for n, since := range r.avoided {
		if time.Since(since) < avoidTime {
			avoided = append(avoided, n)
		}
	}
	return func(n *node) bool { return r.client.nodes.following(n) && !n.shunned() && !slices.Contains(avoided, n) }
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
	r.probing, r.pages = probing, 0
	go func() {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		probed := r.client.pickByEnd(ctx, suits, false)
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
	r.avoided[f.node], r.feeds[0], r.standby.node = time.Now(), r.open(ctx, to, r.next, f.stop), nil
	r.watchFirst()
	r.goal, r.late = r.next, 0 // the node that was left may have made it up
}

// watchFirst starts the clocks of a feed that has become the first.
func (r *reader) watchFirst() {
	r.silent, r.quiet, r.overtaken, r.received = 0, 0, 0, r.feeds[0].received.Load()
}

// failOver replaces a feed that has failed, by way of any node that answers.
func (r *reader) failOver(ctx context.Context, failure error) error {
	r.feeds[0].close()
	r.lastFailure = r.client.nodes.blame(r.feeds[0].node, failure)
	source := r.client.pickByEnd(ctx, anyNode, false)
	if source.err != nil {
		return noting(source.err, r.lastFailure)
	}
	r.move(ctx, source.node)
	return nil
}

// spread has a late read take chunks from several nodes, and reports whether it does. Other
// hospitals' nodes are spared while the hospital's own are gaining on the log.
func (r *reader) spread(ctx context.Context) bool {
	behind, most := r.knownEnd()-min(r.next, r.knownEnd()), ledger.Position(max(1, maxChunkBytes/r.entryBytes))
	chunk := min(max(r.next-r.goalFrom, minChunkEntries), most)
	r.widely, r.behind = r.widely || r.behind > 0 && behind >= r.behind, behind
	if r.chunk > 0 {
		r.chunk = chunk
		return len(r.feeds) > 1
	}
	if behind < 2*chunk || r.idleNode() == nil {
		return false
	}
	r.chunk, r.fastest, r.feeds[0].stop = chunk, nil, r.next+chunk
	r.addFeeds(ctx)
	return true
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
	for len(r.feeds) < maxFeeds {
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
	r.goal, r.feeds = max(r.goal, r.knownEnd()), r.feeds[1:]
	if r.addFeeds(ctx); len(r.feeds) == 0 {
		r.feeds, r.chunk, r.widely = []*feed{r.open(ctx, r.fastest.node, r.next, r.stop)}, 0, false
	}
	r.watchFirst()
}

// pace is the positions a second at which a feed delivered its chunk. It is next to nothing if the chunk was cut from a longer feed.
func (f *feed) pace() float64 {
	took := time.Duration(f.took.Load())
	return float64(f.stop-f.start) / cmp.Or(took, time.Hour).Seconds()
}
