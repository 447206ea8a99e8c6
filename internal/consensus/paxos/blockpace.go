package paxos

import (
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pace"
)

const (
	// Signatures, messages and syncs cost every node by the block. So the next block waits until the last
	// is certified, or for blockEvery if that is sooner. After a rest, burstBlocks need not keep leastBlockGap.
	blockEvery    = 10 * time.Millisecond
	leastBlockGap = 4 * time.Millisecond
	burstBlocks   = 4
	// Under load they keep busyBlockGap instead, unless they are full or timers are short. A block of busyEntries shows load.
	busyBlockGap = 8 * time.Millisecond
	busyEntries  = 256
	// While certificates are slow to come, more blocks would only lengthen a queue. So there are about blocksPerWait
	// in the time that a certificate takes, but never more than longestBlockGap apart.
	blocksPerWait   = 8
	longestBlockGap = 100 * time.Millisecond
)

// A blockPace says when a leader's next block may leave.
type blockPace struct {
	short      bool // see [Config.ShortTimers]
	proposedAt time.Duration
	full       bool        // the last block had no room for more
	gaps       pace.Bucket // keeps blocks leastBlockGap apart
}

// note records a proposal.
func (p *blockPace) note(now time.Duration, b *state.Block) {
	p.proposedAt, p.full = now, b.Full()
	gap := leastBlockGap
	if b.Count >= busyEntries && !p.full && !p.short {
		gap = busyBlockGap
	}
	p.gaps.Charge(now, gap, burstBlocks*leastBlockGap)
}

// afterCertified returns the earliest time for a block whose parent is certified.
func (p *blockPace) afterCertified() time.Duration { return p.gaps.PaidAt() }

// afterUncertified returns the earliest time for any other block, given how long the oldest uncertified one has waited.
// Waiting lets packs share a block. Once blocks are full it saves none, and would only bound the log's rate.
func (p *blockPace) afterUncertified(waited time.Duration) time.Duration {
	if p.full {
		return p.gaps.PaidAt()
	}
	return max(p.gaps.PaidAt(), p.proposedAt+min(max(blockEvery, waited/blocksPerWait), longestBlockGap))
}
