package whole

import (
	"cmp"
	"flag"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/slowtest"
)

var (
	// The boolean flags are off since they only add slow or failing stories, or output: turn one on for that. They have no gain to measure. Mentioned in
	// journal/design/readers-and-recovery.md.
	long     = flag.Bool("long", false, "also tell the long stories, and require each planted bug to be caught")
	missed   = flag.Bool("missed", false, "also tell the stories whose bounds are targets that Kestrel still misses")
	seed     = flag.Uint64("seed", 1, "draws the distances, the load, and which machines are short")
	nodeLogs = flag.Bool("logs", false, "print the nodes' logs")
)

// A story keeps every node's disk in memory, which makes over a gigabyte. So only a few run at once.
var running = make(chan struct{}, 5)

func takeTurn(t *testing.T) (done func()) {
	t.Parallel()
	running <- struct{}{}
	return func() { <-running }
}

// plainStories are the stories that every run of the tests tells.
var plainStories = []string{"holders-stall", "log-stops", "replacement"}

func TestStories(t *testing.T) {
	debug.SetGCPercent(50)
	for name, s := range stories {
		t.Run(name, func(t *testing.T) {
			slowtest.MarkUnless(t, *long || slices.Contains(plainStories, name))
			if s.long && !*long {
				t.Skip("it needs -long")
			}
			defer takeTurn(t)()
			s.play(t, *seed)
		})
	}
}

func TestKnownBugSomeStoriesMissATarget(t *testing.T) {
	if !*missed {
		t.Skip("it takes minutes, and needs -missed")
	}
	debug.SetGCPercent(50)
	for name, s := range missedStories {
		t.Run(name, func(t *testing.T) {
			defer takeTurn(t)()
			s.play(t, *seed)
		})
	}
}

var (
	fourHospitals = []int{1, 1, 1, 1}
	// oneWriter writes as much as a real hospital does, so its window and its retry budget are to scale.
	oneWriter = layout{shares: []int{1, 0, 0, 0}, link: 16 * logRate}
)

// A shortage of a few machines must cost the other hospitals nothing, so those stories have the usual bounds.
// A shortage of all may cost as long as it lasts, and the time to settle.
var stories = map[string]story{
	"holders-stall":      {layout: layout{shares: fourHospitals}, trouble: stallEachFollower},
	"two-holders-thin":   {layout: oneWriter, trouble: thinTwoHolders},
	"narrow-uplink":      {layout: layout{shares: oneWriter.shares}, wait: 2 * usualWait, trouble: goOn},
	"thin-forwarder":     {layout: layout{shares: []int{0, 1, 1, 1, 1, 1}, noArchive: true}, trouble: thinOneForwarder},
	"forwarders-in-turn": {long: true, layout: layout{shares: []int{0, 0, 0, 1, 1, 1, 1, 1}, link: 2 * linkRate, noArchive: true}, trouble: thinForwardersInTurn},
	"replacement":        {layout: layout{shares: fourHospitals}, trouble: replaceTwo},
	"history":            {layout: layout{shares: oneWriter.shares, link: oneWriter.link, noArchive: true, adjust: understateSparesLinks}, trouble: copyHistory},

	"busy-processors": {shortFor: 2 * time.Second, trouble: busyProcessors},
	"thin-uplinks":    {shortFor: 2 * time.Second, trouble: thinUplinks},
	"thin-downlinks":  {shortFor: 3 * time.Second, trouble: thinDownlinks},
	"slow-disks":      {shortFor: 4 * time.Second, layout: oneWriter, trouble: slowMostDisks},
	"log-stops":       {shortFor: 3 * time.Second, layout: oneWriter, trouble: stopTheLog},

	"silent-leader": {long: true, layout: layout{shares: fourHospitals}, wait: silentWait, lag: readerLag, trouble: silenceLeader},
	"silent-holder": {long: true, layout: layout{shares: fourHospitals}, wait: silentWait, lag: readerLag, trouble: silenceHolder},
	"filtered-read": {long: true, layout: layout{shares: fourHospitals, adjust: keepLittle}, trouble: readOneHospital},

	"narrow-and-far": {long: true, layout: layout{shares: oneWriter.shares, adjust: moveApart}, wait: time.Second, trouble: goOn},
	"one-copy":       {long: true, layout: layout{oneCopy: true}, trouble: replaceTwo},
	"thin-hospital":  {long: true, layout: layout{noArchive: true}, trouble: thinOneHospital},
	"slow-uploader":  {long: true, layout: layout{shares: fourHospitals}, trouble: slowOneUploader},

	// When the stores recover, the few segments that were under way can seem far behind the new ones. They are then uploaded twice.
	"slow-bucket": {long: true, layout: layout{shares: fourHospitals}, uploads: 1.75, trouble: slowBucket},
	"two-groups":  {long: true, layout: layout{shares: slices.Repeat([]int{1}, 16), noArchive: true}, trouble: thinOneHospital},
}

