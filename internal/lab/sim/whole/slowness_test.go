package whole

import (
	"context"
	"testing"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

// slowly has each of two clients append a small entry and a large one, after the cluster has been made slow.
// One client has a node of its own, and the other signs for itself. It returns the rounds of the receipts.
func slowly(t *testing.T, limit time.Duration, slowDown func(*cluster)) (rounds map[ledger.Round]bool) {
	rounds = map[ledger.Round]bool{}
	withCluster(t, func(c *cluster) {
		time.Sleep(3 * time.Second) // an elected leader finds its place
		_, followers := c.roles()
		var appends []func(int)
		for _, hospital := range []string{"at-" + followers[0].Name, "with-no-node"} {
			ward := c.network.Add("ward-" + hospital)
			w, err := c.dial(ward, enrol.Identity{Name: ward.Name, Hospital: hospital, Writer: true}, followers[0], "").NewWriter(c.ctx)
			c.must(err)
			appends = append(appends, func(bytes int) {
				ctx, cancel := context.WithTimeout(c.ctx, limit)
				defer cancel()
				began := time.Now()
				receipt, err := w.Append(ctx, "", make([]byte, bytes))
				if err != nil {
					c.t.Fatalf("%s: %d bytes got no receipt in %v: %v", hospital, bytes, limit, err)
				}
				c.t.Logf("%s: %d bytes took %v", hospital, bytes, time.Since(began))
				rounds[receipt.Commit.Certificate.Tip.Round] = true
			})
			appends[len(appends)-1](1)
		}
		slowDown(c)
		for _, appendOne := range appends {
			appendOne(1)
			appendOne(32 << 10) // too large to ride in its block
		}
		c.mendAll()
	})
	return rounds
}

func (c *cluster) slowSyncs(each time.Duration) {
	for _, m := range c.members() {
		m.Disk.Set(Speed{Latency: each})
	}
}

func TestSlowSyncsOnEveryAcceptorCostNoElection(t *testing.T) {
	if rounds := slowly(t, 20*time.Second, func(c *cluster) { c.slowSyncs(3 * time.Second) }); len(rounds) != 1 {
		t.Errorf("the receipts are of %d rounds", len(rounds))
	}
}

func TestALeaderIsReplacedThoughEverySyncIsSlow(t *testing.T) {
	slowtest.Mark(t)
	slowly(t, 45*time.Second, func(c *cluster) {
		leader, _ := c.roles()
		c.slowSyncs(3 * time.Second)
		leader.Crash()
	})
}

// Every connection breaks as the round trips grow, so each must be made anew, and there is an election.
// That takes about thirteen round trips in all.
func TestTheLogGoesOnAcrossVeryLongRoundTrips(t *testing.T) {
	slowtest.Mark(t)
	const roundTrip = 3 * time.Second
	slowly(t, 45*time.Second, func(c *cluster) {
		for _, m := range c.members() {
			m.Lateness.Store(int64(roundTrip / 4))
			for broken := range m.conns.Range {
				_ = broken.(*conn).Close()
			}
		}
	})
}
