package follow

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// An excerpt is some entries of one pack, each with its path. A node that lacks the pack's body asks a holder for the excerpt,
// which is a small part of the bytes, and travels beside the bodies. So a feed does not wait for bodies that are late.
// An excerpt counts only if every path leads to the root in this node's own outline: a holder can only delay the asker.

const (
	// askLinger gathers the asks of all the feeds that one root has woken.
	askLinger = time.Millisecond
	// A further holder is asked after twice the usual wait, within these bounds. Each later wait is twice as long.
	leastExcerptHedge, mostExcerptHedge = 40 * time.Millisecond, time.Second
	// After so many waits the excerpt is given up.
	excerptHedges = 3
	// A holder that was slow is asked last for a moment, and one that lied for longer.
	slowHolderFor, falseHolderFor = time.Second, time.Minute
	// An excerpt that is larger than this, and most of its pack, would only hold up the outlines. The body is fetched instead.
	largeExcerptBytes = 64 << 10
)

// An excerptWant is what one call needs of one pack.
type excerptWant struct {
	listing *ledger.Listing
	block   *ledger.Block
	at      int // the listing's index in the block
	key     packstore.Key
	indexes []uint64
	proved  []pack.Proved // the call's, one for each index

	unasked []ledger.Key
	awaited []ticket
	over    bool // it is met, or given up
}

// A ticket names one ask of one holder.
type ticket struct {
	holder ledger.Key
	number uint64
}

// An excerptOutcome is an answer, on its way to the call that waits for it.
type excerptOutcome struct {
	ticket
	want    *excerptWant
	entries []excerptEntry
	call    chan<- excerptOutcome // it has room for every answer
}

// An excerptAsker is the asking side.
type excerptAsker struct {
	*BodyFetcher

	mu      sync.Mutex
	number  uint64
	open    map[ticket]excerptOutcome
	unsent  map[ledger.Key][]excerptRef // nil unless a flush is due
	avoided map[ledger.Key]time.Time    // until when
	usual   time.Duration               // of a call's wait for holders
}

func newExcerptAsker(g *BodyFetcher) *excerptAsker {
	return &excerptAsker{BodyFetcher: g, number: rand.Uint64(), open: map[ticket]excerptOutcome{}, avoided: map[ledger.Key]time.Time{}}
}

// Excerpts returns the entries at ascending positions of committed blocks, from this disk or from their packs' holders.
// Those that it cannot get quickly have a nil Entry: [BodyFetcher.Fill] may still find their packs. No entry shares memory with its pack.
// The packs that are here are opened within inTurn, which is told how large they are. The log must be at protocol version 9.
func (g *BodyFetcher) Excerpts(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position, inTurn func(bytes int, work func()) error) ([]pack.Proved, error) {
	proved := make([]pack.Proved, len(positions))
	wants, err := excerptWants(blocks, positions, proved)
	if err != nil {
		return nil, err
	}
	var local, remote []*excerptWant
	localBytes, oldBytes, committed := 0, 0, g.config.View().Committed
	for _, w := range wants {
		size := int(w.listing.Bytes / w.listing.Count * uint64(len(w.indexes))) //nolint:gosec // at most MaxPackBytes
		switch {
		case w.listing.Body != nil || g.config.Packs.Holds(w.key):
			local, localBytes = append(local, w), localBytes+int(w.listing.Bytes) //nolint:gosec // likewise
		case size > largeExcerptBytes && 2*uint64(len(w.indexes)) > w.listing.Count:
		case w.block.Height+liveBlocks <= committed:
			remote, oldBytes = append(remote, w), oldBytes+size
		default:
			remote = append(remote, w)
		}
	}
	if oldBytes > 0 && !await.Sleep(ctx, g.config.Link.In.Reserve(oldBytes)) {
		return nil, ctx.Err()
	}
	call := g.excerptAsker.begin(remote)
	defer call.end()
	if len(local) > 0 {
		if err := inTurn(localBytes, func() { g.openLocal(local...) }); err != nil {
			return nil, err
		}
	}
	return proved, call.await(ctx)
}

