package follow

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// The world's log and links are those of the peak, and its packs say that they are. But to save time each
// body has only one byte in every scale, and the links count a body's bytes that many times.
const (
	scale       = 4096
	peak        = 130e6 // bytes a second
	worldLink   = 180e6
	packers     = 8
	commitEvery = 20 * time.Millisecond
	linkDelay   = 2 * time.Millisecond
	chunkBytes  = 192 << 10 // a connection has this much at a time on its link
)

// A world is body fetchers on a virtual clock, with outlines that reach every node at once.
type world struct {
	*testing.T
	ctx     context.Context
	running sync.WaitGroup
	log     *ledgertest.Log

	acceptors, replicas, nodes []*member
	makes                      []*member // replicas that make the packs, if any do
	byKey                      map[ledger.Key]*member
	view                       atomic.Pointer[FetchView]
	rate                       float64
	bloat                      time.Duration
	unnamed                    bool

	mu          sync.Mutex
	blocks      []*ledger.Block // outlines
	bodies      map[ledger.Hash][]byte
	committedAt []time.Time
	logBytes    float64
	connections map[connection]*pipe
}

// A member's fields are guarded by the world's lock.
type member struct {
	*BodyFetcher
	w    *world
	name string
	key  ledger.Key

	bodies map[ledger.Hash][]byte
	whole  disk.Ranges

	historyPuts, historyReads atomic.Int64

	in, out        link
	sent, received float64 // bytes of bodies
	worstLag       time.Duration
	dead           bool      // it sends and hears nothing
	frozenTil      time.Time // its frames wait until then
	twist          func(*bodyReply)
}

type link struct {
	bytesPerSecond float64
	freeAt         time.Time
	worstQueue     time.Duration
	meter          *budget.Direction // a node counts all the bytes on its sockets
}

// carry returns how long until the bytes have passed.
func (l *link) carry(bytes int) time.Duration {
	l.meter.Count(bytes)
	queue := max(0, time.Until(l.freeAt))
	l.freeAt, l.worstQueue = time.Now().Add(queue+time.Duration(float64(bytes)/l.bytesPerSecond*1e9)), max(l.worstQueue, queue)
	return time.Until(l.freeAt)
}

type connection struct {
	from, to *member
	lane     peer.Lane
}

type pipe struct{ queued, arrived chan []byte }

type setting struct {
	replicas int
	archived bool
	bloat    time.Duration // a busy connection keeps this much queued on its link, as TCP may
	link     int64         // bytes a second; 0 stands for worldLink
	unnamed  bool          // blocks name no holders, as a lying leader's need not
}

// playEachWay plays a story with blocks that name their packs' holders, and with blocks that do not.
func playEachWay(t *testing.T, s setting, story func(*world)) {
	t.Parallel()
	unnamed := s
	unnamed.unnamed = true
	t.Run("named", func(t *testing.T) { play(t, s, story) })
	t.Run("unnamed", func(t *testing.T) { play(t, unnamed, story) })
}

func play(t *testing.T, s setting, story func(*world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := &world{
			T: t, ctx: ctx, log: ledgertest.New(1, 7, 0), rate: peak, bloat: s.bloat, unnamed: s.unnamed,
			byKey: map[ledger.Key]*member{}, bodies: map[ledger.Hash][]byte{}, connections: map[connection]*pipe{},
		}
		defer w.running.Wait()
		defer cancel()
		membership := withReplicas(w.log, s.replicas, func(int) string { return "" })
		w.view.Store(&FetchView{Membership: membership, Charter: w.log.Charter(), Leader: membership.Members[0].Key()})
		for i := range membership.Members {
			m := &member{w: w, name: membership.Members[i].Name(), key: membership.Members[i].Key(), bodies: map[ledger.Hash][]byte{}}
			rate := cmp.Or(s.link, worldLink)
			m.in.bytesPerSecond, m.out.bytesPerSecond = float64(rate), float64(rate)
			meter := budget.NewLink(rate, rate)
			m.in.meter = &meter.In
			m.out.meter = &meter.Out
			m.BodyFetcher = NewBodyFetcher(FetchConfig{
				Link: meter, Health: new(Health), Self: m.key, Archived: s.archived, Lineage: w.log.Lineage, Packs: m, Outline: w.outline, Send: m.send, Held: w.held,
				View: func() FetchView { return *w.view.Load() }, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", m.name),
			})
			m.size = func(body []byte) int { return scale * len(body) }
			w.nodes, w.byKey[m.key] = append(w.nodes, m), m
		}
		w.acceptors, w.replicas = w.nodes[:7], w.nodes[7:]
		for _, m := range w.nodes {
			w.running.Go(func() { m.Run(ctx) })
		}
		story(w)
	})
}

