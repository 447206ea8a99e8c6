// Package gather gets the bodies of packs that a node lacks. It is the one way to do so: for a replica
// that follows the log, an acceptor that restores custody, a newcomer that copies history, a read, and a vote.
// docs/scale.md describes it.
//
// It cannot sign or commit. It takes a body only if it has asked for it and the hash is the one in the
// pack's header, so the worst that another node can do is to delay it.
//
//	walk.go     decides which blocks must become whole
//	want.go     keeps each missing body on its way, from one source at a time
//	source.go   chooses that source, and benches those that lag or fall silent
//	plan.go     says which replica passes which pack to which
//	excuse.go   lets the busiest replicas off that work
//	serve.go    answers other nodes, each within its key's allowance
//	gauge.go    measures how much of the link the live log leaves spare
package gather

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/internal/storage/packstore"
	"example.com/kestrel/ledger"
)

// ErrMissing reports a body that neither this node nor any that answered has.
var ErrMissing = errors.New("no node that answered has the entries")

// A read of a block this near the end of the log counts as following it.
const liveBlocks = 512

// A Lane is a kind of frame that must not queue behind another kind.
type Lane uint8

// Asks are small, and history may be slow.
const (
	AskLane Lane = iota
	LiveLane
	HistoryLane
)

// Packs is the node's pack store.
type Packs interface {
	Put(p *ledger.Pack, synced func())
	Holds(packstore.Key) bool
	Read(keys []packstore.Key, maxBytes int) ([][]byte, error)
	MarkWhole(*ledger.Block) bool
	Whole() disk.Ranges
	Backlog() int
}

// A View is what the node has committed.
type View struct {
	Committed  ledger.Height
	Membership *state.Membership
	Charter    *ledger.Charter
	Leader     ledger.Key
}

// Config is what a Gatherer needs of its node.
type Config struct {
	Self     ledger.Key
	Archived bool // the log has an archive, so an acceptor need not hold every pack
	Lineage  *ledger.Lineage
	Packs    Packs
	Logger   *slog.Logger

	View    func() View
	Outline func(ledger.Height) (*ledger.Block, error)   // a committed block, from this node alone
	Held    func() disk.Ranges                           // the heights whose outlines are synced here
	Send    func(to ledger.Key, lane Lane, frame []byte) // never blocks, and may lose the frame
}

// A Gatherer is one node's part in gathering. It is safe for concurrent use.
type Gatherer struct {
	config  Config
	stopped chan struct{}
	plan    atomic.Pointer[plan]
	size    func(body []byte) int // what a body costs its link; tests pretend that bodies are larger

	fetcher *fetcher
	server  *server
	gauge   *gauge
	walker  *walker
	excuses excuses
}

// New returns a Gatherer that takes the blocks committed so far for history.
func New(config Config) *Gatherer {
	g := &Gatherer{config: config, stopped: make(chan struct{}), size: func(body []byte) int { return len(body) }}
	g.fetcher, g.server, g.gauge, g.walker = newFetcher(g), newServer(g), newGauge(g), newWalker(g)
	return g
}

// Run gathers what this node must hold, until ctx ends.
func (g *Gatherer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, task := range []func(context.Context){g.walker.followLive, g.walker.copyHistory, g.fetcher.run, g.gauge.run} {
		tasks.Go(func() { task(ctx) })
	}
	tasks.Wait()
	close(g.stopped)
	g.server.stop()
}

// Commit tells of a newly committed block, which View and Outline must already show. It never blocks.
func (g *Gatherer) Commit(b *ledger.Block) { g.walker.commit(b) }

// Served tells of bytes that this node has sent to its clients, for which it may be excused from carrying.
func (g *Gatherer) Served(bytes int) { g.excuses.note(0, bytes) }

// Want gets the body of a pack that an uncertified block waits for, from this disk or one of the given
// nodes, ahead of all else. It checks the pack whole, and calls done once the body is synced here.
// If it cannot within some seconds it gives up, and does not call done. It never blocks.
func (g *Gatherer) Want(p *ledger.Pack, from []ledger.Key, done func()) {
	keep := func(body []byte) {
		whole := &ledger.Pack{PackHeader: p.PackHeader, Summary: p.Summary, Body: body}
		if body != nil && pack.Check(g.config.Lineage, whole) == nil {
			g.config.Packs.Put(whole, done)
		}
	}
	r := request{pack: new(*p), key: packstore.KeyOf(&p.PackHeader), class: urgent, from: from, then: func(body []byte) { go keep(body) }}
	go func() {
		if lacking, err := g.readLocal([]request{r}); err == nil && len(lacking) == 0 {
			keep(r.pack.Body)
		} else {
			g.fetcher.add([]request{r})
		}
	}()
}

