package custody

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// listBlocks bounds one listing: nine minutes of the peak, or about 25 requests.
	listBlocks = 1 << 17
	// retryAfter is the rest after a task that got nowhere.
	retryAfter = time.Second
	// recheckEvery is how often a node reads again what it alone finds missing.
	recheckEvery = 5 * time.Second
	// deafFor is how long a member goes unheard after a false suspicion, which has cost each acceptor a segment.
	deafFor = 10 * time.Second
	// readingLasts is how long a node may drop on its own reading, after that reading has ended.
	readingLasts = 30 * time.Second
	// rescueAfter is how long a node leaves it to the rota to copy a block that no store has.
	rescueAfter = 5 * time.Second
)

// chores is the work on one store that a node takes on by itself. Each slot runs one task at a time.
type chores struct {
	*store
	marking, checking, readingBack, rescuing slot

	suspicions []suspicion   // one for each member, the next to be looked at first
	likely     ranges.Ranges // the rest of the suspicions whose first segment has proved to be missing
	missingAt  ledger.Height
	recheckAt  time.Duration
	rechecks   uint64
	rescues    uint64

	// read is the due blocks that this node has read back. It is used only until the log lists its stores.
	read   ranges.Ranges
	readAt time.Duration
	// waitsFor is the last block that was due and unread at waitsSince, or 0 once all up to it have been read.
	waitsFor   ledger.Height
	waitsSince time.Duration
}

type slot struct {
	task      TaskID
	restUntil time.Duration
}

type suspicion struct {
	from      ledger.Key
	blocks    ranges.Ranges
	deafUntil time.Duration
}

func (c *chores) stop() {
	for _, s := range []slot{c.marking, c.checking, c.readingBack, c.rescuing} {
		c.cancel(s.task)
	}
}

func (c *chores) free(s *slot) bool { return c.running[s.task] == nil && c.now >= s.restUntil }

// occupy starts a task in a slot. The slot rests afterwards, unless finish reports that the task got somewhere.
func (c *chores) occupy(s *slot, task Task, finish func(Done) (progress bool)) {
	s.task = c.run(task, func(d Done) {
		if !finish(d) {
			s.restUntil = max(s.restUntil, c.now+retryAfter)
		}
	})
}

func (c *chores) tick(others []*store) {
	if c.log.Following && c.log.Seated && c.sight.marker == (ledger.Hash{}) && c.free(&c.marking) && c.mayMark(others) {
		c.occupy(&c.marking, Task{Kind: Mark, Check: true}, func(Done) bool { return false })
	}
	if !c.present() || c.record.Marker == (ledger.Hash{}) {
		return
	}
	if c.free(&c.checking) {
		c.check()
	}
	c.readBack()
	c.rescue(others)
}

// check settles one doubt of this node's about blocks that the log says the store has.
func (c *chores) check() {
	c.likely = c.likely.Common(c.has())
	unread := c.likely
	if len(unread) == 0 {
		unread = c.unread.Minus(c.missing)
	}
	switch witnesses := c.witnesses(); {
	case witnesses && len(c.unlisted) > 0:
		c.list(c.unlisted[len(c.unlisted)-1].Top(listBlocks))
	case witnesses && c.confirm():
	case witnesses && len(unread) > 0:
		c.checkRead(unread[0].Bottom(lotBlocks), func(d Done) bool { return len(d.Sound)+len(d.Missing) > 0 })
	case len(c.missing) > 0 && c.now >= c.recheckAt:
		c.rechecks++
		c.recheckAt = c.now + recheckEvery
		c.checkRead(c.missing[c.rechecks%uint64(len(c.missing))].Bottom(lotBlocks), func(d Done) bool {
			if len(d.Sound) > 0 && len(d.Missing) == 0 {
				c.recheckAt = c.now
			}
			return true
		})
	}
}

func (c *chores) checkRead(blocks ranges.Range, finish func(Done) bool) {
	c.occupy(&c.checking, Task{Kind: Read, Blocks: blocks, Check: true}, finish)
}

// list goes on downwards for as long as the gap does.
func (c *chores) list(blocks ranges.Range) {
	c.occupy(&c.checking, Task{Kind: List, Blocks: blocks, Check: true}, func(d Done) bool {
		if d.Err != nil {
			return false
		}
		c.unlisted = c.unlisted.Without(blocks)
		if d.Missing.Has(blocks.Low) {
			c.unlisted = c.unlisted.Union(c.has().Within(below(blocks.Low).Top(listBlocks)))
		}
		return true
	})
}

// suspect takes a member's word that the store lacks some blocks. It replaces that member's last.
func (c *chores) suspect(from ledger.Key, blocks ranges.Ranges) {
	i := slices.IndexFunc(c.suspicions, func(s suspicion) bool { return s.from == from })
	switch {
	case !c.witnesses():
	case i < 0:
		c.suspicions = append(c.suspicions, suspicion{from: from, blocks: blocks})
	case c.now >= c.suspicions[i].deafUntil:
		c.suspicions[i].blocks = blocks
	}
}

