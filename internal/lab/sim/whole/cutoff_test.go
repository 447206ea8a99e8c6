package whole

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// Only the leader's findings are recorded, and no trim passes without them. This leader still reaches the second store.
func TestALeaderThatAloneCannotReachTheArchiveHandsOver(t *testing.T) {
	defer takeTurn(t)()
	store, mounts := t.TempDir(), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(context.Background())
		c := &cluster{t: t, ctx: ctx, rng: rand.New(rand.NewPCG(*seed, 0))}
		c.layout = layout{link: linkRate, adjust: func(c *cluster) {
			for _, m := range c.seats {
				c.must(os.Symlink(store, filepath.Join(mounts, m.Name)))
				m.config.Archive = "file://" + filepath.Join(mounts, m.Name)
			}
		}}
		defer time.Sleep(idleConnectionsEnd)
		defer c.tasks.Wait()
		defer stop()
		c.start()
		c.must(c.orderAfresh("ward"))
		c.await(archived, "the first trim", func() bool { return c.archiveStatus().KeepFrom > 1 })
		cutOff, _ := c.roles()
		c.must(os.Remove(filepath.Join(mounts, cutOff.Name)))
		time.Sleep(10 * time.Second) // it first gives the others time to miss the archive too
		c.await(archived, "another leader", func() bool {
			leader, _ := c.roles()
			return leader != cutOff
		})
	})
}
