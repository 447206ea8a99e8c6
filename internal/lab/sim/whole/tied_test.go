package whole

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/enrol"
)

// The acceptor still reaches others, and passes the client's packs on to one.
func TestAClientTiedToAnotherHospitalsAcceptorAppendsThoughThatHearsNoLeader(t *testing.T) {
	defer takeTurn(t)()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(context.Background())
		c := &cluster{story: story{layout: layout{link: linkRate, noArchive: true}}, t: t, ctx: ctx, rng: rand.New(rand.NewPCG(1, 0))}
		defer time.Sleep(idleConnectionsEnd)
		defer c.tasks.Wait()
		defer stop()
		c.start()
		// The lead drifts to the middle, so it never comes to the farthest follower.
		_, followers := c.roles()
		far := slices.MaxFunc(followers, func(a, b *member) int { return cmp.Compare(a.Distance, b.Distance) })
		tied := c.dial(c.network.Add("ward"), enrol.Identity{Name: "ward", Hospital: "elsewhere", Writer: true}, far, far.Name)
		w, err := tied.NewWriter(ctx)
		c.must(err)
		order := func() error {
			ctx, cancel := context.WithTimeout(ctx, awaitTimeout)
			defer cancel()
			_, err := w.Append(ctx, "", []byte("order"))
			return err
		}
		cutFor := func(d time.Duration) *member {
			leader, _ := c.roles()
			c.network.Path(leader.Machine, far.Machine).Stall(d)
			c.network.Path(far.Machine, leader.Machine).Stall(d)
			return leader
		}
		c.must(order())

		// The stream is passed on, and then taken back.
		cutFor(4 * settleFor)
		for range 3 {
			time.Sleep(2 * settleFor)
			c.must(order())
		}

		// If the lead moves meanwhile, the acceptor hears a leader again, and is cut off from that one too.
		for range majority - 1 {
			leader := cutFor(idleConnectionsEnd / 2)
			time.Sleep(settleFor)
			c.must(order())
			if now, _ := c.roles(); now == leader {
				break
			}
		}
	})
}
