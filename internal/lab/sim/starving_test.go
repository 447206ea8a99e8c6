package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
)

func TestALeaderCannotStarveAMemberUntilItIsReplaced(t *testing.T) {
	for _, acceptors := range []int{3, 5} {
		for lie, repeats := range map[string]bool{"the log seems idle": true, "no fetch is answered": false} {
			t.Run(fmt.Sprint(acceptors, " acceptors, ", lie), func(t *testing.T) {
				s := tell(t, Options{Acceptors: acceptors, ReplaceAfter: 5 * time.Second})
				liar, victim := s.Leader(), s.followers()[0]
				s.readySpare()
				var shown *paxos.Heartbeat
				s.Intercept = func(from, to *Machine, m paxos.Message) bool {
					if heartbeat, ok := m.(*paxos.Heartbeat); ok && from == liar && to == victim && (shown == nil || !repeats) {
						shown = heartbeat
					}
					return from != liar || to != victim
				}
				s.await("the liar has a heartbeat to show", func() bool { return shown != nil })
				s.every(50*time.Millisecond, func() { victim.step(liar, new(*shown)) })
				for range 300 {
					s.Run(50 * time.Millisecond)
					if s.append(); !s.membership.Member(victim.Key()).HasRole() {
						t.Fatal("a sound member was replaced")
					}
				}
			})
		}
	}
}
