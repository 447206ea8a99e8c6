package follow

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

const (
	tickEvery = 50 * time.Millisecond // while any body is wanted

	// No pack counts for less, which bounds how many are wanted at once.
	leastPackBytes = 1 << 10

	// A source answers in order, but for holdFor. So an ask is lost once one that was made lostBehind later has been answered.
	lostBehind = 2 * holdFor

	maxWaiters = 1024 // for one body
)

// tryFor is how long a body is sought while no source has it. A new one is sought for at least as long as sources may be late.
var tryFor = [classes]time.Duration{urgent: allDeadAfter, live: 2 * allDeadAfter, history: AnswerTimeout}

// A bodyRequest is a caller's need for one body.
type bodyRequest struct {
	pack   *ledger.Pack
	key    packstore.Key
	height ledger.Height
	way
	keep bool              // put it in the pack store
	walk bool              // no reader waits for it
	then func(body []byte) // called once, with nil for a failure; must not block
}

// A way says whom to ask for a body.
type way struct {
	class      class
	holders    []ledger.Key // that are said to have it; no others are asked if it is urgent
	blockTime  uint64
	stripe     stripe
	forwarders []rota // a replica's own group, and then those above it
}

// requestsFor returns a request for each needed body that the block does not carry.
func (g *BodyFetcher) requestsFor(b *ledger.Block, needed archive.Choice, c class, keep bool) (requests []bodyRequest) {
	view := g.config.View()
	holders := g.holdersOf(b, view)
	forwarders := g.writers.forwarders(g.currentPlan(view), b.Height)
	bytes := blockBytes(b)
	first := b.First
	for i := range b.Packs {
		if p := &b.Packs[i].Pack; p.Body == nil && needed(&b.Packs[i], first) {
			via := way{class: c, holders: holders[i], blockTime: b.Time, stripe: stripeOf(&b.Header, bytes, &p.PackHeader), forwarders: forwarders}
			requests = append(requests, bodyRequest{pack: p, key: packstore.KeyOf(&p.PackHeader), height: b.Height, way: via, keep: keep})
		}
		first += ledger.Position(b.Packs[i].Taken())
	}
	return requests
}

// holdersOf returns the leader's word on who holds each of a block's packs, where that is at hand.
func (g *BodyFetcher) holdersOf(b *ledger.Block, view FetchView) [][]ledger.Key {
	holders := make([][]ledger.Key, len(b.Packs))
	var controls state.Controls
	if b.Round != view.Charter.Round || ledger.Unmarshal(b.Records, &controls) != nil || len(controls.Holders) != len(b.Packs) {
		return holders
	}
	for i, set := range controls.Holders {
		holders[i] = set.Of(view.Charter.Acceptors)
	}
	return holders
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
	way
	keep   bool
	read   bool // a reader waits for it
	bytes  int
	number uint64 // earlier wants are asked for first
	began  time.Duration

	waiters []func([]byte)
	tried   []*source // have said that they lack it, or nothing
	busy    []*source // have said that they have no room to send it

	line     *line // nil while no source is left to try
	hold     bool
	detoured bool          // its forwarder has been passed by
	placedAt time.Duration // when it was given to that line
	askedAt  time.Duration // 0 while it waits in the line's queue

	hurriedFrom []ledger.Key // the holders that have been asked as well, for a reader
	hurriedAt   time.Duration
}

// A scheduler is the asking side.
type scheduler struct {
	*BodyFetcher
	start time.Time
	busy  await.Signal // there are wants

	mu       sync.Mutex
	wants    map[ledger.Hash]*want
	missing  [classes]int // bytes
	sources  map[ledger.Key]*source
	stirred  []*line // may have something to ask for
	count    uint64
	paused   time.Duration
	matesLag time.Duration // the typical lag in this node's group
	aboveLag time.Duration // and above it
	hurried  hurryBudget

	// As of the last lock.
	now  time.Duration
	view FetchView
	plan *groupPlan
	shed []ledger.Key
}

func newScheduler(g *BodyFetcher) *scheduler {
	return &scheduler{BodyFetcher: g, start: time.Now().Add(-clockStart), busy: await.NewSignal(), wants: map[ledger.Hash]*want{}, sources: map[ledger.Key]*source{}}
}

