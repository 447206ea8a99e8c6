// Package maker gets one hospital's entries into the log. It is the same code in a
// hospital's node, which packs for all its callers, and in a client that signs for itself.
//
// A maker signs entries in packs, and sends each pack to one acceptor, the pack's home. It
// believes a home only where the home proves that a committed block lists the pack. Whatever else a
// home says can cost time and no more: sequence numbers make it safe to sign any entry again.
//
// An unanswered entry is in exactly one of three places:
//
//   - its writer's queue, until it is signed, or signed again (writer.go);
//   - a pack on its way, until a block lists the pack or the pack is void (flight.go, home.go);
//   - a trace, if the block skipped it because its sequence number was used before (trace.go).
//
// Lateness makes no more bytes. A window bounds the packs on their way (congestion.go), the rest
// waits here, and a pack is sent again only when the log is shown to go on without it (silence.go).
package maker

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/frontend/room"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// tickInterval is how often a maker with work looks for silence, and for changes of the homes.
	tickInterval     = 10 * time.Millisecond
	idleTickInterval = 250 * time.Millisecond
	// lingerFor is how long a maker with no streams and no work stays connected.
	lingerFor = 30 * time.Second
)

// Config is what a maker needs of its node or its client.
type Config struct {
	Log    ledger.Hash
	Signer ledger.Enrolment
	Key    ed25519.PrivateKey

	// These may be nil.
	Advance  pack.Advance
	Made     func(*ledger.Pack) // is shown each pack, and must not block
	Meter    *Meter
	Recovery func(era uint64) *ledger.Recovery // so that a gap can name the era that may have caused it

	// Homes lists the nodes to connect to: the acceptors, with leavers and newcomers.
	Homes func() []Contact
	// Dial does not block. The connection must end with ctx, even if the home has stopped reading.
	Dial func(ctx context.Context, home Contact) Conn
}

// A Contact says where a home is.
type Contact struct {
	Address string
	Local   bool // it is the maker's own node
}

// A Conn is the way to one home.
type Conn interface {
	Open(context.Context) (PackStream, error)
	Trace(context.Context, *api.TraceRequest) (*api.TraceResponse, error)
	// Check verifies a commit, and fetches from the home any charters that it needs.
	Check(context.Context, *ledger.Commit) error
}

// A PackStream is the maker's end of the call of that name. It ends with the context that opened it.
type PackStream interface {
	Send(*api.PackStreamRequest) error
	Receive() (*api.PackStreamResponse, error)
}

// A Maker signs and sends the entries of any number of streams. It is safe for concurrent use.
type Maker struct {
	config  Config
	run     uint64
	room    *room.Room
	meter   *Meter
	work    chan struct{} // there may be a pack to make
	wanted  chan struct{} // a stream was opened, or an idle maker has entries
	stopped chan struct{} // closed when Run is about to return
	tasks   sync.WaitGroup

	mu       sync.Mutex
	now      time.Time // when the lock was taken
	streams  int       // that are open
	stirred  bool      // entries have come since the last tick
	ticking  bool      // often
	answered []*Stream // have answers to hand over when the lock is released

	writers map[writerID]*writer
	due     []*writer // have entries to sign, and take turns
	held    []*writer // wait for a missing entry

	head      *ledger.Header // the highest block that is known to be committed; nil until a home has answered
	number    uint64         // of the latest pack
	flights   []*flight      // by number
	nextPack  time.Time      // by the pace
	usualWait time.Duration  // for a pack to be listed
	voids     int            // since a pack was last listed
	window    congestionWindow

	homes     []*home
	connected chan struct{} // closed once one of them has answered
	silence   silence
	trouble   error // why a home last failed, unless a pack has been listed since

	untraced     []*entry
	tracers      int
	traceTimeout time.Duration
}

// New returns a maker, which does nothing until it runs and has a stream.
func New(config Config) *Maker {
	var run [8]byte
	rand.Read(run[:])
	return &Maker{
		config: config, run: binary.BigEndian.Uint64(run[:]), room: room.New(maxHeldBytes), meter: cmp.Or(config.Meter, new(Meter)),
		work: make(chan struct{}, 1), wanted: make(chan struct{}, 1), stopped: make(chan struct{}), connected: make(chan struct{}),
		writers: map[writerID]*writer{}, window: congestionWindow{bytes: firstWindowBytes}, silence: silence{timeout: minTimeout},
	}
}

// Run does the maker's work until ctx ends.
func (m *Maker) Run(ctx context.Context) {
	defer m.tasks.Wait()
	defer close(m.stopped)
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.wanted:
			m.serve(ctx)
		}
	}
}

// serve keeps the homes connected until the maker has been idle for a while.
func (m *Maker) serve(ctx context.Context) {
	ctx, end := context.WithCancel(ctx)
	var packing sync.WaitGroup
	defer packing.Wait()
	defer end()
	packing.Go(func() { m.makePacks(ctx) })
	var listedAt time.Time
	for usedAt := time.Now(); time.Since(usedAt) < lingerFor; {
		if time.Since(listedAt) > relistEvery {
			listedAt = time.Now()
			m.setHomes(ctx, m.config.Homes())
		}
		used, busy := m.tick()
		if used {
			usedAt = time.Now()
		}
		next, woken := time.After(tickInterval), (<-chan struct{})(nil)
		if !busy {
			next, woken = time.After(idleTickInterval), m.wanted
		}
		select {
		case <-ctx.Done():
			return
		case <-next:
		case <-woken:
		}
	}
	m.setHomes(ctx, nil)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.connected = make(chan struct{})
}

// tick reports whether the maker is in use, and whether it has had entries since the last tick.
func (m *Maker) tick() (used, busy bool) {
	m.lock()
	defer m.unlock()
	m.window.review(m.now)
	m.reviewHeld()
	m.watchSilence()
	m.pingHomes()
	m.ticking, m.stirred = m.stirred || len(m.writers)+len(m.untraced)+m.tracers > 0, false
	return m.ticking || m.streams > 0, m.ticking
}

func (m *Maker) lock() {
	m.mu.Lock()
	m.now = time.Now()
}

// unlock first starts whatever the changes made under the lock have made possible.
func (m *Maker) unlock() {
	m.dispatch()
	m.handOver()
	if m.mayPack() {
		poke(m.work)
	}
	m.mu.Unlock()
}

// Connected is closed once a home has answered, since the maker was last idle.
func (m *Maker) Connected() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.connected
}

// Trouble returns why a home last failed, or nil if a pack has been listed since.
func (m *Maker) Trouble() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.trouble
}

func poke(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// sleep reports whether ctx outlasted the time.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// OpenStream opens a pack stream at another process.
func OpenStream(ctx context.Context, home api.LogClient) (PackStream, error) {
	call, err := home.PackStream(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _, _ = call.CloseRequest(), call.CloseResponse() })
	return call, nil
}
