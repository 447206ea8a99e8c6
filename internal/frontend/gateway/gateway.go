// Package gateway takes clients' entries to the acceptors and answers them from
// the committed log.
//
// Nothing replies to a gateway. The leader drops whatever is not next for its
// writer, and the gateway sends an entry again until the log shows its sequence
// number used. So there is one source of outcomes, and it is the one that
// survives every failure. An entry is always in exactly one of three places:
//
//   - its writer's queue, while its sequence number is unused (writer.go);
//   - a search back through the log, if it was used before it came (search.go);
//   - its stream, answered (stream.go).
//
// One goroutine, [Gateway.Run], owns the first two. It waits for no client and
// no disk, and touches a payload only to compare it with the log's.
package gateway

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/frontend/barrier"
	"example.com/kestrel/ledger"
)

// tickInterval is how often waiting work is checked for losses and gaps.
const tickInterval = 25 * time.Millisecond

// Config is what a gateway needs of its node.
type Config struct {
	Seat     ledger.Seat
	Lineage  *ledger.Lineage
	Log      Log
	Barriers *barrier.Queue     // must be told of each commit after the gateway
	Submit   func(*state.Batch) // to the acceptors; never blocks, and may lose the batch
	Wake     func()             // makes an idle node follow the log
	Logger   *slog.Logger
}

// A Log reads committed blocks. It must have each block by the time that the
// gateway is told of it. It reports a discarded one with *history.GoneError.
type Log interface {
	Read(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error)
	Locate(ctx context.Context, position ledger.Position) (ledger.Height, error)
}

// A Gateway serves one node's clients. It is safe for concurrent use.
type Gateway struct {
	config  Config
	room    room
	meter   meter
	head    atomic.Pointer[Head]
	poked   chan struct{} // the inbox has something
	stopped chan struct{} // closed when Run returns

	mu    sync.Mutex
	inbox inbox

	// The rest belongs to Run.
	now              time.Time
	sessions         *state.Sessions
	end              ledger.Position // of the blocks applied to sessions
	writers          map[state.Writer]*writer
	due              []*writer // may have something to send
	answered         []*Stream // have answers to hand over
	pace             pace
	congestionWindow congestionWindow
	judging          bool // a barrier is on its way for held entries
	searches         searches
}

// An inbox is what has happened since Run last looked. Room bounds the arrivals.
// Commits cannot pile up, because the core does more for each than Run does.
type inbox struct {
	commits  []paxos.Commit
	arrivals [][]arrival
	found    []found
	resend   bool
	judged   *time.Time // held entries that arrived before this are to be refused
	closed   bool       // a stream was closed with entries unanswered
}

// New returns a gateway that takes the log to be empty until Commit says otherwise.
func New(config Config) *Gateway {
	g := &Gateway{
		config:           config,
		room:             newRoom(),
		congestionWindow: congestionWindow{bytes: firstWindowBytes},
		poked:            make(chan struct{}, 1),
		stopped:          make(chan struct{}),
		sessions:         &state.Sessions{},
		writers:          map[state.Writer]*writer{},
		searches:         searches{at: map[ledger.Height]sought{}, reading: map[ledger.Height]bool{}},
	}
	g.head.Store(&Head{Header: config.Lineage.Start().Header, moved: make(chan struct{})})
	return g
}

// Commit tells the gateway of newly committed blocks. It does not block.
func (g *Gateway) Commit(c paxos.Commit) {
	g.post(func(in *inbox) { in.commits = append(in.commits, c) })
}

// Resend sends again all that is not committed, because a new leader may lack it.
func (g *Gateway) Resend() {
	g.post(func(in *inbox) { in.resend = true })
}

func (g *Gateway) post(add func(*inbox)) {
	g.mu.Lock()
	add(&g.inbox)
	g.mu.Unlock()
	poke(g.poked)
}

func poke(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Run does the gateway's work until ctx ends. Calls then fail with ErrStopped.
func (g *Gateway) Run(ctx context.Context) {
	defer g.searches.readers.Wait()
	defer close(g.stopped)
	ticker, paced := time.NewTicker(tickInterval), time.NewTimer(0)
	defer ticker.Stop()
	defer paced.Stop()
	for {
		var tick <-chan time.Time
		if len(g.writers) > 0 {
			tick = ticker.C
		}
		select {
		case <-ctx.Done():
			return
		case <-g.poked:
			g.takeInbox()
		case <-paced.C:
			g.takeInbox()
		case <-tick:
			g.takeInbox()
			g.congestionWindow.review(g.now)
			g.checkWriters(ctx)
		}
		if wait := g.flush(); wait > 0 {
			paced.Reset(wait)
		}
		g.startReads(ctx)
		g.handOver()
	}
}

func (g *Gateway) takeInbox() {
	g.mu.Lock()
	in := g.inbox
	g.inbox = inbox{}
	g.mu.Unlock()

	g.now = time.Now()
	for i := range in.commits {
		g.onCommit(&in.commits[i])
	}
	for _, arrivals := range in.arrivals {
		g.onArrivals(arrivals)
	}
	for _, f := range in.found {
		g.onFound(f)
	}
	if in.judged != nil {
		g.judging = false
		g.refuseHeld(*in.judged)
	}
	if in.closed {
		g.dropAbandoned()
	}
	if in.resend {
		g.resendAll()
	}
}

func (g *Gateway) onCommit(c *paxos.Commit) {
	if c.Sessions != nil {
		g.onSnapshotInstall(c.Sessions)
	}
	if len(c.Blocks) == 0 {
		return
	}
	commit := c.Span().Commit(0)
	for i, b := range c.Blocks {
		if err := g.sessions.Apply(b); err != nil {
			panic("gateway: the core committed what its own sessions refuse: " + err.Error())
		}
		g.onBlock(b, ledger.Commit{Proposals: commit.Proposals[i:], Certificate: c.Certificate})
	}
	// The head moves before any client hears, so that each can read what it was told of.
	last := commit.Proposals[len(commit.Proposals)-1:]
	g.end = last[0].End()
	g.moveHead(ledger.Commit{Proposals: last, Certificate: c.Certificate})
}
