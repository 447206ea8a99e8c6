package whole

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
)

const (
	// storeRate is the least that a store must carry, both ways together: 2.5 times the log, which with its outlines is a tenth more than its entries.
	storeRate = logRate * 11 / 4
	// mostLag is the bound on each store's lag at that rate.
	mostLag = 10 * time.Second
)

func init() {
	maps.Copy(stories, map[string]story{
		"capped-stores":   ofStores(replaceWithCappedStores, addSpares),
		"capped-refill":   ofStores(refillCappedStore),
		"store-away":      ofStores(oneStoreAway),
		"wiped-and-added": ofStores(wipeAndAdd, func(c *cluster) { c.stores[0].guarded = true }),
	})
	maps.Copy(bugs, map[string]bug{
		"a-trim-rests-on-one-store": {
			change: change{"custody/verdict.go", "if len(sets) < membership.CopiesNeeded() ||", "if PLANTED && len(sets) == 1 { sets = append(sets, sets[0]) }; if len(sets) < membership.CopiesNeeded() ||"},
			story:  "store-away", breaks: custody,
		},
		"uploads-wait-for-a-trim": {
			change: change{"archive/upload/start.go", "view.Settled.Around(s.floor); ok", "view.Settled.Around(s.floor); ok && !PLANTED"},
			story:  "store-away", breaks: archived,
		},
	})
}

// capStores has all of each store's traffic, in and out, wait in one queue.
func (c *cluster) capStores() {
	for _, s := range c.stores {
		s.Processor.Set(Speed{BytesPerSecond: storeRate})
	}
}

// watchLag follows some stores' lag, until the function that it returns judges the greatest.
func (c *cluster) watchLag(bound time.Duration, stores ...*store) (judge func()) {
	greatest := make([]float64, len(stores))
	stop, stopped := make(chan struct{}), make(chan struct{})
	c.tasks.Go(func() {
		defer close(stopped)
		for {
			if status, err := c.operator.Status(c.ctx); err == nil && status.Archive != nil {
				for i, s := range stores {
					if listed := status.Archive.Store(s.Name); listed != nil {
						greatest[i] = max(greatest[i], listed.LagSeconds)
					}
				}
			}
			select {
			case <-time.After(5 * pollEvery):
			case <-stop:
				return
			case <-c.ctx.Done():
				return
			}
		}
	})
	return func() {
		close(stop)
		<-stopped
		for i, s := range stores {
			if greatest[i] == 0 {
				c.t.Errorf("the status never gave a lag for %s", s.Name)
			}
			c.atMost(archived, "the greatest lag of "+s.Name+", in seconds", greatest[i], bound.Seconds())
		}
	}
}

// addSpares makes enough for three replacements of two acceptors.
func addSpares(c *cluster) {
	for range 2 * spares {
		m := c.newMember(fmt.Sprint("a", len(c.seats)+1), false)
		m.config.RetainBytes = c.seats[0].config.RetainBytes
		c.found(m, false)
		c.seats = append(c.seats, m)
	}
}

func replaceWithCappedStores(c *cluster) {
	c.capStores()
	judgeLag := c.watchLag(mostLag, c.stores...)
	for pair := range slices.Chunk(c.seats[acceptors:], 2) {
		time.Sleep(12 * time.Second)
		leader, followers := c.roles()
		took, err := c.operator.Replace(c.ctx, []client.Swap{{Old: leader.Name, New: pair[0].Name}, {Old: followers[0].Name, New: pair[1].Name}}, nil)
		c.must(err)
		c.within(recovery, "the wait for the leavers' release", took.Released, releaseWithin)
	}
	time.Sleep(12 * time.Second)
	judgeLag()
	c.atMost(archived, "the megabytes on the fullest disk", float64(c.fullest())/mb, (mostKept+logRate*mostLag.Seconds()/2)/mb)
}

// No trim can pass the store that is away, and the other must go on all the same.
func oneStoreAway(c *cluster) {
	main, second := c.stores[0], c.stores[1]
	time.Sleep(4 * time.Second)
	main.away.Store(true)
	judgeLag := c.watchLag(archiveLag, second)
	time.Sleep(20 * time.Second)
	judgeLag()
	if !c.storeStatus(main).Away || c.healthy() {
		c.t.Errorf("%s%s: the status hides the outage: %+v", broken, archived, c.storeStatus(main))
	}
	c.atMost(custody, "the trimmed blocks that the store which is away lacks", float64(main.soundBlocks().Holes(c.trimmed()).Count()), 0)
	main.away.Store(false)
	c.awaitTrimmed(c.height())
	c.await(archived, "health", c.healthy)
	for _, s := range c.stores {
		s.judgeHas(c.trimmed())
	}
}

