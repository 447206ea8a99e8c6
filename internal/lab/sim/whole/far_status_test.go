package whole

import (
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
)

// Every status is asked for with the command's default timeout, from half as far away as the nodes are from each other.
func TestTheStatusFindsTheQuorumAcrossLongRoundTrips(t *testing.T) {
	const roundTrip = 1600 * time.Millisecond
	withCluster(t, func(c *cluster) {
		desk := func(name, node string) *client.Client {
			id := enrol.Identity{Name: name, Hospital: "at-a1", Operator: true}
			return c.dialWith(c.network.Add(name), id, c.seats[0], client.Options{Node: node, Timeout: 10 * time.Second})
		}
		desks := map[string]*client.Client{"all": desk("all", ""), "a1": desk("first", "a1"), "a2": desk("second", "a2")}
		for _, m := range c.seats {
			m.Distance = roundTrip / 4
		}
		time.Sleep(time.Minute) // the nodes learn how far apart they are
		for range 5 {
			for asked, desk := range desks {
				status, err := desk.Status(c.ctx)
				c.must(err)
				if !status.Fresh || !status.Healthy {
					c.t.Errorf("asking %s, fresh is %v and healthy is %v: %q", asked, status.Fresh, status.Healthy, status.Problems)
				}
			}
		}
	})
}

func TestTheStatusFindsAQuorumWhoseDisksAreSlow(t *testing.T) {
	withCluster(t, func(c *cluster) {
		for _, m := range c.seats {
			slow := usualDisk
			slow.Latency = 900 * time.Millisecond
			m.Disk.Set(slow)
		}
		for range 5 {
			status, err := c.operator.Status(c.ctx)
			c.must(err)
			if !status.Fresh {
				c.t.Errorf("it finds no quorum: %q", status.Problems)
			}
		}
	})
}
