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
func (v *view) adjustPace(took time.Duration) {
	v.setPace(v.pace + (took-v.pace)/paceBlocks)
}

func (v *view) setPace(pace time.Duration) { v.pace = min(max(pace, minPace), maxPace) }
