package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/tools/historyfile"
)

const (
	// Clients rest for about calmRest between calls, so that a run is cheap, and for
	// rushRest around each fault, so that it meets appends at every stage of their way.
	calmRest = 120 * time.Millisecond
	rushRest = 6 * time.Millisecond

	// timeout is how long a client that is pinned to a node waits for it.
	timeout = 2 * time.Second
)

// hospitals are those whose systems write and read. The first two have nodes, which sign for
// their writers while they can. The third's writers always sign for themselves.
var hospitals = []string{"hospital-01", "hospital-02", "st-luke"}

// traffic is all of a run's clients. They record what they send and get, and judge none of it.
type traffic struct {
	history  *historyfile.Recorder
	profiles map[string]*client.Profile
	bare     func(node string, as *client.Profile) (api.LogClient, error)
	dir      string // for the receipts that the audit gets
	seed     uint64
	streams  atomic.Uint64 // of random numbers, handed out so far

	ctx     context.Context // ends the load
	stop    context.CancelFunc
	clients sync.WaitGroup

	mu    sync.Mutex
	nodes []string

	rushUntil atomic.Int64
	known     atomic.Uint64 // the log's length, as far as any receipt shows
	// When the latest new append with a receipt, and the latest answered fresh read, began.
	appendedSince, readSince atomic.Int64
}

// start begins the load.
func (t *traffic) start(ctx context.Context) {
	t.ctx, t.stop = context.WithCancel(ctx)
	for _, hospital := range hospitals {
		t.spawn(func(r *rand.Rand) { t.pipeline(ctx, r, hospital) })
	}
	for _, role := range []func(*rand.Rand){t.oneAtATime, t.oneAtATime, t.restarting, t.restarting, t.storm, t.careless, t.roam, t.hang} {
		t.spawn(role)
	}
	t.spawn(func(r *rand.Rand) { t.poll(r, "") })
	t.spawn(t.twoLives)
}

// addNode lets clients pin themselves to a node, and gives it a reader of its own.
func (t *traffic) addNode(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.nodes = append(t.nodes, name)
	t.spawn(func(r *rand.Rand) { t.poll(r, name) })
	t.clients.Go(func() { t.pollPlainly(rand.New(rand.NewPCG(t.seed, 0)), name) })
}

// dropNode gives up on a node that is gone for good.
func (t *traffic) dropNode(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.nodes = without(t.nodes, []string{name})
}

func (t *traffic) hasNode(name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return name == "" || slices.Contains(t.nodes, name)
}

func (t *traffic) anyNode(r *rand.Rand) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return pick(r, append([]string{""}, t.nodes...))
}

func (t *traffic) spawn(role func(*rand.Rand)) {
	r := rand.New(rand.NewPCG(t.seed, t.streams.Add(1)))
	t.clients.Go(func() { role(r) })
}

// rush makes the clients hurry for a while.
func (t *traffic) rush(d time.Duration) { t.rushUntil.Store(t.history.Now() + d.Microseconds()) }

func (t *traffic) rushing() bool { return t.history.Now() < t.rushUntil.Load() }

// burst draws how many entries a pipelined writer sends at a time.
func (t *traffic) burst(r *rand.Rand) int {
	if t.rushing() {
		return r.IntN(maxBurst / 4)
	}
	return r.IntN(maxBurst)
}

// rest waits for some turns, and reports whether the load goes on.
func (t *traffic) rest(r *rand.Rand, turns int) bool {
	mean := calmRest
	if t.rushing() {
		mean = rushRest
	}
	return sleep(t.ctx, upTo(r, 2*mean*time.Duration(turns)))
}

// dial returns nil if the load ends, or a node that it was pinned to does not answer.
func (t *traffic) dial(hospital, node string, timeout time.Duration) *client.Client {
	c, err := client.Dial(t.ctx, t.profiles[hospital], client.Options{Node: node, Timeout: timeout})
	if err != nil {
		return nil
	}
	return c
}

// wentOn reports whether an append and a fresh read that began after the given time have been answered.
func (t *traffic) wentOn(since int64) bool {
	return t.appendedSince.Load() > since && t.readSince.Load() > since
}

func raise[T int64 | uint64](v interface {
	Load() T
	CompareAndSwap(T, T) bool
}, to T) {
	for old := v.Load(); old < to && !v.CompareAndSwap(old, to); old = v.Load() {
	}
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func upTo(r *rand.Rand, d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d) + 1)) }

// sleep reports whether it slept to the end.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
