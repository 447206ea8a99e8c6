package paxos

import (
	"fmt"
	"time"

	"example.com/kestrel/ledger"
)

// A block's time never falls, so one leader could otherwise fix it in the far future for good.
// maxClockLead is how far a proposal, or a candidate, may be ahead of a node's clock. It is wide,
// since a node that refuses is as good as dead, and a clock set to the wrong zone must not cause that.
const maxClockLead = 24 * time.Hour

// clock returns the node's time as headers give it.
func (e *env) clock() uint64 { return uint64(max(0, e.wall.UnixMilli())) }

// farAhead reports whether a time would move the log's on, to far beyond this node's clock.
func (e *env) farAhead(millis uint64) bool {
	return millis > max(e.chain.Committed().Time, e.clock()+uint64(maxClockLead.Milliseconds()))
}

// checkClock keeps a node from holding an uncertified block that is far ahead. To hold the block and
// not vote would not do: the node's promise would name it, and the next leader would have to build on it.
func (e *env) checkClock(h *ledger.Header) error {
	if h.Height > e.chain.Height() && e.farAhead(h.Time) {
		return fmt.Errorf("block %d is dated over %v ahead of this node's clock: its leader's clock is wrong, or this one is", h.Height, maxClockLead)
	}
	return nil
}
