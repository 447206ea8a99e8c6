package follow

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

const (
	// windowBytes bounds what one source owes of one class: a forwarder's share of the peak for a quarter of a second.
	windowBytes = 4 << 20

	// A source that lives answers within holdFor, unless a link is slow. It is silent once it has answered nothing for
	// silentAfter while the others have, or else for AnswerTimeout, or for allDeadAfter if all are late.
	// It is then asked for nothing until it echoes a ping.
	silentAfter  = holdFor + maxPause
	allDeadAfter = 5 * time.Second

	// A source lags if its oldest want is older than leastLag, plus hopLag for each hop above it, plus twice that of a typical source.
	leastLag = holdFor
	hopLag   = 75 * time.Millisecond
	// No more than this are passed by for lagging. Their work falls on the rest, who might then lag in turn.
	maxBackedOff = 2
	// Those two may have lagged only for a moment. So a source that lags farBehind times as long as it may takes the place of the earlier.
	farBehind = 2
	// A backlog drains through only the links' spare room, so at the peak each second of it takes about this many.
	drainSlowness = 3

	// A lying leader may name no holders, and names count only within their round. But a hospital's packs keep the same
	// holders for a while. So of the sources that are not named, one that lacked a signer's pack is asked last for the next.
	lacksFor      = wordLife
	signerBuckets = 256

	forgetAfter = time.Minute // before an idle peer's record is dropped, which bounds the memory that they take
)

// A source is a node that has been asked for bodies.
type source struct {
	node  ledger.Key
	lines [classes]line

	silent    bool
	probedAt  time.Duration
	usedAt    time.Duration
	backoffAt time.Duration // when its present backoff began, or 0; a copy of the table of health, as of the last tick
	lackedAt  [signerBuckets]time.Duration
}

func (s *source) inBackoff() bool { return s.backoffAt != 0 }

func signerBucket(w *want) int { return int(w.pack.Signer.Key[0]) }

// A line is one class of wants at one source.
type line struct {
	source  *source
	class   class
	stirred bool

	queue       []*want // in order; may also hold wants that have since been asked for, moved or finished
	queuedBytes int
	owedBytes   int

	placed      uint64        // the number of the last want that it was given
	answeredAt  time.Duration // or when it began to owe
	answeredAsk time.Duration // when the latest want that it has answered was asked for
	deliveredAt time.Duration
}

func (l *line) enqueue(w *want) {
	at, _ := slices.BinarySearchFunc(l.queue, w, func(a, b *want) int { return cmp.Compare(a.number, b.number) })
	l.queue = slices.Insert(l.queue, at, w)
	l.queuedBytes += w.bytes
	l.placed = max(l.placed, w.number)
}

func (l *line) forget(w *want) {
	if w.askedAt == 0 {
		l.queuedBytes -= w.bytes
	} else {
		l.owedBytes -= w.bytes
	}
}

const guessWindowBytes = windowBytes / 4

// window is smaller for a live want whose source is a guess, since each wrong guess waits behind all that the source owes.
func (w *want) window() int {
	if w.class == live && !w.hold && len(w.holders) == 0 {
		return guessWindowBytes
	}
	return windowBytes
}

// take returns the earliest wants that the window has room for, and counts them as asked.
func (l *line) take(now time.Duration) (refs []ref) {
	for len(l.queue) > 0 && (l.owedBytes < l.queue[0].window() || l.class == urgent || l.queuedBytes == 0) {
		w := l.queue[0]
		l.queue[0] = nil
		l.queue = l.queue[1:]
		if w.line != l || w.askedAt != 0 {
			continue
		}
		if l.owedBytes == 0 {
			l.answeredAt = now
		}
		w.askedAt = now
		l.queuedBytes -= w.bytes
		l.owedBytes += w.bytes
		refs = append(refs, ref{w.key, w.height, w.hold})
	}
	return refs
}

// usable returns a node as a source for the want, unless it is silent or has said no.
func (f *scheduler) usable(node ledger.Key, w *want) *source {
	s := f.sources[node]
	if s == nil {
		s = &source{node: node}
		for c := range classes {
			s.lines[c] = line{source: s, class: c}
		}
		f.sources[node] = s
	}
	s.usedAt = f.now
	if s.silent && f.now > s.probedAt+SlowPoll {
		s.probedAt = f.now
		f.config.Send(node, peer.Asks, encodeBodyFrame(&ping{}))
	}
	if s.silent || slices.Contains(w.tried, s) {
		return nil
	}
	return s
}