// Fill returns whole copies of committed blocks. Bodies come from this node's disk, or else
// from other nodes. A caller that needs only some of a block's listings may leave out the rest.
func (g *Gatherer) Fill(ctx context.Context, blocks []*ledger.Block) ([]*ledger.Block, error) {
	whole := make([]*ledger.Block, len(blocks))
	var lacking []request
	view := g.config.View()
	for i, b := range blocks {
		if whole[i] = b; b.Whole() {
			continue
		}
		whole[i] = new(*b)
		whole[i].Packs = slices.Clone(b.Packs)
		c := history
		if b.Height+liveBlocks > view.Committed {
			c = live
		}
		lacking = append(lacking, requestsFor(whole[i], c, b.Height >= view.Membership.KeepFrom)...)
	}
	lacking, err := g.readLocal(lacking)
	if err == nil && len(lacking) > 0 {
		err = g.await(ctx, lacking)
	}
	if err != nil {
		return nil, err
	}
	return whole, nil
}

// readLocal gives each pack its body if that is on this disk, and returns the other requests.
func (g *Gatherer) readLocal(requests []request) (lacking []request, err error) {
	keys := make([]packstore.Key, len(requests))
	for i := range requests {
		keys[i] = requests[i].key
	}
	for done := 0; done < len(keys); {
		bodies, err := g.config.Packs.Read(keys[done:], ledger.MaxPackBytes)
		if err != nil {
			return nil, err
		}
		for i, body := range bodies {
			if r := requests[done+i]; body == nil {
				lacking = append(lacking, r)
			} else {
				r.pack.Body = body
			}
		}
		done += len(bodies)
	}
	return lacking, nil
}

// await gives each pack its body from another node.
func (g *Gatherer) await(ctx context.Context, requests []request) error {
	type outcome struct {
		index int
		body  []byte
	}
	outcomes, oldBytes := make(chan outcome, len(requests)), 0
	for i := range requests {
		requests[i].then = func(body []byte) { outcomes <- outcome{i, body} }
		if requests[i].class == history {
			oldBytes += weight(&requests[i].pack.PackHeader)
		}
	}
	if oldBytes > 0 && !sleep(ctx, g.gauge.reserve(inward, oldBytes)) {
		return ctx.Err()
	}
	g.fetcher.add(requests)
	for range requests {
		select {
		case o := <-outcomes:
			if requests[o.index].pack.Body = o.body; o.body == nil {
				return fmt.Errorf("block %d: %w", requests[o.index].height, ErrMissing)
			}
		case <-ctx.Done():
			return ctx.Err()
		case <-g.stopped:
			return context.Canceled
		}
	}
	return nil
}

// Whole returns an unbroken run of blocks whose outlines and bodies are all synced here: the run
// that covers all that is due, or else the highest. If there is none, from is above through. It is cheap.
func (g *Gatherer) Whole() (from, through ledger.Height) {
	keepFrom, held := g.config.View().Membership.KeepFrom, g.config.Held()
	best, due := disk.Range{Low: keepFrom, High: keepFrom - 1}, g.Progress().Due
	for _, bodies := range g.config.Packs.Whole() {
		for _, outlines := range held {
			if run := bodies.Overlap(outlines); run.Len() > 0 && (!best.Has(keepFrom) || best.High < due) {
				best = run
			}
		}
	}
	return best.Low, best.High
}

// Receive takes a frame from another node's Gatherer, and keeps it. It hashes bodies, and holds
// back a node that sends too much, so it should run on the connection's goroutine.
func (g *Gatherer) Receive(from ledger.Key, frame []byte) error {
	m, err := decode(frame)
	if err != nil {
		return fmt.Errorf("gather frame: %w", err)
	}
	switch m := m.(type) {
	case *ask:
		g.server.holdBack(from, frameCost+len(m.Refs))
		g.server.onAsk(from, m)
	case *reply:
		if unasked := g.fetcher.onReply(from, m); unasked > 0 {
			g.server.holdBack(from, frameCost+unasked/unaskedBytesPerCost)
		}
	case *ping:
		g.server.holdBack(from, frameCost)
		if m.Echo {
			g.gauge.onEcho(from, m)
			g.fetcher.heard(from)
		} else {
			if m.Excuse && g.currentPlan(g.config.View()).mate(from) {
				g.excuses.hear(from)
			}
			g.config.Send(from, AskLane, encode(&ping{Echo: true, Stamp: m.Stamp}))
		}
	}
	return nil
}

// currentPlan returns the plan for the present view.
func (g *Gatherer) currentPlan(view View) *plan {
	p := g.plan.Load()
	if p == nil || !p.suits(view) {
		p = newPlan(g.config.Self, view)
		g.plan.Store(p)
	}
	return p
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// A signal wakes one goroutine, now or when it next waits.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
