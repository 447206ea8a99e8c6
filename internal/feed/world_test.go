package feed

import (
	"context"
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
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

var hospitals = []string{"east", "north", "south", "west"}

// A world is a log with a real state, whose times a test chooses, and full nodes that follow it. It runs on the clock of synctest.
type world struct {
	*testing.T
	rng     *rand.Rand
	log     *ledgertest.Log
	lineage *ledger.Lineage
	nodes   []*node // the founders, and then one replica
	writers int
	shown   atomic.Pointer[shown]
	lose    atomic.Pointer[func(from, to *node, root bool) bool]
	bend    atomic.Pointer[func(from *node, l *letter)]
}

// shown is the log as the nodes see it.
type shown struct {
	blocks     []*state.Block
	membership *state.Membership
	links      *state.Links
	goneBelow  ledger.Height
	moved      chan struct{}
}

// newWorld has three acceptors, some spares and a replica. None is started.
func newWorld(t *testing.T, seed uint64, protocol ledger.Protocol, spares int) *world {
	w := &world{T: t, rng: rand.New(rand.NewPCG(seed, 0)), log: ledgertest.NewAt(protocol, seed, 3, spares)}
	w.lineage = w.log.Lineage
	replica := w.log.Enrol(ledger.RoleNode, "replica")
	for _, m := range append(slices.Clone(w.log.Nodes), replica) {
		w.log.Change(w.log.Admission(state.NodeInfo{Enrolment: m.Enrolment, Replica: m == replica, Protocol: ledger.LatestProtocol}, m.Private))
		w.nodes = append(w.nodes, &node{world: w, Member: m, files: vfs.NewMem()})
	}
	w.shown.Store(&shown{moved: make(chan struct{})})
	w.publish()
	t.Cleanup(w.stopAll)
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) publish() { w.publishFrom(w.shown.Load().goneBelow) }

func (w *world) publishFrom(goneBelow ledger.Height) {
	membership := *w.log.State.Membership
	membership.KeepFrom = max(1, goneBelow)
	close(w.shown.Swap(&shown{slices.Clip(w.log.Blocks), &membership, w.log.State.Links, goneBelow, make(chan struct{})}).moved)
}

// agree has two hospitals' operators give a command.
func (w *world) agree(command ledger.Command) {
	for _, name := range []string{"first", "second"} {
		change := w.log.Request(w.log.Enrol(ledger.RoleOperator, name), command)
		w.log.Change(change)
		if refusal := w.log.State.Membership.Actions.Outcome(change.AdminRequest).Refusal; refusal.Refused() {
			w.Fatalf("%s: %v", command, refusal)
		}
	}
	w.publish()
}

func (w *world) entries(hospital string, keys ...string) (entries []ledger.Entry) {
	w.writers++
	for i, key := range keys {
		entries = append(entries, ledger.Entry{Origin: hospital, System: "s", Writer: fmt.Sprint("w", w.writers), Sequence: uint64(i + 1), Key: key, Payload: []byte("x")})
	}
	return entries
}

func (w *world) write(hospital string, keys ...string) *state.Block {
	defer w.publish()
	return w.log.Add(state.Controls{}, w.entries(hospital, keys...)...)
}

func (w *world) patient() string { return fmt.Sprint("patient-", w.rng.IntN(1+w.rng.IntN(120))) }

// grow adds random blocks, from a moment to a day apart. Some entries have no key, and some are skipped.
func (w *world) grow(blocks int) {
	gaps := []time.Duration{0, 0, time.Millisecond, time.Second, 40 * time.Minute, time.Hour, 6 * time.Hour, 12 * time.Hour, 24 * time.Hour}
	for range blocks {
		w.log.Later += uint64(gaps[w.rng.IntN(len(gaps))].Milliseconds())
		var packs []*ledger.Pack
		for range w.rng.IntN(4) {
			keys := make([]string, 1+w.rng.IntN(12))
			for i := range keys[w.rng.IntN(2):] {
				keys[i] = w.patient()
			}
			entries := w.entries(hospitals[w.rng.IntN(len(hospitals))], keys...)
			if e := &entries[w.rng.IntN(len(entries))]; e.Key != "" && w.rng.IntN(3) == 0 {
				e.Condition = &ledger.Mark{Era: w.log.Head().Round.Generation.Era()}
			}
			packs = append(packs, w.log.Pack(entries...))
		}
		w.log.List(state.Controls{}, packs...)
		w.publish()
		time.Sleep(time.Duration(w.rng.IntN(3)) * 15 * time.Millisecond)
	}
}

// idle adds empty blocks, up to a height.
func (w *world) idle(through ledger.Height) {
	for w.log.Head().Height < through {
		w.log.List(state.Controls{})
	}
	w.publish()
}

func (w *world) replace(leaver, heir *node) {
	w.log.Command(ledger.Command(fmt.Sprintf("replace %s=%s", leaver.Enrolment.Name, heir.Enrolment.Name)))
	w.log.Reconcile()
	w.publish()
}

func (w *world) release(leaver *node) {
	w.log.Release(leaver.Enrolment.Key)
	w.publish()
}

// restore goes on from an earlier copy of the log, in a new era. The nodes are stopped.
func (w *world) restore(earlier *ledgertest.Log) {
	first, later := w.log.Head().Round.Generation.NextEra(), w.log.Later
	if earlier.Head().Round.Generation.NextEra() != first {
		w.Fatal("the copy is of an earlier era")
	}
	w.log = earlier
	w.log.Later = later + ledger.FeedEpoch*4
	c := w.log.Charter()
	w.log.Open(w.log.ByRecovery(nil, c.Acceptors[0], c.Acceptors, c.Matchmakers()))
	membership := *w.log.State.Membership
	membership.Generation, w.log.State.Membership = first, &membership
	w.publish()
}

func (w *world) Outlines(_ context.Context, from ledger.Height, _ int) (*ledger.Span, error) {
	s := w.shown.Load()
	if from < s.goneBelow {
		return nil, &history.GoneError{First: s.blocks[s.goneBelow-1].First, Blocks: disk.Range{Low: 1, High: s.goneBelow - 1}}
	}
	span := new(ledger.Span)
	for _, b := range s.blocks[from-1 : min(int(from)+63, len(s.blocks))] {
		span.Blocks = append(span.Blocks, b.Outline())
	}
	return span, nil
}

func (w *world) GapAt(ctx context.Context, height ledger.Height) error {
	_, err := w.Outlines(ctx, height, 1)
	return err
}

func (w *world) Header(_ context.Context, height ledger.Height) (*ledger.Header, error) {
	return &w.shown.Load().blocks[height-1].Header, nil
}

func (w *world) head() (*ledger.Header, <-chan struct{}) {
	s := w.shown.Load()
	return &s.blocks[len(s.blocks)-1].Header, s.moved
}

func (w *world) membership() *state.Membership { return w.shown.Load().membership }
func (w *world) links() *state.Links           { return w.shown.Load().links }

func (w *world) nodeOf(key ledger.Key) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.Enrolment.Key == key })]
}

