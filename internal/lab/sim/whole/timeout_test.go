package whole

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// On these links a first send is answered within the timeout, and a resend is not. One stall makes each writer resend.
func TestWritersOnASlowLinkGetOnAfterATimeout(t *testing.T) {
	const (
		timeout   = 2 * time.Second
		roundTrip = 800 * time.Millisecond
		patience  = 45 * time.Second // of promise 43
		orders    = 4
	)
	defer takeTurn(t)()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(context.Background())
		c := &cluster{story: story{layout: layout{link: linkRate, noArchive: true}}, t: t, ctx: ctx, rng: rand.New(rand.NewPCG(1, 0))}
		defer time.Sleep(idleConnectionsEnd)
		defer c.tasks.Wait()
		defer stop()
		c.start()
		c.roles()
		var writers sync.WaitGroup
		defer writers.Wait()
		for _, hospital := range []string{"at-a1", "with-no-node"} {
			ward := c.network.Add("ward-" + hospital)
			cl := c.dialWith(ward, enrol.Identity{Name: ward.Name, Hospital: hospital, Writer: true}, c.seats[0], client.Options{Timeout: timeout})
			w, err := cl.NewWriter(ctx)
			c.must(err)
			_, err = w.Append(ctx, "", []byte("order 1"))
			c.must(err)
			ward.In.Set(Speed{Latency: roundTrip / 2})
			ward.Out.Set(Speed{Latency: roundTrip / 2})
			ward.In.Stall(timeout + roundTrip)
			writers.Go(func() {
				next := uint64(2)
				for began := time.Now(); next <= orders; {
					if time.Since(began) > patience {
						t.Errorf("%s: order %d has no receipt after %v, with every node up", hospital, next, patience)
						return
					}
					next = sendOrders(t, cl, w.ID(), next, orders)
				}
			})
		}
	})
}

// sendOrders makes one try at a writer's entries from first to last, and returns the first that has no receipt.
func sendOrders(t *testing.T, cl *client.Client, id string, first, last uint64) (next uint64) {
	w, err := cl.ResumeWriter(id, first)
	if err != nil {
		t.Error(err)
		return last + 1
	}
	next = first
	for n := first; n <= last && err == nil; n++ {
		payload := fmt.Sprint("order ", n)
		err = w.Send(t.Context(), "", []byte(payload), func(receipt *ledger.Receipt, err error) {
			switch {
			case err == nil && n == next && string(receipt.Entry.Payload) == payload:
				next++
			case !client.Retryable(err):
				t.Errorf("%s ended in %v, when order %d was due", payload, err, next)
			}
		})
	}
	_ = w.Flush(t.Context()) // each entry has been told of the error
	return next
}