// journal/design/readers-and-recovery.md says by how much each of these misses, and why.
var missedStories = map[string]story{
	"lost-quorum": {
		layout: layout{shares: fourHospitals}, shortFor: 3 * quorumLostFor, trouble: loseQuorum,
		misses: "the backlog of the outage to drain", mayMiss: "the wait for a receipt, once there is a quorum",
	},
	"lost-sources": {
		layout: layout{shares: fourHospitals}, wait: silentWait, lag: readerLag, trouble: loseSources,
		mayMiss: "the wait for entries from another source",
	},
	"restock": {
		layout: layout{shares: fourHospitals, link: 4 * linkRate, adjust: limitNewcomers}, trouble: restockNewcomers,
		mayMiss: "the largest mistake in the time to go",
	},
	"late-reader": {
		layout: layout{shares: fourHospitals, bucketDelay: farArchive, adjust: keepLittle}, trouble: readLate,
		misses: "the share of its spare link that a late reader did not gain with",
	},
}

// The link is four times the log, so five copies would never fit. A pack's size is not scaled, so its copies alone take 50 ms.
func goOn(*cluster) { time.Sleep(2 * time.Second) }

func moveApart(c *cluster) {
	for _, m := range c.members() {
		m.Distance = 7 * time.Millisecond
	}
}

// Each stall is longer than any wait may be, so only the spare copy can hide it.
func stallEachFollower(c *cluster) {
	_, followers := c.roles()
	for _, m := range followers[:3] {
		m.Disk.Stall(3 * usualWait)
		time.Sleep(4 * usualWait)
	}
}

// Two thin holders are more than the spare copy hides. The packer must leave them, and keep to those that it moves to.
func thinTwoHolders(c *cluster) {
	h := c.hospitals[0]
	for _, m := range c.favourites(h)[:2] {
		c.network.Path(h.Machine, m.Machine).Set(Speed{BytesPerSecond: logRate / 4})
	}
	time.Sleep(3 * time.Second)
}

// favourites returns the followers, beginning with those to which a hospital sent most in the calm.
func (c *cluster) favourites(h *hospital) []*member {
	_, followers := c.roles()
	sent := func(m *member) int { return c.calm.flows[Flow{h.Machine, m.Machine, clientPort}] }
	slices.SortStableFunc(followers, func(a, b *member) int { return cmp.Compare(sent(b), sent(a)) })
	return followers
}

// The forwarder goes on answering, at a third of the rate that its mates need. Most deliveries must not notice.
func thinOneForwarder(c *cluster) {
	const timeToNotice = 250 * time.Millisecond // about how long a forwarder may lag before it is passed over
	h := c.hospitals[0]
	c.short = append(c.short, h.member)
	h.Out.Set(Speed{BytesPerSecond: logRate / 4})
	began := c.now()
	time.Sleep(5 * time.Second)
	c.within(delivery, "the median delivery", c.medianDelivery(began), timeToNotice)
}

// Two forwarders lag for a moment, and fill both the places for those that are passed over. Then a third becomes thin, and stays so.
func thinForwardersInTurn(c *cluster) {
	for _, h := range c.hospitals[:2] {
		for _, mate := range c.hospitals {
			c.network.Path(h.Machine, mate.Machine).Stall(500 * time.Millisecond)
		}
	}
	time.Sleep(600 * time.Millisecond)
	h := c.hospitals[2]
	c.short = append(c.short, h.member)
	h.Out.Set(Speed{BytesPerSecond: logRate / 2})
	time.Sleep(4 * time.Second)
}

func thinOneHospital(c *cluster) {
	h := c.hospitals[0]
	c.short = append(c.short, h.member)
	setLink(h.Machine, logRate/2)
	time.Sleep(4 * time.Second)
}

