package scope

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

var (
	hospitals = []string{"east", "north", "south", "west"}
	anyKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

// A world is a committed log whose times a test chooses, and the nodes that follow it.
type world struct {
	t   testing.TB
	rng *rand.Rand

	recoveries    []*ledger.Recovery // changed only while all nodes are stopped
	discards      bool               // the acceptors are set to
	keepsOutlines bool               // only the entries of discarded blocks are gone
	forgot        bool               // a recovery has gone past lost outlines, so the state knows no origin
	writesOff     bool               // discarded blocks lose their headers too

	mu         sync.Mutex
	blocks     []*ledger.Block // whole; block 0 stands for genesis
	moved      chan struct{}
	goneBelow  ledger.Height
	lost       disk.Range // written off
	away       disk.Range // in a store that does not answer
	membership *state.Membership
	nodes      map[ledger.Key]*node
}

func newWorld(t testing.TB, seed uint64) *world {
	genesis := new(ledger.Block)
	genesis.Time = uint64(time.Now().UnixMilli())
	return &world{
		t: t, rng: rand.New(rand.NewPCG(seed, 0)), blocks: []*ledger.Block{genesis}, moved: make(chan struct{}),
		membership: &state.Membership{Protocol: ledger.Protocol9}, nodes: map[ledger.Key]*node{},
	}
}

func enrolmentOf(name, hospital string) ledger.Enrolment {
	return ledger.Enrolment{Name: name, Hospital: hospital, Role: ledger.RoleNode, Key: ledger.KeyOf(keyOf(name))}
}

var keysByName sync.Map

func keyOf(name string) ed25519.PrivateKey {
	key, known := keysByName.Load(name)
	if !known {
		seed := sha256.Sum256([]byte(name))
		key, _ = keysByName.LoadOrStore(name, ed25519.NewKeyFromSeed(seed[:]))
	}
	return key.(ed25519.PrivateKey)
}

// listing returns a pack that the node named after the hospital has signed.
func (w *world) listing(hospital string, keys ...string) ledger.Listing {
	var entries [][]byte
	for _, key := range keys {
		writer := fmt.Sprint(w.rng.Uint32())
		entries = append(entries, ledger.Marshal(&ledger.Entry{Origin: hospital, System: "s", Writer: writer, Sequence: 1, Key: key, Payload: []byte(writer)}))
	}
	p, _, err := pack.Make(ledger.Hash{}, anyKey, ledger.PackHeader{Signer: enrolmentOf(hospital, hospital)}, entries, nil)
	w.must(err)
	return ledger.Listing{Pack: *p}
}

// commit adds a block, some time after the last.
func (w *world) commit(after time.Duration, packs ...ledger.Listing) *ledger.Block {
	w.mu.Lock()
	defer w.mu.Unlock()
	parent := w.blocks[len(w.blocks)-1]
	root := ledger.NewPackTree(packs).Root()
	b := &ledger.Block{Packs: packs}
	b.Header = ledger.Header{
		Height: parent.Height + 1, Parent: parent.Hash(), First: parent.End(), Count: root.Count, Root: root.Hash,
		Time: parent.Time + uint64(after.Milliseconds()),
	}
	b.Round.Generation = w.membership.Generation
	w.blocks = append(w.blocks, b)
	close(w.moved)
	w.moved = make(chan struct{})
	return b
}

// grow adds random blocks, from a moment to a day apart, while the nodes run.
func (w *world) grow(blocks int) {
	gaps := []time.Duration{0, time.Millisecond, time.Second, time.Hour, 6 * time.Hour, 12 * time.Hour, 24 * time.Hour}
	for range blocks {
		var packs []ledger.Listing
		for range w.rng.IntN(4) {
			keys := make([]string, 1+w.rng.IntN(24))
			for i := range keys[w.rng.IntN(2):] {
				keys[i] = fmt.Sprint("patient-", w.rng.IntN(1+w.rng.IntN(300)))
			}
			l := w.listing(hospitals[w.rng.IntN(len(hospitals))], keys...)
			if w.rng.IntN(3) == 0 {
				l.Skips = ledger.Skips{{Index: w.rng.Uint64N(l.Count), Count: 1, Reason: ledger.Conflict}}
			}
			packs = append(packs, l)
		}
		w.commit(gaps[w.rng.IntN(len(gaps))], packs...)
		time.Sleep(time.Duration(w.rng.Int64N(int64(time.Second))))
	}
}

func (w *world) changeMembership(edit func(*state.Membership)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	protocol, switchedAt := w.membership.Protocol, w.membership.SwitchedAt
	w.membership = &state.Membership{Members: slices.Clone(w.membership.Members), Scopes: w.membership.Scopes, Generation: w.membership.Generation, KeepFrom: w.membership.KeepFrom, Custody: w.membership.Custody}
	w.membership.Protocol, w.membership.SwitchedAt = protocol, switchedAt
	edit(w.membership)
}

func (w *world) setDays(days uint64) {
	w.changeMembership(func(m *state.Membership) {
		m.Scopes.Periods = append(slices.Clone(m.Scopes.Periods), state.ScopePeriod{After: ledger.Height(len(w.blocks) - 1), Days: days})
	})
}

// discard drops all but the last block.
func (w *world) discard() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.goneBelow = ledger.Height(len(w.blocks) - 1)
}

