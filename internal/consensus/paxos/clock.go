package paxos

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// A block's time never falls, so one leader could otherwise fix it in the far future for good.
// maxClockLead is how far a proposal, or a candidate, may be ahead of a node's clock. It is wide,
// since a node that refuses is as good as dead, and a clock set to the wrong zone must not cause that.
const maxClockLead = 24 * time.Hour

// ErrClock is why a node refuses a block that is dated too far ahead, or that obeys an operator who has expired.
var ErrClock = errors.New("its leader's clock is wrong, or this one is")

// clock returns the node's time as headers give it.
func (e *env) clock() uint64 { return uint64(max(0, e.wall.UnixMilli())) }

// farAhead reports whether a time would move the log's on, to far beyond this node's clock.
// A time that most acceptors have shown is not: they could have certified it, and a block that it dates may be the only base for a round.
func (e *env) farAhead(millis uint64) bool {
	return millis > max(e.chain.Committed().Time, max(e.clock(), e.agreedClock)+uint64(maxClockLead.Milliseconds()))
}

// checkClock keeps a node from holding an uncertified block that is far ahead. To hold the block and
// not vote would not do: the node's promise would name it, and the next leader would have to build on it.
// A block that is no later than its parent is always taken, since the node holds that time already.
func (e *env) checkClock(h *ledger.Header) error {
	if parent := e.chain.Find(h.Parent); parent != nil && h.Time <= parent.Time {
		return nil
	}
	if h.Height > e.chain.Height() && e.farAhead(h.Time) {
		return fmt.Errorf("block %d is dated over %v ahead of this node's clock: %w", h.Height, maxClockLead, ErrClock)
	}
	return nil
}

// Clocks that differ by less than clockTolerance may only seem to, since a heartbeat takes time to come.
const clockTolerance = 5 * time.Second

// correctedClock returns a leader's own time, unless most acceptors' clocks are all ahead of it, or all behind.
// It is then the nearest time of which that is not so. No minority can move it, and nor can clocks that are out of step with it.
func correctedClock(own uint64, clocks []uint64, majority int) uint64 {
	if len(clocks) < majority {
		return own
	}
	slices.Sort(clocks)
	agreed := min(max(own, clocks[len(clocks)-majority]), clocks[majority-1])
	if max(own, agreed)-min(own, agreed) < uint64(clockTolerance.Milliseconds()) || skewOf(own, agreed) != inStep {
		return own
	}
	return agreed
}

// blockTime is the time that a leader gives its next block: its corrected clock's, unless most of the acceptors would refuse
// that. It is then theirs. A refused block would stay the leader's tip, which later rounds must build on, after its clock is right again.
func (v *view) blockTime() uint64 {
	own := v.clock()
	var all, live, aged []uint64
	for _, seat := range v.led.Acceptors {
		p := v.peers[seat.Node]
		switch {
		case seat.Node == v.seat.Node:
			all, live, aged = append(all, own), append(live, own), append(aged, own)
		case p != nil:
			clock := p.clockAfter(v.now - p.heardAt)
			all = append(all, clock)
			aged = append(aged, p.clockAfter(v.wall.Sub(p.clockAt)))
			if v.now < p.aliveUntil && skewOf(clock, v.chain.Committed().Time) != slow {
				live = append(live, clock)
			}
		}
	}
	// The live acceptors must take the block, whatever a dead one's clock said. But one that is behind the log's time is the wrong one.
	clocks := live
	if len(live) < v.led.Acceptors.Majority() {
		clocks = all
	}
	if len(clocks) == 0 {
		return own
	}
	slices.Sort(clocks)
	agreed := clocks[max(0, len(clocks)-v.led.Acceptors.Majority())]
	if skewOf(own, agreed) == fast {
		return agreed
	}
	return correctedClock(own, aged, v.led.Acceptors.Majority())
}

// clockAfter returns what the peer's clock shows, so long after its last heartbeat.
func (p *peer) clockAfter(d time.Duration) uint64 {
	return max(p.Clock, p.Clock+uint64(max(0, d.Milliseconds())))
}

// A skew says how one clock stands to another, in words that fit "over a day ... the other".
type skew string

const (
	inStep skew = ""
	slow   skew = "behind"
	fast   skew = "ahead of"
)

// skewOf compares a time with another. They are in step if neither is more than maxClockLead ahead.
func skewOf(millis, other uint64) skew {
	switch {
	case max(millis, other)-min(millis, other) <= uint64(maxClockLead.Milliseconds()):
		return inStep
	case millis < other:
		return slow
	default:
		return fast
	}
}

// FarAhead reports whether a clock's time is too far after a block's to be in step with it.
func FarAhead(clock time.Time, block *ledger.Header) bool {
	return skewOf(uint64(max(0, clock.UnixMilli())), block.Time) == fast
}

// peerSkew says how the clock of a live node stands to this node's.
func (v *view) peerSkew(node ledger.Key) skew {
	p := v.peer(node)
	if p == nil {
		return inStep
	}
	return skewOf(p.Clock, v.clock())
}

// judgeClock works out, at each heartbeat, whether this node's clock is wrong. It is if a majority of the acceptors differ
// from it in the same direction. So a liar cannot keep a node from standing, and the median clock is never wrong.
func (v *view) judgeClock() {
	acceptors := v.chain.Charter().Acceptors
	others := map[skew]int{}
	var clocks []uint64
	for _, seat := range acceptors {
		if p := v.peer(seat.Node); p != nil {
			others[skewOf(p.Clock, v.clock())]++
			clocks = append(clocks, p.Clock)
		}
	}
	if spare := len(clocks) - acceptors.Majority(); spare >= 0 {
		slices.Sort(clocks)
		v.agreedClock = max(v.agreedClock, clocks[spare])
	}
	switch {
	case others[fast] >= acceptors.Majority():
		v.skew = slow
	case others[slow] >= acceptors.Majority():
		v.skew = fast
	default:
		v.skew = inStep
	}
}

// mustCompareClocks reports whether this node must ask the acceptors for their clocks: the leader's differs from its own,
// or its own is far beyond what they last showed. Followers do not otherwise hear from each other.
func (v *view) mustCompareClocks() bool {
	return v.peerSkew(v.leader.Leader.Node) != inStep || v.following() && skewOf(v.clock(), v.agreedClock) == fast
}

// clockProblem says what is wrong with this node's clock, if anything.
// A replica hears no heartbeats, so it can only compare its clock with the log's time. Its server finds out if it is fast.
func (v *view) clockProblem() string {
	switch {
	case v.relayed() && skewOf(v.clock(), v.chain.Committed().Time) == slow:
		return "its clock is over a day behind the last block's time: set it"
	case !v.relayed() && v.skew != inStep:
		return fmt.Sprintf("its clock is over a day %s those of most acceptors: set it", v.skew)
	default:
		return ""
	}
}
