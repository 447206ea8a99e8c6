// Package peer carries frames between nodes, which it knows by their keys.
//
// It promises little, because the protocol needs little. A frame may be lost,
// but is never altered or repeated, and those that one node sends to another on
// one lane arrive in order.
//
// Each direction of each lane is a TLS 1.3 connection of its own, dialled by the
// sender. Both ends must be enrolled as nodes. A frame is a four-byte big-endian
// length and that many bytes. The first frame each way is a hello:
//
//	version (1) | log id (32) | lane (1) | length (1) | advertised address
//
// After the hellos only the dialler writes.
package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/cluster/handshake"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// A Lane is a kind of traffic that never queues behind another kind.
type Lane uint8

// The numbers are part of the format.
const (
	Control   Lane = 0  // small messages of the protocol
	Blocks    Lane = 1  // proposals, and offers of packs for them
	Copies    Lane = 2  // packs, from their homes to their holders
	History   Lane = 3  // backfill and reads of old blocks
	Gossip    Lane = 4  // heads to compare, and evidence of forks
	Relay     Lane = 5  // committed outlines, on their way to replicas
	Bodies    Lane = 6  // of packs that were committed a moment ago, or that a vote waits for
	Fetched   Lane = 7  // outlines and snapshots that a node has asked for
	Asks      Lane = 8  // for bodies
	OldBodies Lane = 9  // of history
	Custody   Lane = 10 // signatures for what is in the archive

	laneCount = 11
)

func (l Lane) String() string {
	return [laneCount]string{"control", "blocks", "copies", "history", "gossip", "relay", "bodies", "fetched", "asks", "old bodies", "custody"}[l]
}

// MaxFrameBytes bounds one frame on the lane.
func (l Lane) MaxFrameBytes() int {
	if l == Control || l == Custody {
		return 4 << 20
	}
	return 128 << 20
}

// maxQueueBytes bounds what waits for one peer, except that an empty queue takes any frame.
func (l Lane) maxQueueBytes() int {
	if l == Control || l == Custody {
		return 8 << 20
	}
	return 64 << 20
}

// live reports whether appends wait on the lane. Live lanes are dialled together,
// so that no handshake falls in the middle of a change of leader.
func (l Lane) live() bool { return l < History }

// idleAfter is how long a connection outlasts its use. A replica may try many
// nodes before it settles on a few.
func (l Lane) idleAfter() time.Duration {
	if l.live() {
		return 5 * time.Minute
	}
	return 10 * time.Second
}

const (
	warnEvery  = 30 * time.Second // between log lines about one peer, or about strangers
	closeGrace = 500 * time.Millisecond
)

// Config is what a network needs.
type Config struct {
	Listen      string
	Advertise   string // what peers should dial; empty means the address bound
	Credentials *enrol.Credentials
	Log         ledger.Hash
	Logger      *slog.Logger

	// Dial connects to a peer's address. Nil means [Dial].
	Dial func(ctx context.Context, address string) (net.Conn, error)

	// Barred, unless it is nil, is asked about each frame. A node that it reports
	// is sent nothing, and is hung up on.
	// The hospital is that of the node's certificate, or empty if the frame is one to send.
	Barred func(node ledger.Key, hospital string) bool

	// Ended, unless it is nil, is told when a node's address has worked and now refuses
	// connections, as it does once the node's process has ended. It must not block.
	Ended func(ledger.Key)

	// Wanted, unless it is nil, is asked about each frame before any room is made for it. A frame
	// that is not wanted is skipped. Like Receive, Wanted may block.
	Wanted func(from ledger.Key, lane Lane, bytes int) bool

	// Receive is given each frame, to keep. Calls for one peer and lane never
	// overlap. It may block, which holds the sender back, but Close waits for it
	// to return. An error closes the connection.
	Receive func(from ledger.Key, lane Lane, frame []byte) error
}

