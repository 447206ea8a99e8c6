package gather

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// A source may owe as much as it has sent in about the last windowTime.
	windowTime       = 250 * time.Millisecond
	leastWindowBytes = 512 << 10
	mostWindowBytes  = 8 << 20

	// A source that lives answers within holdFor. A silent one is asked for nothing until it echoes a ping.
	silentAfter = holdFor + 50*time.Millisecond
	probeEvery  = 500 * time.Millisecond

	// A source lags if its oldest want is older than leastLag and twice that of a typical source.
	leastLag  = 200 * time.Millisecond
	fadeTicks = 20

	// A source that lags, lies or falls silent is benched: asked only for what no other has.
	// Each strike doubles the time, until the source has gone without one for as long as the longest.
	benchFor   = 500 * time.Millisecond
	maxStrikes = 4

	// A hospital's packs keep the same holders for a while. So a source that
	// lacked one of a signer's packs is asked last for the signer's next.
	lacksFor      = 2 * time.Second
	signerBuckets = 256

	// Every append waits for the leader's link, so its load counts this many times.
	leaderLoad = 2

	forgetAfter = time.Minute
)

// A source is a node that has been asked for bodies.
type source struct {
	node  ledger.Key
	lines [classes]line

	silent     bool
	probedAt   time.Duration
	usedAt     time.Duration
	benchedTil time.Duration
	strikes    int
	lackedAt   [signerBuckets]time.Duration
}

func signerBucket(w *want) int { return int(w.pack.Signer.Key[0]) }

// A line is one class of wants at one source.
type line struct {
	source  *source
	class   class
	stirred bool

	queue       []*want // in order; may also hold wants that have since been asked for, moved or finished
	queuedBytes int
	owedBytes   int

	leastWait, queueing time.Duration // from an ask to its answer: the least, and the usual excess

	recentBytes float64 // delivered, fading over windowTime
	deliveredAt time.Duration
	answeredAt  time.Duration // or when it began to owe
	fullAt      time.Duration // when the source last lagged, or had no room to send
}

func (l *line) enqueue(w *want) {
	at, _ := slices.BinarySearchFunc(l.queue, w, func(a, b *want) int { return cmp.Compare(a.number, b.number) })
	l.queue = slices.Insert(l.queue, at, w)
}

func (l *line) forget(w *want) {
	if w.askedAt == 0 {
		l.queuedBytes -= w.bytes
	} else {
		l.owedBytes -= w.bytes
	}
}

func (l *line) recent(now time.Duration) float64 {
	return l.recentBytes * math.Exp(float64(l.deliveredAt-now)/float64(windowTime))
}

func (l *line) delivered(w *want, now time.Duration) {
	l.recentBytes, l.deliveredAt = l.recent(now)+float64(w.bytes), now
}

// noteWait takes the time from an ask to the first answer, of a source that did not wait for the body.
func (l *line) noteWait(wait time.Duration) {
	if l.leastWait += l.leastWait / 1024; l.leastWait == 0 || wait < l.leastWait { // it creeps up, since routes change
		l.leastWait = wait
	}
	l.queueing += (wait - l.leastWait - l.queueing) / usualOver
}

// load is what the source would owe with the want. What it has lately sent counts a little, so that idle
// sources take turns. Queueing counts a lot: a busy home's appends wait in the same queue.
func (l *line) load(w *want, now time.Duration) float64 {
	busy := float64(l.queueing) / float64(targetDelay) * math.Exp(float64(l.answeredAt-now)/float64(lacksFor)) // fades, or it would never be asked again
	return (float64(l.queuedBytes+l.owedBytes+w.bytes) + l.recent(now)/4) * (1 + busy*busy)
}

// take returns the earliest wants that the window has room for, and counts them as asked.
func (l *line) take(now time.Duration) (refs []ref) {
	window := min(max(int(l.recent(now)), leastWindowBytes), mostWindowBytes)
	for len(l.queue) > 0 && (l.owedBytes < window || l.class == urgent || l.queuedBytes == 0) {
		w := l.queue[0]
		if l.queue[0], l.queue = nil, l.queue[1:]; w.line != l || w.askedAt != 0 {
			continue
		}
		if l.owedBytes == 0 {
			l.answeredAt = now
		}
		w.askedAt, l.queuedBytes, l.owedBytes = now, l.queuedBytes-w.bytes, l.owedBytes+w.bytes
		refs = append(refs, ref{w.key, w.height, w.hold})
	}
	return refs
}

// usable returns a node as a source for the want, unless it is silent or has said no.
func (f *fetcher) usable(node ledger.Key, w *want) *source {
	s := f.sources[node]
	if s == nil {
		s = &source{node: node}
		for c := range classes {
			s.lines[c] = line{source: s, class: c}
		}
		f.sources[node] = s
	}
	if s.usedAt = f.now; s.silent && f.now > s.probedAt+probeEvery {
		s.probedAt = f.now
		f.config.Send(node, AskLane, encode(&ping{}))
	}
	if s.silent || slices.Contains(w.tried, s) {
		return nil
	}
	return s
}

func (f *fetcher) heard(node ledger.Key) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if s := f.sources[node]; s != nil {
		s.silent = false
	}
}

