package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
)

const twoDays = 48 * time.Hour

// firstToStand returns the followers that would stand first in an election.
func (s story) firstToStand(n int) []*Machine {
	followers := s.followers()
	slices.SortFunc(followers, func(a, b *Machine) int { return a.Key().Compare(b.Key()) })
	return followers[:n]
}

func TestAWrongClockIsNamedAndNeverLeads(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := tell(t, Options{Seed: seed, Acceptors: 7})
			leader := s.Leader()
			wrong := s.firstToStand(2)
			for _, m := range wrong {
				m.skew = []time.Duration{-twoDays, twoDays}[seed%2]
			}
			s.Run(time.Second)
			for _, m := range s.Members() {
				says := m.Status().ClockProblem != ""
				named := strings.Contains(strings.Join(leader.Status().Problems, "\n"), "the clock of "+m.Name)
				if is := slices.Contains(wrong, m); says != is || named != is {
					t.Errorf("%s: its clock is wrong: %v; it says so: %v; the leader says so: %v", m.Name, is, says, named)
				}
			}
			if tolerates := leader.Status().Tolerates(); s.Healthy() || tolerates != 1 {
				t.Errorf("healthy: %v; it tolerates %d failures, want 1", s.Healthy(), tolerates)
			}

			// The leader crashes with a block that the others hold, and that is not yet certified.
			s.Intercept = func(from, _ *Machine, m paxos.Message) bool {
				if is[*paxos.Book](m) && slices.Contains(wrong, from) {
					t.Errorf("%s stands for election", from.Name)
				}
				return !is[*paxos.Vote](m) || s.Leader() != leader
			}
			s.Append(20 * time.Millisecond)
			leader.PowerOff()
			s.append()
			leader.Start()
			for _, m := range wrong {
				m.skew = 0
			}
			s.Intercept = nil
			s.awaitHealth()
		})
	}
}

func TestALeaderWhoseClockGoesWrongMakesWay(t *testing.T) {
	for _, skew := range []time.Duration{-twoDays, twoDays} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			s := tell(t, Options{Acceptors: 3})
			old := s.Leader()
			old.skew = skew
			s.append()
			s.await("another leads", func() bool { return s.Leader() != nil && s.Leader() != old })
			s.append()
			dated := time.UnixMilli(int64(s.log[len(s.log)-1].Time))
			if off := s.Leader().clock().Sub(dated).Abs(); off > time.Second {
				t.Errorf("the log's time is %v out", off)
			}
		})
	}
}

func TestALeadersClockThatIsWrongForAMomentStopsNothing(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	leader := s.Leader()
	s.followers()[0].PowerOff()
	s.Run(time.Second) // until the leader has only one other clock to go by
	leader.skew = year
	s.writers[0].gateway = leader
	s.Append(500 * time.Millisecond)
	leader.skew = 0
	s.append()
	if dated := time.UnixMilli(int64(s.log[len(s.log)-1].Time)); dated.After(leader.clock().Add(time.Second)) {
		t.Errorf("the log's time is %v ahead", dated.Sub(leader.clock()))
	}
}

func TestTheWrongClockOfADeadAcceptorBacksNoLeaders(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	leader, dead := s.Leader(), s.followers()[0]
	dead.skew = year
	s.Run(time.Second)
	dead.PowerOff()
	s.Run(time.Second)
	leader.skew = year
	s.writers[0].gateway = leader
	s.Append(500 * time.Millisecond)
	leader.skew = 0
	s.append()
}

// They share a time server. Every node then holds a block of that time, which has no certificate.
func TestClocksThatAreAllWrongForAMomentStopNothing(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	s.wrongClocks = true
	for _, m := range s.Members() {
		m.skew = year
	}
	s.Run(time.Second)
	s.Intercept = func(_, _ *Machine, m paxos.Message) bool { return !is[*paxos.Vote](m) }
	s.Append(100 * time.Millisecond)
	for _, m := range s.Members() {
		m.skew = 0
	}
	s.restart(s.Members()...)
	s.Intercept = nil
	s.append()
}

// dateABlockByWrongClocks has the leader and its first follower agree on a wrong time for a moment. That follower restarts, and misses the block that it dates.
func (s story) dateABlockByWrongClocks() (restarted *Machine) {
	leader, restarted := s.Leader(), s.followers()[0]
	s.wrongClocks = true
	leader.skew, restarted.skew = year, year
	s.Run(time.Second)
	if s.Leader() == restarted { // a leader steps down if its clock leaps before it hears of the other's
		leader, restarted = restarted, leader
	}
	restarted.PowerOff()
	s.writers[0].gateway = leader
	s.Append(100 * time.Millisecond)
	leader.skew, restarted.skew = 0, 0
	restarted.Start()
	return restarted
}

func TestMostClocksWrongForAMomentAndARestartStopNothing(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	s.dateABlockByWrongClocks()
	s.append()
}

// No follower's clock differs from the leader's, and only the leader holds the block.
func TestAllClocksWrongForAMomentAndARestartStopNothing(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	leader, other := s.Leader(), s.followers()[1]
	other.skew = year
	s.Intercept = func(_, to *Machine, m paxos.Message) bool {
		return !is[*paxos.Propose](m) && !is[*paxos.Blocks](m) || to == leader
	}
	s.dateABlockByWrongClocks()
	other.skew = 0
	s.Intercept = nil
	s.append()
}

// Among five, a follower and its leader are no majority. It must ask the others for the time, though the leader's agrees with its own.
func TestAllOfFiveClocksWrongForAMomentAndRestartsStopNothing(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	leader, restarted := s.Leader(), s.followers()[:2]
	s.wrongClocks = true
	for range 8 { // in steps, or the leader's last heartbeat would differ for a moment
		for _, m := range s.Members() {
			m.skew += twoDays / 4
		}
		s.Run(250 * time.Millisecond)
	}
	s.Intercept = func(_, to *Machine, m paxos.Message) bool {
		return !is[*paxos.Propose](m) && !is[*paxos.Blocks](m) || to == leader
	}
	s.writers[0].gateway = leader
	s.Append(100 * time.Millisecond)
	for _, m := range s.Members() {
		m.skew = 0
	}
	s.restart(restarted...)
	s.Intercept = nil
	s.append()
}

// A node goes by the clocks of a majority, so that a leader cannot stay by telling everyone that theirs are wrong.
func TestALeaderThatLiesAboutTheTimeIsReplaced(t *testing.T) {
	replaceDespite(t, map[string]func(story, *Machine, *Machine){
		"two days ahead": func(s story, liar, _ *Machine) {
			s.Intercept = func(from, to *Machine, m paxos.Message) bool {
				heartbeat, ok := m.(*paxos.Heartbeat)
				if ok && from == liar && to != liar {
					lie := *heartbeat
					lie.Clock += uint64(twoDays.Milliseconds())
					s.after(0, func() { to.step(liar, &lie) })
					return false
				}
				return to != liar || !is[*paxos.Request](m)
			}
		},
	}, story.Leader)
}
