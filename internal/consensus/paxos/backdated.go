package paxos

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A change's date is its leader's word. So a node also judges an operator's request by its own clock, before it holds an uncertified block.
//
// Time only makes that refusal firmer, and a block that some acceptors took in time may be the only base for a round.
// So a node takes the block all the same once another hospital's leader has built a round on it: that leader took it first.
// A certified block is always taken. The grace is maxClockLead, since a clock may be that far off.

// checkOperators refuses a block that obeys an operator who has expired, or has no date. Later has any blocks that came with it, and after it.
func (e *env) checkOperators(b *state.Block, later []*state.Block) error {
	grace := uint64(maxClockLead.Milliseconds())
	expired := slices.IndexFunc(b.Changes, func(change state.Change) bool {
		return change.Kind == state.Request && !change.AdminRequest.InDateAt(max(e.clock(), grace)-grace)
	})
	if expired < 0 || b.Height <= e.chain.Height() || e.chain.Holds(b.Hash()) || e.carriedByAnother(b, later) {
		return nil
	}
	return fmt.Errorf("block %d obeys %s, who expired over %v ago by this node's clock: %w", b.Height, b.Changes[expired].AdminRequest.Operator.Name, maxClockLead, ErrClock)
}

// carriedByAnother reports whether a block's descendants show a round that a leader of another hospital than the block's has opened on it.
// The lineage has a round's charter only if that round's leader has signed a proposal under it.
func (e *env) carriedByAnother(b *state.Block, later []*state.Block) bool {
	proposer, parent := e.hospitalOf(b.Round.Leader.Node), b.Hash()
	for _, child := range later {
		if child.Parent != parent {
			return false
		}
		charter := e.Lineage.Charter(child.Charter)
		if charter != nil && charter.Base.Hash() == parent && e.hospitalOf(charter.Round.Leader.Node) != proposer {
			return true
		}
		parent = child.Hash()
	}
	return false
}

// hospitalOf is empty for a node that is no member.
func (e *env) hospitalOf(node ledger.Key) string {
	if m := e.membership().Member(node); m != nil {
		return m.Enrolment.Hospital
	}
	return ""
}
