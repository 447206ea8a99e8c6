package whole

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

// quietAfter is how long a new client must have been idle to count as quiet, with all its commits confirmed.
const quietAfter = 10 * time.Second

// wardsRecoveryKey can restore the log of withWards.
var wardsRecoveryKey = enrol.NewKey()

// A ward is a client that seldom orders, and counts what its connections cost the nodes.
type ward struct {
	cluster *cluster
	client  *client.Client
	writer  *client.Writer

	handshakes, open, writes atomic.Int64
}

// A countedConn counts as a handshake once it has sent something.
type countedConn struct {
	net.Conn
	ward         *ward
	used, closed atomic.Bool
}

func (c *countedConn) Write(p []byte) (int, error) {
	if !c.used.Swap(true) {
		c.ward.handshakes.Add(1)
	}
	c.ward.writes.Add(1)
	return c.Conn.Write(p)
}

func (c *countedConn) Close() error {
	if !c.closed.Swap(true) {
		c.ward.open.Add(-1)
	}
	return c.Conn.Close()
}

// withWards tells a story of one hospital that has so many nodes, and four wards that have each made an order and gone quiet.
func withWards(t *testing.T, nodes int, tell func(*cluster, []*ward)) {
	defer takeTurn(t)()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(context.Background())
		c := &cluster{story: story{layout: layout{link: linkRate, noArchive: true, shares: make([]int, nodes)}}, t: t, ctx: ctx, rng: rand.New(rand.NewPCG(1, 0))}
		c.adjust = func(c *cluster) {
			c.genesis.Recovery = ledger.KeyOf(wardsRecoveryKey)
			for _, h := range c.hospitals {
				h.config.Credentials = enroltest.Credentials(t, c.authority, enrol.Identity{Name: h.Name, Hospital: "at-h1", Node: true})
			}
		}
		defer time.Sleep(idleConnectionsEnd)
		defer c.tasks.Wait()
		defer stop()
		c.start()
		var wards []*ward
		for i := range 4 {
			wards = append(wards, c.newWard(fmt.Sprint("ward-", i)))
		}
		orderAll(wards)
		time.Sleep(quietAfter)
		tell(c, wards)
	})
}

func (c *cluster) newWard(name string) *ward { return c.newWardAt(name, "at-h1", "") }

// newWardAt returns one that reaches only the given address, unless that is empty.
func (c *cluster) newWardAt(name, hospital, only string) *ward {
	w, on := &ward{cluster: c}, c.network.Add(name)
	credentials := enroltest.Credentials(c.t, c.authority, enrol.Identity{Name: name, Hospital: hospital, Writer: true})
	profile := &client.Profile{Genesis: c.genesis, Root: credentials.Root, Certificate: credentials.Certificate, Key: credentials.PrivateKey}
	var err error
	w.client, err = client.Dial(c.ctx, profile, client.Options{Logger: c.logger(name), DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		if only != "" && address != only {
			return nil, errors.New("a firewall is in the way")
		}
		conn, err := on.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		w.open.Add(1)
		return &countedConn{Conn: conn, ward: w}, nil
	}})
	c.must(err)
	c.tasks.Go(func() {
		<-c.ctx.Done()
		_ = w.client.Close() // the nodes are stopping too
	})
	w.writer, err = w.client.NewWriter(c.ctx)
	c.must(err)
	return w
}

// orderAll has each ward make one order. It returns the longest wait, and the most handshakes that one ward made meanwhile.
func orderAll(wards []*ward) (longest time.Duration, handshakes int64) {
	var orders sync.WaitGroup
	began, before := time.Now(), map[*ward]int64{}
	for _, w := range wards {
		before[w] = w.handshakes.Load()
		orders.Go(func() {
			ctx, cancel := context.WithTimeout(w.cluster.ctx, 45*time.Second)
			defer cancel()
			if _, err := w.writer.Append(ctx, "", []byte("order")); err != nil {
				w.cluster.t.Error(err)
			}
		})
	}
	orders.Wait()
	for _, w := range wards {
		handshakes = max(handshakes, w.handshakes.Load()-before[w])
	}
	return time.Since(began), handshakes
}

func pause(d time.Duration, members ...*member) {
	for _, m := range members {
		m.In.Stall(d)
		m.Out.Stall(d)
	}
}

