package relay

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// A stripe is asked of its parent, and of one standby when that is behind.
	sourcesAtOnce = 2

	// A block is late when it has taken lateFactor times the usual wait, and at least leastLate.
	lateFactor = 2
	leastLate  = 100 * time.Millisecond
	// A parent that owes a late block, or one as old as this, is behind.
	mostOwed = 150 * time.Millisecond
	// The usual wait is a mean over about this many blocks.
	usualBlocks = 8

	restFor = 2 * time.Second

	// The window is dropped when no block has come for this many times the follower's patience.
	// Retention may have passed them, and the guide will then offer a snapshot.
	giveUpFactor = 2
)

// stripeOf deals the blocks out in turn. All must agree on it, or they could wait for each other.
func stripeOf(h ledger.Height) int { return int(h % stripes) }

// A serving is a parent's part in sending blocks.
type serving struct {
	owed     map[ledger.Height]time.Duration // when each was asked for
	servedAt time.Duration                   // when it last sent one
	restsTil time.Duration                   // it has lacked some, and is asked for none before then
}

func (s *serving) rest(now time.Duration) {
	clear(s.owed)
	s.restsTil = now + restFor
}

// owesSince returns when the oldest block that it owes was asked for, or else now.
func (s *serving) owesSince(now time.Duration) time.Duration {
	for at := range maps.Values(s.owed) {
		now = min(now, at)
	}
	return now
}

// stalledFor returns how long it has owed blocks and sent none.
func (s *serving) stalledFor(now time.Duration) time.Duration {
	return now - max(s.owesSince(now), s.servedAt)
}

// askBlocks sees that each missing block is on its way, and reports whether there are any.
func (f *follower) askBlocks() (waiting bool) {
	for stripe, heights := range f.window.missing() {
		if len(heights) > 0 {
			f.askStripe(stripe, heights)
			waiting = true
		}
	}
	if !waiting {
		f.filledAt = f.now
	} else if f.now > f.filledAt+giveUpFactor*f.patience() {
		f.window.empty()
	}
	return waiting
}

// askStripe asks the first source that is not behind, so a slow parent is given only
// what it can send. Only the blocks of one that has stalled are asked for twice.
func (f *follower) askStripe(stripe int, heights []ledger.Height) {
	sources, late := f.sources(stripe), f.late(stripe)
	if len(sources) == 0 {
		return
	}
	var best *parent
	if i := slices.IndexFunc(sources, func(p *parent) bool { return f.now-p.owesSince(f.now) <= min(late, mostOwed) }); i >= 0 {
		best = sources[i]
	}
	for _, p := range sources {
		if best == nil || p == best || p.stalledFor(f.now) <= late {
			heights = slices.DeleteFunc(heights, func(h ledger.Height) bool { return p.owed[h] > 0 })
		}
	}
	if len(heights) == 0 {
		return
	}
	if best == nil {
		best = slices.MinFunc(sources, func(a, b *parent) int { return len(a.owed) - len(b.owed) })
	}
	if !f.proven(best) && len(best.owed) == 0 {
		f.ask(best, ask{}) // the blocks may be a while, and a glance shows that it lives
	}
	for some := range slices.Chunk(heights, maxAskHeights) {
		f.ask(best, ask{Stripe: uint8(stripe), Heights: some})
	}
	for _, h := range heights {
		best.owed[h] = f.now
	}
}

// sources returns the first few parents that may be asked for a stripe. The guide
// comes last, since it will have all that it names.
func (f *follower) sources(stripe int) (sources []*parent) {
	var resting []*parent
	consider := func(p *parent) {
		if f.now < p.restsTil {
			resting = append(resting, p)
		} else if !slices.Contains(sources, p) {
			sources = append(sources, p)
		}
	}
	for p := range f.available(stripe) {
		if consider(p); len(sources) == sourcesAtOnce || f.guest() {
			break
		}
	}
	if guide := f.guide(); guide != nil && len(sources) < sourcesAtOnce {
		consider(guide)
	}
	if len(sources) == 0 { // they may only have been waiting for their own parents
		for _, p := range resting {
			p.restsTil = min(p.restsTil, f.now+leastLate)
		}
	}
	return sources
}

func (f *follower) late(stripe int) time.Duration { return max(lateFactor*f.usual[stripe], leastLate) }

// onBlock notes a block from a parent, and the span that was missing it, if any.
func (f *follower) onBlock(p *parent, h ledger.Height, in *span) {
	if p.owed[h] > 0 {
		delete(p.owed, h)
		p.servedAt = f.now
	}
	if in != nil {
		f.filledAt = f.now
		f.noteWait(stripeOf(h), f.now-in.namedAt)
	}
}

func (f *follower) noteWait(stripe int, wait time.Duration) {
	f.usual[stripe] += (wait - f.usual[stripe]) / usualBlocks
}

// noteWhole lets the usual waits fall while spans come whole.
func (f *follower) noteWhole() {
	for stripe := range stripes {
		f.noteWait(stripe, 0)
	}
}
