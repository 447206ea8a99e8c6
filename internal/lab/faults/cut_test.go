package faults_test

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

// The promise: while a majority that includes the leader all reach each other,
// a hospital that reaches one of them goes on appending, whichever other links are cut.

// Off, since it takes long: turn it on for a thorough run. Its gain was not measured. Mentioned in journal/design/steady-tests.md.
var everyCut = flag.Bool("long", false, "try every shape of cut in every way")

const (
	largeEntryBytes = 20 << 10 // too large to ride in a block
	entriesAtOnce   = 4        // of each hospital
	entryEvery      = 25 * time.Millisecond
	// Each hospital must append wantedEntries once a cut has lasted for cutSettles, by when the connections across it have broken.
	wantedEntries = 20
	cutSettles    = 5 * time.Second
	// stuckAfter tells a stall from a delay, as chaos.ProgressLimit does.
	stuckAfter = 45 * time.Second
)

// A cast is seven acceptors and a replica, each at a hospital of its own.
type cast struct {
	leader    []string
	inner     []string // three acceptors that make a majority with the leader
	outer     []string // the other three
	replica   []string
	acceptors []string
}

// A gap is the links between two sets of nodes.
type gap [2][]string

var shapes = map[string]func(c cast) []gap{
	"the leader loses two links": func(c cast) []gap {
		return []gap{{c.leader, c.outer[:2]}}
	},
	"a replica reaches one follower": func(c cast) []gap {
		return []gap{{c.replica, except(c.acceptors, c.inner[0])}}
	},
	"the minority reach one follower each": func(c cast) (gaps []gap) {
		for i, name := range c.outer {
			gaps = append(gaps, gap{{name}, except(c.acceptors, name, c.inner[i])})
		}
		return append(gaps, gap{c.replica, slices.Concat(c.leader, c.inner[1:])})
	},
	"the minority reach the leader alone": func(c cast) (gaps []gap) {
		for _, name := range c.outer {
			gaps = append(gaps, gap{{name}, except(c.acceptors, name, c.leader[0])})
		}
		return append(gaps, gap{c.replica, slices.Concat(c.leader, c.inner[1:])})
	},
}

// A way is how the links of a gap fail.
type way struct{ out, back faults.Link }

var ways = map[string]way{
	"silent":   {out: faults.Link{Cut: true}, back: faults.Link{Cut: true}},
	"refused":  {out: faults.Link{Cut: true, Refuse: true}, back: faults.Link{Cut: true, Refuse: true}},
	"outwards": {out: faults.Link{Cut: true}},
	"inwards":  {back: faults.Link{Cut: true}},
}

func except(names []string, others ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}

func TestEveryHospitalAppendsLargePacksAcrossCuts(t *testing.T) {
	slowtest.Mark(t)
	always := []string{"the leader loses two links/silent/one_copy=false", "the minority reach one follower each/refused/one_copy=true"}
	for shapeName, shape := range shapes {
		for wayName, way := range ways {
			for _, oneCopy := range []bool{false, true} {
				name := fmt.Sprintf("%s/%s/one_copy=%t", shapeName, wayName, oneCopy)
				if *everyCut || slices.Contains(always, name) {
					t.Run(name, func(t *testing.T) { appendAcross(t, shape, way, oneCopy) })
				}
			}
		}
	}
}

