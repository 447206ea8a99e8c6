package whole

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

const (
	// silentWait bounds every wait when one acceptor falls silent, even if it leads.
	silentWait = time.Second
	// releaseWithin bounds a replacement, if there is an archive.
	releaseWithin = 10 * time.Second

	quorumLostFor = 5 * time.Second
)

func silenceLeader(c *cluster) {
	leader, _ := c.roles()
	silence(leader, 4*silentWait)
	time.Sleep(4 * silentWait)
}

func silenceHolder(c *cluster) {
	silence(c.favourites(c.hospitals[0])[0], 4*silentWait)
	time.Sleep(4 * silentWait)
}

// Two thousand writers offer a backlog all at once: first to a sound log, which gives its best rate, and then to one with no quorum.
func loseQuorum(c *cluster) {
	const slower = 1.1 // two drains of a sound log may differ by this much
	writers := c.manyWriters()
	c.offerBacklog(writers)
	best := c.drainRate("the backlog of a sound log")
	time.Sleep(settleFor)

	c.within(recovery, "the wait for a receipt, once there is a quorum", c.outage(writers), silentWait)
	c.atMost(recovery, "the best rate over that of the drain", best/c.drainRate("the backlog of the outage"), slower)
}

func (c *cluster) manyWriters() map[*hospital][]*client.Writer {
	const writersEach = 500
	writers := map[*hospital][]*client.Writer{}
	for _, h := range c.hospitals {
		for range writersEach {
			w, err := h.client.NewWriter(c.ctx)
			c.must(err)
			writers[h] = append(writers[h], w)
		}
	}
	return writers
}

// outage silences a majority while the writers offer a backlog. It returns how long the first receipt took, once there was a quorum.
func (c *cluster) outage(writers map[*hospital][]*client.Writer) time.Duration {
	leader, followers := c.roles()
	for _, m := range append(followers[:majority-1], leader) {
		silence(m, quorumLostFor)
	}
	c.offerBacklog(writers)
	time.Sleep(quorumLostFor)
	began := time.Now()
	stuck := c.counts().committed
	c.await(progress, "the log to go on", func() bool { return c.counts().committed > stuck })
	return time.Since(began)
}

// offerBacklog has each writer send three entries.
func (c *cluster) offerBacklog(writers map[*hospital][]*client.Writer) {
	const entriesEach = 3
	from := c.now()
	for _, h := range c.hospitals {
		source := rand.NewChaCha8([32]byte{byte(c.rng.Uint32()), byte(c.rng.Uint32())})
		h.note(func() { h.offered += entriesEach * len(writers[h]) })
		c.tasks.Go(func() {
			for i := range entriesEach * len(writers[h]) {
				payload := make([]byte, entryBytes)
				_, _ = source.Read(payload) // it never fails
				// An entry that fails has no receipt, and the judge counts those.
				_ = writers[h][i/entriesEach].Send(c.ctx, "", payload, func(r *ledger.Receipt, err error) {
					if err == nil {
						c.noteReceipt(h, r, from, i%sampleEvery == 0)
					}
				})
			}
		})
	}
}

// drainRate waits until there is no backlog, and returns the entries a second that were committed meanwhile.
func (c *cluster) drainRate(backlog string) float64 {
	began := time.Now()
	before := c.counts()
	c.await(progress, backlog+" to drain", func() bool {
		n := c.counts()
		return (n.offered-n.committed)*entryBytes < calmBacklogBytes
	})
	rate := float64(c.counts().committed-before.committed) / time.Since(began).Seconds()
	c.t.Logf("a backlog of %d entries drained at %.1f MB a second", before.offered-before.committed, rate*entryBytes/mb)
	return rate
}

const newcomerRate = 6 * mb // the background rate

// The first spare has room for all the history, and the second only for a part.
// With a limit on their retention they would restock at leisure, and the status would give no time.
func limitNewcomers(c *cluster) {
	for _, spare := range c.seats[acceptors:] {
		spare.config.BackgroundBytes = newcomerRate
		spare.config.RetainBytes = 0
	}
}

// The newcomers copy what the archive already has. The status must say how long each will take.
func restockNewcomers(c *cluster) {
	const (
		timeToTell = 3 * time.Second
		rounding   = 5 * time.Second // the status gives tens of seconds
		mistake    = 0.25
	)
	time.Sleep(40 * time.Second)
	leader, followers := c.roles()
	c.replace(leader, followers[0])
	var watchers sync.WaitGroup
	defer watchers.Wait()
	for _, m := range c.seats[acceptors:] {
		watchers.Go(func() {
			before := c.tally()
			forecasts := c.forecasts(m)
			copying := c.tally().since(before)
			copied := copying.bytes(func(f Flow) bool { return f.To == m.Machine && f.Port != clientPort })
			c.atMost(background, "the share of the background rate that "+m.Name+" left unused", 1-copied/copying.at.Seconds()/newcomerRate, 1-spareShare)
			worst := 0.0
			for at, said := range forecasts {
				if left := c.now() - at; at > before.at+timeToTell {
					worst = max(worst, ((said-left).Abs()-rounding).Seconds()/left.Seconds())
				}
			}
			c.t.Logf("%s copied %.0f MB in %.0f s", m.Name, copied/mb, copying.at.Seconds())
			c.atMost(background, "the largest mistake in the time to go for "+m.Name, worst, mistake)
		})
	}
}

// forecasts returns the times to go that the status gave at each moment, once a newcomer has finished copying.
func (c *cluster) forecasts(m *member) map[time.Duration]time.Duration {
	forecasts := map[time.Duration]time.Duration{}
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(time.Second / 2) {
		status, err := c.operator.Status(c.ctx)
		if err != nil {
			c.t.Error(err)
			break
		}
		_, rest, copying := strings.Cut(strings.Join(status.Problems, "\n"), m.Name+" is copying history")
		if !copying {
			break
		}
		var seconds int
		_, _ = fmt.Sscanf(rest, ": about %d seconds", &seconds) // it stays 0 if no time is given
		forecasts[c.now()] = time.Duration(seconds) * time.Second
	}
	return forecasts
}