func (f *scheduler) lock() {
	f.mu.Lock()
	f.now = time.Since(f.start) - f.paused
	f.view = f.config.View()
	f.plan = f.currentPlan(f.view)
	f.reroute()
}

// unlock sends the asks that have become possible.
func (f *scheduler) unlock() {
	for _, l := range f.stirred {
		l.stirred = false
		for refs := range slices.Chunk(l.take(f.now), maxFrameRefs) {
			f.config.Send(l.source.node, peer.Asks, encodeBodyFrame(&bodyAsk{l.class, refs}))
		}
	}
	f.stirred = f.stirred[:0]
	f.mu.Unlock()
}

func (f *scheduler) add(requests []bodyRequest) {
	var added []*want
	f.lock()
	for _, r := range requests {
		w := f.wants[r.key.ID]
		if w == nil {
			f.count++
			w = &want{
				pack: r.pack.PackHeader, key: r.key, height: r.height, way: r.way,
				bytes: weight(&r.pack.PackHeader), number: f.count, began: f.now,
			}
			f.wants[r.key.ID] = w
			added = append(added, w)
			f.missing[w.class] += w.bytes
		}
		w.keep = w.keep || r.keep
		w.read = w.read || !r.walk
		if len(w.waiters) < maxWaiters {
			w.waiters = append(w.waiters, r.then)
		} else {
			r.then(nil)
		}
	}
	for _, w := range added {
		f.place(w)
	}
	f.unlock()
	f.busy.Raise()
}

// abandonLive gives up the live wants that no reader waits for. Those that a source above the group
// owes are on their way anyway, and keep their place in its window.
func (f *scheduler) abandonLive() {
	f.lock()
	defer f.unlock()
	for _, w := range f.wants {
		coming := w.askedAt != 0 && !f.plan.mate(w.line.source.node)
		if w.class == live && !w.read && !coming {
			f.finish(w, nil)
		}
	}
}

// missingBytes returns about how much of a class is being sought.
func (f *scheduler) missingBytes(c class) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.missing[c]
}

func (f *scheduler) seeks(id ledger.Hash) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.wants[id] != nil
}

// place gives a want to the best source that is left, if there is one.
func (f *scheduler) place(w *want) {
	f.withdraw(w)
	if s, hold := f.choose(w); s != nil {
		w.line = &s.lines[w.class]
		w.hold = hold
		w.placedAt = f.now
		w.line.enqueue(w)
		f.stir(w.line)
	}
}

// withdraw takes a want from its line.
func (f *scheduler) withdraw(w *want) {
	if w.line != nil {
		w.line.forget(w)
		f.stir(w.line)
	}
	w.line = nil
	w.askedAt = 0
}

func (f *scheduler) stir(l *line) {
	if !l.stirred {
		l.stirred = true
		f.stirred = append(f.stirred, l)
	}
}

// finish ends a want, with a nil body if it has failed.
func (f *scheduler) finish(w *want, body []byte) {
	if f.wants[w.key.ID] != w {
		return
	}
	f.withdraw(w)
	delete(f.wants, w.key.ID)
	f.missing[w.class] -= w.bytes
	if body != nil && w.keep && f.config.Room.TakeCommitted(len(body)) {
		put := f.config.Packs.Put
		if w.class == history {
			put = f.config.Packs.PutHistory
		}
		put(&ledger.Pack{PackHeader: w.pack, Body: body}, nil)
	}
	for _, then := range w.waiters {
		then(body)
	}
}

// A verdict is what an answer amounts to.
type verdict uint8

const (
	unasked verdict = iota
	sound
	forged
	later
	lacking
)

func verdictOn(a *bodyAnswer, w *want) verdict {
	switch {
	case w == nil:
		return unasked
	case a.Body == nil && a.Later:
		return later
	case a.Body == nil:
		return lacking
	case sha256.Sum256(a.Body) != w.pack.BodyHash:
		return forged
	default:
		return sound
	}
}

