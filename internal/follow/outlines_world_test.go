package follow

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

const (
	worldAcceptors = 3
	worldBlocks    = 3
	spanEvery      = 100 * time.Millisecond
	relayDelay     = time.Millisecond
)

// A relayWorld is relays on a virtual clock. Their cores take only what is in the one true log.
type relayWorld struct {
	*testing.T
	ctx        context.Context
	running    sync.WaitGroup
	membership *state.Membership
	nodes      []*relayMember
	payload    string

	mu             sync.Mutex
	log            *ledgertest.Log
	certificates   map[ledger.Height]ledger.Certificate
	committedAt    map[ledger.Height]time.Time
	sent           map[[2]*relayMember]int // bytes
	freeAt         map[[2]*relayMember]time.Time
	bytesPerSecond int // of each link
}

// A relayMember's fields are guarded by the world's lock.
type relayMember struct {
	*Relay
	nodeInfo   state.NodeInfo
	membership *state.Membership
	height     ledger.Height
	worstLag   time.Duration
	dead       bool                    // it sends nothing at all
	slowness   int                     // its links take this many times longer, besides the usual
	lag        time.Duration           // it commits no block sooner than this after the acceptors
	frozen     bool                    // it commits nothing more, but goes on answering
	twist      func(*spanReply) []byte // stands for each response that it sends; nil is silence
}

// playRelays runs a story. Its blocks carry their bodies, to stand for large outlines.
func playRelays(t *testing.T, replicas, payloadBytes int, story func(*relayWorld)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		payload := make([]byte, payloadBytes) // that packing cannot shrink
		_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
		w := &relayWorld{
			T: t, ctx: ctx, log: ledgertest.New(1, worldAcceptors, 0), payload: string(payload),
			certificates: map[ledger.Height]ledger.Certificate{}, committedAt: map[ledger.Height]time.Time{}, sent: map[[2]*relayMember]int{},
			freeAt: map[[2]*relayMember]time.Time{}, bytesPerSecond: 100 << 20,
		}
		defer w.running.Wait()
		defer cancel()
		w.membership = withReplicas(w.log, replicas, func(int) string { return "" })
		for _, m := range w.membership.Members {
			w.nodes = append(w.nodes, w.newMember(m.NodeInfo))
		}
		for _, m := range w.nodes {
			w.running.Go(func() { m.Run(ctx) })
		}
		w.pass(time.Second)
		story(w)
	})
}

func (w *relayWorld) newMember(nodeInfo state.NodeInfo) *relayMember {
	m := &relayMember{nodeInfo: nodeInfo, membership: w.membership}
	m.Relay = NewRelay(RelayConfig{
		NodeInfo: nodeInfo, Health: new(Health), Lineage: w.log.Lineage, Logger: slog.New(slog.NewTextHandler(w.Output(), nil)).With("node", nodeInfo.Enrolment.Name),
		Learn: func(ledger.Key, string) {}, Wake: func() {}, Admit: func([]state.NodeInfo) {}, Changed: func() {},
		Differs: func(ledger.Height, ledger.Hash) bool { return false },
		Send:    func(to ledger.Key, frame []byte) { w.send(m, w.member(to), frame) },
		Read:    func(from ledger.Height, maxBytes int) (*ledger.Span, error) { return w.read(m, from, maxBytes) },
		Take:    func(_ context.Context, _ ledger.Key, b *paxos.Blocks) (ledger.Tip, error) { return w.take(m, b) },
	}, w.status(m))
	return m
}

func (w *relayWorld) member(key ledger.Key) *relayMember { return w.nodes[w.membership.Index(key)] }

func (w *relayWorld) status(m *relayMember) *paxos.Status {
	s := &paxos.Status{Seat: ledger.Seat{Node: m.nodeInfo.Enrolment.Key}, Relayed: m.nodeInfo.Replica, Leader: w.log.Seat(0), Membership: m.membership}
	s.Charter = w.log.Charters[0]
	if m.height > 0 {
		s.Committed = w.log.Block(m.height).Header
	}
	return s
}