func (w *world) all() []*ledger.Block {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.blocks
}

func (w *world) Outlines(_ context.Context, from ledger.Height, _ int) (*ledger.Span, error) {
	return w.read(from, w.keepsOutlines)
}

func (w *world) read(from ledger.Height, evenDiscarded bool) (*ledger.Span, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if from < w.goneBelow && !evenDiscarded {
		return nil, &history.GoneError{First: w.blocks[w.goneBelow].First, Blocks: disk.Range{Low: 1, High: w.goneBelow - 1}}
	}
	if w.lost.Has(from) && from > 0 {
		return nil, &history.GoneError{First: w.blocks[w.lost.High+1].First, Blocks: w.lost}
	} else if w.away.Has(from) && from > 0 {
		return nil, errDown
	}
	span := new(ledger.Span)
	for _, b := range w.blocks[from:min(int(from)+8, len(w.blocks))] {
		if b.Height > from && w.lost.Has(b.Height) {
			break
		}
		span.Blocks = append(span.Blocks, b.Outline())
	}
	return span, nil
}

func (w *world) GapAt(_ context.Context, height ledger.Height) error {
	_, err := w.read(height, false)
	return err
}

func (w *world) Header(ctx context.Context, height ledger.Height) (*ledger.Header, error) {
	if w.writesOff {
		if err := w.GapAt(ctx, height); err != nil {
			return nil, err
		}
	}
	return &w.all()[height].Header, nil
}

func (w *world) head() (*ledger.Header, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return &w.blocks[len(w.blocks)-1].Header, w.moved
}

func (w *world) currentMembership() *state.Membership {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.membership
}

func (w *world) origins(context.Context) (_ ledger.Tip, names []string, _ error) {
	blocks := w.all()
	if w.forgot {
		return blocks[len(blocks)-1].Tip(), []string{state.AnyHospital}, nil
	}
	for _, b := range blocks {
		for i := range b.Packs {
			names = append(names, b.Packs[i].Signer.Hospital)
		}
	}
	slices.Sort(names)
	return blocks[len(blocks)-1].Tip(), slices.Compact(names), nil
}

// owed applies the rule as it is written, to the entries themselves. It returns the positions of each block.
func (w *world) owed(hospital string) [][]ledger.Position {
	blocks, scopes := w.all(), w.currentMembership().Scopes
	owed := make([][]ledger.Position, len(blocks))
	last := map[string]uint64{}
	for _, b := range blocks {
		entries, err := pack.Entries(b)
		w.must(err)
		for position, encoded := range entries {
			var e ledger.Entry
			w.must(e.Decode(encoded))
			if e.Origin == hospital && e.Key != "" {
				last[e.Key] = b.Time
			}
			if at, ok := last[e.Key]; e.Origin == hospital || ok && b.Time-at <= scopes.DaysAt(b.Height)*24*3600*1000 {
				owed[b.Height] = append(owed[b.Height], position)
			}
		}
	}
	return owed
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// A node keeps the sets, and is a source for the others.
type node struct {
	ofEarlierRelease atomic.Bool // it answers only that its sets are incomplete

	*world
	self     ledger.Enrolment
	scoped   bool
	perHour  int
	files    *vfs.Mem
	patients atomic.Pointer[Patients]
	stop     func()

	calls         atomic.Int64 // for entries
	bendEntries   func(context.Context, []pack.Proved) []pack.Proved
	bendPage      func(*copyPage)
	bendSignature func(*countersignature)
}

// add admits an acceptor, or a scoped node. It does not start it.
func (w *world) add(name, hospital string, scoped bool) *node {
	n := &node{world: w, self: enrolmentOf(name, hospital), scoped: scoped, files: vfs.NewMem()}
	w.changeMembership(func(m *state.Membership) {
		m.Members = append(m.Members, state.Member{NodeInfo: ledger.NodeInfo{Enrolment: n.self, Replica: scoped, Scoped: scoped}, Acceptor: !scoped})
		w.nodes[n.self.Key] = n
	})
	return n
}

func (n *node) start() *node {
	p := NewPatients(Config{
		Folder: disk.Folder{FS: n.files, Dir: "/scope"}, Self: &n.self, Scoped: n.scoped, Log: n.world, Logger: slog.New(slog.DiscardHandler),
		Head: n.head, Membership: n.currentMembership, Origins: n.origins, Recoveries: func() []*ledger.Recovery { return n.recoveries }, GainsPerHour: n.perHour,
		PrivateKey:    keyOf(n.self.Name),
		OutlinesMayGo: func() bool { return n.discards },
		Source: func(m *state.Member) Source {
			n.mu.Lock()
			defer n.mu.Unlock()
			return n.nodes[m.Key()]
		},
	})
	n.patients.Store(p)
	n.stop = n.run(p.Run)
	return n
}

// run returns a function that ends a task, and waits for it. So does the test's end.
func (w *world) run(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		task(ctx)
	}()
	stop = func() {
		cancel()
		<-stopped
	}
	w.t.Cleanup(stop)
	return stop
}

