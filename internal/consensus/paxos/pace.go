package paxos

import "time"

// Signatures, messages and syncs cost by the block, so the leader paces blocks: one goes in about the
// time that one takes to be certified. Machines that are short of time are thus given less to do,
// and distant ones lose little by it. The other nodes learn the pace from the leader's heartbeat.

const (
	minPace     = 4 * time.Millisecond
	maxPace     = 10 * time.Millisecond
	burstBlocks = 4  // lets a quiet log propose at once
	paceBlocks  = 16 // over about this many, the pace is an average
)

// adjustPace is called when the leader has certified its own block.
func (c *Core) adjustPace(took time.Duration) {
	c.setPace(c.view.pace + (took-c.view.pace)/paceBlocks)
}

func (c *Core) setPace(pace time.Duration) { c.view.pace = min(max(pace, minPace), maxPace) }
