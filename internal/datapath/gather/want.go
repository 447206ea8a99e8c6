package gather

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/storage/packstore"
	"example.com/kestrel/ledger"
)

const (
	tickEvery = 50 * time.Millisecond // while any body is wanted
	maxPause  = 50 * time.Millisecond // of this process, that counts against its sources

	// No pack counts for less, which bounds how many are wanted at once.
	leastPackBytes = 1 << 10

	// An ask that has had no answer for this long, and lateFactor times the usual wait, was lost.
	lostAfter  = time.Second
	lateFactor = 3
	usualOver  = 16 // the usual wait is a mean over about this many replies

	historyTime = 125 * time.Millisecond

	maxWaiters = 1024 // for one body
)

// tryFor is how long a body is sought while no source has it.
var tryFor = [classes]time.Duration{urgent: 5 * time.Second, live: 10 * time.Second, history: 2 * time.Second}

// A request is a caller's need for one body.
type request struct {
	pack   *ledger.Pack
	key    packstore.Key
	height ledger.Height
	stripe stripe
	class  class
	from   []ledger.Key      // whom to ask, if it is urgent
	keep   bool              // put it in the pack store
	then   func(body []byte) // called once, with nil for a failure; must not block
}

// requestsFor returns a request for each body that the block does not carry.
func requestsFor(b *ledger.Block, c class, keep bool) (requests []request) {
	for i := range b.Packs {
		if p := &b.Packs[i].Pack; p.Body == nil {
			requests = append(requests, request{pack: p, key: packstore.KeyOf(&p.PackHeader), height: b.Height, stripe: stripeOf(&b.Header, &p.PackHeader), class: c, keep: keep})
		}
	}
	return requests
}

func weight(h *ledger.PackHeader) int { return max(int(h.Bytes), leastPackBytes) } //nolint:gosec // at most MaxPackBytes

func blockBytes(b *ledger.Block) (bytes int) {
	for i := range b.Packs {
		bytes += weight(&b.Packs[i].PackHeader)
	}
	return bytes
}

// A want is a body that is being sought. One source at a time is asked for it, and a second only
// when the first has said no or has stopped answering. So lateness makes no more bytes.
type want struct {
	pack   ledger.PackHeader
	key    packstore.Key
	height ledger.Height
	stripe stripe
	class  class
	from   []ledger.Key
	keep   bool
	bytes  int
	number uint64 // earlier wants are asked for first
	began  time.Duration

	waiters []func([]byte)
	tried   []*source // have said that they lack it, or nothing

	line     *line // nil while no source is left to try
	hold     bool
	placedAt time.Duration // when it was given to that line
	askedAt  time.Duration // 0 while it waits in the line's queue
	losses   int           // each doubles the wait for an answer
}

// A fetcher is the asking side.
type fetcher struct {
	*Gatherer
	start time.Time
	busy  signal // there are wants

	mu         sync.Mutex
	wants      map[ledger.Hash]*want
	missing    [classes]int // bytes
	sources    map[ledger.Key]*source
	stirred    []*line // may have something to ask for
	count      uint64
	paused     time.Duration
	generalLag time.Duration
	usual      [classes]time.Duration // from an ask to its body

	// As of the last lock.
	now      time.Duration
	view     View
	plan     *plan
	carriers cell
}

func newFetcher(g *Gatherer) *fetcher {
	return &fetcher{Gatherer: g, start: time.Now().Add(-time.Hour), busy: newSignal(), wants: map[ledger.Hash]*want{}, sources: map[ledger.Key]*source{}}
}

func (f *fetcher) lock() {
	f.mu.Lock()
	f.now, f.view = time.Since(f.start)-f.paused, f.config.View()
	f.plan = f.currentPlan(f.view)
	f.carriers = f.excuses.carriers(f.plan)
}

