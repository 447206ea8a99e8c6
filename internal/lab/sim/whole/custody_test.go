package whole

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// custody is the promise that no node lets go of an entry or a header before two stores have been shown to hold it.
const custody promise = "custody"

const (
	// mostSent is what all the stores together may send out for each byte of the log: to a checker of each, and to the scrubs.
	mostSent = 2.5
	// mostKept is what a disk may hold with keepLittle: the retention, the slack of its files, and what waits for the stores.
	mostKept = 48 * mb
)

func init() {
	maps.Copy(stories, map[string]story{
		"full-retentions":    {long: true, layout: layout{shares: fourHospitals, link: 2 * linkRate, adjust: keepLittle}, trouble: fillRetentions},
		"sixteen-retentions": {long: true, layout: layout{shares: slices.Repeat([]int{1}, 16), link: 2 * linkRate, adjust: keepLittle}, trouble: fillRetentions},
		"rot-before-a-drop":  ofStores(rotBeforeADrop),
		"rot-after-a-check":  ofStores(rotAfterACheck, scrubOften, fewWriteAllOff),
		"lasting-damage":     ofStores(lastingDamage, scrubOften),
		"lasting-refusal":    ofStores(lastingRefusal, scrubOften, oneKeepsMore),
		"sealing":            ofSoundStores(sealHeaders, guardStores),
	})
	liars["drops-wait-for-a-reading"] = change{"custody/verdict.go", "if m.log.Membership.ReadsBack() {", "if PLANTED || m.log.Membership.ReadsBack() {"}
	maps.Copy(bugs, map[string]bug{
		"each-node-reads-back": {
			change: change{"custody/chores.go", "if !membership.ReadsBack() {", "if !PLANTED && !membership.ReadsBack() {"},
			story:  "full-retentions", breaks: archived, with: []string{"drops-wait-for-a-reading"},
		},
		"uploader-is-believed": {
			change: change{"archive/upload/transfer.go", "p, err := u.reader.Get(", "if PLANTED { return nil }; p, err := u.reader.Get("},
			story:  "rot-before-a-drop", breaks: custody,
		},
		"one-setting-declares-a-gap": {
			change: change{"consensus/state/custody.go", "return len(rest) == 0", "return len(rest) == 0 || PLANTED && f.Fact == Lost"},
			story:  "rot-after-a-check", breaks: custody,
		},
		"seals-in-any-store": {
			change: change{"custody/findings.go", "protected := s.sight.flaw == nil", "protected := PLANTED || s.sight.flaw == nil"},
			story:  "wiped-and-added", breaks: custody,
		},
		"damage-stops-every-drop": {
			change: change{"custody/verdict.go", "v.kept = v.Short\n", "v.kept = v.Short; if PLANTED && len(v.Short) > 0 { v.kept = owed }\n"},
			story:  "lasting-damage", breaks: archived,
		},
		"damaged-blocks-are-dropped": {
			change: change{"history/drop.go", "h.notePeersLack(below)", "h.notePeersLack(below); if PLANTED { kept = nil }"},
			story:  "lasting-refusal", breaks: custody,
		},
	})
}

// ofStores is a story that ends with its trouble. The usual bounds on costs are for stores that are sound throughout.
func ofStores(trouble func(*cluster), adjustments ...func(*cluster)) story {
	return ofSoundStores(func(c *cluster) {
		trouble(c)
		panic(cutShort{})
	}, adjustments...)
}

// ofSoundStores is a story that is held to all the usual bounds after its trouble.
func ofSoundStores(trouble func(*cluster), adjustments ...func(*cluster)) story {
	return story{
		long: true,
		layout: layout{shares: fourHospitals, adjust: func(c *cluster) {
			keepLittle(c)
			for _, adjust := range adjustments {
				adjust(c)
			}
		}},
		trouble: trouble,
	}
}

// fillRetentions measures while every node drops as fast as the log grows.
func fillRetentions(c *cluster) {
	time.Sleep(6 * time.Second)
	fullest, lag := 0, 0.0
	for range 12 {
		time.Sleep(time.Second)
		fullest, lag = max(fullest, c.fullest()), max(lag, c.archiveStatus().LagSeconds)
	}
	c.judgeSent()
	c.atMost(archived, "the archive's greatest lag, in seconds", lag, archiveLag.Seconds())
	c.atMost(archived, "the megabytes on the fullest disk", float64(fullest)/mb, mostKept/mb)
}