func (w *world) replica() *node { return w.nodes[len(w.nodes)-1] }

func (w *world) startAll() {
	for _, n := range w.nodes {
		n.start()
	}
}

func (w *world) stopAll() {
	for _, n := range w.nodes {
		n.stop()
	}
}

// serving lists the nodes that run, and have a part in the feeds.
func (w *world) serving() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.life.Load() == nil || !n.feeds().config.serves() })
}

// await waits for up to ten minutes of the virtual clock, and returns how long it took.
func (w *world) await(what string, done func() bool) time.Duration {
	w.Helper()
	began := time.Now()
	for rest := 10 * time.Millisecond; !done(); rest = min(2*rest, 250*time.Millisecond) {
		if time.Since(began) > 10*time.Minute {
			for _, n := range w.serving() {
				w.Logf("%s: %+v", n.Enrolment.Name, n.feeds().Status())
			}
			w.Fatalf("gave up, at block %d, waiting until %s", w.log.Head().Height, what)
		}
		time.Sleep(rest)
	}
	return time.Since(began)
}

// settle waits until the head is witnessed at the given nodes, or at all that serve.
func (w *world) settle(nodes ...*node) time.Duration {
	w.Helper()
	if len(nodes) == 0 {
		nodes = w.serving()
	}
	return w.await("the head is witnessed", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool {
			newest, _ := n.feeds().witness.newestTick()
			return newest == nil || newest.Header != w.log.Head().Header
		})
	})
}

// A node keeps the sets of patients and the feeds.
type node struct {
	*world
	*ledgertest.Member
	files    *vfs.Mem
	rowShare int64
	bendDays func(hospital string) bool // hides a hospital's visits from the feeds
	life     atomic.Pointer[life]
}

