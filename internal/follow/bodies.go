package follow

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/internal/store/space"
	"example.com/kestrel/ledger"
)

// There is one way to get a body that a node lacks: for a replica that follows the log, an acceptor that restores
// lost copies, a newcomer that copies history, a read, and a vote.

// ErrMissing reports a body that neither this node nor any that answered has.
var ErrMissing = errors.New("no node that answered has the entries")

// A read of a block this near the end of the log counts as following it.
const liveBlocks = 512

// packStore is the node's pack store.
type packStore interface {
	Put(p *ledger.Pack, synced func())
	PutHistory(p *ledger.Pack, synced func())
	Holds(packstore.Key) bool
	Read(keys []packstore.Key, maxBytes int) ([][]byte, error)
	ReadHistory(keys []packstore.Key, maxBytes int) ([][]byte, error)
	MarkWhole(*ledger.Block) bool
	Whole() disk.Ranges
	Backlog() int
}

// A FetchView is what the node has committed.
type FetchView struct {
	Committed  ledger.Height
	Membership *state.Membership
	Charter    *ledger.Charter
	Leader     ledger.Key
	Released   bool // the node hears of no more revocations, so it gives no one a body
}

// FetchConfig is what a BodyFetcher needs of its node.
type FetchConfig struct {
	Self     ledger.Key
	Archived bool // the log has an archive, so an acceptor need not hold every pack
	Scoped   bool // no node would give this one a body
	Lineage  *ledger.Lineage
	Packs    packStore
	Link     *budget.Link
	Room     *space.Gauge // may be nil
	Health   *Health
	Logger   *slog.Logger

	View    func() FetchView
	Outline func(ledger.Height) (*ledger.Block, error)             // a committed block, from this node alone
	Held    func() disk.Ranges                                     // the heights whose outlines are synced here
	Send    func(to ledger.Key, topic peer.Topic, frame ...[]byte) // takes one frame in parts, never blocks, and may lose it
}

// A BodyFetcher is one node's part in fetching packs' bodies, and in serving them. It is safe for concurrent use.
type BodyFetcher struct {
	config  FetchConfig
	stopped chan struct{}
	plan    atomic.Pointer[groupPlan]
	size    func(body []byte) int // what a body costs its link; tests pretend that bodies are larger

	scheduler *scheduler
	server    *bodyServer
	watcher   *watcher
	walker    *walker
	shedder   *shedder
	writers   writers
	survey    survey

	excerptAsker  *excerptAsker
	excerptServer *excerptServer
}

// NewBodyFetcher returns a BodyFetcher that takes the blocks committed so far for history.
func NewBodyFetcher(config FetchConfig) *BodyFetcher {
	g := &BodyFetcher{config: config, stopped: make(chan struct{}), size: func(body []byte) int { return len(body) }}
	g.scheduler = newScheduler(g)
	g.server = newBodyServer(g)
	g.watcher = newWatcher(g)
	g.walker = newWalker(g)
	g.shedder = newShedder(g)
	g.excerptAsker = newExcerptAsker(g)
	g.excerptServer = newExcerptServer(g)
	return g
}

// Run fetches what this node must hold, until ctx ends.
func (g *BodyFetcher) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, task := range []func(context.Context){g.walker.followLive, g.walker.copyHistory, g.scheduler.run, g.watcher.run, g.shedder.run} {
		tasks.Go(func() { task(ctx) })
	}
	tasks.Wait()
	close(g.stopped)
	g.server.stop()
	g.excerptServer.stop()
}

// Commit tells of a newly committed block, which View and Outline must already show. It never blocks.
func (g *BodyFetcher) Commit(b *ledger.Block) {
	g.writers.commit(b)
	g.shedder.commit(b)
	g.walker.commit(b)
}

// Owe tells of bodies that the next block to be committed lists, and that this node lacks. It never blocks.
func (g *BodyFetcher) Owe(bytes int) { g.walker.lackedBytes.Add(int64(bytes)) }

// Owed returns about how many bytes the node has yet to fetch of the newly committed blocks, unless a trim passes them first. It is cheap.
func (g *BodyFetcher) Owed() int64 {
	w := g.walker
	w.mu.Lock()
	defer w.mu.Unlock()
	if n := len(w.marks); n > 0 {
		return w.marks[n-1].lacked - w.settledLacked
	}
	return 0
}

