package sim

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// The node here claims a version that it lacks. For a moment the log claims the same of a node that has gone back to the old program.
func TestALeaderProposesNoSwitchThatItsOwnProgramLacks(t *testing.T) {
	s := tell(t, Options{Seed: 1, Acceptors: 1})
	node, next := s.Leader(), ledger.LatestProtocol+1
	node.nodeInfo.Protocol = next
	s.restart(node)
	s.await("the log has the claim", func() bool { return s.membership.Member(node.Key()).Protocol == next && s.Healthy() })

	operator := s.operatorEnrolment()
	operator.Hospital = node.nodeInfo.Enrolment.Hospital // which has every acceptor, and needs no second
	request := ledger.AdminRequest{Operator: operator.Sign(s.root), Seen: node.Status().Committed.Height, Command: ledger.Upgrading(next)}
	s.hand(request.Sign(s.lineage.ID(), s.operator))
	s.Run(time.Second)
	s.append()
	if got := node.Status().Membership.Protocol; got >= next {
		t.Errorf("the log is at version %d", got)
	}
}