func withReplicas(log *ledgertest.Log, replicas int, site func(int) string) *state.Membership {
	membership := *log.State.Membership
	for i := range replicas {
		name := fmt.Sprint("r", i)
		nodeInfo := state.NodeInfo{Enrolment: ledger.Enrolment{Name: name, Hospital: name, Key: ledger.Key(ledger.LeafHash([]byte(name)))}, Site: site(i), Replica: true}
		membership.Members = append(slices.Clip(membership.Members), state.Member{NodeInfo: nodeInfo})
	}
	return &membership
}

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) outline(h ledger.Height) (b *ledger.Block, _ error) {
	w.locked(func() { b = w.blocks[h-1] })
	return b, nil
}

func (w *world) held() disk.Ranges { return disk.Ranges{{Low: 1, High: w.view.Load().Committed}} }

// pass lets time go by while the log grows.
func (w *world) pass(d time.Duration) {
	for ; d > 0; d -= commitEvery {
		w.commit()
		time.Sleep(commitEvery)
	}
}

// commit adds a block with a pack of each packer. Each pack is on four living acceptors, and on the leader only if it must be.
func (w *world) commit() {
	w.mu.Lock()
	b := &ledger.Block{}
	b.Height, b.Time, b.Count = ledger.Height(len(w.blocks)+1), uint64(time.Now().UnixMilli()), uint64(w.rate*commitEvery.Seconds()/1024)
	holders := slices.DeleteFunc(slices.Clone(w.acceptors), func(m *member) bool { return m.dead })
	if len(holders) > 4 {
		holders = holders[1:]
	}
	var controls state.Controls
	seats := w.log.Charter().Acceptors.Nodes()
	for packer := range packers {
		body := binary.BigEndian.AppendUint32(nil, uint32(int(b.Height)*packers+packer))
		body = append(body, make([]byte, max(0, int(w.rate*commitEvery.Seconds()/packers/scale)-len(body)))...)
		h := ledger.PackHeader{Run: uint64(packer) * 1001, Number: uint64(b.Height), Last: b.Height + 100, Bytes: uint64(scale * len(body)), BodyHash: sha256.Sum256(body)}
		if h.Signer.Key[0] = byte(packer); w.makes != nil {
			h.Signer.Key = w.makes[packer].key
		}
		id := h.ID()
		b.Packs, w.bodies[id] = append(b.Packs, ledger.Listing{Pack: ledger.Pack{PackHeader: h}}), body
		w.logBytes += float64(h.Bytes)
		if w.makes != nil {
			w.makes[packer].bodies[id] = body
		}
		var set state.Holders
		for i := range 4 {
			holder := holders[(packer+i)%len(holders)]
			holder.bodies[id] = body
			set |= 1 << slices.Index(seats, holder.key)
		}
		controls.Holders = append(controls.Holders, set)
	}
	b.Round = w.log.Charter().Round
	b.Charter = w.log.Head().Charter
	if !w.unnamed {
		b.Records = ledger.Marshal(&controls)
	}
	w.blocks, w.committedAt = append(w.blocks, b), append(w.committedAt, time.Now())
	w.mu.Unlock()
	w.see(func(v *FetchView) { v.Committed = b.Height })
	for _, m := range w.nodes {
		m.Commit(b)
	}
}

func (w *world) see(change func(*FetchView)) {
	view := *w.view.Load()
	change(&view)
	w.view.Store(&view)
}

// changeRound opens a round of the same acceptors.
func (w *world) changeRound() {
	w.log.Open(w.log.ByYield(w.log.Charter().Round.Leader, w.log.Charter().Acceptors))
	w.see(func(v *FetchView) { v.Charter = w.log.Charter() })
}

// passArchived is pass with an archive that stays two seconds behind.
func (w *world) passArchived(d time.Duration) {
	for ; d > 0; d -= commitEvery {
		w.pass(commitEvery)
		w.see(func(v *FetchView) {
			v.Membership = new(*v.Membership)
			v.Membership.KeepFrom = max(v.Committed, 101) - 100
		})
	}
}

