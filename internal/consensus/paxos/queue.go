package paxos

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A change to the membership comes from a node's node info, an operator's request or the
// reconciler. It waits in the leader's queue for the next block.

// admit adds a node that shows its enrolment to the membership, or updates its node info unless it is released.
// It does nothing unless this node leads.
func (l *leader) admit(nodeInfo state.NodeInfo) error {
	if !l.view.leads() || l.proposedMembership().Has(nodeInfo) || l.released(nodeInfo.Enrolment.Key) {
		return nil
	}
	change := state.Change{Kind: state.Admit, NodeInfo: nodeInfo}
	if err := l.mayPropose(&change); err != nil {
		return err
	}
	if !slices.ContainsFunc(l.changes, func(o state.Change) bool { return o.NodeInfo.Enrolment.Key == nodeInfo.Enrolment.Key }) {
		l.change(change) // one at a time, so that no node fills the queue
	}
	return nil
}

// hasLater reports whether this node leads, and has committed or proposed node info that supersedes the given one.
func (l *leader) hasLater(nodeInfo *state.NodeInfo) bool {
	if !l.view.leads() {
		return false
	}
	logged := l.proposedMembership().Member(nodeInfo.Enrolment.Key)
	return logged != nil && supersedes(&logged.NodeInfo, nodeInfo)
}

// change queues a change for the leader's next block. If the queue is full it is dropped, and
// whoever wants it asks again. Admissions, of which there may be thousands, leave room for the rest.
func (l *leader) change(change state.Change) {
	const reserve = 2 * maxQueueChanges // for all but admissions
	limit := maxQueueChanges
	if change.Kind != state.Admit {
		limit += reserve
	}
	if len(l.changes) < limit {
		change.Time = l.clock()
		l.changes = append(l.changes, change)
	}
}

// queued reports whether a change of the given kind is waiting for a block.
func (l *leader) queued(kind state.ChangeKind) bool {
	return slices.ContainsFunc(l.changes, func(change state.Change) bool { return change.Kind == kind })
}

// nextPlace is the leader's next block.
func (l *leader) nextPlace() state.Place {
	return state.Place{Lineage: l.Lineage, Charter: l.view.led, Height: l.signed.Proposed().Height + 1}
}

// mayPropose says why the leader's next block may not hold the change.
func (l *leader) mayPropose(change *state.Change) error {
	_, err := l.proposedMembership().With(change, l.nextPlace())
	return err
}

// maxQueueBarriers bounds the barriers in one block. Seated nodes may go beyond it.
const maxQueueBarriers = 1024

// onBarrier queues a node's barrier for the leader's next block. A node's latest barrier covers
// its earlier ones, so each node has one place in the queue, and nothing else waits in that queue.
func (l *leader) onBarrier(from ledger.Key, m *Barrier) error {
	if m.Gateway.Node != from {
		return fmt.Errorf("the barrier is not that of its sender, %v", from)
	}
	if !l.view.leads() {
		return nil
	}
	if i := slices.IndexFunc(l.barriers, func(b state.Barrier) bool { return b.Gateway.Node == from }); i >= 0 {
		l.barriers[i] = m.Barrier
	} else if len(l.barriers) < maxQueueBarriers || l.seated(from) {
		l.barriers = append(l.barriers, m.Barrier)
	}
	return nil
}
