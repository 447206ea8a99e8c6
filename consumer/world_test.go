package consumer

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A world is a log, a receiver and instances of one consumer, on a virtual clock.
type world struct {
	t *testing.T

	mu       sync.Mutex
	entries  []client.Entry
	changed  chan struct{} // is closed when the log grows or a fault ends
	lookedAt int           // positions that lookups have covered

	unindexed, discarded ledger.Position // lookups, and reads, show nothing before these
	refusalTakes         time.Duration
	readTakes            time.Duration // for each entry
	era                  uint64
	survived             ledger.Position // of the eras before that

	refuse  func(*client.Entry) error
	got     map[ledger.Position]int
	latest  map[string]ledger.Position // by key, of first deliveries
	fences  map[int]uint64
	stale   int           // deliveries under a lower fence than their shard has had
	slowest time.Duration // from an append to its first delivery
}

func newWorld(t *testing.T) *world {
	return &world{t: t, changed: make(chan struct{}), got: map[ledger.Position]int{}, latest: map[string]ledger.Position{}, fences: map[int]uint64{}}
}

// do changes the world, and wakes all that wait on it.
func (w *world) do(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	close(w.changed)
	w.changed = make(chan struct{})
}

func (w *world) until(ctx context.Context, ready func() bool) error {
	for ctx.Err() == nil {
		w.mu.Lock()
		done, changed := ready(), w.changed
		w.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (w *world) add(origin, key string, payload []byte) {
	w.do(func() {
		w.entries = append(w.entries, client.Entry{Position: ledger.Position(len(w.entries)), Time: time.Now(), Era: w.era, Entry: ledger.Entry{Origin: origin, Key: key, Payload: payload}})
	})
}

func (w *world) order(keys ...string) {
	for _, key := range keys {
		w.add("south", key, []byte("warfarin"))
	}
}

// load appends fifty orders a second.
func (w *world) load(lasts time.Duration) {
	for i := range lasts / (20 * time.Millisecond) {
		w.order(fmt.Sprint("patient-", int(i*i%61)))
		time.Sleep(20 * time.Millisecond)
	}
}

func (w *world) length() (n int) {
	w.do(func() { n = len(w.entries) })
	return n
}

func (w *world) receive(lease Lease, e *client.Entry) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.refuse != nil {
		if err := w.refuse(e); err != nil {
			return err
		}
	}
	if lease.Fence < w.fences[lease.Shard] {
		w.stale++
	}
	w.fences[lease.Shard] = max(w.fences[lease.Shard], lease.Fence)
	if w.got[e.Position]++; w.got[e.Position] == 1 {
		if e.Position < w.latest[e.Key] || IsRecord(e) {
			w.t.Errorf("position %d of %q was delivered, after %d", e.Position, e.Key, w.latest[e.Key])
		}
		w.latest[e.Key] = e.Position
		w.slowest = max(w.slowest, time.Since(e.Time))
	}
	return nil
}

// settled lets the consumer finish, requires that only the orders of the given keys are missing, and counts the repeats.
func (w *world) settled(missing ...string) (repeats int) {
	w.t.Helper()
	time.Sleep(2 * maxRetryEvery)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, e := range w.entries {
		if wanted := !IsRecord(&e) && !slices.Contains(missing, e.Key); wanted != (w.got[e.Position] > 0) {
			w.t.Fatalf("position %d of %q was delivered %d times", e.Position, e.Key, w.got[e.Position])
		}
		repeats += max(0, w.got[e.Position]-1)
	}
	return repeats
}

// A machine runs one instance.
type machine struct {
	*world
	cutOff, deaf bool // from the log, and from the receiver
	scoped       bool // its key is given only its hospital's entries
	stop         func() error

	readTakesMore time.Duration // for each entry, than at other machines
}

func (w *world) start(config Config) *machine { return w.startOn(&machine{world: w}, config) }

func (w *world) startOn(m *machine, config Config) *machine {
	ctx, cancel := context.WithCancel(w.t.Context())
	ended := make(chan error, 1)
	go func() {
		ended <- run(ctx, m, config, Each(func(ctx context.Context, lease Lease, e *client.Entry) error {
			if err := w.until(ctx, func() bool { return !m.deaf }); err != nil {
				return err
			}
			time.Sleep(time.Millisecond)
			err := w.receive(lease, e)
			if err != nil {
				time.Sleep(w.refusalTakes)
			}
			return err
		}))
	}()
	m.stop = sync.OnceValue(func() error {
		cancel()
		return <-ended
	})
	w.t.Cleanup(func() { _ = m.stop() })
	time.Sleep(time.Second)
	return m
}

func (m *machine) fail(cutOff, deaf bool) { m.do(func() { m.cutOff, m.deaf = cutOff, deaf }) }

// travel delays a message to or from the log. One that meets a cut arrives when that ends, however late.
func (m *machine) travel(ctx context.Context) error {
	time.Sleep(10 * time.Millisecond)
	return m.until(ctx, func() bool { return !m.cutOff })
}

func (*machine) Hospital() string { return "north" }

func (m *machine) Scoped() bool { return m.scoped }

func (m *machine) MostSurvived(era uint64) ledger.Position {
	if era == m.era {
		return math.MaxUint64
	}
	return m.survived
}

func (m *machine) End(ctx context.Context, _ bool) (ledger.Position, error) {
	return ledger.Position(m.length()), m.travel(ctx)
}

func (m *machine) append(ctx context.Context, key string, payload []byte) error {
	if err := m.travel(ctx); err != nil {
		return err
	}
	m.add("north", key, payload)
	return m.travel(ctx)
}

func (m *machine) Lookup(ctx context.Context, key string, options client.LookupOptions) (*client.History, error) {
	h := new(client.History)
	m.mu.Lock()
	h.AsOf = ledger.Mark{Era: m.era, Position: ledger.Position(len(m.entries))}
	h.CompleteFrom = min(max(options.From, m.unindexed, m.discarded), h.AsOf.Position)
	for _, e := range m.entries[h.CompleteFrom:] {
		m.lookedAt++
		if e.Key == key && (options.Origin == "" || e.Origin == options.Origin) {
			h.Entries = append(h.Entries, e)
		}
	}
	m.mu.Unlock()
	return h, m.travel(ctx)
}

// leftInRange is how many entries at the end of a declared range can still be read. No consumer may skip them.
const leftInRange = 3

// Read goes on through a cut, as it may from a replica. Only the lease then keeps the instance from delivering.
func (m *machine) Read(ctx context.Context, query client.Query) iter.Seq2[client.Entry, error] {
	return m.ReadWithProgress(ctx, query, func(client.Landmark) {})
}

func (m *machine) ReadWithProgress(ctx context.Context, query client.Query, passed func(client.Landmark)) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		m.mu.Lock()
		discarded := m.discarded
		m.mu.Unlock()
		if query.From < discarded {
			yield(client.Entry{}, &client.GoneError{First: discarded + leftInRange, Left: discarded})
			return
		}
		stop := cmp.Or(int(query.Before), math.MaxInt32)
		for next := int(query.From); (query.Follow || next < m.length()) && next < stop; next++ {
			var e client.Entry
			err := m.until(ctx, func() bool {
				if next < len(m.entries) {
					e = m.entries[next]
				}
				return next < len(m.entries)
			})
			time.Sleep(m.readTakes + m.readTakesMore)
			if err == nil && (m.scoped && e.Origin != m.Hospital() || query.Key != "" && e.Key != query.Key) {
				passed(e.Landmark())
				continue
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
	}
}

func (m *machine) ReadLink(ctx context.Context, e client.Entry) (link client.Link, _ error) {
	half, _ := e.LinkHalf()
	m.do(func() { link, _ = client.LinkOf(m.entries[half.First], m.entries[half.First+1]) })
	return link, ctx.Err()
}

func (m *machine) Discarded(ctx context.Context, position ledger.Position) (discarded bool, _ error) {
	m.do(func() { discarded = position < m.discarded })
	return discarded, m.travel(ctx)
}