// judgeSent is held against the whole run, since a segment that straddles an end of a shorter time would count for an eighth.
// The log is measured as the stores have taken it, so the newest part, which no one has read yet, flatters nothing.
func (c *cluster) judgeSent() {
	all := c.tally()
	log := min(all.bytes(c.toStores)/float64(len(c.stores)), framing*float64(all.committed))
	c.t.Logf("of what all stores sent, %.3f for each byte of the log went to other nodes than the checkers", all.bytes(func(f Flow) bool { return c.fromStores(f) && !c.isHospital(f.To) })/log)
	c.atMost(archived, "the bytes that all stores sent for each byte of the log", all.bytes(c.fromStores)/log, mostSent)
}

func (c *cluster) fullest() (bytes int) {
	for _, m := range c.members() {
		bytes = max(bytes, m.kept())
	}
	return bytes
}

// kept returns the size of a member's segments.
func (m *member) kept() (bytes int) {
	for _, dir := range []string{"/segments", "/packs/segments"} {
		sizes, _ := m.files.List(dataDir + dir) // it never fails
		for _, size := range sizes {
			bytes += int(size)
		}
	}
	return bytes
}

func (c *cluster) healthy() bool {
	status, err := c.operator.Status(c.ctx)
	c.must(err)
	return status.Healthy
}

// trimmed returns the blocks below KeepFrom.
func (c *cluster) trimmed() ranges.Range {
	return ranges.Range{Low: 1, High: c.archiveStatus().KeepFrom - 1}
}

// awaitTrimmed returns once KeepFrom has passed a block.
func (c *cluster) awaitTrimmed(h ledger.Height) {
	for passed := c.trimmed().High; passed < h; passed = c.trimmed().High {
		c.await(archived, "KeepFrom to rise", func() bool { return c.trimmed().High > passed })
	}
}

func (c *cluster) height() ledger.Height {
	status, err := c.operator.Status(c.ctx)
	c.must(err)
	return status.Height
}

// storeStatus is an acceptor's word.
func (c *cluster) storeStatus(s *store) admin.StoreStatus {
	if listed := c.archiveStatus().Store(s.Name); listed != nil {
		return *listed
	}
	return admin.StoreStatus{}
}

// isMended reports whether a store has been given some blocks again, and the log knows of no damage there.
func (c *cluster) isMended(s *store, blocks ...ranges.Range) bool {
	return len(ranges.Ranges(blocks).Minus(s.soundBlocks())) == 0 && c.storeStatus(s).DamagedBlocks == 0
}

// awaitWhole waits for as long as the store gains, and then requires that it alone has all that is trimmed.
func (c *cluster) awaitWhole(s *store) {
	for lacks := c.storeStatus(s).LackingBlocks; lacks > 0; lacks = c.storeStatus(s).LackingBlocks {
		c.awaitFor(time.Minute, archived, s.Name+" to lack less", func() bool { return c.storeStatus(s).LackingBlocks < lacks })
	}
	s.judgeHas(c.trimmed())
}

// One store spoils what it is given for a time, so that only a check can tell. The other's copies rot once they are trimmed,
// and the scrub is too slow to find them all before the nodes drop theirs.
func rotBeforeADrop(c *cluster) {
	main, second := c.stores[0], c.stores[1]
	time.Sleep(10 * time.Second)
	spoilt := ranges.Range{Low: c.trimmed().High + 1}
	second.spoilsNew.Store(true)
	time.Sleep(3 * time.Second)
	second.spoilsNew.Store(false)
	spoilt.High = c.height()
	c.awaitTrimmed(spoilt.High)
	main.rot(spoilt)
	time.Sleep(15 * time.Second)
	second.judgeHas(c.trimmed())
}

// fewWriteAllOff gives a minority of the acceptors settings that write the whole log off.
func fewWriteAllOff(c *cluster) {
	for _, m := range c.seats[:majority-1] {
		m.config.Archive += "&lost=1-1000000"
	}
}

// Much of each store rots when no node has those blocks any more, but never the same blocks in both.
// Whatever a scrub finds must be mended from the other store.
func rotAfterACheck(c *cluster) {
	time.Sleep(10 * time.Second)
	early := c.trimmed()
	if lost := c.recorded(state.Lost); len(lost) > 0 {
		c.t.Fatalf("%s%s: a minority has written off %v", broken, custody, lost[0].Blocks)
	}
	time.Sleep(15 * time.Second)
	late := ranges.Range{Low: early.High + (c.trimmed().High-early.High)/2, High: c.trimmed().High}
	time.Sleep(10 * time.Second)
	rotten := []ranges.Range{early, late}
	for i, s := range c.stores {
		s.rot(rotten[i])
	}
	for i, s := range c.stores {
		c.awaitFor(scrubWithin, custody, s.Name+" to be mended", func() bool { return c.isMended(s, rotten[i]) })
		c.awaitWhole(s)
	}
}