// excerptWants divides some positions among their packs, and gives each of proved its position.
func excerptWants(blocks []*ledger.Block, positions []ledger.Position, proved []pack.Proved) (wants []*excerptWant, _ error) {
	for i, position := range positions {
		proved[i].Position = position
	}
	for _, b := range blocks {
		n, _ := slices.BinarySearch(positions, b.End())
		places, err := pack.Places(b, positions[:n])
		if err != nil {
			return nil, err
		}
		for i, at := range places {
			if l := &b.Packs[at.Listing]; i == 0 || at.Listing != places[i-1].Listing {
				wants = append(wants, &excerptWant{listing: l, block: b, at: at.Listing, key: packstore.KeyOf(&l.PackHeader), proved: proved[i:i]})
			}
			w := wants[len(wants)-1]
			w.indexes, w.proved = append(w.indexes, at.Index), w.proved[:len(w.proved)+1]
		}
		positions, proved = positions[n:], proved[n:]
	}
	return wants, nil
}

// openLocal meets the wants whose bodies are here and sound. It holds one body at a time.
func (g *BodyFetcher) openLocal(wants ...*excerptWant) {
	for _, w := range wants {
		p := ledger.Pack{PackHeader: w.listing.PackHeader, Body: w.listing.Body}
		if p.Body == nil {
			p.Body = g.heldBody(w.key)
		}
		if entries, tree, err := pack.Open(&p); err == nil {
			w.take(cutExcerpt(entries, tree, w.indexes))
		}
	}
}

// heldBody returns nil unless the body can be read here. The store reports its own failure.
func (g *BodyFetcher) heldBody(key packstore.Key) []byte {
	if bodies, err := g.config.Packs.Read([]packstore.Key{key}, 0); err == nil {
		return bodies[0]
	}
	return nil
}

func (w *excerptWant) take(entries []excerptEntry) {
	for i, e := range entries {
		w.proved[i].Entry, w.proved[i].Path = bytes.Clone(e.Entry), e.Path
	}
	w.over = true
}

// isMetBy reports whether an answer is the very entries that are wanted.
func (w *excerptWant) isMetBy(entries []excerptEntry) bool {
	return slices.EqualFunc(w.indexes, entries, func(index uint64, e excerptEntry) bool {
		return w.listing.Holds(index, ledger.LeafHash(e.Entry), e.Path)
	})
}

// An excerptCall asks holders for some wants, on one goroutine.
type excerptCall struct {
	*excerptAsker
	wants    []*excerptWant
	outcomes chan excerptOutcome
	began    time.Time
}

// begin asks the best holder of each want.
func (a *excerptAsker) begin(wants []*excerptWant) *excerptCall {
	c := &excerptCall{excerptAsker: a, wants: wants, began: time.Now()}
	if len(wants) == 0 {
		return c
	}
	view := a.config.View()
	acceptors := a.currentPlan(view).holders
	c.outcomes = make(chan excerptOutcome, len(wants)*len(acceptors))
	var named [][]ledger.Key
	for i, w := range wants {
		if i == 0 || w.block != wants[i-1].block {
			named = a.holdersOf(w.block, view)
		}
		w.unasked = a.inOrder(acceptors, named[w.at], view.Leader, w.key.ID)
		c.askNext(w)
	}
	return c
}

// inOrder puts first the prompt acceptors that the block names as holders, and the leader last of those.
// Every asker orders equals alike, so that each pack is opened by one holder.
func (a *excerptAsker) inOrder(acceptors, named []ledger.Key, leader ledger.Key, id ledger.Hash) []ledger.Key {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	rank := func(node ledger.Key) (r int) {
		for _, worse := range []bool{now.Before(a.avoided[node]), !slices.Contains(named, node), node == leader} {
			r *= 2
			if worse {
				r++
			}
		}
		return r
	}
	draw := func(node ledger.Key) uint64 {
		return (binary.BigEndian.Uint64(node[:]) ^ binary.BigEndian.Uint64(id[:])) * golden
	}
	return slices.SortedFunc(slices.Values(acceptors), func(x, y ledger.Key) int {
		return cmp.Or(cmp.Compare(rank(x), rank(y)), cmp.Compare(draw(x), draw(y)))
	})
}