func TestQuietClients(t *testing.T) {
	slowtest.Mark(t)
	want := func(c *cluster, wards []*ward, within time.Duration, most int64) {
		c.t.Helper()
		longest, handshakes := orderAll(wards)
		c.t.Logf("the longest wait was %v, and a client made %d handshakes", longest, handshakes)
		if longest > within || handshakes > most {
			c.t.Errorf("want at most %v, and %d handshakes", within, most)
		}
	}
	stories := []struct {
		name  string
		nodes int
		tell  func(*cluster, []*ward)
	}{
		{"start with few handshakes", 1, func(c *cluster, wards []*ward) {
			for _, w := range wards {
				if got := w.handshakes.Load(); got > 4 {
					c.t.Errorf("a client has made %d handshakes, where it needs two at acceptors and two at its node", got)
				}
			}
		}},
		{"keep one connection, and ask nothing", 1, func(c *cluster, wards []*ward) {
			time.Sleep(api.IdleTimeout)
			w := wards[0]
			writes := w.writes.Load()
			time.Sleep(api.IdleTimeout)
			if open, more := w.open.Load(), w.writes.Load()-writes; open != 1 || more > 0 {
				c.t.Errorf("an idle client has %d connections, and has written %d times", open, more)
			}
			want(c, wards, time.Second, 0)
			time.Sleep(2 * kept.ConfirmEvery)
			if commits, _ := w.client.Unconfirmed(); commits > 0 || w.open.Load() != 1 {
				c.t.Errorf("after an order, %d commits are unconfirmed, and it has %d connections", commits, w.open.Load())
			}
		}},
		{"take their node's word while it passes endorsements on", 1, func(c *cluster, wards []*ward) {
			time.Sleep(api.IdleTimeout + api.EndorsementLasts)
			before := wards[0].handshakes.Load()
			_, err := wards[0].client.Gaps(c.ctx)
			c.must(err)
			time.Sleep(time.Second)
			if more := wards[0].handshakes.Load() - before; more > 1 {
				c.t.Errorf("a client has made %d handshakes, where one at its node would do", more)
			}
		}},
		{"keep the word of the only node in reach, by a nonce", 1, func(c *cluster, _ []*ward) {
			own := c.genesis.Founders[0]
			w := c.newWardAt("walled-in", own.Enrolment.Hospital, own.ClientAddress)
			orderAll([]*ward{w})
			time.Sleep(2 * api.EndorsementLasts)
			ctx, cancel := context.WithTimeout(c.ctx, api.EndorsementLasts)
			defer cancel()
			_, err := w.client.Gaps(ctx)
			c.must(err)
		}},
		{"are told of a new charter", 1, func(c *cluster, wards []*ward) {
			time.Sleep(api.IdleTimeout) // so that any call would need a handshake
			leader, _ := c.roles()
			leader.Crash()
			time.Sleep(5 * time.Second)
			before := wards[0].handshakes.Load()
			want(c, wards, time.Second, 0)
			time.Sleep(2 * kept.ConfirmEvery)
			if more := wards[0].handshakes.Load() - before; more > 0 {
				c.t.Errorf("a client has made %d handshakes since its order", more)
			}
		}},
		{"show another hospital a commit that their node does not confirm", 1, func(c *cluster, wards []*ward) {
			orderAll(wards[:1])
			pause(time.Minute, c.hospitals[0].member)
			time.Sleep(5 * time.Second)
			if commits, _ := wards[0].client.Unconfirmed(); commits > 0 {
				c.t.Errorf("%d commits are unconfirmed after 5 s", commits)
			}
		}},
		{"wait out a short pause of their node", 1, func(c *cluster, wards []*ward) {
			pause(2*time.Second, c.hospitals[0].member)
			want(c, wards, 3*time.Second, 0)
		}},
		{"wait out a loss of the quorum", 1, func(c *cluster, wards []*ward) {
			_, followers := c.roles()
			pause(7*time.Second, followers[:majority]...)
			want(c, wards, 12*time.Second, 0)
		}},
		{"sign for themselves when their node is dead", 1, func(c *cluster, wards []*ward) {
			c.hospitals[0].Crash()
			time.Sleep(time.Second)
			want(c, wards, time.Second, 4)
		}},
		{"sign for themselves when their node stays silent", 1, func(c *cluster, wards []*ward) {
			pause(time.Minute, c.hospitals[0].member)
			want(c, wards, 8*time.Second, 5)
		}},
		{"sign for themselves when their node reaches no acceptor", 1, func(c *cluster, wards []*ward) {
			for _, m := range c.seats {
				c.network.Path(c.hospitals[0].Machine, m.Machine).Stall(time.Minute)
			}
			want(c, wards, 21*time.Second, 6)
		}},
		{"find the newcomers when their node dies after a replacement", 1, func(c *cluster, wards []*ward) {
			leader, followers := c.roles()
			c.replace(leader, followers[0])
			for _, m := range []*member{leader, followers[0], followers[1], followers[2], followers[3], c.hospitals[0].member} {
				m.Crash()
			}
			want(c, wards, 45*time.Second, 2*acceptors)
		}},
		{"hear of a restore at their next order", 1, func(c *cluster, wards []*ward) {
			for _, m := range c.seats {
				m.stop()
			}
			c.enterEra(wardsRecoveryKey)
			for _, m := range c.seats {
				c.run(m)
			}
			time.Sleep(quietAfter)
			for _, w := range wards {
				ctx, cancel := context.WithTimeout(c.ctx, 45*time.Second)
				if _, err := w.writer.Append(ctx, "", []byte("order")); !errors.Is(err, client.ErrNewEra) {
					c.t.Errorf("an order ended in %v", err)
				}
				cancel()
			}
		}},
		{"lose one of two nodes", 2, func(c *cluster, wards []*ward) {
			c.nodeOf(wards[0]).Crash()
			want(c, wards, time.Second, 2)
		}},
		{"leave one of two nodes that is silent", 2, func(c *cluster, wards []*ward) {
			pause(time.Minute, c.nodeOf(wards[0]))
			want(c, wards, time.Second, 2)
		}},
		{"leave one of two nodes that limps", 2, func(c *cluster, wards []*ward) {
			for _, m := range c.seats {
				c.network.Path(c.nodeOf(wards[0]).Machine, m.Machine).Stall(3 * time.Second)
			}
			want(c, wards, time.Second, 2)
		}},
	}
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) { withWards(t, s.nodes, s.tell) })
	}
}

// nodeOf returns the node that last signed for a ward.
func (c *cluster) nodeOf(w *ward) *member {
	for _, h := range c.hospitals {
		if h.Name == w.client.Route().Node {
			return h.member
		}
	}
	c.t.Fatalf("a client signs for itself, though its hospital's nodes are up: %+v", w.client.Route())
	return nil
}
