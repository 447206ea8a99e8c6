package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
)

func TestARestartedNodeWithABadLinkHoldsUpNoReplacement(t *testing.T) {
	for name, harm := range map[string]func(s story, m *Machine){
		"it cannot hear the leader": func(s story, m *Machine) { s.Cut(s.Leader(), m) },
		"a round trip of 300 ms":    func(s story, m *Machine) { s.Distance(m, 150*time.Millisecond) },
		"a round trip of 700 ms":    func(s story, m *Machine) { s.Distance(m, 350*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, Options{Acceptors: 7})
			restarted, dead := s.followers()[0], s.followers()[1]
			harm(s, restarted)
			s.restart(restarted)
			rounds := s.Counts["round"]
			s.Run(10 * time.Second)
			if n := s.Counts["round"] - rounds; n > 2 {
				t.Errorf("%d rounds were opened for one restart", n)
			}

			dead.PowerOff()
			s.Replace(dead)
			s.await("released", func() bool { return s.Released(dead) })
			s.Heal()
			s.awaitHealth()
		})
	}
}

func TestARestartedNodeThatIsFarAwayGetsItsSeats(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	far := s.followers()[0]
	s.Distance(far, 150*time.Millisecond)
	s.restart(far)
	s.awaitHealth()
}

func TestALeaderThatCannotReachARestartedAcceptorMakesWayForOneThatCan(t *testing.T) {
	for name, cut := range map[string]struct{ out, back bool }{"both ways": {true, true}, "from the leader": {out: true}, "to the leader": {back: true}} {
		for _, acceptors := range []int{3, 5} {
			t.Run(fmt.Sprint(name, ", of ", acceptors), func(t *testing.T) {
				s := tell(t, Options{Acceptors: acceptors})
				leader, restarted := s.Leader(), s.followers()[0]
				if cut.out {
					s.Cut(leader, restarted)
				}
				if cut.back {
					s.Cut(restarted, leader)
				}
				s.restart(restarted)
				s.await("it has its seat", func() bool { return s.charter.Acceptors.Has(restarted.Status().Seat) })
				s.awaitHealth()
				rounds := s.Counts["round"]
				s.Run(timeout)
				if n := s.Counts["round"] - rounds; n > 0 {
					t.Errorf("%d more rounds were opened", n)
				}
				s.append()
			})
		}
	}
}

func TestALeadersOldReportKeepsNoAcceptorStranded(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	first, stranded := s.Leader(), s.followers()[0]
	s.Cut(first, stranded)
	s.restart(stranded)
	s.Run(3 * time.Second)
	stranded.PowerOff()
	s.Heal()
	s.Isolate(first)
	s.await("another leads", func() bool { return s.Leader() != nil && s.Leader() != first })
	s.Heal()
	s.Run(10 * time.Second)

	s.Cut(s.Leader(), stranded)
	s.restart(stranded)
	s.await("it has its seat", func() bool { return s.charter.Acceptors.Has(stranded.Status().Seat) })
}

func TestOneFalseReportOfAStrandedAcceptorMovesNoLeader(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	liar, dead := s.followers()[0], s.followers()[1]
	dead.PowerOff()
	s.Intercept = func(from, _ *Machine, m paxos.Message) bool {
		heartbeat, ok := m.(*paxos.Heartbeat)
		if !ok || from != liar {
			return true
		}
		lie := *heartbeat
		lie.Stranded = dead.Key()
		s.after(0, func() { s.Leader().step(liar, &lie) })
		return false
	}
	rounds := s.Counts["round"]
	s.Run(timeout)
	if s.Counts["round"] != rounds {
		t.Error("the lead has moved")
	}
}

func TestTheStatusStopsWaitingForANodeThatCannotBeSeated(t *testing.T) {
	for name, c := range map[string]struct {
		harm   func(s story, m *Machine)
		rounds int
		within time.Duration
	}{
		"it hears no one": {within: 35 * time.Second, harm: func(s story, m *Machine) {
			for _, other := range s.Members() {
				if other != m {
					s.Cut(other, m)
				}
			}
		}},
		"it answers everyone too late": {within: 35 * time.Second, harm: func(s story, m *Machine) { s.Distance(m, 600*time.Millisecond) }},
		// The lead moves once, and the next leader counts afresh.
		"it answers only heartbeats": {rounds: 1, within: 45 * time.Second, harm: func(s story, m *Machine) {
			s.Intercept = func(_, to *Machine, message paxos.Message) bool { return to != m || !is[*paxos.PreVote](message) }
		}},
	} {
		for _, acceptors := range []int{3, 5} {
			t.Run(fmt.Sprint(name, ", of ", acceptors), func(t *testing.T) {
				s := tell(t, Options{Acceptors: acceptors})
				unseated := s.followers()[0]
				c.harm(s, unseated)
				s.restart(unseated)
				rounds := s.Counts["round"]
				s.Run(c.within)
				if status := s.Leader().Status(); status.Routine || !status.Peers[unseated.Key()].Stuck {
					t.Errorf("it is taken for routine work: %q", status.Problems)
				}
				s.Run(timeout)
				if n := s.Counts["round"] - rounds; n > c.rounds {
					t.Errorf("%d rounds were opened", n)
				}
			})
		}
	}
}
