package whole

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

// The hospitals write 0.8 MB/s, and the leader can send 1 MB/s. That is too little for the bodies, and for a pack for each entry.
func TestAFullUplinkAtTheLeaderStallsNoHospital(t *testing.T) {
	slowtest.Mark(t)
	defer takeTurn(t)()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(context.Background())
		c := &cluster{t: t, ctx: ctx, rng: rand.New(rand.NewPCG(*seed, 0))}
		c.shares, c.link, c.noArchive = make([]int, 8), linkRate, true
		defer time.Sleep(idleConnectionsEnd)
		defer c.tasks.Wait()
		defer stop()
		c.start()
		leader, _ := c.roles()
		leader.Out.Set(Speed{BytesPerSecond: mb})
		writing, end := context.WithTimeout(ctx, 5*time.Second)
		defer end()
		for _, h := range c.hospitals {
			c.tasks.Go(func() { c.writeAtRandom(writing, h, 100) })
		}
		<-writing.Done()
		c.await(progress, "every receipt", func() bool { return c.counts().committed >= c.counts().offered })
		var longest time.Duration
		for _, h := range c.hospitals {
			h.note(func() {
				for _, wait := range h.receipts {
					longest = max(longest, wait.to-wait.from)
				}
			})
		}
		t.Logf("the longest wait was %v", longest)
		if longest == 0 || longest > 2*time.Second {
			t.Error("want receipts, each within 2 s")
		}
	})
}

// writeAtRandom offers entries of 1 KB that do not compress, at independent times, until ctx ends.
func (c *cluster) writeAtRandom(ctx context.Context, h *hospital, rate float64) {
	w, err := h.client.NewWriter(c.ctx)
	if err != nil {
		c.t.Error(err)
		return
	}
	source := rand.NewChaCha8([32]byte([]byte(fmt.Sprintf("%32s", h.Name))))
	for rng := rand.New(source); ctx.Err() == nil; time.Sleep(time.Duration(rng.ExpFloat64() * float64(time.Second) / rate)) {
		from, payload := c.now(), make([]byte, 1000)
		_, _ = source.Read(payload)
		h.note(func() { h.offered++ })
		_ = w.Send(c.ctx, fmt.Sprint("patient-", rng.IntN(1e6)), payload, func(_ *ledger.Receipt, err error) {
			if err == nil { // a failure shows as a missing receipt
				h.note(func() { h.receipts = append(h.receipts, span{from, c.now()}) })
			}
		})
	}
}
