package whole

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
)

// An append takes longer than the writers' timeout, so each try times out. A writer must still get each
// order through in about the time of one append. If it takes much longer, the orders that are due pile up.
func TestWritersKeepTheirPaceThoughEveryTryTimesOut(t *testing.T) {
	const (
		timeout   = 2 * time.Second
		roundTrip = 2 * time.Second
		orders    = 7
		patience  = orders * 6 * time.Second // an append takes about 4 s, and a new stream one
	)
	withCluster(t, func(c *cluster) {
		var writers sync.WaitGroup
		defer writers.Wait()
		far := make(chan struct{})
		defer close(far)
		for _, hospital := range []string{"with-no-node", "with-none-either"} {
			_, cl, id := c.writerWithTimeout(hospital, timeout)
			writers.Go(func() {
				<-far
				next := uint64(2)
				for began := time.Now(); next == 2 && time.Since(began) < 2*patience; { // the onset may cost an election
					next = sendOrders(c.t, cl, id, 2, 2)
				}
				began := time.Now()
				for next < 3+orders && time.Since(began) < 2*patience {
					next = sendOrders(c.t, cl, id, next, next)
				}
				if took := time.Since(began); took > patience {
					c.t.Errorf("%s: %d orders of %d took %v, with every node up", hospital, next-3, orders, took)
				}
			})
		}
		for _, m := range c.members() {
			m.In.Set(Speed{Latency: roundTrip / 4})
			m.Out.Set(Speed{Latency: roundTrip / 4})
		}
	})
}

// The first stream that times out is never answered. The next is, though also after its timeout.
func TestAStreamThatIsStuckKeepsOutNoLateAnswer(t *testing.T) {
	const (
		timeout   = time.Second
		roundTrip = 1200 * time.Millisecond
		heardFor  = 20 * time.Second // a stream that has timed out
	)
	withCluster(t, func(c *cluster) {
		ward, cl, id := c.writerWithTimeout("at-a1", timeout)
		c.network.Path(ward, c.seats[0].Machine).Stall(heardFor)
		ward.In.Set(Speed{Latency: roundTrip / 2})
		ward.Out.Set(Speed{Latency: roundTrip / 2})
		began := time.Now()
		for sendOrders(c.t, cl, id, 2, 2) == 2 {
			if time.Since(began) > heardFor {
				c.t.Fatalf("there is no receipt after %v, though only one node is out of reach", heardFor)
			}
		}
	})
}

// withCluster runs a test on a cluster that has a leader, and no load.
func withCluster(t *testing.T, test func(*cluster)) {
	withLayout(t, layout{link: linkRate, noArchive: true}, test)
}

func withLayout(t *testing.T, l layout, test func(*cluster)) {
	defer takeTurn(t)()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(context.Background())
		c := &cluster{story: story{layout: l}, t: t, ctx: ctx, rng: rand.New(rand.NewPCG(1, 0))}
		defer time.Sleep(idleConnectionsEnd)
		defer c.tasks.Wait()
		defer stop()
		c.start()
		c.roles()
		test(c)
	})
}

// writerWithTimeout returns a client on a machine of its own, and the id of a writer that has appended one order.
func (c *cluster) writerWithTimeout(hospital string, timeout time.Duration) (*Machine, *client.Client, string) {
	ward := c.network.Add("ward-" + hospital)
	cl := c.dialWith(ward, enrol.Identity{Name: ward.Name, Hospital: hospital, Writer: true}, c.seats[0], client.Options{Timeout: timeout})
	w, err := cl.NewWriter(c.ctx)
	c.must(err)
	_, err = w.Append(c.ctx, "", []byte("order 1"))
	c.must(err)
	return ward, cl, w.ID()
}