// A Network is one node's connections to the others. It is safe for concurrent use.
type Network struct {
	config               Config
	serverTLS, clientTLS *tls.Config
	listener             net.Listener
	handshakes           *handshake.Pending
	strangers            rate.Sometimes
	sent                 atomic.Uint64

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	remotes map[ledger.Key]*remote
	unmet   map[ledger.Key]string // addresses of nodes that have no remote yet; a replica meets few of the members
}

// Listen binds the node's address and begins to receive.
func Listen(config Config) (*Network, error) {
	listener, err := listen(config.Listen)
	if err != nil {
		return nil, fmt.Errorf("listening for peers: %w", err)
	}
	config.Advertise = cmp.Or(config.Advertise, listener.Addr().String())
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.Dial == nil {
		config.Dial = Dial
	}
	if config.Barred == nil {
		config.Barred = func(ledger.Key, string) bool { return false }
	}
	if config.Wanted == nil {
		config.Wanted = func(ledger.Key, Lane, int) bool { return true }
	}
	n := &Network{
		config:     config,
		listener:   listener,
		handshakes: handshake.New(maxHandshakes, func(c net.Conn) { _ = c.Close() }),
		strangers:  rate.Sometimes{Interval: warnEvery},
		remotes:    map[ledger.Key]*remote{},
		unmet:      map[ledger.Key]string{},
	}
	n.serverTLS, n.clientTLS = newTLS(config.Credentials)
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.spawn(n.accept)
	return n, nil
}

// Address returns what peers are told to dial.
func (n *Network) Address() string { return n.config.Advertise }

// Send writes or queues a frame, which must not be changed afterwards. It never blocks: it
// drops the frame if too much is waiting, or if the peer cannot soon be reached.
func (n *Network) Send(to ledger.Key, lane Lane, frame []byte) {
	if n.config.Barred(to, "") {
		return
	}
	r := n.remote(to)
	if len(frame) > lane.MaxFrameBytes() {
		r.warn("dropped a frame that is too large for its lane", "lane", lane, "bytes", len(frame))
		return
	}
	r.send(lane, frame)
}

// SentBytes returns the size of all the frames that have been written.
func (n *Network) SentBytes() uint64 { return n.sent.Load() }

// Learn says where a node may be found. The address that the node itself gave
// when it last dialled is tried as well, so an outdated one does no harm.
func (n *Network) Learn(key ledger.Key, address string) {
	n.mu.Lock()
	r := n.remotes[key]
	if r == nil {
		n.unmet[key] = address
	}
	n.mu.Unlock()
	if r != nil {
		r.setAddress(told, address)
	}
}

// Greet finds out which node is at an address. Each side learns the other's address.
func (n *Network) Greet(ctx context.Context, address string) (ledger.Key, error) {
	c, err := n.dial(ctx, address, greeting)
	if err != nil {
		return ledger.Key{}, err
	}
	c.close()
	n.remote(c.peer.Key).setAddress(heard, address)
	return c.peer.Key, nil
}

// Close gives open connections a moment to write what is queued, which may be a
// leader's last word, and returns once Receive is no longer running.
func (n *Network) Close() error {
	for deadline := time.Now().Add(closeGrace); n.writing() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	n.mu.Lock()
	n.cancel()
	n.mu.Unlock()
	err := n.listener.Close()
	n.running.Wait()
	return err
}

func (n *Network) writing() bool {
	n.mu.Lock()
	remotes := slices.Collect(maps.Values(n.remotes))
	n.mu.Unlock()
	return slices.ContainsFunc(remotes, (*remote).writing)
}

func (n *Network) remote(key ledger.Key) *remote {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.remotes[key]
	if r == nil {
		r = newRemote(n, key)
		n.remotes[key], r.addresses[told] = r, n.unmet[key]
		delete(n.unmet, key)
	}
	return r
}

// spawn starts a goroutine that Close waits for, unless Close has begun.
func (n *Network) spawn(f func()) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.running.Go(f)
	return true
}
