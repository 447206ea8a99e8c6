package paxos

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// maxQueueBarriers bounds the barriers in one block. Seated nodes may go beyond it.
const maxQueueBarriers = 1024

// onBarrier queues a node's barrier for the leader's next block. A node's latest barrier covers
// its earlier ones, so each node has one place in the queue, and nothing else waits in that queue.
func (c *Core) onBarrier(from ledger.Key, m *Barrier) error {
	if m.Gateway.Node != from {
		return fmt.Errorf("the barrier is not that of its sender, %v", from)
	}
	l := c.lead
	if l == nil {
		return nil
	}
	if i := slices.IndexFunc(l.barriers, func(b state.Barrier) bool { return b.Gateway.Node == from }); i >= 0 {
		l.barriers[i] = m.Barrier
	} else if len(l.barriers) < maxQueueBarriers || c.seated(from) {
		l.barriers = append(l.barriers, m.Barrier)
	}
	return nil
}