type life struct {
	patients *scope.Patients
	feeds    *Feeds
	ctx      context.Context
	end      func()
	tasks    sync.WaitGroup
	inboxes  [2]chan func()
}

func (n *node) feeds() *Feeds { return n.life.Load().feeds }

func (n *node) folder(name string) disk.Folder {
	return disk.Folder{FS: n.files, Dir: "/" + name, Log: n.lineage.ID()}
}

func (n *node) start() {
	if n.life.Load() != nil {
		return
	}
	l := &life{inboxes: [2]chan func(){make(chan func(), 1<<12), make(chan func(), 1<<12)}}
	quiet := slog.New(slog.DiscardHandler)
	l.patients = scope.NewPatients(scope.Config{
		Folder: n.folder(scope.Folder), Self: &n.Enrolment, PrivateKey: n.Private, Log: n.world, Logger: quiet,
		Head: n.head, Membership: n.membership, Links: n.links, Recoveries: n.lineage.Recoveries, OutlinesMayGo: func() bool { return true },
		Origins: func(context.Context) (ledger.Tip, []string, error) {
			head, _ := n.head()
			return head.Tip(), hospitals, nil
		},
		Source: func(m *state.Member) scope.Source { return n.nodeOf(m.Key()) },
	})
	l.feeds = New(Config{
		Folder: n.folder(Folder), Lineage: n.lineage, PrivateKey: n.Private, Log: n.world, Patients: bentPatients{l.patients, n.bendDays}, Logger: quiet,
		Head: n.head, Membership: n.membership, Links: n.links, RowShare: n.rowShare, Pace: func(int) time.Duration { return time.Millisecond },
		SendRoot: func(to ledger.Key, frame []byte) { n.send(n.nodeOf(to), true, frame) },
		SendCopy: func(to ledger.Key, frame []byte) { n.send(n.nodeOf(to), false, frame) },
	})
	l.ctx, l.end = context.WithCancel(context.Background())
	n.life.Store(l)
	l.tasks.Go(func() { l.patients.Run(l.ctx) })
	l.tasks.Go(func() { l.feeds.Run(l.ctx) })
	for _, inbox := range l.inboxes {
		l.tasks.Go(func() {
			for l.ctx.Err() == nil {
				select {
				case deliver := <-inbox:
					deliver()
				case <-l.ctx.Done():
				}
			}
		})
	}
}

func (n *node) stop() {
	if l := n.life.Swap(nil); l != nil {
		l.end()
		l.tasks.Wait()
	}
}

// crash stops the node, and loses some of what it has not synced.
func (n *node) crash() {
	left := n.files.Crash(func() bool { return n.rng.IntN(2) == 0 })
	n.stop()
	n.files = left
}

// loseFeeds stops the node, and removes the files of the feeds.
func (n *node) loseFeeds() {
	n.stop()
	files, _ := n.folder(Folder).List(".")
	for name := range files {
		n.must(n.folder(Folder).Remove(name))
	}
}

func (n *node) send(to *node, root bool, frame []byte) {
	l := to.life.Load()
	if lose := n.lose.Load(); l == nil || lose != nil && (*lose)(n, to, root) {
		return
	}
	inbox, receive := l.inboxes[0], l.feeds.ReceiveRoot
	if !root {
		inbox, receive = l.inboxes[1], l.feeds.ReceiveCopy
		if bend, m := n.bend.Load(), new(letter); bend != nil && ledger.Unmarshal(slices.Clone(frame), m) == nil {
			(*bend)(n, m)
			frame = ledger.Marshal(m)
		}
	}
	select {
	case inbox <- func() {
		if err := receive(n.Enrolment.Key, frame); err != nil {
			n.Error(err)
		}
	}:
	default:
	}
}

func (n *node) CopyPatients(ctx context.Context, req *api.CopyPatientsRequest) (*api.CopyPatientsResponse, error) {
	l := n.life.Load()
	if l == nil {
		return nil, errors.New("it is down")
	}
	res, err := l.patients.CopyPatients(ctx, req)
	if err != nil {
		return nil, connect.NewWireError(connect.CodeUnavailable, err)
	}
	return res, nil
}

func (n *node) Entries(context.Context, *api.EntriesRequest) (*api.ProvedEntries, error) {
	return nil, errors.ErrUnsupported
}