func (f *scheduler) heard(node ledger.Key) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if s := f.sources[node]; s != nil {
		s.silent = false
	}
}

// choose returns the source to ask next, or nil, and whether it should wait until it has the body and room to send it.
func (f *scheduler) choose(w *want) (s *source, hold bool) {
	pools := f.plan.pools
	switch {
	case w.class == urgent:
		pools = [2][]ledger.Key{w.holders}
	case w.class == live && f.plan.replica():
		for node := range upstream(f.config.Self, w.stripe, w.forwarders, f.shed) {
			if s := f.usable(node, w); s != nil && !s.inBackoff() {
				return s, true
			}
			w.detoured = true
		}
		slices.Reverse(pools[:])
	}
	for _, pool := range pools {
		if s := f.best(pool, w); s != nil {
			return s, slices.Contains(w.busy, s)
		}
	}
	return nil, false
}

// best returns the source that is likeliest to send the body. Of equals it takes
// one that has answered its last ping, then the one that owes least, and then the one least lately used.
func (f *scheduler) best(pool []ledger.Key, w *want) (best *source) {
	var bestScore [4]uint64
	for _, node := range pool {
		s := f.usable(node, w)
		if s == nil {
			continue
		}
		l := &s.lines[w.class]
		var doubt uint64
		if f.watcher.owesEcho(node) { // it may have fallen silent, which otherwise only a lost want would show
			doubt = 1
		}
		score := [4]uint64{f.rank(s, w), doubt, uint64(l.queuedBytes + l.owedBytes), l.placed} //nolint:gosec // not negative
		if best == nil || slices.Compare(score[:], bestScore[:]) < 0 {
			best = s
			bestScore = score
		}
	}
	return best
}

// The ranks of a source, from the best to the worst.
const (
	sourceHolder = iota
	sourceLeader
	sourceUnnamed
	sourceLacked
	sourceBusy
	sourceSheds
	sourceFailed
)

// rank orders the sources of a want.
func (f *scheduler) rank(s *source, w *want) uint64 {
	named := slices.Contains(w.holders, s.node)
	switch {
	case s.inBackoff():
		return sourceFailed
	case slices.Contains(f.shed, s.node):
		return sourceSheds
	case slices.Contains(w.busy, s):
		return sourceBusy
	case !named && f.now < s.lackedAt[signerBucket(w)]+lacksFor:
		return sourceLacked
	case !named:
		return sourceUnnamed
	case s.node == f.view.Leader: // every append waits for its link
		return sourceLeader
	default:
		return sourceHolder
	}
}

// judge finds the sources that have fallen silent, or that lag behind the others. When all are late, as
// after a stall or on a thin link, none lags: asking elsewhere would only make more bytes.
func (f *scheduler) judge() {
	maps.DeleteFunc(f.sources, func(_ ledger.Key, s *source) bool {
		return f.now > s.usedAt+forgetAfter && !slices.ContainsFunc(s.lines[:], func(l line) bool { return l.queuedBytes+l.owedBytes > 0 })
	})
	for _, s := range f.sources {
		if f.config.Health.backsOff(s.node, bodies) {
			s.backoffAt = cmp.Or(s.backoffAt, f.now)
		} else {
			s.backoffAt = 0
		}
	}
	lags := f.lags()
	f.noteTypical(lags)
	for _, s := range f.sources {
		lagging := lags[s].oldest > f.lagAllowed(s)
		for c := range classes {
			limit := AnswerTimeout
			switch {
			case c == urgent, c == live && (lagging || s.inBackoff()):
				limit = silentAfter
			case c == live && f.aboveLag > silentAfter:
				limit = allDeadAfter
			}
			if l := &s.lines[c]; l.owedBytes > 0 && f.now-l.answeredAt > limit {
				s.silent = true
			}
		}
		// Any holder will do for an acceptor that is only slow, and the one that owes least is asked.
		blamed := lags[s].forwarder && (!f.plan.mate(s.node) || lags[s].planned > f.lagAllowed(s))
		if blamed && lags[s].oldest > farBehind*f.lagAllowed(s) && f.backedOff(s) >= maxBackedOff {
			f.retryEarliest(s)
		}
		if lagging && (s.silent || blamed && f.backedOff(s) < maxBackedOff) {
			f.BackOff(s, "it lags behind the others")
		}
	}
}

