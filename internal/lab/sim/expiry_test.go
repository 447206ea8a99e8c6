package sim

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// A corrupt node can hand in what an expired key signs, though that key can no longer call the API.
func TestAnExpiredOperatorChangesNothingAndDeposesNoLeader(t *testing.T) {
	s := tell(t, Options{Seed: 1, Acceptors: 3})
	s.append()
	round := s.Leader().Status().Committed.Round
	asking := func(until uint64) *ledger.AdminRequest {
		operator := s.operatorEnrolment()
		operator.Role = ledger.OperatorUntil(until)
		request := ledger.AdminRequest{Operator: operator.Sign(s.root), Seen: s.Leader().Status().Committed.Height, Command: ledger.Revoking(ledger.Key{1})}
		return request.Sign(s.lineage.ID(), s.operator)
	}
	now := s.Leader().Status().Committed.Time
	expired := asking(now - 1000)
	for range 40 {
		s.hand(expired)
		s.Run(resendAfter)
	}
	s.append()
	if s.membership.Actions.Outcome(expired) != nil {
		t.Error("the log decided an expired operator's request")
	}
	if got := s.Leader().Status().Committed.Round; got != round {
		t.Errorf("the round went from %v to %v", round, got)
	}
	current := asking(now + uint64(time.Hour.Milliseconds()))
	s.hand(current)
	s.await("the log decides a renewed operator's request", func() bool { return s.membership.Actions.Outcome(current) != nil })
}

// Registrars once gave such enrolments, and a root key may outlive a log.
func TestAnOperatorWithNoDateChangesNothing(t *testing.T) {
	s := tell(t, Options{Seed: 1, Acceptors: 3})
	s.append()
	round := s.Leader().Status().Committed.Round
	operator := s.operatorEnrolment()
	operator.Role = ledger.RoleOperator
	unsigned := ledger.AdminRequest{Operator: operator.Sign(s.root), Seen: s.Leader().Status().Committed.Height, Command: ledger.Revoking(ledger.Key{1})}
	request := unsigned.Sign(s.lineage.ID(), s.operator)
	for range 40 {
		s.hand(request)
		s.Run(resendAfter)
	}
	s.append()
	if s.membership.Actions.Outcome(request) != nil {
		t.Error("the log decided the request of an operator who would never expire")
	}
	if got := s.Leader().Status().Committed.Round; got != round {
		t.Errorf("the round went from %v to %v", round, got)
	}
}