// replaceTwo replaces the leader and one more, and returns once every copy is whole.
func replaceTwo(c *cluster) {
	leader, followers := c.roles()
	c.replace(leader, followers[0])
	c.await(background, "every copy to be whole", func() bool {
		status, err := c.operator.Status(c.ctx)
		return err == nil && status.Healthy
	})
}

// replace gives two acceptors' places to the spares, and returns once they are released.
func (c *cluster) replace(first, second *member) {
	spares := c.seats[acceptors:]
	took, err := c.operator.Replace(c.ctx, []client.Swap{{Old: first.Name, New: spares[0].Name}, {Old: second.Name, New: spares[1].Name}}, nil)
	c.must(err)
	if !c.noArchive {
		c.within(recovery, "the wait for the leavers' release", took.Released, releaseWithin)
	}
}

// The spares' links are faster than their operators say, so only the background rate holds history back.
// The live log fills what the second spare is said to have, so that one has only the floor.
func understateSparesLinks(c *cluster) {
	c.seats[acceptors].config.LinkBytes = linkRate
	c.seats[acceptors+1].config.LinkBytes = logRate / 2
}

func copyHistory(c *cluster) {
	const step = 500 * time.Millisecond
	time.Sleep(4 * time.Second) // so that there is some
	c.tasks.Go(func() {
		busiest := 0.0
		for range 6 {
			busiest = max(busiest, c.during(step).bytes(func(f Flow) bool { return f.To == c.seats[acceptors].Machine }))
		}
		c.atMost(background, "the share of its link that a newcomer filled", busiest/step.Seconds()/linkRate, rise)
	})
	replaceTwo(c)
}

func busyProcessors(c *cluster) {
	for _, m := range c.members() {
		m.Processor.Set(Speed{PerJob: 6 * usualProcessor.PerJob, BytesPerSecond: usualProcessor.BytesPerSecond / 2})
	}
	time.Sleep(c.shortFor)
}

// Summaries then reach the leader long before bodies reach their holders.
func thinUplinks(c *cluster) {
	for _, h := range c.hospitals {
		h.Out.Set(Speed{BytesPerSecond: logRate})
	}
	time.Sleep(c.shortFor)
}

func thinDownlinks(c *cluster) {
	for _, h := range c.hospitals {
		h.In.Set(Speed{BytesPerSecond: logRate / 2})
	}
	time.Sleep(c.shortFor)
}

// Two holders are prompt, so every pack is reported late, and yet no other holder would help. The retry budget is soon spent.
func slowMostDisks(c *cluster) {
	for _, m := range c.favourites(c.hospitals[0])[2:] {
		m.Disk.Set(Speed{Latency: 60 * time.Millisecond, BytesPerSecond: usualDisk.BytesPerSecond})
	}
	time.Sleep(c.shortFor / 2)
	c.atMost(copies, "the packers' bytes for each committed byte, with the budget spent", c.during(c.shortFor/2).perByte(c.fromPackers), holders*framing)
}

// The acceptors still take all that they are sent, so only the packer's window holds its entries back.
func stopTheLog(c *cluster) {
	const windowBytes, retryBudgetBytes = 4 * mb, 4 * mb
	for _, m := range c.seats {
		m.Disk.Stall(c.shortFor)
	}
	sent := c.during(c.shortFor).bytes(c.fromPackers)
	c.atMost(copies, "the megabytes that the packer sent", sent/mb, (holders*windowBytes+retryBudgetBytes)*framing/mb)
}

// Every upload is late, and no stand-in would help.
func slowBucket(c *cluster) {
	for _, s := range c.stores {
		setLink(s.Machine, logRate/2)
	}
	time.Sleep(7 * time.Second)
}

// The next hospital to upload would take minutes over its segment, so the next in the rota must stand in.
func slowOneUploader(c *cluster) {
	const trickle, longestTurn = 64 << 10, 10 * time.Second
	c.await(archived, "an upload to begin", func() bool {
		lately := c.during(pollEvery)
		for _, h := range c.hospitals {
			if lately.flows[Flow{h.Machine, c.stores[0].Machine, bucketPort}] > trickle {
				c.network.Path(h.Machine, c.stores[0].Machine).Set(Speed{BytesPerSecond: trickle})
				return true
			}
		}
		return false
	})
	status, err := c.operator.Status(c.ctx)
	c.must(err)
	began := time.Now()
	c.await(archived, "a stand-in", func() bool { return c.archiveStatus().KeepFrom > status.Height })
	c.within(archived, "the wait for a stand-in", time.Since(began), longestTurn+archiveLag)
}