func (w *relayWorld) send(from, to *relayMember, frame []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if from.dead {
		return
	}
	if from.twist != nil && frame[0] != spanAskFrame {
		if frame = twisted(frame, from.twist); frame == nil {
			return
		}
	}
	w.sent[[2]*relayMember{from, to}] += len(frame)
	// A link sends one frame after another.
	link, start := [2]*relayMember{from, to}, time.Now()
	if start.Before(w.freeAt[link]) {
		start = w.freeAt[link]
	}
	w.freeAt[link] = start.Add(time.Duration(len(frame)*(1+from.slowness)) * time.Second / time.Duration(w.bytesPerSecond))
	time.AfterFunc(time.Until(w.freeAt[link])+relayDelay, func() { _ = to.Receive(from.nodeInfo.Enrolment.Key, frame) })
}

func twisted(frame []byte, twist func(*spanReply) []byte) []byte {
	m, _ := decodeSpanFrame(slices.Clone(frame))
	return twist(m.(*spanReply))
}

func (w *relayWorld) read(m *relayMember, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if from > m.height {
		return nil, errors.New("missing")
	}
	through := min(m.height, from+1+ledger.Height(maxBytes/len(w.payload)))
	span := &ledger.Span{Certificate: w.certificates[through]}
	for _, b := range w.log.Blocks[from-1 : through] {
		span.Blocks = append(span.Blocks, b.Block)
	}
	return span, nil
}

func (w *relayWorld) take(m *relayMember, span *paxos.Blocks) (ledger.Tip, error) {
	var due time.Time
	w.locked(func() { due = w.committedAt[span.Certificate.Tip.Height].Add(m.lag) })
	select {
	case <-time.After(time.Until(due)):
	case <-w.ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var err error
	for i, b := range span.Committed {
		if b.Height != m.height+ledger.Height(i)+1 || int(b.Height) > len(w.log.Blocks) || b.Proposal != w.log.Block(b.Height).Proposal {
			err = fmt.Errorf("block %d is not the log's next", b.Height)
		}
	}
	if err == nil && !slices.Equal(span.Certificate.Votes, w.certificates[span.Certificate.Tip.Height].Votes) {
		err = errors.New("the certificate is forged")
	}
	if err == nil {
		w.advance(m, span.Certificate.Tip.Height)
	}
	committed := w.status(m).Committed
	return committed.Tip(), err
}

func (w *relayWorld) advance(m *relayMember, to ledger.Height) {
	if at, ok := w.committedAt[m.height+1]; ok && !m.frozen {
		m.worstLag = max(m.worstLag, time.Since(at))
	}
	if !m.frozen {
		m.height = to
	}
	m.Publish(w.status(m))
}

// pass lets time go by, while the acceptors commit a few blocks at a time.
func (w *relayWorld) pass(d time.Duration) {
	for ; d > 0; d -= spanEvery {
		w.mu.Lock()
		for range worldBlocks {
			height := w.log.Append(w.payload).Height
			w.certificates[height], w.committedAt[height] = w.log.Certificate(height), time.Now()
		}
		for _, m := range w.nodes[:worldAcceptors] {
			w.advance(m, w.log.Head().Height)
		}
		w.mu.Unlock()
		time.Sleep(spanEvery)
	}
}

func (w *relayWorld) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// wantAll requires that every sound replica has the whole log, and never waited longer for a block.
func (w *relayWorld) wantAll(within time.Duration) {
	w.Helper()
	time.Sleep(within)
	w.locked(func() {
		for _, m := range w.nodes[worldAcceptors:] {
			if m.twist == nil && !m.frozen && !m.dead && m.lag == 0 && (m.height != w.log.Head().Height || m.worstLag > within) {
				w.Errorf("%s has %d blocks of %d, and waited %v for one", m.nodeInfo.Enrolment.Name, m.height, w.log.Head().Height, m.worstLag)
			}
		}
	})
}

// wantHeard requires that every acceptor knows just which replicas live.
func (w *relayWorld) wantHeard() {
	w.Helper()
	for _, acceptor := range w.nodes[:worldAcceptors] {
		heard := acceptor.Heard()
		for i, m := range w.nodes {
			if m.nodeInfo.Replica && heard(i) == m.dead {
				w.Errorf("%s is wrong about %s", acceptor.nodeInfo.Enrolment.Name, m.nodeInfo.Enrolment.Name)
			}
		}
	}
}