// onReply takes a source's answers, and returns how many bytes of them were not wanted.
// A sound body is taken even from a source that has been given up on.
func (f *scheduler) onReply(from ledger.Key, m *bodyReply) (unaskedBytes int) {
	wants := make([]*want, len(m.Answers))
	f.mu.Lock()
	s := f.sources[from]
	for i := 0; s != nil && i < len(wants); i++ {
		wants[i] = f.wants[m.Answers[i].ID]
	}
	f.mu.Unlock()
	verdicts := make([]verdict, len(m.Answers))
	for i := range m.Answers { // hashing is done outside the lock
		a := &m.Answers[i]
		verdicts[i] = verdictOn(a, wants[i])
		if verdicts[i] == unasked || verdicts[i] == forged {
			unaskedBytes += len(a.ID) + len(a.Body)
		}
	}
	if s == nil {
		return unaskedBytes + 1
	}

	f.lock()
	l := &s.lines[m.Class]
	l.answeredAt = f.now
	s.silent = false
	var came []ledger.Hash
	for i, w := range wants {
		owed := w != nil && w.line == l && w.askedAt != 0
		if owed {
			l.answeredAsk = max(l.answeredAsk, w.askedAt)
		}
		switch {
		case verdicts[i] == sound:
			l.deliveredAt = f.now
			f.finish(w, m.Answers[i].Body)
			came = append(came, w.key.ID)
		case owed:
			f.onRefusal(s, w, verdicts[i])
		}
	}
	f.unlock()
	f.server.onArrival(came)
	return unaskedBytes
}

// onRefusal handles an answer that brought no sound body.
func (f *scheduler) onRefusal(s *source, w *want, v verdict) {
	switch {
	case v == forged:
		f.BackOff(s, "it sent entries that differ from the pack's header")
		f.config.Health.Distrust(s.node)
		w.tried = append(w.tried, s)
	case v == lacking:
		s.lackedAt[signerBucket(w)] = f.now
		w.tried = append(w.tried, s)
	case !w.hold:
		w.busy = append(w.busy, s)
	default:
		w.busy = nil // it has had its wait, so the others are worth another try
	}
	placedAt := w.placedAt
	f.place(w)
	if w.line != nil && w.line.source == s {
		w.placedAt = placedAt // it is as late as it was
	}
}

func (f *scheduler) run(ctx context.Context) {
	for {
		select {
		case <-f.busy:
		case <-ctx.Done():
			return
		}
		for more := true; more; {
			began := time.Now()
			if !await.Sleep(ctx, tickEvery) {
				return
			}
			overslept := time.Since(began) - tickEvery
			f.findLocal()
			more = f.tick(overslept)
		}
	}
}

// tick sees to the wants that no answer will move, and reports whether any wants are left.
func (f *scheduler) tick(overslept time.Duration) bool {
	f.mu.Lock()
	f.paused += max(0, overslept-maxPause) // a node that was starved or paused must not blame its sources
	f.mu.Unlock()
	f.lock()
	defer f.unlock()
	f.judge()
	for _, w := range f.wants {
		f.hurryAgain(w)
		switch {
		case w.line == nil && f.hopeless(w):
			f.finish(w, nil)
		case w.line == nil:
			w.tried = nil
			f.place(w)
		case w.line.source.silent, f.stuckAtStandIn(w), f.mayWaitForThis(w):
			w.tried = append(w.tried, w.line.source)
			f.place(w)
		case w.hold && w.placedAt <= w.line.source.backoffAt:
			f.place(w)
		case w.askedAt != 0 && w.askedAt+lostBehind < w.line.answeredAsk:
			f.place(w)
		}
	}
	return len(f.wants) > 0
}

// mayWaitForThis reports whether a mate has held a want for so long that it may be waiting for this node.
// Their rotas can differ, and in a small group no other mate shows that it lags.
func (f *scheduler) mayWaitForThis(w *want) bool {
	return w.hold && f.plan.mate(w.line.source.node) && f.now-w.placedAt > allDeadAfter
}

// hopeless reports whether to give up on a want that no source could serve.
func (f *scheduler) hopeless(w *want) bool {
	if w.class != urgent && w.height < f.view.Membership.KeepFrom {
		return true // no node need have it, so none will get it by being asked again
	}
	return f.now-w.began > tryFor[w.class]
}

// findLocal ends the wants that have no source and whose bodies have come some other way.
func (f *scheduler) findLocal() {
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