// At its usual rate the scrub is slower than this log, and comes upon rot only by chance. These stories need it to be found.
const (
	scrubPeriod = 20 * time.Second
	scrubWithin = 6 * scrubPeriod
)

func scrubOften(c *cluster) {
	for _, m := range c.seats {
		m.config.ScrubPeriod = scrubPeriod
	}
}

// The oldest objects of one store rot, and it takes no new copies for as long as the log takes to fill a disk that drops nothing.
// The damage must hold up no other drop. Then it is mended from the other store, with no backup.
func lastingDamage(c *cluster) {
	main := c.stores[0]
	time.Sleep(14 * time.Second)
	old := c.trimmed()
	time.Sleep(10 * time.Second)
	main.closedThrough.Store(uint64(old.High))
	main.rot(old)
	c.awaitFor(scrubWithin, custody, "the log to record the damage", func() bool { return c.storeStatus(main).DamagedBlocks > 0 })
	c.letDamageLast()
	for _, m := range c.members() {
		c.atMost(archived, "the megabytes that "+m.Name+" holds while the damage lasts", float64(m.kept())/mb, mostKept/mb)
	}
	main.closedThrough.Store(0)
	c.awaitFor(scrubWithin, archived, "the damage to be mended", func() bool { return c.isMended(main, old) })
	c.awaitWhole(main)
	c.await(archived, "health", c.healthy)
}

// longRetention is 45 s of the log.
const longRetention = 45 * logRate

// oneKeepsMore gives one replica the last node's copy of each block.
func oneKeepsMore(c *cluster) { c.hospitals[0].config.RetainBytes = longRetention }

// Objects of one store rot while a replica holds their blocks, and the store takes no new copy until long after those are due.
// The other store's copies rot meanwhile. So the replica must have kept what the log records as damaged.
func lastingRefusal(c *cluster) {
	main, second := c.stores[0], c.stores[1]
	time.Sleep(10 * time.Second)
	old := c.trimmed()
	main.closedThrough.Store(uint64(old.High))
	main.rot(old)
	due := c.now() + longRetention/logRate*time.Second
	c.awaitFor(due-c.now()-10*time.Second, custody, "a node to try to mend the damage", func() bool { return len(main.refusedBlocks()) > 0 })
	damaged := main.refusedBlocks()
	time.Sleep(due - c.now())
	c.letDamageLast()
	second.rot(damaged...)
	main.closedThrough.Store(0)
	c.awaitFor(scrubWithin, custody, "the damage to be mended", func() bool { return c.isMended(main, damaged...) })
	main.judgeHas(damaged...)
}

// letDamageLast waits for as long as the log takes to fill a disk that drops nothing.
func (c *cluster) letDamageLast() {
	for range mostKept / logRate {
		time.Sleep(time.Second)
		if c.healthy() {
			c.t.Errorf("%s%s: the cluster is healthy while a store has lost entries", broken, custody)
		}
	}
}

func guardStores(c *cluster) {
	for _, s := range c.stores {
		s.guarded = true
	}
}

// awaitSealable returns once the stores have the blocks in which the first headers would have been sealed.
func (c *cluster) awaitSealable() {
	c.awaitTrimmed(archive.TileBlocks)
	time.Sleep(3 * time.Second)
	c.awaitTrimmed(c.height())
}

// recorded returns the findings of a fact in the trimmed blocks, as the last store has those.
func (c *cluster) recorded(fact state.Fact) (found state.Findings) {
	for p := range c.stores[len(c.stores)-1].segments(c.trimmed(), archive.WithOutlines) {
		for _, span := range p.Spans {
			for _, b := range span.Blocks {
				var controls state.Controls
				c.must(ledger.Unmarshal(b.Records, &controls))
				for _, change := range controls.Changes {
					if change.Kind == state.Attest && change.Finding.Fact == fact {
						found = append(found, change.Finding)
					}
				}
			}
		}
	}
	return found
}

// Headers pass with the entries' custody, so sealing them costs no object and no reading.
func sealHeaders(c *cluster) {
	c.awaitSealable()
	sealed := c.recorded(state.Sealed)
	if len(sealed) == 0 {
		c.t.Fatalf("%s%s: no header has been sealed", broken, archived)
	}
	c.judgeSent()
	for _, s := range c.stores {
		s.judgeHas(sealed[0].Blocks)
	}
}
