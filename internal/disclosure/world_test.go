package disclosure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A world is six recorders on a virtual clock. At first n1, n2 and n3 are the keepers.
type world struct {
	*testing.T
	log     *ledgertest.Log
	keepers atomic.Pointer[[]Member]
	earlier atomic.Pointer[[]Member] // the keepers before those
	nodes   sync.Map                 // of *testNode, by name
	calls   atomic.Int64
	era     uint64 // of ann's last entry

	onlyGateways    atomic.Bool
	discardedBefore atomic.Uint64
	logTime         atomic.Uint64

	archives   []*testArchive // of the nodes that are started from now on
	exportFile string         // likewise
}

type testNode struct {
	*Recorder
	lacksEntries atomic.Bool
	room         atomic.Uint32

	disk     *vfs.Mem
	cutOff   atomic.Bool
	paused   atomic.Bool
	stale    atomic.Pointer[[]Member] // if set, the keepers as it knows them
	pageTime atomic.Int64             // how long its link takes for a page
	stop     func()
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, log: ledgertest.New(1, 3, 3)}
		w.seat("n1", "n2", "n3")
		for i := range 6 {
			w.start(fmt.Sprint("n", i+1), vfs.NewMem())
		}
		w.rest()
		test(w)
	})
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// rest lets all records be signed and spread.
func (w *world) rest() { time.Sleep(2 * sealSteadyEvery) }

func (w *world) node(name string) *testNode {
	value, _ := w.nodes.Load(name)
	n, _ := value.(*testNode)
	return n
}

func (w *world) seat(names ...string) {
	var keepers []Member
	for _, name := range names {
		keepers = append(keepers, MemberOf(w.log.State.Membership.Named(name)))
	}
	w.earlier.Store(cmp.Or(w.keepers.Load(), &keepers))
	w.keepers.Store(&keepers)
	for _, n := range w.nodes.Range {
		n.(*testNode).KeepersChanged()
	}
	synctest.Wait()
}

func groupOf(members []Member) (group Group) {
	for _, m := range members {
		group = append(group, m.Key)
	}
	return group
}

func (w *world) start(name string, on *vfs.Mem) {
	member := w.log.Enrol(ledger.RoleNode, name)
	e := member.Enrolment
	credentials := &enrol.Credentials{PrivateKey: member.Private}
	credentials.Identity = enrol.Identity{Name: name, Hospital: e.Hospital, Key: e.Key, Node: true, Seat: name != "n6"}
	credentials.Enrolment = &e
	n := &testNode{disk: on}
	keepers := func() []Member { return *cmp.Or(n.stale.Load(), w.keepers.Load()) }
	stores := len(w.archives)
	keeps := func() bool { return slices.Contains(groupOf(keepers()), e.Key) }
	n.Recorder = New(Config{
		Archives: listing(w.archives, keeps), Copies: func() int { return min(stores, state.DefaultCopies) },
		Keeps: keeps, DiscardedBefore: func(context.Context) uint64 { return w.discardedBefore.Load() },
		LogTime: w.logTime.Load,
		Room:    func() headroom.Level { return headroom.Level(n.room.Load()) }, ExportFile: w.exportFile,
		LacksEntries: n.lacksEntries.Load, MustAnnounce: func() bool { return !w.onlyGateways.Load() },
		Credentials: credentials, Lineage: w.log.Lineage, Folder: disk.Folder{FS: on, Dir: "data", Log: w.log.ID},
		Keepers: keepers, Group: func() Group { return groupOf(keepers()) },
		Succession: func() Succession {
			now, earlier := keepers(), *w.earlier.Load()
			leavers := slices.DeleteFunc(slices.Clone(earlier), func(m Member) bool { return slices.Contains(now, m) })
			return Succession{[]Group{groupOf(now), groupOf(earlier)}, append(leavers, now...)}
		},
		Spare:  func(int) time.Duration { return time.Duration(n.pageTime.Load()) },
		Scopes: func(context.Context, pack.KeyHash) ([]scope.Scope, error) { return nil, scope.ErrIncomplete },
		Dial:   func(to Member) (api.AccessClient, func()) { return wire{world: w, from: n, to: to.Name}, func() {} },
	})
	ctx, cancel := context.WithCancel(w.Context())
	var running sync.WaitGroup
	n.stop = func() {
		cancel()
		running.Wait()
		n.cutOff.Store(true)
	}
	w.nodes.Store(name, n)
	running.Go(func() { n.Run(ctx) })
	w.Cleanup(n.stop)
}

// kill returns the node's disk, as a power cut leaves it.
func (w *world) kill(name string) *vfs.Mem {
	n := w.node(name)
	n.cutOff.Store(true)
	defer n.stop()
	return n.disk.Crash(func() bool { return false })
}

type wire struct {
	api.AccessClient
	world *world
	from  *testNode
	to    string
}

func (c wire) reach(ctx context.Context) (*testNode, error) {
	c.world.calls.Add(1)
	to := c.world.node(c.to)
	if to == nil || to.cutOff.Load() || c.from.cutOff.Load() {
		return nil, errors.New("connection refused")
	} else if to.paused.Load() {
		<-ctx.Done()
	}
	return to, ctx.Err()
}

func (c wire) KeepRecords(ctx context.Context, req *api.KeepRecordsRequest) (*api.KeepRecordsResponse, error) {
	to, err := c.reach(ctx)
	if err != nil {
		return nil, err
	}
	return to.Keep(c.from.config.Credentials.Identity, req)
}

func (c wire) FlushRecords(ctx context.Context, req *api.FlushRecordsRequest) (*api.FlushRecordsResponse, error) {
	to, err := c.reach(ctx)
	if err != nil {
		return nil, err
	}
	return to.Flush(ctx, c.from.config.Credentials.Key, req)
}

func lookup(key, user string) Event {
	return Event{Request: Request{Kind: Lookup, Hospital: "south", System: "ehr", User: user}, Keys: []pack.KeyHash{pack.HashKey(key)}}
}

func read(system string, from, next ledger.Position) Event {
	return Event{Request: Request{Kind: Read, Hospital: "south", System: system}, From: from, Next: next}
}

// report is a keeper's on ann, whose entries are north's at 10, south's at 20, and north's at 30 and, two years later, at 40.
func (w *world) report(keeper string) []*api.Disclosure {
	w.Helper()
	return w.page(keeper, nil).Disclosures
}

func (w *world) page(keeper string, req *api.DisclosuresRequest) *api.DisclosuresResponse {
	w.Helper()
	p := &Patient{Key: pack.HashKey("ann"), Membership: w.log.State.Membership}
	p.Entries = []Entry{{10, 1, 1, "north", 0}, {20, 2, 2, "south", 0}, {30, 3, 3, "north", 0}, {40, 4, 730 * dayMillis, "north", w.era}}
	r := w.node(keeper)
	r.FindScopes(w.Context(), p)
	g, err := r.Gather(w.Context(), p.Membership)
	w.must(err)
	page, err := r.Report(w.Context(), g, p, req)
	w.must(err)
	return page
}

// want requires exactly these lines of a report, besides the gains and the holders.
func (w *world) want(keeper string, want ...string) {
	w.Helper()
	var got []string
	for _, d := range w.report(keeper) {
		if d.Kind != "gained" && d.Kind != "holds" {
			got = append(got, strings.Join(strings.Fields(fmt.Sprintln(d.Node, d.System, d.User, d.Detail)), " "))
		}
	}
	slices.Sort(got)
	slices.Sort(want)
	if !slices.Equal(got, want) {
		w.Fatalf("%s reports %q, want %q", keeper, got, want)
	}
}