// stuckAtStandIn reports whether a mate that stands in for a want's forwarder is late with it too.
// The pack is then likely to be stuck above the group, so the want moves on and the mate keeps its own stripes.
func (f *scheduler) stuckAtStandIn(w *want) bool {
	s := w.line.source
	return w.detoured && w.hold && f.plan.mate(s.node) && f.now-w.placedAt > f.lagAllowed(s)
}

// A lag is how late one source is with live wants.
type lag struct {
	oldest    time.Duration // the age of its oldest
	planned   time.Duration // of its oldest for which it stands in for no other, since those show the other's fault
	forwarder bool          // it was asked to wait for some
}

// lags returns the lag of each source in use.
func (f *scheduler) lags() map[*source]lag {
	lags := map[*source]lag{}
	for _, s := range f.sources {
		l := &s.lines[live]
		if !s.silent && !s.inBackoff() && (l.owedBytes > 0 || f.now < l.deliveredAt+AnswerTimeout) {
			lags[s] = lag{}
		}
	}
	for _, w := range f.wants {
		if w.class != live || w.line == nil {
			continue
		}
		if l, inUse := lags[w.line.source]; inUse {
			l.oldest = max(l.oldest, f.now-w.placedAt)
			l.forwarder = l.forwarder || w.hold
			if !w.detoured {
				l.planned = max(l.planned, f.now-w.placedAt)
			}
			lags[w.line.source] = l
		}
	}
	return lags
}

// noteTypical finds the median lag of the mates, and of the sources above the group.
// Queues drain unevenly after a general slowdown, so each falls no faster than time passes, and the mates' no faster than a backlog drains.
func (f *scheduler) noteTypical(lags map[*source]lag) {
	var mates, above []time.Duration
	for s, lag := range lags {
		if f.plan.mate(s.node) {
			mates = append(mates, lag.planned)
		} else {
			above = append(above, lag.oldest)
		}
	}
	if len(above) == 1 { // it has no like, so the mates stand in
		above = mates
	}
	f.matesLag = max(f.matesLag-tickEvery/drainSlowness, median(mates))
	f.aboveLag = max(f.aboveLag-tickEvery, median(above))
}

// lagAllowed grows with the hops that lie above a source, so that the node next to a fault is the first to pass it by.
func (f *scheduler) lagAllowed(s *source) time.Duration {
	hops := 2 * max(0, len(f.plan.groups)-1)
	typical := f.aboveLag
	if f.plan.mate(s.node) {
		hops++
		typical = max(typical, f.matesLag)
	}
	return leastLag + time.Duration(hops)*hopLag + 2*typical
}

// median sorts the values, and returns the lower of the middle two, or 0 for none.
func median(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// backedOff counts those of a source's kind, mates or not, that are being passed by.
// Those that shed count as one, so that there is always a place for a forwarder that is slow and does not say so.
func (f *scheduler) backedOff(like *source) (count int) {
	alike := func(node ledger.Key) bool { return f.plan.mate(node) == f.plan.mate(like.node) }
	if slices.ContainsFunc(f.shed, alike) {
		count++
	}
	for _, s := range f.sources {
		if s.inBackoff() && alike(s.node) && !slices.Contains(f.shed, s.node) {
			count++
		}
	}
	return count
}

// retryEarliest ends the oldest backoff among those of a source's kind that still answer.
func (f *scheduler) retryEarliest(like *source) {
	var earliest *source
	for _, s := range f.sources {
		eligible := s.inBackoff() && !s.silent && f.plan.mate(s.node) == f.plan.mate(like.node)
		if eligible && (earliest == nil || s.backoffAt < earliest.backoffAt) {
			earliest = s
		}
	}
	if earliest != nil {
		earliest.backoffAt = 0
		f.config.Health.forgive(earliest.node, bodies)
	}
}

func (f *scheduler) BackOff(s *source, why string) {
	if !s.inBackoff() {
		s.backoffAt = f.now
		f.config.Health.BackOff(s.node, bodies)
		f.config.Logger.Info("backing off from a source of entries", "source", f.view.Membership.NameOf(s.node), "why", why)
	}
}
