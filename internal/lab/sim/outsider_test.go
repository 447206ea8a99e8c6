package sim

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// usurp has a thief with a machine's key say, over and over, all that a leader or a candidate might.
func (s story) usurp(m *Machine) {
	m.PowerOff()
	seat := ledger.Seat{Node: m.Key(), Incarnation: 7}
	sign := func(statement ledger.Statement) ledger.Statement {
		statement.By = seat
		return statement.Sign(s.lineage.ID(), m.key)
	}
	say := func(to *Machine, message paxos.Message) {
		to.act(func() { _ = to.core.Step(m.Key(), message) }) // a refusal is as good as silence
	}
	s.Intercept = func(from, _ *Machine, message paxos.Message) bool {
		if prepare, ok := message.(*paxos.Prepare); ok {
			answer := &paxos.Answer{Round: prepare.Booking.Round}
			answer.Tip.Round, answer.Tip.Height = from.Status().Committed.Round, math.MaxUint32
			answer.Statement = sign(ledger.Statement{Kind: ledger.KindPromise, Round: answer.Round, Tip: answer.Tip.Tip()})
			s.after(0, func() { say(from, answer) })
		}
		return true
	}
	var again func()
	again = func() {
		s.after(10*time.Millisecond, again)
		round := ledger.Round{Generation: s.membership.Generation, Number: uint64(s.now), Leader: seat}
		propose := &paxos.Propose{Block: &state.Block{Block: new(ledger.Block)}}
		_ = state.New(s.lineage).Seal(propose.Block)
		propose.Round = round
		for _, to := range s.machines {
			if to.core == nil || s.membership.Member(to.Key()) == nil { // it learns addresses from the membership
				continue
			}
			say(to, &paxos.Heartbeat{NodeInfo: m.nodeInfo, Incarnation: seat.Incarnation, Highest: round, Campaigning: round})
			say(to, &paxos.Heartbeat{NodeInfo: m.nodeInfo, Incarnation: seat.Incarnation, Leading: &paxos.Leading{Tip: ledger.Tip{Round: round}}, IsLearner: true, Dismissed: true})
			say(to, &paxos.PreVote{Round: round, Certified: to.Status().Committed.Charter})
			say(to, propose)
			if member := to.Status().Membership.Member(m.Key()); to.core.Leader() == seat && (member == nil || !member.Seated()) {
				s.fail("%s takes %s for the leader", to.Name, m.Name)
			}
		}
	}
	again()
}

func TestAKeyWithNoSeatNeitherLeadsNorStopsTheLog(t *testing.T) {
	for name, steal := range map[string]func(story) *Machine{
		"spare": func(s story) *Machine { return s.AddSpare() },
		"released leader": func(s story) *Machine {
			leader := s.Leader()
			s.Replace(leader)
			s.await("released", func() bool { return s.Released(leader) })
			return leader
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, Options{Seed: 1, Acceptors: 5})
			thief := steal(s)
			s.awaitHealth()
			s.append() // so that every disk has the release
			s.Run(time.Second)
			round := s.Leader().Status().Committed.Round
			s.usurp(thief)
			s.Run(time.Second)
			if s.append(); s.Leader() == nil || s.Leader().Status().Committed.Round != round {
				t.Fatalf("the leader was disturbed\n%s", s.describe())
			}
			s.restart(s.Leader())
			s.awaitHealth()
			s.restart(s.Members()...)
			s.awaitHealth()
			s.Replace(s.Leader())
			s.Run(time.Second)
			s.awaitHealth()
			s.append()
		})
	}
}

func TestANodeThatWasDownLearnsOfItsReleaseFromALeaderThatItNeverKnew(t *testing.T) {
	s := tell(t, Options{Seed: 1, Acceptors: 3})
	absent := s.followers()[0]
	absent.PowerOff()
	s.Replace(absent)
	s.await("released", func() bool { return s.Released(absent) })
	for _, m := range s.machines[:3] {
		if m != absent {
			s.Replace(m)
			s.await("released", func() bool { return s.Released(m) })
		}
	}
	absent.Start()
	s.await("it knows", func() bool { return absent.core != nil && absent.Status().Released() })
}

func TestAKeyWithNoSeatCannotTellALeaderlessMemberThatItIsReleased(t *testing.T) {
	s := tell(t, Options{Seed: 1, Acceptors: 3})
	thief, member, others := s.readySpare(), s.followers()[0], []*Machine{s.Leader(), s.followers()[1]}
	s.usurp(thief)
	for _, m := range others {
		m.PowerOff()
	}
	if s.Await(5*time.Second, func() bool { return member.Status().Released() }) {
		t.Error("it turns its clients away, and says that it may be switched off")
	}
	if problems := strings.Join(member.Status().Problems, "\n"); !strings.Contains(problems, thief.Name+", which has no seat") {
		t.Errorf("it does not mention the claim: %s", problems)
	}
}

// A node that takes itself for released gives no status, and an operator can vouch only for the round in one.
func TestAKeyWithNoSeatCannotKeepOperatorsFromVouching(t *testing.T) {
	s := tell(t, Options{Seed: 1, Acceptors: 7})
	thief := s.AddSpare()
	s.awaitHealth()
	s.usurp(thief)
	s.loseThreeDisks()
	s.await("a candidate says what it waits for", func() bool {
		return slices.ContainsFunc(s.Members(), func(m *Machine) bool {
			status := m.Status()
			return status != nil && len(status.Recalled) > 0 && !status.Released()
		})
	})
}

func TestAReleasedKeyCannotAddToTheLogByItsNodeInfo(t *testing.T) {
	s := tell(t, Options{Seed: 1, Acceptors: 3})
	thief := s.followers()[0]
	s.Replace(thief)
	s.await("released", func() bool { return s.Released(thief) })
	s.awaitHealth()
	thief.nodeInfo.Site = "elsewhere"
	s.Leader().step(thief, &paxos.Heartbeat{NodeInfo: thief.nodeInfo})
	s.Run(time.Second)
	if s.membership.Has(thief.nodeInfo) {
		t.Error("its new node info was committed")
	}
}