func (m *member) send(to ledger.Key, topic peer.Topic, parts ...[]byte) {
	w, frame := m.w, slices.Concat(parts...)
	w.mu.Lock()
	defer w.mu.Unlock()
	c := connection{m, w.byKey[to], topic.Lane()}
	if m.dead || c.to.dead || w.ctx.Err() != nil {
		return
	}
	if r, ok := must(decodeBodyFrame(slices.Clone(frame))).(*bodyReply); ok && m.twist != nil {
		m.twist(r)
		frame = encodeBodyFrame(r)
	}
	if w.connections[c] == nil {
		p := &pipe{make(chan []byte, 256), make(chan []byte, 256)}
		w.connections[c] = p
		go w.transmit(c, p)
		go w.deliver(c, p)
	}
	select {
	case w.connections[c].queued <- frame:
	default:
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// transmit takes each frame through the sender's link and the receiver's, a chunk at a time, so that connections share them as TCP's do.
func (w *world) transmit(c connection, p *pipe) {
	for {
		var frame []byte
		select {
		case frame = <-p.queued:
		case <-w.ctx.Done():
			return
		}
		bodies := 0
		if r, ok := must(decodeBodyFrame(frame)).(*bodyReply); ok {
			for _, a := range r.Answers {
				bodies += scale * len(a.Body)
			}
		}
		var wait time.Duration
		for left := bodies + len(frame); left > 0; left -= chunkBytes {
			w.locked(func() {
				n := min(left, chunkBytes)
				wait = max(c.from.out.carry(n), c.to.in.carry(n), time.Until(c.from.frozenTil), time.Until(c.to.frozenTil))
			})
			if !await.Sleep(w.ctx, wait-w.bloat) {
				return
			}
		}
		w.locked(func() { c.from.sent, c.to.received = c.from.sent+float64(bodies), c.to.received+float64(bodies) })
		select {
		case p.arrived <- binary.BigEndian.AppendUint64(frame[:len(frame):len(frame)], uint64(time.Now().Add(min(wait, w.bloat)+linkDelay).UnixNano())):
		case <-w.ctx.Done():
		}
	}
}

func (w *world) deliver(c connection, p *pipe) {
	for {
		select {
		case frame := <-p.arrived:
			end := len(frame) - 8
			if await.Sleep(w.ctx, time.Until(time.Unix(0, int64(binary.BigEndian.Uint64(frame[end:]))))) {
				_ = c.to.Receive(c.from.key, frame[:end])
			}
		case <-w.ctx.Done():
			return
		}
	}
}

func (m *member) Put(p *ledger.Pack, synced func()) {
	id := p.ID()
	m.w.mu.Lock()
	defer m.w.mu.Unlock()
	if sha256.Sum256(p.Body) != p.BodyHash {
		m.w.Errorf("%s keeps a false body", m.name)
	}
	m.bodies[id] = p.Body
	if synced != nil {
		go synced()
	}
	if h := ledger.Height(p.Number); m.w.bodies[id] != nil {
		m.worstLag = max(m.worstLag, time.Since(m.w.committedAt[h-1]))
	}
}

func (m *member) Holds(k packstore.Key) (holds bool) {
	m.w.locked(func() { holds = m.bodies[k.ID] != nil })
	return holds
}

func (m *member) Read(keys []packstore.Key, maxBytes int) (bodies [][]byte, _ error) {
	m.w.locked(func() {
		for i := 0; i < len(keys) && (i == 0 || maxBytes > 0); i++ {
			bodies = append(bodies, m.bodies[keys[i].ID])
			maxBytes -= scale * len(bodies[i])
		}
	})
	return bodies, nil
}

func (m *member) MarkWhole(b *ledger.Block) bool {
	if slices.ContainsFunc(b.Packs, func(l ledger.Listing) bool { return !m.Holds(packstore.KeyOf(&l.PackHeader)) }) {
		return false
	}
	m.w.locked(func() { m.whole = m.whole.With(disk.Range{Low: b.Height, High: b.Height}) })
	return true
}

func (m *member) Backlog() int { return 0 }

// Whole is the pack store's. It hides the body fetcher's.
func (m *member) Whole() (whole disk.Ranges) {
	m.w.locked(func() { whole = m.whole })
	return whole
}

// reset begins a new period of measurement.
func (w *world) reset() {
	w.locked(func() {
		w.logBytes = 0
		for _, m := range w.nodes {
			m.sent, m.received, m.worstLag, m.in.worstQueue, m.out.worstQueue = 0, 0, 0, 0, 0
		}
	})
}

// wantAll requires that each of the nodes that lives has the whole log, and never waited longer for a body.
func (w *world) wantAll(nodes []*member, within time.Duration) {
	w.Helper()
	time.Sleep(within + watchEvery)
	var worst time.Duration
	for _, m := range nodes {
		from, through := m.BodyFetcher.Whole()
		w.locked(func() {
			view := w.view.Load()
			if worst = max(worst, m.worstLag); !m.dead && (from > view.Membership.KeepFrom || through != view.Committed || m.worstLag > within) {
				w.Errorf("%s has blocks %d to %d of %d, and waited %v for a body", m.name, from, through, view.Committed, m.worstLag)
			}
		})
	}
	w.Logf("the longest wait for a body was %v", worst)
}

// times returns how many times the log the nodes have sent together, and the most that one has sent and received.
func (w *world) times(nodes []*member) (all, mostSent, mostReceived float64) {
	w.locked(func() {
		for _, m := range nodes {
			all, mostSent, mostReceived = all+m.sent/w.logBytes, max(mostSent, m.sent/w.logBytes), max(mostReceived, m.received/w.logBytes)
		}
	})
	w.Logf("%s and the rest sent the log %.2f times; one at most %.2f times, and received it %.2f times", nodes[0].name, all, mostSent, mostReceived)
	return all, mostSent, mostReceived
}
