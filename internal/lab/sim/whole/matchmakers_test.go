package whole

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
)

// With no archive it keeps its old bodies, and fetches no new ones.
func TestAFormerAcceptorClearsLeaversAsAMatchmaker(t *testing.T) {
	defer takeTurn(t)()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(context.Background(), time.Minute)
		c := &cluster{t: t, ctx: ctx, rng: rand.New(rand.NewPCG(*seed, 0))}
		c.layout = layout{link: linkRate, noArchive: true, adjust: func(c *cluster) {
			c.genesis.Policy.LeastMatchmakers = 1
			for i := range c.genesis.Founders {
				c.genesis.Founders[i].Matchmaker = c.seats[i].Name == "a8"
			}
		}}
		defer time.Sleep(idleConnectionsEnd)
		defer c.tasks.Wait()
		defer stop()
		c.start()
		for _, swap := range []client.Swap{{Old: "a1", New: "a9"}, {Old: "a8", New: "a1"}} {
			c.must(c.orderAfresh("before-" + swap.Old))
			_, err := c.operator.Replace(ctx, []client.Swap{swap}, nil)
			c.must(err)
		}
	})
}
