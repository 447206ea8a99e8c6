package client_test

import (
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/ledger"
)

const blockEntries = 64

// newNumbers returns a cluster in whose log each entry holds its own position.
func newNumbers(t *testing.T, nodes, blocks int) *fakeCluster {
	f := newFakeCluster(t, nodes)
	f.addNumbers(blocks)
	return f
}

func (f *fakeCluster) addNumbers(blocks int) {
	f.do(func() {
		for range blocks {
			head, payloads := f.log.Head(), make([]string, blockEntries)
			for i := range payloads {
				payloads[i] = strconv.Itoa(int(head.End()) + i)
			}
			f.log.Append(payloads...)
		}
	})
}

// readNumbers follows the log for some blocks, and calls each with every position.
func readNumbers(t *testing.T, c *client.Client, blocks int, each func(ledger.Position)) {
	t.Helper()
	var next ledger.Position
	for e, err := range c.Read(deadline(t), client.Query{Follow: true}) {
		if check(t, err); e.Position != next || string(e.Payload) != strconv.Itoa(int(next)) {
			t.Fatalf("position %d came as %d, and holds %q", next, e.Position, e.Payload)
		}
		if each(next); next == ledger.Position(blocks*blockEntries-1) {
			return
		}
		next++
	}
}

func (f *fakeCluster) served() (blocks []int) {
	f.do(func() {
		for _, n := range f.nodes {
			blocks = append(blocks, n.served)
		}
	})
	return blocks
}

// elsewhere makes every node an acceptor, of another hospital than the client's.
func (f *fakeCluster) elsewhere() *fakeCluster {
	c := enroltest.Credentials(f.t, f.authority, enrol.Identity{Name: "ward", Hospital: "hospital-n0", Reader: true})
	f.profile.Certificate, f.profile.Key = c.Certificate, c.PrivateKey
	f.do(func() { f.log.Open(f.log.ByYield(f.log.Seat(0), f.log.Group([]int{0, 1, 2, 3, 4}[:len(f.nodes)]...))) })
	return f
}

func slowBy(wait time.Duration) func(*api.ReadResponse) {
	return func(*api.ReadResponse) { time.Sleep(wait) }
}

func TestAReaderLeavesASilentNode(t *testing.T) {
	t.Parallel()
	f, ctx, pages := newNumbers(t, 2, 10), deadline(t), atomic.Int64{}
	f.do(func() {
		f.nodes[0].onPage = func(*api.ReadResponse) {
			if pages.Add(1) > 3 {
				<-ctx.Done()
			}
		}
	})
	readNumbers(t, f.dial(client.Options{}), 10, func(ledger.Position) {})
}

// The slow node alone would take far longer than the test allows.
func TestAReaderThatIsBehindUsesSeveralNodesAndLeavesTheSlowOne(t *testing.T) {
	t.Parallel()
	const blocks = 600
	f := newNumbers(t, 4, blocks).elsewhere()
	f.do(func() {
		for _, n := range f.nodes {
			n.onPage = slowBy(5 * time.Millisecond)
		}
		f.nodes[0].onPage = slowBy(200 * time.Millisecond)
	})
	readNumbers(t, f.dial(client.Options{}), blocks, func(ledger.Position) {})
	if served := f.served(); served[0] > blocks/4 || slices.Min(served[1:]) == 0 {
		t.Errorf("the nodes served %v blocks", served)
	}
}

func TestAReaderMovesBeforeItsNodeIsReleased(t *testing.T) {
	t.Parallel()
	f := newNumbers(t, 2, 1)
	f.do(func() { f.nodes[0].onPage = func(r *api.ReadResponse) { r.Leaving = true } })
	readNumbers(t, f.dial(client.Options{}), 2, func(p ledger.Position) {
		if p == 0 {
			go func() {
				f.waitFor("the move", func() bool { return f.nodes[1].read })
				f.addNumbers(1)
			}()
		}
	})
}

func TestAReaderGoesBackToItsOwnHospitalsNode(t *testing.T) {
	t.Parallel()
	f, ctx, pages, mended := newNumbers(t, 2, 2), deadline(t), atomic.Int64{}, atomic.Bool{}
	f.do(func() {
		f.nodes[0].onPage = func(*api.ReadResponse) {
			if pages.Add(1) == 2 {
				<-ctx.Done()
			}
			mended.Store(pages.Load() > 2)
		}
	})
	readNumbers(t, f.dial(client.Options{}), 3, func(p ledger.Position) {
		if p == blockEntries {
			go func() {
				f.waitFor("the way back", mended.Load)
				f.addNumbers(1)
			}()
		}
	})
}

// A node that says that the log is longer than it is costs the reader nothing but that node.
func TestAFalseEndDoesNotStopAReader(t *testing.T) {
	t.Parallel()
	f := newNumbers(t, 3, 2).elsewhere()
	f.do(func() { f.nodes[0].onPage = func(r *api.ReadResponse) { r.End = 1 << 40 } })
	readNumbers(t, f.dial(client.Options{}), 40, func(p ledger.Position) {
		if p == 0 {
			go func() {
				f.waitFor("another node is asked", func() bool { return f.nodes[1].read || f.nodes[2].read })
				f.addNumbers(38)
			}()
		}
	})
}
