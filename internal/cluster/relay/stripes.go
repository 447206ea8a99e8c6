package relay

import (
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// A stripe is asked of its parent, and of one standby when that is behind.
	sourcesAtOnce = 2

	// A parent is asked for about this much at a time, so that a backlog is shared out as they can send it.
	maxOwedBytes = 4 << 20
	// No block counts for less, which bounds how many it owes.
	leastBlockBytes = maxOwedBytes / maxAskHeights

	// A block is late when it has taken lateFactor times the usual wait, and at least leastLate.
	lateFactor = 2
	leastLate  = 100 * time.Millisecond
	// A parent that owes a late block, or one as old as this, is behind.
	mostOwed = 150 * time.Millisecond
	// The usual wait is a mean over about this many blocks.
	usualBlocks = 8

	restFor = 2 * time.Second

	// The window is dropped when no block has come for this many times the follower's timeout.
	// Retention may have passed them, and the primary parent will then offer a snapshot.
	giveUpFactor = 2
)

// stripeOf deals the blocks out in turn. All must agree on it, or they could wait for each other.
func stripeOf(h ledger.Height) int { return int(h % stripes) }

// A want is a missing block.
type want struct {
	height ledger.Height
	bytes  int // about
}

type debt struct {
	want
	askedAt time.Duration
}

// A serving is a parent's part in sending blocks.
type serving struct {
	owed      []debt // oldest first
	owedBytes int
	servedAt  time.Duration // when it last sent one
	restsTil  time.Duration // it has lacked some, and is asked for none before then
}

// debtFor returns where the block is among those owed, or -1.
func (s *serving) debtFor(h ledger.Height) int {
	return slices.IndexFunc(s.owed, func(d debt) bool { return d.height == h })
}

// owesSince returns when the oldest block that it owes was asked for, or else now.
func (s *serving) owesSince(now time.Duration) time.Duration {
	if len(s.owed) == 0 {
		return now
	}
	return s.owed[0].askedAt
}

// stalledFor returns how long it has owed blocks and sent none.
func (s *serving) stalledFor(now time.Duration) time.Duration {
	return now - max(s.owesSince(now), s.servedAt)
}

// askBlocks sees that each missing block is on its way, and reports whether there are any.
func (f *follower) askBlocks() (waiting bool) {
	for stripe, missing := range f.window.missing() {
		if len(missing) > 0 {
			f.askStripe(stripe, missing)
			waiting = true
		}
	}
	if !waiting {
		f.filledAt = f.now
	} else if f.now > f.filledAt+giveUpFactor*f.timeout() {
		f.window.empty()
	}
	return waiting
}

// askStripe shares the missing blocks out, oldest first, so that a slow parent is given only
// what it can send. Only the blocks of one that has stalled are asked for twice.
func (f *follower) askStripe(stripe int, missing []want) {
	sources, late := f.sources(stripe), f.late(stripe)
	prompt := slices.DeleteFunc(slices.Clone(sources), func(p *parent) bool { return f.now-p.owesSince(f.now) > min(late, mostOwed) })
	moving := slices.DeleteFunc(slices.Clone(sources), func(p *parent) bool { return p.stalledFor(f.now) > late })
	asks := map[*parent][]ledger.Height{}
	for _, w := range missing {
		owes := func(p *parent) bool { return p.debtFor(w.height) >= 0 }
		var choices []*parent
		switch {
		case slices.ContainsFunc(moving, owes):
		case slices.ContainsFunc(sources, owes):
			choices = prompt
		default:
			choices = slices.Concat(prompt, moving)
		}
		if i := slices.IndexFunc(choices, func(p *parent) bool { return p.owedBytes < maxOwedBytes }); i >= 0 {
			p := choices[i]
			p.owed, p.owedBytes = append(p.owed, debt{w, f.now}), p.owedBytes+w.bytes
			asks[p] = append(asks[p], w.height)
		}
	}
	for p, heights := range asks {
		if !f.proven(p) && len(p.owed) == len(heights) {
			f.ask(p, ask{}) // the blocks may be a while, and a probe shows that it lives
		}
		f.ask(p, ask{Stripe: uint8(stripe), Heights: heights})
	}
}

// sources returns the first few parents that may be asked for a stripe. The primary parent
// comes last, since it will have all that it names.
func (f *follower) sources(stripe int) (sources []*parent) {
	consider := func(p *parent) {
		if f.now >= p.restsTil && !slices.Contains(sources, p) {
			sources = append(sources, p)
		}
	}
	for p := range f.available(stripe) {
		if consider(p); len(sources) == sourcesAtOnce || f.guest() {
			break
		}
	}
	if primary := f.primary(); primary != nil && len(sources) < sourcesAtOnce {
		consider(primary)
	}
	if len(sources) == 0 {
		f.relent()
	}
	return sources
}

func (f *follower) late(stripe int) time.Duration { return max(lateFactor*f.usual[stripe], leastLate) }

// onBlock notes a block from a parent, and the span that was missing it, if any.
func (f *follower) onBlock(p *parent, h ledger.Height, in *span) {
	if i := p.debtFor(h); i >= 0 {
		p.owedBytes, p.servedAt = p.owedBytes-p.owed[i].bytes, f.now
		p.owed = slices.Delete(p.owed, i, i+1)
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