// unlock sends the asks that have become possible.
func (f *fetcher) unlock() {
	for _, l := range f.stirred {
		l.stirred = false
		for refs := range slices.Chunk(l.take(f.now), maxFrameRefs) {
			f.config.Send(l.source.node, AskLane, encode(&ask{l.class, refs}))
		}
	}
	f.stirred = f.stirred[:0]
	f.mu.Unlock()
}

func (f *fetcher) add(requests []request) {
	var added []*want
	f.lock()
	for _, r := range requests {
		w := f.wants[r.key.ID]
		if w == nil {
			f.count++
			w = &want{
				pack: r.pack.PackHeader, key: r.key, height: r.height, stripe: r.stripe,
				class: r.class, from: r.from, bytes: weight(&r.pack.PackHeader), number: f.count, began: f.now,
			}
			f.wants[r.key.ID], added = w, append(added, w)
			f.missing[w.class] += w.bytes
		}
		if w.keep = w.keep || r.keep; len(w.waiters) < maxWaiters {
			w.waiters = append(w.waiters, r.then)
		} else {
			r.then(nil)
		}
	}
	for _, w := range added {
		f.place(w)
	}
	f.unlock()
	f.busy.raise()
}

// missingBytes returns about how much of a class is being sought.
func (f *fetcher) missingBytes(c class) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.missing[c]
}

// historyFull reports whether as much history is on its way as has lately come in historyTime. If the
// sources are the limit, asks would otherwise pile up there, and the gauge would think the link idle.
func (f *fetcher) historyFull() bool {
	f.lock()
	defer f.unlock()
	recent := 0.0
	for _, s := range f.sources {
		recent += s.lines[history].recent(f.now)
	}
	return f.missing[history] > max(int(recent*float64(historyTime)/float64(windowTime)), ledger.MaxPackBytes)
}

func (f *fetcher) seeks(id ledger.Hash) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.wants[id] != nil
}

// place gives a want to the best source that is left, if there is one.
func (f *fetcher) place(w *want) {
	f.withdraw(w)
	if s, hold := f.choose(w); s != nil {
		w.line, w.hold, w.placedAt = &s.lines[w.class], hold, f.now
		w.line.queuedBytes += w.bytes
		w.line.enqueue(w)
		f.stir(w.line)
	}
}

// withdraw takes a want from its line.
func (f *fetcher) withdraw(w *want) {
	if w.line != nil {
		w.line.forget(w)
		f.stir(w.line)
	}
	w.line, w.askedAt = nil, 0
}

func (f *fetcher) stir(l *line) {
	if !l.stirred {
		l.stirred, f.stirred = true, append(f.stirred, l)
	}
}

// finish ends a want, with a nil body if it has failed.
func (f *fetcher) finish(w *want, body []byte) {
	if f.wants[w.key.ID] != w {
		return
	}
	f.withdraw(w)
	delete(f.wants, w.key.ID)
	f.missing[w.class] -= w.bytes
	if body != nil && w.keep {
		f.config.Packs.Put(&ledger.Pack{PackHeader: w.pack, Body: body}, nil)
	}
	for _, then := range w.waiters {
		then(body)
	}
}

