package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// ownRequest returns a command of an operator of the machine's hospital, who has seen the log as it is.
func (s story) ownRequest(m *Machine, command ledger.Command) *ledger.AdminRequest {
	operator := s.operatorEnrolment()
	operator.Hospital = m.Name
	return ledger.AdminRequest{Operator: operator.Sign(s.root), Seen: ledger.Height(len(s.log)), Command: command}.Sign(s.lineage.ID(), s.operator)
}

// With one disk of five lost, each command is safe alone.
func TestOfTwoRacingCommandsOnlyOneTakesAMemberAway(t *testing.T) {
	commands := map[string]func(*Machine) ledger.Command{
		"revoke": func(m *Machine) ledger.Command { return ledger.Revoking(m.Key()) },
		"remove": func(m *Machine) ledger.Command { return ledger.Removing(m.Name) },
	}
	for first := range commands {
		for second := range commands {
			for _, gap := range []time.Duration{0, 20 * time.Millisecond, 3 * time.Second} {
				t.Run(fmt.Sprint(first, " and ", second, " after ", gap), func(t *testing.T) {
					s := tell(t, Options{Acceptors: 5})
					leader, followers := s.Leader(), s.followers()
					followers[2].Restore(0)
					a, b := s.ownRequest(followers[0], commands[first](followers[0])), s.ownRequest(followers[1], commands[second](followers[1]))
					s.hand(a)
					s.Run(gap)
					for range 50 {
						s.hand(b)
						s.Run(resendAfter)
					}
					if actions := &s.membership.Actions; (actions.Outcome(a) == nil) == (actions.Outcome(b) == nil) {
						t.Fatalf("the outcomes are %v and %v", actions.Outcome(a), actions.Outcome(b))
					}
					if s.Leader() != leader {
						t.Error("the leader was deposed for leaving a request out")
					}
					s.append()
				})
			}
		}
	}
}
