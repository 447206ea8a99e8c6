package paxos

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A change to the membership comes from a node's node info, an operator's request or the
// reconciler. It waits in the leader's queue for the next block.

// Admit asks for a node to be made a member, given node info that it has shown. It does nothing
// unless this node leads.
func (c *Core) Admit(nodeInfo state.NodeInfo) error {
	if c.lead == nil {
		return nil
	}
	return c.admit(nodeInfo)
}

// admit adds a node that shows its enrolment to the membership, or updates its node info unless it is released.
func (c *Core) admit(nodeInfo state.NodeInfo) error {
	if c.proposedMembership().Has(nodeInfo) || c.released(nodeInfo.Enrolment.Key) {
		return nil
	}
	if err := nodeInfo.Enrolment.Verify(c.Lineage.Genesis().Root, ledger.RoleNode); err != nil {
		return err
	}
	change := state.Change{Kind: state.Admit, NodeInfo: nodeInfo}
	if _, err := c.proposedMembership().With(&change, c.lead.charter.Round); err != nil {
		return err
	}
	if !slices.ContainsFunc(c.lead.changes, func(o state.Change) bool { return o.NodeInfo.Enrolment.Key == nodeInfo.Enrolment.Key }) {
		c.change(change) // one at a time, so that no node fills the queue
	}
	return nil
}

// onRequest takes an operator's change. Its sender watches the log for the outcome.
func (c *Core) onRequest(m *Request) error {
	change, membership := &m.Change, c.proposedMembership()
	if change.AdminRequest == nil {
		return fmt.Errorf("no operator has asked for this change of kind %d", change.Kind)
	}
	if _, refused := membership.With(change, c.chain.committed.Round); refused != nil {
		return nil //nolint:nilerr // it may only be early or late
	}
	if err := c.Lineage.CheckAdminRequest(change.AdminRequest, membership.Command(change)); err != nil || c.lead == nil {
		return err
	}
	unmade := change.Kind != state.Replace || slices.ContainsFunc(change.Swaps, func(s state.Swap) bool { return !membership.Made(s) })
	if unmade && !slices.ContainsFunc(c.lead.changes, func(o state.Change) bool { return o.AdminRequest != nil && *o.AdminRequest == *change.AdminRequest }) {
		c.change(*change)
	}
	return nil
}

// change queues a change for the leader's next block. If the queue is full it is dropped, and
// whoever wants it asks again.
func (c *Core) change(change state.Change) {
	if l := c.lead; len(l.changes) < maxQueueChanges {
		change.Time = c.clock()
		l.changes = append(l.changes, change)
	}
}

// queued reports whether a change of the given kind is waiting for a block.
func (c *Core) queued(kind state.ChangeKind) bool {
	return slices.ContainsFunc(c.lead.changes, func(change state.Change) bool { return change.Kind == kind })
}