// onReply takes a source's answers, and returns how many bytes of them were not wanted.
// A sound body is taken even from a source that has been given up on.
func (f *fetcher) onReply(from ledger.Key, m *reply) (unaskedBytes int) {
	wants, sound := make([]*want, len(m.Answers)), make([]bool, len(m.Answers))
	f.mu.Lock()
	s := f.sources[from]
	for i := 0; s != nil && i < len(wants); i++ {
		wants[i] = f.wants[m.Answers[i].ID]
	}
	f.mu.Unlock()
	for i, a := range m.Answers {
		if sound[i] = wants[i] != nil && a.Body != nil && sha256.Sum256(a.Body) == wants[i].pack.BodyHash; !sound[i] && (wants[i] == nil || a.Body != nil) {
			unaskedBytes += len(a.ID) + len(a.Body)
		}
	}
	if s == nil {
		return unaskedBytes + 1
	}
	f.lock()
	s.lines[m.Class].answeredAt, s.silent = f.now, false
	if len(wants) > 0 {
		if w := wants[0]; w != nil && w.line == &s.lines[m.Class] && w.askedAt != 0 && !w.hold {
			w.line.noteWait(f.now - w.askedAt)
		}
	}
	var came []ledger.Hash
	var waited time.Duration
	for i, w := range wants {
		owed := w != nil && w.line == &s.lines[m.Class] && w.askedAt != 0
		switch {
		case sound[i]:
			if owed {
				waited = max(waited, f.now-w.askedAt)
				w.line.delivered(w, f.now)
			}
			f.finish(w, m.Answers[i].Body)
			came = append(came, w.key.ID)
		case owed:
			f.onRefusal(s, w, &m.Answers[i])
		}
	}
	if waited > 0 {
		f.usual[m.Class] += (waited - f.usual[m.Class]) / usualOver
	}
	f.unlock()
	f.server.onArrival(came)
	return unaskedBytes
}

// onRefusal handles an answer that brought no sound body.
func (f *fetcher) onRefusal(s *source, w *want, a *answer) {
	switch {
	case a.Body != nil:
		f.bench(s, "it sent entries that differ from the pack's header")
		w.tried = append(w.tried, s)
	case !a.Later:
		s.lackedAt[signerBucket(w)] = f.now
		w.tried = append(w.tried, s)
	case !w.hold:
		w.line.fullAt = f.now
	}
	placedAt := w.placedAt
	if f.place(w); w.line != nil && w.line.source == s {
		w.placedAt = placedAt // it is as late as it was
	}
}

func (f *fetcher) run(ctx context.Context) {
	for {
		select {
		case <-f.busy:
		case <-ctx.Done():
			return
		}
		for more := true; more; {
			began := time.Now()
			if !sleep(ctx, tickEvery) {
				return
			}
			overslept := time.Since(began) - tickEvery
			f.findLocal()
			more = f.tick(overslept)
		}
	}
}

// tick sees to the wants that no answer will move, and reports whether any wants are left.
func (f *fetcher) tick(overslept time.Duration) bool {
	f.mu.Lock()
	f.paused += max(0, overslept-maxPause) // a node that was starved or paused must not blame its sources
	f.mu.Unlock()
	f.lock()
	defer f.unlock()
	f.judge()
	for _, w := range f.wants {
		switch {
		case w.line == nil && f.hopeless(w):
			f.finish(w, nil)
		case w.line == nil:
			w.tried = nil
			f.place(w)
		case w.line.source.silent:
			w.tried = append(w.tried, w.line.source)
			f.place(w)
		case w.askedAt == 0 && w.placedAt < w.line.fullAt:
			f.place(w)
		case w.askedAt != 0 && f.now-w.askedAt > (lostAfter+lateFactor*f.usual[w.class])<<w.losses:
			w.losses = min(w.losses+1, maxStrikes)
			f.place(w)
		}
	}
	return len(f.wants) > 0
}

// hopeless reports whether to give up on a want that no source could serve.
func (f *fetcher) hopeless(w *want) bool {
	limit := tryFor[w.class]
	if w.class != urgent && w.height < f.view.Membership.KeepFrom { // no node need have it
		limit /= 5
	}
	return f.now-w.began > limit
}

// findLocal ends the wants that have no source and whose bodies have come some other way.
func (f *fetcher) findLocal() {
	var idle []*want
	f.mu.Lock()
	for _, w := range f.wants {
		if w.line == nil {
			idle = append(idle, w)
		}
	}
	f.mu.Unlock()
	for _, w := range idle {
		if bodies, err := f.config.Packs.Read([]packstore.Key{w.key}, 0); err == nil && bodies[0] != nil {
			f.lock()
			f.finish(w, bodies[0])
			f.unlock()
		}
	}
}
