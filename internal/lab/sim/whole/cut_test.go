package whole

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheStatusShowsACutLinkBetweenTwoFollowers(t *testing.T) {
	defer takeTurn(t)()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(context.Background())
		c := &cluster{story: story{layout: layout{link: linkRate, noArchive: true}}, t: t, ctx: ctx, rng: rand.New(rand.NewPCG(1, 0))}
		defer time.Sleep(idleConnectionsEnd)
		defer c.tasks.Wait()
		defer stop()
		c.start()
		whole := func() bool {
			s, err := c.operator.Status(ctx)
			return err == nil && s.Healthy && s.Tolerates == acceptors-majority
		}
		c.await(progress, "health", whole)

		_, followers := c.roles()
		a, b := followers[0], followers[1]
		c.network.Path(a.Machine, b.Machine).Stall(15 * time.Second)
		c.network.Path(b.Machine, a.Machine).Stall(15 * time.Second)
		time.Sleep(10 * time.Second)
		s, err := c.operator.Status(ctx)
		c.must(err)
		named := slices.ContainsFunc(s.Problems, func(p string) bool { return strings.HasPrefix(p, a.Name+" says that it cannot reach "+b.Name) })
		if s.Healthy || s.Working || s.Tolerates != acceptors-majority-1 || !named {
			t.Errorf("it is healthy: %v, and tolerates %d, with the problems %q", s.Healthy, s.Tolerates, s.Problems)
		}
		c.await(progress, "health once the link is mended", whole)
	})
}