// choose returns the source to ask next, or nil, and whether it should wait for the body to reach it.
func (f *fetcher) choose(w *want) (s *source, hold bool) {
	pools := f.plan.pools
	switch {
	case w.class == urgent:
		pools = [2][]ledger.Key{w.from}
	case w.class == live && f.plan.replica():
		for node := range f.plan.upstream(w.stripe, f.carriers) {
			if s := f.usable(node, w); s != nil && f.now >= s.benchedTil {
				return s, true
			}
		}
		pools[0], pools[1] = pools[1], pools[0]
	}
	for _, pool := range pools {
		if s := f.best(pool, w); s != nil {
			return s, false
		}
	}
	return nil, false
}

// best returns the source that is likeliest to have the body, and of equals the least loaded.
func (f *fetcher) best(pool []ledger.Key, w *want) (best *source) {
	bestRank, bestLoad := 0, 0.0
	for _, node := range pool {
		s := f.usable(node, w)
		if s == nil {
			continue
		}
		l, rank := &s.lines[w.class], 0
		switch {
		case f.now < s.benchedTil:
			rank = 3
		case f.now < s.lackedAt[signerBucket(w)]+lacksFor:
			rank = 2
		case f.now < l.fullAt+holdFor:
			rank = 1
		}
		load := l.load(w, f.now)
		if node == f.view.Leader {
			load *= leaderLoad
		}
		if best == nil || rank < bestRank || rank == bestRank && load < bestLoad {
			best, bestRank, bestLoad = s, rank, load
		}
	}
	return best
}

// judge finds the sources that have fallen silent, or that lag behind the others. When all are late, as
// after a stall or on a thin link, none lags: asking elsewhere would only make more bytes.
func (f *fetcher) judge() {
	maps.DeleteFunc(f.sources, func(_ ledger.Key, s *source) bool {
		return f.now > s.usedAt+forgetAfter && !slices.ContainsFunc(s.lines[:], func(l line) bool { return l.queuedBytes+l.owedBytes > 0 })
	})
	lags, carriers := f.lags()
	// Queues drain unevenly after a general slowdown, so its memory fades slowly.
	if f.generalLag -= f.generalLag / fadeTicks; len(lags) > 2 {
		f.generalLag = max(f.generalLag, median(slices.Collect(maps.Values(lags))))
	}
	for _, s := range f.sources {
		lagging := lags[s] > leastLag+2*f.typicalLag(lags, s)
		for c := range classes {
			patience := silentAfter + lateFactor*f.usual[c]
			if c == live && (lagging || f.now < s.benchedTil) {
				patience = silentAfter
			} else if c == live {
				patience += lostAfter
			}
			if l := &s.lines[c]; l.owedBytes > 0 && f.now-l.answeredAt > patience {
				s.silent = true
			}
		}
		if lagging {
			s.lines[live].fullAt = f.now
		}
		// Any holder will do for an acceptor that is only slow, so it just gets less until it has caught up.
		if lagging && (s.silent || carriers[s] && lags[s] > leastLag+2*f.generalLag) {
			f.bench(s, "it lags behind the others")
		}
	}
}

// lags returns the age of the oldest live want at each source in use, and which sources were asked as carriers.
func (f *fetcher) lags() (lags map[*source]time.Duration, carriers map[*source]bool) {
	lags, carriers = map[*source]time.Duration{}, map[*source]bool{}
	for _, s := range f.sources {
		if l := &s.lines[live]; !s.silent && f.now >= s.benchedTil && (l.owedBytes > 0 || f.now < l.deliveredAt+lacksFor) {
			lags[s] = 0
		}
	}
	for _, w := range f.wants {
		if w.class != live || w.line == nil {
			continue
		}
		if s := w.line.source; hasKey(lags, s) {
			lags[s], carriers[s] = max(lags[s], f.now-w.placedAt), carriers[s] || w.hold
		}
	}
	return lags, carriers
}

func hasKey[K comparable, V any](m map[K]V, key K) bool {
	_, ok := m[key]
	return ok
}

// typicalLag returns the median lag of the other sources above this node's cell. For a mate it is at least
// the median of the other mates. If there is only one source above the cell, the mates stand in.
func (f *fetcher) typicalLag(lags map[*source]time.Duration, s *source) time.Duration {
	var mates, above []time.Duration
	for other, lag := range lags {
		switch {
		case other == s:
		case f.plan.mate(other.node):
			mates = append(mates, lag)
		default:
			above = append(above, lag)
		}
	}
	if f.plan.mate(s.node) || len(above) == 0 {
		return max(median(mates), median(above))
	}
	return median(above)
}

// median sorts the values, and returns the higher of the middle two, or 0 for none.
func median(values []time.Duration) time.Duration {
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[len(values)/2]
}

func (f *fetcher) bench(s *source, why string) {
	if f.now < s.benchedTil {
		return
	}
	if f.now > s.benchedTil+benchFor<<maxStrikes {
		s.strikes = 0
	}
	s.lines[live].fullAt, s.benchedTil = f.now, f.now+benchFor<<s.strikes
	s.strikes = min(s.strikes+1, maxStrikes)
	f.config.Logger.Info("benched a source of entries", "source", f.view.Membership.NameOf(s.node), "why", why, "for", s.benchedTil-f.now)
}
