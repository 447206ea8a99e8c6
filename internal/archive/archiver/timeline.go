package archiver

import (
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

const (
	// A check is fresh for a node if it is younger than one part in freshShare of the time for which that node has held the block, or than freshFor.
	freshShare = 16
	freshFor   = listingLasts

	// A timeline keeps its marks apart by one part in markSpacing of their age, so a year takes about a thousand.
	markSpacing = 64
)

// A timeline dates heights by this node's own clock, since no two clocks need agree. It begins when the node starts.
// Where it is coarse, it makes a check seem older than it is.
type timeline []mark

// A mark says how far the log had got at a time.
type mark struct {
	at     time.Time
	height ledger.Height
}

// note adds a mark, about once a second. Until the leader has said how far the log has got, an acceptor cannot tell.
// A replica never hears the leader, and goes by what its parent has sent.
func (t *timeline) note(status *paxos.Status, now time.Time) {
	marks := *t
	knowsHead := status.Leader != ledger.Seat{} && (status.Relayed || status.Leads() || status.Peers[status.Leader.Node].Alive)
	if !knowsHead || len(marks) > 0 && now.Sub(marks[len(marks)-1].at) < choreEvery {
		return
	}
	kept := marks[:min(1, len(marks))]
	for _, m := range marks[len(kept):] {
		if m.at.Sub(kept[len(kept)-1].at) >= now.Sub(m.at)/markSpacing {
			kept = append(kept, m)
		}
	}
	kept = append(kept, mark{now, max(status.Committed.Height, status.Peers[status.Leader.Node].Committed)})
	*t = kept
}

// freshFrom returns the least date of a check that lets this node drop a block now.
func (t timeline) freshFrom(block ledger.Height, now time.Time) ledger.Height {
	allowed := freshFor
	if i := slices.IndexFunc(t, func(m mark) bool { return m.height >= block }); i >= 0 {
		allowed = max(allowed, now.Sub(t[i].at)/freshShare)
	}
	i := slices.IndexFunc(t, func(m mark) bool { return now.Sub(m.at) <= allowed })
	if i < 0 {
		return math.MaxUint64
	}
	return t[i].height + 1 // the log reached that after the mark
}