// wipe returns once the log has begun the store afresh.
func (c *cluster) wipe(s *store) {
	marker := c.storeStatus(s).Marker
	s.wipe()
	c.await(archived, "the wiped store to be begun afresh", func() bool { return c.storeStatus(s).Marker != marker })
}

// Uploads and checks leave half of the log's rate, and a filling writes each byte and reads it back.
// So a second of the log takes at least four. The wiped store is capped only once its uploads have caught up, to keep the story short.
func refillCappedStore(c *cluster) {
	const mostForEachSecond = 8
	main, second := c.stores[0], c.stores[1]
	main.Processor.Set(Speed{BytesPerSecond: storeRate})
	time.Sleep(12 * time.Second)
	judgeMain, owed := c.watchLag(mostLag, main), c.now()
	c.wipe(second)
	wiped := c.trimmed()
	c.await(archived, "the uploads to catch up", func() bool { return c.trimmed().High > wiped.High && c.storeStatus(second).LagSeconds < 5 })
	c.capStores()
	judgeSecond := c.watchLag(mostLag, second)
	began := c.now()
	c.awaitFor(mostForEachSecond*owed, archived, "the store to be filled", func() bool { return c.storeStatus(second).LackingBlocks == 0 })
	c.t.Logf("%v of the log took %v", owed, c.now()-began)
	time.Sleep(20 * time.Second) // whatever follows a filling counts too
	judgeMain()
	judgeSecond()
	second.judgeHas(wiped) // the inspector yields to no upload, so its reading is no part of the lag
}

// One store is wiped when no node has the oldest blocks. Once it is full again, two hospitals add a third and drop the first.
// The story is long enough for headers to be sealed, which takes two stores that refuse deletes. Only the first does.
func wipeAndAdd(c *cluster) {
	main, second := c.stores[0], c.stores[1]
	time.Sleep(15 * time.Second)
	judgeLag := c.watchLag(mostLag, main)
	c.wipe(second)
	c.awaitWhole(second)
	c.awaitTrimmed(c.height())

	third := c.addStore()
	for _, m := range c.members() {
		c.restartWith(m, third)
	}
	c.twoHospitals(func(operator *client.Client) (bool, error) { return operator.AddStore(c.ctx, third.Name) })
	c.await(archived, "the new store to be found", func() bool { return c.storeStatus(third).Marker != "" })
	c.awaitWhole(third)
	judgeLag()

	c.twoHospitals(func(operator *client.Client) (bool, error) { return operator.DropStore(c.ctx, main.Name) })
	c.await(archived, "the first store to be dropped", func() bool { return c.archiveStatus().Store(main.Name) == nil })
	main.away.Store(true)
	c.awaitSealable()
	c.atMost(custody, "the findings that seal headers where a liar could delete them", float64(len(c.recorded(state.Sealed))), 0)
	for _, s := range []*store{second, third} {
		s.judgeHas(c.trimmed())
	}
}

// restartWith gives a running node a store's address, and returns once the cluster is healthy again.
func (c *cluster) restartWith(m *member, s *store) {
	m.stop()
	m.giveAddress(s)
	c.run(m)
	time.Sleep(time.Second)
	c.await(recovery, m.Name+" to be back", func() bool {
		status, err := c.operator.Status(c.ctx)
		return err == nil && status.Healthy
	})
}

// twoHospitals has the operators of two give one command.
func (c *cluster) twoHospitals(command func(*client.Client) (seconded bool, _ error)) {
	for i, m := range c.seats[:2] {
		name := fmt.Sprint("operator-", c.rng.Uint32())
		seconded, err := command(c.dial(c.network.Add(name), enrol.Identity{Name: name, Hospital: "at-" + m.Name, Operator: true}, m, ""))
		if c.must(err); seconded != (i == 1) {
			c.t.Fatalf("after %d hospitals, seconded is %v", i+1, seconded)
		}
	}
}