var errDown = errors.New("it is down")

func (n *node) CopyPatients(ctx context.Context, req *api.CopyPatientsRequest) (*api.CopyPatientsResponse, error) {
	if n.ofEarlierRelease.Load() {
		return nil, connect.NewWireError(connect.CodeUnavailable, ErrIncomplete)
	}
	p := n.patients.Load()
	if p == nil {
		return nil, errDown
	}
	res, err := p.CopyPatients(ctx, req)
	if err != nil {
		return nil, connect.NewWireError(connect.CodeUnavailable, err)
	}
	if page := new(copyPage); n.bendPage != nil && ledger.Unmarshal(res.Page, page) == nil {
		n.bendPage(page)
		res.Page = ledger.Marshal(page)
	}
	for i, encoded := range res.Countersignatures {
		if s := new(countersignature); n.bendSignature != nil && ledger.Unmarshal(encoded, s) == nil {
			n.bendSignature(s)
			res.Countersignatures[i] = ledger.Marshal(s)
		}
	}
	return res, nil
}

func (n *node) Entries(ctx context.Context, req *api.EntriesRequest) (*api.ProvedEntries, error) {
	n.calls.Add(1)
	var proved []pack.Proved
	for _, wanted := range req.Blocks {
		if n.discards && n.GapAt(ctx, ledger.Height(wanted.Height)) != nil {
			gone := connect.NewWireError(connect.CodeNotFound, errors.New("discarded"))
			detail, err := connect.NewErrorDetail(&api.Failure{Reason: api.Reason_REASON_GONE})
			gone.AddDetail(detail)
			return nil, errors.Join(gone, err)
		}
		for _, position := range wanted.Positions {
			one, err := pack.Prove(n.all()[wanted.Height], []ledger.Position{ledger.Position(position)})
			if err != nil {
				return nil, err
			}
			proved = append(proved, one...)
		}
	}
	if n.bendEntries != nil {
		proved = n.bendEntries(ctx, proved)
	}
	res := new(api.ProvedEntries)
	res.Add(proved...)
	return res, ctx.Err()
}

// wantRule requires that the node comes to give the rule's answer on every block, and never gives another.
func (n *node) wantRule() {
	n.t.Helper()
	for _, hospital := range hospitals {
		for height, want := range n.owed(hospital) {
			b := n.all()[height].Outline()
			got, err := n.patients.Load().Owed(n.t.Context(), hospital, b, positionsOf(b))
			for began := time.Now(); errors.Is(err, ErrIncomplete) && time.Since(began) < time.Minute; {
				got, err = n.patients.Load().Owed(n.t.Context(), hospital, b, positionsOf(b))
			}
			if err != nil || !slices.Equal(got, want) {
				n.t.Fatalf("%s says that %s is owed %v of block %d (%v), and the rule says %v", n.self.Name, hospital, got, height, err, want)
			}
		}
	}
}

// wantIncomplete requires that the node cannot tell whether a hospital is owed a stranger's entry.
func (n *node) wantIncomplete(hospital string) {
	n.t.Helper()
	b := n.commit(0, n.listing("stranger", "nobody's"))
	time.Sleep(time.Minute)
	if owed, err := n.patients.Load().Owed(n.t.Context(), hospital, b, positionsOf(b)); !errors.Is(err, ErrIncomplete) {
		n.t.Fatalf("%s says that %s is owed %v (%v), and cannot know", n.self.Name, hospital, owed, err)
	}
}