// askNext gives a want up if every holder has answered.
func (c *excerptCall) askNext(w *excerptWant) {
	if len(w.unasked) == 0 {
		w.over = len(w.awaited) == 0
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.number++
	t := ticket{w.unasked[0], c.number}
	w.unasked, w.awaited = w.unasked[1:], append(w.awaited, t)
	c.open[t] = excerptOutcome{ticket: t, want: w, call: c.outcomes}
	if c.unsent == nil {
		c.unsent = map[ledger.Key][]excerptRef{}
		time.AfterFunc(askLinger, c.flush)
	}
	l := w.listing
	c.unsent[t.holder] = append(c.unsent[t.holder], excerptRef{t.number, w.key, l.Root, l.Count, l.Bytes, w.indexes})
}

func (a *excerptAsker) flush() {
	a.mu.Lock()
	unsent := a.unsent
	a.unsent = nil
	a.mu.Unlock()
	for holder, refs := range unsent {
		for some := range slices.Chunk(refs, maxFrameRefs) {
			a.config.Send(holder, peer.Excerpts, encodeBodyFrame(&excerptAsk{some}))
		}
	}
}

// onReply passes each answer to its call, which checks it.
func (a *excerptAsker) onReply(from ledger.Key, m *excerptReply) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, answer := range m.Answers {
		if o, asked := a.open[ticket{from, answer.Number}]; asked {
			delete(a.open, o.ticket)
			o.entries = answer.Entries
			o.call <- o
		}
	}
}

// await returns once each want is met or given up.
func (c *excerptCall) await(ctx context.Context) error {
	if len(c.wants) == 0 {
		return nil
	}
	c.mu.Lock()
	wait := min(max(2*c.usual, leastExcerptHedge), mostExcerptHedge)
	c.mu.Unlock()
	hedge := time.NewTimer(wait)
	defer hedge.Stop()
	for left, hedges := c.wants, 0; len(left) > 0 && hedges < excerptHedges; {
		if left[0].over {
			left = left[1:]
			continue
		}
		select {
		case o := <-c.outcomes:
			c.settle(o)
		case <-hedge.C:
			hedges++
			c.hedge(hedges < excerptHedges)
			hedge.Reset(wait << hedges)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.usual += (time.Since(c.began) - c.usual) / 16
	return nil
}

func (c *excerptCall) settle(o excerptOutcome) {
	w := o.want
	w.awaited = slices.DeleteFunc(w.awaited, func(t ticket) bool { return t == o.ticket })
	switch {
	case w.over:
	case w.isMetBy(o.entries):
		w.take(o.entries)
	case len(o.entries) > 0:
		c.avoid(o.holder, falseHolderFor)
		c.config.Logger.Warn("a holder sent entries that its pack does not have", "node", c.config.View().Membership.NameOf(o.holder), "height", w.block.Height)
		fallthrough
	default:
		c.askNext(w)
	}
}

// hedge looks for each unmet want's body, which may have come meanwhile, and otherwise may ask one more holder.
func (c *excerptCall) hedge(ask bool) {
	for len(c.outcomes) > 0 { // it may be this node that was slow
		c.settle(<-c.outcomes)
	}
	for _, w := range c.wants {
		if w.over {
			continue
		}
		c.avoid(w.awaited[0].holder, slowHolderFor)
		if c.config.Packs.Holds(w.key) {
			c.openLocal(w)
		}
		if !w.over && ask {
			c.askNext(w)
		}
	}
}

func (a *excerptAsker) avoid(holder ledger.Key, d time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if until := time.Now().Add(d); until.After(a.avoided[holder]) {
		a.avoided[holder] = until
	}
}

// end forgets the asks that have had no answer.
func (c *excerptCall) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.wants {
		for _, t := range w.awaited {
			delete(c.open, t)
		}
	}
}