func appendAcross(t *testing.T, shape func(cast) []gap, way way, oneCopy bool) {
	r := begin(t, faults.Options{Acceptors: 7, Replicas: 1, OneCopy: oneCopy})
	ctx, stop := context.WithCancel(r.ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	var hospitals []*hospital
	for i, node := range r.Names() {
		h := r.newHospital(fmt.Sprintf("hospital-%02d", i+1), node)
		hospitals = append(hospitals, h)
		load.Go(func() { h.write(ctx) })
	}
	r.wantEntries(hospitals)

	c := r.cast()
	for _, g := range shape(c) {
		r.must(r.SetLink(g[0], g[1], way.out))
		r.must(r.SetLink(g[1], g[0], way.back))
	}
	t.Logf("the leader is %v, with %v, and without %v", c.leader, c.inner, c.outer)
	time.Sleep(cutSettles)
	r.wantEntries(hospitals)
	r.wantNewStreams()

	r.must(r.HealNetwork())
	stop()
	load.Wait()
	for _, h := range hospitals {
		r.must(h.writer.Flush(r.ctx))
	}
	r.must(r.CheckRunning())
}

// wantNewStreams has a new client append through each node.
func (r *trial) wantNewStreams() {
	for i, node := range r.Names() {
		profile, err := r.Profile(fmt.Sprintf("hospital-%02d", i+1))
		r.must(err)
		if err := appendOnce(r.ctx, profile, node); err != nil {
			r.Fatalf("a new client of %s cannot append: %v", node, err)
		}
	}
}

func appendOnce(ctx context.Context, profile *client.Profile, node string) error {
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	defer cancel()
	c, err := client.Dial(ctx, profile, client.Options{Node: node})
	if err != nil {
		return err
	}
	defer c.Close()
	writer, err := c.NewWriter(ctx)
	if err != nil {
		return err
	}
	_, err = writer.Append(ctx, "", []byte("5 mg"))
	return err
}

func (r *trial) cast() cast {
	status, err := r.operator.Status(r.ctx)
	r.must(err)
	followers := except(status.Acceptors, status.Leader)
	return cast{
		leader: []string{status.Leader}, inner: followers[:3], outer: followers[3:],
		replica: except(r.Names(), status.Acceptors...), acceptors: status.Acceptors,
	}
}

// A hospital writes through its own node alone, so its packs take that node's links.
type hospital struct {
	node        string
	writer      *client.Writer
	sent, acked atomic.Int64
}

func (r *trial) newHospital(name, node string) *hospital {
	profile, err := r.Profile(name)
	r.must(err)
	c, err := client.Dial(r.ctx, profile, client.Options{Node: node})
	r.must(err)
	r.Cleanup(func() { _ = c.Close() })
	writer, err := c.NewWriter(r.ctx)
	r.must(err)
	return &hospital{node: node, writer: writer}
}

func (h *hospital) write(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(entryEvery) {
		if h.sent.Load()-h.acked.Load() >= entriesAtOnce {
			continue
		}
		payload := make([]byte, largeEntryBytes)
		rand.Read(payload)
		h.sent.Add(1)
		_ = h.writer.Send(context.WithoutCancel(ctx), "", payload, func(_ *ledger.Receipt, err error) { // a failure shows as a stall
			if err == nil {
				h.acked.Add(1)
			}
		})
	}
}

// wantEntries waits until every hospital has receipts for wantedEntries that it has not yet sent.
func (r *trial) wantEntries(hospitals []*hospital) {
	r.Helper()
	began := time.Now()
	var wanted []int64
	for _, h := range hospitals {
		wanted = append(wanted, h.sent.Load()+wantedEntries)
	}
	for i, h := range hospitals {
		for h.acked.Load() < wanted[i] && time.Since(began) < stuckAfter {
			time.Sleep(entryEvery)
		}
		if acked := h.acked.Load(); acked < wanted[i] {
			r.Errorf("after %v the hospital of %s has %d receipts, want %d", stuckAfter, h.node, acked, wanted[i])
		}
	}
	if r.Failed() {
		status, err := r.operator.Status(r.ctx)
		r.must(err)
		r.Fatalf("%s leads round %s, with the problems %q", status.Leader, status.Round, status.Problems)
	}
	r.Logf("every hospital appended within %v", time.Since(began).Round(time.Millisecond))
}

// A firewall may let the leader connect to an acceptor, and not that acceptor to the leader.
// The acceptor then follows the log, and has no way of its own to show that it is up to date.
func TestAnAcceptorThatCannotReachItsLeaderGivesFreshAnswers(t *testing.T) {
	r := begin(t, faults.Options{Acceptors: 3})
	acceptors := r.acceptors()
	leader, unheard := acceptors[:1], acceptors[1:2]
	r.must(r.SetLink(unheard, leader, faults.Link{Cut: true, Refuse: true}))
	r.append(1, 100)
	end, err := r.operator.End(r.ctx, true)
	r.must(err)

	profile, err := r.Profile(fmt.Sprintf("hospital-%02d", slices.Index(r.Names(), unheard[0])+1))
	r.must(err)
	if err := appendOnce(r.ctx, profile, unheard[0]); err != nil {
		t.Fatalf("a new client cannot append: %v", err)
	}
	c, err := client.Dial(r.ctx, profile, client.Options{Node: unheard[0], Timeout: stuckAfter})
	r.must(err)
	defer c.Close()
	if _, err := c.LastSequence(r.ctx, "ward"); err != nil {
		t.Fatalf("a writer cannot resume: %v", err)
	}
	orders, err := c.Lookup(r.ctx, "ann", client.LookupOptions{Fresh: true})
	if err != nil || orders.AsOf.Position <= end {
		t.Fatalf("a fresh lookup past position %d gives %+v, %v", end, orders, err)
	}
	r.must(r.HealNetwork())
	r.must(r.CheckRunning())
}