// Want gets the body of a pack that an uncertified block waits for, from this disk or one of the given
// nodes, ahead of all else. It checks the pack whole, and calls done once the body is synced here.
// If it cannot within some seconds it gives up, and does not call done. It never blocks.
func (g *BodyFetcher) Want(p *ledger.Pack, from []ledger.Key, done func()) {
	keep := func(body []byte) {
		whole := &ledger.Pack{PackHeader: p.PackHeader, Summary: p.Summary, Body: body}
		if body != nil && pack.Check(g.config.Lineage, whole) == nil {
			g.config.Packs.Put(whole, done)
		}
	}
	r := bodyRequest{pack: new(*p), key: packstore.KeyOf(&p.PackHeader), way: way{class: urgent, holders: from}, then: func(body []byte) { go keep(body) }}
	go func() {
		if lacking, err := g.readLocal([]bodyRequest{r}); err == nil && len(lacking) == 0 {
			keep(r.pack.Body)
		} else {
			g.scheduler.add([]bodyRequest{r})
		}
	}()
}

// Fill returns copies of committed blocks that have the bodies which are needed.
// Those come from this node's disk, or else from the nodes that the block names as their holders.
func (g *BodyFetcher) Fill(ctx context.Context, blocks []*ledger.Block, needed archive.Choice) ([]*ledger.Block, error) {
	whole := make([]*ledger.Block, len(blocks))
	var lacking []bodyRequest
	view := g.config.View()
	for i, b := range blocks {
		whole[i] = b
		if b.Whole() {
			continue
		}
		whole[i] = new(*b)
		whole[i].Packs = slices.Clone(b.Packs)
		c := history
		if b.Height+liveBlocks > view.Committed {
			c = live
		}
		lacking = append(lacking, g.requestsFor(whole[i], needed, c, b.Height >= view.Membership.KeepFrom)...)
	}
	lacking, err := g.readLocal(lacking)
	if err == nil && len(lacking) > 0 && g.config.Scoped {
		err = fmt.Errorf("block %d: this node is scoped, and holds only its own hospital's patients", lacking[0].height)
	} else if err == nil && len(lacking) > 0 {
		err = g.await(ctx, lacking)
	}
	if err != nil {
		return nil, err
	}
	return whole, nil
}

// readLocal gives each pack its body if that is on this disk, and returns the other requests.
func (g *BodyFetcher) readLocal(requests []bodyRequest) (lacking []bodyRequest, err error) {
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
func (g *BodyFetcher) await(ctx context.Context, requests []bodyRequest) error {
	type outcome struct {
		index int
		body  []byte
	}
	outcomes := make(chan outcome, len(requests))
	oldBytes := 0
	for i := range requests {
		requests[i].then = func(body []byte) { outcomes <- outcome{i, body} }
		if requests[i].class == history {
			oldBytes += weight(&requests[i].pack.PackHeader)
		}
	}
	if oldBytes > 0 && !await.Sleep(ctx, g.config.Link.In.Reserve(oldBytes)) {
		return ctx.Err()
	}
	g.scheduler.add(requests)
	if IsHurried(ctx) {
		g.scheduler.hurry(requests)
	}
	for range requests {
		select {
		case o := <-outcomes:
			requests[o.index].pack.Body = o.body
			if o.body == nil {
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
func (g *BodyFetcher) Whole() (from, through ledger.Height) {
	keepFrom := g.config.View().Membership.KeepFrom
	held := g.config.Held()
	best := disk.Range{Low: keepFrom, High: keepFrom - 1}
	due := g.Progress().Due
	for _, bodies := range g.config.Packs.Whole() {
		for _, outlines := range held {
			if run := bodies.Overlap(outlines); run.Len() > 0 && (!best.Has(keepFrom) || best.High < due) {
				best = run
			}
		}
	}
	return best.Low, best.High
}

// Receive takes a frame from another node's BodyFetcher, and keeps it. It hashes bodies, and holds
// back a node that sends too much, so it should run on the connection's goroutine.
func (g *BodyFetcher) Receive(from ledger.Key, frame []byte) error {
	m, err := decodeBodyFrame(frame)
	if err != nil {
		return fmt.Errorf("a frame of the body fetcher: %w", err)
	}
	switch m := m.(type) {
	case *bodyAsk:
		g.server.holdBack(from, frameCost+len(m.Refs))
		g.server.onAsk(from, m)
	case *bodyReply:
		if unasked := g.scheduler.onReply(from, m); unasked > 0 {
			g.server.holdBack(from, frameCost+unasked/unaskedBytesPerCost)
		}
	case *loadReport:
		g.server.holdBack(from, loadReportCost)
		g.shedder.onReport(from, m)
	case *ping:
		g.server.holdBack(from, frameCost)
		if m.Echo {
			g.watcher.onEcho(from, m)
			g.survey.onEcho(from)
			g.scheduler.heard(from)
		} else {
			g.config.Send(from, peer.Asks, encodeBodyFrame(&ping{Echo: true, Stamp: m.Stamp}))
		}
	}
	return nil
}

// currentPlan returns the plan for the present view.
func (g *BodyFetcher) currentPlan(view FetchView) *groupPlan {
	p := g.plan.Load()
	if p == nil || !p.suits(view) {
		p = newGroupPlan(g.config.Self, view)
		g.plan.Store(p)
	}
	return p
}
