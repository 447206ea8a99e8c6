package sim

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A round may have only the certified acceptors or exactly the wanted ones, so the first swap has to lapse.
func TestADeadNewcomerDoesNotHoldUpAnotherChange(t *testing.T) {
	for name, change := range map[string]func(story, *Machine){
		"replace": func(s story, m *Machine) { s.Replace(m) },
		"remove":  func(s story, m *Machine) { s.Insist(ledger.Removing(m.Name)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, Options{Acceptors: 5})
			first, second := s.followers()[0], s.followers()[1]
			dead := s.readySpare()
			dead.PowerOff()
			s.Insist(ledger.Replacing(first.Name + "=" + dead.Name))
			s.await("the first swap is asked for", func() bool { return s.membership.Member(dead.Key()).HasRole() })

			change(s, second)
			s.await("the second change ends", func() bool { return s.Released(second) })
			s.await("the first has lapsed", func() bool { return s.membership.Member(dead.Key()).Spare() && s.Healthy() })
			if !s.hasSeat(first) {
				t.Errorf("%s has lost its seat", first.Name)
			}
			s.append()
		})
	}
}

func TestRepeatingAnAddDoesNotPutOffItsLapse(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	leaver, dead := s.followers()[0], s.readySpare()
	dead.PowerOff()
	s.Insist(ledger.Adding(dead.Name))
	s.await("the add is asked for", func() bool { return s.membership.Member(dead.Key()).HasRole() })
	s.Replace(leaver)
	for range 8 {
		if s.Run(6 * time.Second); !s.membership.Member(dead.Key()).HasRole() {
			return
		}
		s.Command(ledger.Adding(dead.Name))
	}
	t.Error("the dead newcomer still holds up the other change")
}

func TestADeadNewcomerDoesNotHoldUpTheOtherSwapsOfItsCommand(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	first, second := s.followers()[0], s.followers()[1]
	dead := s.readySpare()
	dead.PowerOff()
	sound := s.readySpare()
	s.Insist(ledger.Replacing(first.Name+"="+dead.Name, second.Name+"="+sound.Name))
	s.await("the sound swap ends", func() bool { return s.Released(second) })
	if !s.hasSeat(first) {
		t.Errorf("%s has lost its seat", first.Name)
	}
}

func TestANewcomerThatHoldsNothingUpIsAwaitedWhateverTheLeaderAsks(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	leaver, newcomer := s.awaitedLeaver()
	s.Run(time.Minute)
	leader, witnessed := s.Leader(), false
	s.censor(leader, func(_ *Machine, m paxos.Message) bool {
		witnessed = witnessed || is[*paxos.Witnessed](m)
		return false
	})
	deed := state.Deed{Kind: state.Lapse, Node: newcomer.Key(), Last: leader.Status().Committed.Height + state.DeedBlocks}
	for _, m := range s.followers() {
		if m != newcomer {
			m.step(leader, &paxos.Petition{Round: s.charter.Round, Deed: deed})
		}
	}
	s.Run(time.Second)
	if witnessed {
		t.Error("an acceptor witnessed a lapse on the leader's word")
	}
	newcomer.Start()
	s.await("released", func() bool { return s.Released(leaver) })
}

// The newcomer looks ready, and answers no pre-vote.
func TestARestartedLeaverGetsItsSeatBackIfItsNewcomerOnlySeemsReady(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	leaver, newcomer := s.awaitedLeaver()
	s.censor(newcomer, func(_ *Machine, m paxos.Message) bool { return is[*paxos.PreVote](m) })
	newcomer.Start()
	s.Run(10 * time.Second)
	s.restart(leaver)
	s.Run(time.Minute)
	if s.hasSeat(leaver) && !s.charter.Acceptors.Has(leaver.Status().Seat) {
		t.Errorf("the leaver is neither replaced nor seated again\n%s", s.describe())
	}
}