// confirm reads the first segment of a suspicion, and reports whether there was one. Only a true one costs this node more than that.
func (c *chores) confirm() bool {
	has := c.has().Minus(c.likely).Minus(c.log.Membership.Custody.Lost)
	for i := range c.suspicions {
		c.suspicions[i].blocks = c.suspicions[i].blocks.Common(has)
	}
	c.suspicions = slices.DeleteFunc(c.suspicions, func(s suspicion) bool { return len(s.blocks) == 0 && c.now >= s.deafUntil })
	i := slices.IndexFunc(c.suspicions, func(s suspicion) bool { return len(s.blocks) > 0 })
	if i < 0 {
		return false
	}
	next := c.suspicions[i]
	c.suspicions = append(slices.Delete(c.suspicions, i, i+1), next)
	run := next.blocks[0]
	c.checkRead(run.Bottom(1), func(d Done) bool {
		if d.Missing.Has(run.Low) {
			c.unlisted = c.unlisted.Union(c.has().Within(run.Bottom(8 * listBlocks)))
			c.likely = c.likely.Union(c.has().Within(run.Bottom(lotBlocks)))
		} else if i := slices.IndexFunc(c.suspicions, func(s suspicion) bool { return s.from == next.from }); i >= 0 && d.Err == nil {
			c.suspicions[i] = suspicion{from: next.from, deafUntil: c.now + deafFor}
		}
		for i := range c.suspicions { // others may have been told by the same scrub, or the same outage
			c.suspicions[i].blocks = c.suspicions[i].blocks.Minus(d.Sound)
		}
		return d.Err == nil
	})
	return true
}

func (c *chores) noteReading(f Found) {
	c.likely = c.likely.Minus(f.Sound).Minus(f.Missing)
	if len(f.Missing) > 0 {
		c.read = c.read.Minus(f.Missing)
		c.missingAt = c.log.Height
		c.recheckAt = max(c.recheckAt, c.now+recheckEvery)
	}
}

// forgetReadings is for a store that has gone away or come back.
func (c *chores) forgetReadings() {
	c.stop()
	c.read, c.waitsFor = nil, 0
}

// readBack reads what this node would drop, oldest first, until the log lists its stores.
func (c *chores) readBack() {
	membership := c.log.Membership
	if !membership.ReadsBack() {
		c.cancel(c.readingBack.task)
		return
	}
	c.read = c.readings().Common(c.holding.Due).Common(c.has())
	wanted := c.holding.Due.Common(c.owed()).Common(c.has()).Minus(c.read)
	if len(wanted) == 0 {
		c.waitsFor = 0
	} else if wanted[0].Low > c.waitsFor {
		c.waitsFor, c.waitsSince = top(wanted), c.now
	}
	if len(wanted) == 0 || c.exposed() || !c.free(&c.readingBack) {
		return
	}
	c.occupy(&c.readingBack, Task{Kind: Read, Blocks: wanted[0].Bottom(lotBlocks), Check: true}, func(d Done) bool {
		if c.now > c.readAt+10*readingLasts && !c.leaves() { // the task has hung, or the node was paused
			c.read = nil
		}
		c.read, c.readAt = c.read.Union(d.Sound), c.now
		return len(d.Sound)+len(d.Missing) > 0
	})
}

// readsTooSlowly reports whether some drop has long been waiting for its blocks to be read back.
func (c *chores) readsTooSlowly() bool {
	return c.log.Membership.ReadsBack() && c.reliable() && c.waitsFor > 0 && c.now > c.waitsSince+readingLasts && !c.leaves()
}

// readings returns the blocks that this node may drop on its own reading.
// A file may take long to read, so readings last while more are under way. A leaver's last until its release.
func (c *chores) readings() ranges.Ranges {
	lasts := readingLasts
	if c.running[c.readingBack.task] != nil {
		lasts *= 10
	}
	if c.now > c.readAt+lasts && !c.leaves() {
		return nil
	}
	return c.read
}

func (c *chores) leaves() bool {
	self := c.log.Membership.Member(c.config.Self)
	return self != nil && self.IsLeaver() && !c.log.Seated
}

// rescue stores a lot that this node holds and that no store has, since the rota's copier may not find this node.
// The rota then finds the lot in the store. Nodes choose different lots, and each goes slowly.
func (c *chores) rescue(others []*store) {
	stranded := c.holding.Held.Common(c.owed()).Minus(c.record.Has)
	if len(stranded) > 0 {
		stranded = stranded.Minus(inAtLeast(1, others, (*store).present))
	}
	own := binary.BigEndian.Uint32(c.config.Self[:])
	rest := rescueAfter + time.Duration(own%16)*rescueAfter/16
	if len(stranded) == 0 || !c.log.Following || c.record.Leaving() {
		c.rescuing.restUntil = c.now + rest
		return
	} else if !c.free(&c.rescuing) {
		return
	}
	c.rescues++
	runs, turn := uint64(len(stranded)), uint64(own)+c.rescues
	run := stranded[turn%runs]
	first, last := lotNumber(run.Low), lotNumber(run.High)
	c.occupy(&c.rescuing, Task{Kind: Copy, Blocks: lotRange(first + turn/runs%(last-first+1)).Overlap(run)}, func(d Done) bool {
		if !d.Wrote {
			c.rescuing.restUntil = c.now + rest
		}
		return d.Wrote
	})
}
