package follow

import (
	"context"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// hurryFor bounds what a reader can cause by naming a position that the log does not have.
	hurryFor = pollFor
	// A replica that lacks more outlines than this is behind, and no nearer source would help.
	maxHurriedSpanBytes = 2 << 20
)

// A goal is how far a reader needs this node to get.
type goal struct {
	height ledger.Height
	end    ledger.Position
	from   []ledger.Key // the best first
	until  time.Time
}

// Hurry has a replica fetch the outlines up to a height, and up to a position, straight from one of the given acceptors. It never blocks.
func (r *Relay) Hurry(height ledger.Height, end ledger.Position, from []ledger.Key) {
	if committed := &r.status.Load().Committed; committed.Height < height || committed.End() < end {
		r.goal.Store(&goal{height, end, from, time.Now().Add(hurryFor)}) // an acceptor sends all that it has, so any goal will do
		r.hurried.Raise()
	}
}

// A hurriedAsk is the last that a follower has made for a reader.
type hurriedAsk struct {
	to      parent
	id      uint64 // 0 once it is answered
	askedAt time.Duration
	end     ledger.Position // of the blocks that the answer had, which the status may not show yet
}

// hurry asks for what a reader lacks, unless an answer is soon to come.
func (f *spanFollower) hurry() {
	g, last := f.goal.Load(), &f.hurriedAsk
	switch {
	case g == nil, time.Now().After(g.until), f.unplaced(), f.hurryBudget.spent(f.now):
		return
	case f.reached().Height >= g.height && max(f.status.Committed.End(), last.end) >= g.end:
		return
	case last.id != 0 && f.now < last.askedAt+hedgeAfter:
		return
	case last.id != 0:
		f.config.Health.BackOff(last.to.key, hurrying)
	}
	for _, node := range g.from {
		if !f.config.Health.backsOff(node, hurrying) {
			*last = hurriedAsk{to: parent{key: node}, askedAt: f.now}
			reached := f.reached()
			last.id = f.ask(&last.to, spanAsk{From: reached.Height + 1, After: reached.Hash, MaxBytes: maxHurriedSpanBytes, Hedge: true})
			f.hurryBudget.charge(f.now, leastHurryBytes)
			return
		}
	}
}

// takeHurried takes the answer to a hurried ask, and reports whether that is what has arrived.
// It says nothing of the parents, which such an answer is meant to outrun.
func (f *spanFollower) takeHurried(ctx context.Context, a *spanArrival) bool {
	last := &f.hurriedAsk
	if a.err != nil || last.id == 0 || a.from != last.to.key || a.response.ID != last.id {
		return false
	}
	last.id = 0
	f.hurryBudget.charge(f.now, ledger.Size(a.response))
	blocks := a.response.Blocks
	if len(blocks) == 0 || a.response.Snapshot != nil { // the parents see to a node that is so far behind
		f.config.Health.BackOff(a.from, hurrying)
	} else if grew, err := f.take(ctx, &last.to, a.response); err != nil {
		f.config.Health.BackOff(a.from, hurrying)
	} else if grew {
		last.end = blocks[len(blocks)-1].End()
	}
	return true
}
