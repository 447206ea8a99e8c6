package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

// farApart puts every machine the same round trip from every other. The writer bears with that, and does not crash.
func (s story) farApart(roundTrip time.Duration) {
	s.steady = true
	for _, m := range s.machines {
		s.Distance(m, roundTrip/2)
	}
}

// within lets a writer go on appending until the condition holds.
func (s story) within(limit time.Duration, what string, condition func() bool) {
	s.t.Helper()
	for end := s.now + limit; !condition(); s.Append(50 * time.Millisecond) {
		if s.now > end || s.Err() != nil {
			s.t.Fatalf("not within %v: %s\n%s", limit, what, s.describe())
		}
	}
}

func TestMembersChangeWhenEveryRoundTripIsLong(t *testing.T) {
	for _, roundTrip := range []time.Duration{180 * time.Millisecond, 700 * time.Millisecond, 1600 * time.Millisecond} {
		for name, harm := range map[string]func(s story, spare *Machine) (done func() bool){
			"a follower is replaced": func(s story, spare *Machine) func() bool { return s.handTo(s.followers()[0], spare) },
			"the leader is replaced": func(s story, spare *Machine) func() bool { return s.handTo(s.Leader(), spare) },
			"a follower restarts": func(s story, _ *Machine) func() bool {
				s.restart(s.followers()[0])
				return s.Healthy
			},
			"the leader restarts": func(s story, _ *Machine) func() bool {
				s.restart(s.Leader())
				return s.Healthy
			},
		} {
			t.Run(fmt.Sprint(name, " at ", roundTrip), func(t *testing.T) {
				s := tell(t, Options{Acceptors: 5})
				spare := s.readySpare()
				s.farApart(roundTrip)
				s.Run(3 * roundTrip)
				s.await("one leads", func() bool { return s.Leader() != nil })
				s.within(5*time.Second+30*roundTrip, "it ends", harm(s, spare))
				s.append()
			})
		}
	}
}

// A liar could otherwise put off the election that follows its silence.
func TestALeadersSlowAnswersStretchNoTimeout(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	liar := s.Leader()
	s.Run(10 * time.Second)
	s.Intercept = func(from, to *Machine, m paxos.Message) bool {
		heartbeat, ok := m.(*paxos.Heartbeat)
		if !ok || from != liar {
			return true
		}
		lie := *heartbeat
		lie.Reply = true
		lie.Sent = 1
		s.after(0, func() { to.step(liar, &lie) })
		return to == liar || !heartbeat.Reply
	}
	s.Run(time.Second)
	rounds := s.Counts["round"]
	liar.PowerOff()
	if !s.Await(time.Second, func() bool { return s.Counts["round"] > rounds }) {
		t.Error("no round opened within a second")
	}
}

// slowInto makes what comes in to a machine later and later, so gradually that it never finds the others silent.
func (s story) slowInto(m *Machine, upTo time.Duration, pass func(time.Duration)) {
	for delay := s.slow[[2]*Machine{s.followers()[0], m}]; delay < upTo; delay += 50 * time.Millisecond {
		for _, other := range s.machines {
			if other != m {
				s.slow[[2]*Machine{other, m}] = delay
			}
		}
		pass(100 * time.Millisecond)
	}
}

func TestALeaderWhoseInboundLinkIsSlowMakesWay(t *testing.T) {
	for _, load := range []string{"quiet", "busy"} {
		for _, acceptors := range []int{3, 5} {
			for _, roundTrip := range []time.Duration{0, 400 * time.Millisecond} {
				t.Run(fmt.Sprint(load, ", of ", acceptors, " at ", roundTrip), func(t *testing.T) {
					s := tell(t, Options{Acceptors: acceptors})
					s.farApart(roundTrip)
					s.Run(5 * time.Second)
					slow, pass := s.Leader(), s.Run
					if load == "busy" {
						s.writers[0].gateway = s.followers()[0]
						pass = func(d time.Duration) {
							for end := s.now + d; s.now < end && s.Err() == nil; {
								s.Append(50 * time.Millisecond)
								s.Run(50 * time.Millisecond)
							}
						}
					}
					s.slowInto(slow, 12*time.Second, pass)
					if s.Leader() == nil || s.Leader() == slow {
						t.Fatalf("no other leads\n%s", s.describe())
					}
					rounds := s.Counts["round"]
					pass(timeout)
					if n := s.Counts["round"] - rounds; n > 0 {
						t.Errorf("%d more rounds were opened", n)
					}
					s.append()
				})
			}
		}
	}
}

// The leader cannot hear the reports that would make a majority.
func TestASlowLeaderThatIsCutFromAMinorityMakesWay(t *testing.T) {
	for _, acceptors := range []int{3, 5} {
		t.Run(fmt.Sprint("of ", acceptors), func(t *testing.T) {
			s := tell(t, Options{Acceptors: acceptors})
			slow := s.Leader()
			for _, m := range s.followers()[:acceptors/2] {
				s.cut[[2]*Machine{slow, m}], s.cut[[2]*Machine{m, slow}] = true, true
			}
			s.slowInto(slow, 12*time.Second, s.Run)
			if s.Leader() == nil || s.Leader() == slow {
				t.Fatalf("no other leads\n%s", s.describe())
			}
		})
	}
}

// The one follower that the leader hears may not lead. But it is far from the leader and near a majority, so the silent one is up.
func TestASlowLeaderThatHearsOnlyALeaverMakesWayForANodeBeyondIt(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	leaver, _ := s.awaitedLeaver()
	slow := s.Leader()
	for _, m := range s.followers() {
		if m != leaver {
			s.cut[[2]*Machine{slow, m}], s.cut[[2]*Machine{m, slow}] = true, true
		}
	}
	s.slowInto(slow, 12*time.Second, s.Run)
	if s.Leader() == nil || s.Leader() == slow {
		t.Fatalf("no other leads\n%s", s.describe())
	}
	s.append()
}

// thin lets each machine take in only so many bytes a second. The rest wait their turn.
func (s story) thin(bytesPerSecond int) {
	s.steady = true
	freeAt := map[*Machine]time.Duration{}
	s.Intercept = func(from, to *Machine, m paxos.Message) bool {
		if from != to {
			freeAt[to] = max(freeAt[to], s.now) + time.Duration(len(paxos.Encode(m)))*time.Second/time.Duration(bytesPerSecond)
			s.slow[[2]*Machine{from, to}] = freeAt[to] - s.now
		}
		return true
	}
}

// Unless they are stretched, the answers to a leader's heartbeats fill its link, and the search for a leader fills every link.
func TestAppendsGoOnWhenEveryLinkIsThin(t *testing.T) {
	for _, bytesPerSecond := range []int{45_000, 55_000} {
		for _, fate := range []string{"lives", "dies"} {
			t.Run(fmt.Sprint("the leader ", fate, " at ", bytesPerSecond), func(t *testing.T) {
				s := tell(t, Options{Acceptors: 5})
				leader := s.Leader()
				s.writers[0].gateway = s.followers()[0]
				s.thin(bytesPerSecond)
				if fate == "dies" {
					leader.PowerOff()
				}
				s.Run(20 * time.Second)
				if s.Leader() == nil || fate == "lives" && s.Leader() != leader {
					t.Fatalf("the lead is lost\n%s", s.describe())
				}
				for range 20 {
					if !s.Append(5 * time.Second) {
						t.Fatalf("no append is taken\n%s", s.describe())
					}
					s.Run(500 * time.Millisecond)
				}
			})
		}
	}
}

// The liar answers the leader late, and says that it is near a majority itself.
func TestOneClaimToBeQuickerMovesNoLeader(t *testing.T) {
	for _, acceptors := range []int{3, 5} {
		for _, roundTrip := range []time.Duration{0, 1600 * time.Millisecond, 3 * time.Second} {
			t.Run(fmt.Sprint(acceptors, " at ", roundTrip), func(t *testing.T) {
				s := tell(t, Options{Acceptors: acceptors})
				leader, liar := s.Leader(), s.followers()[0]
				s.Intercept = func(from, to *Machine, m paxos.Message) bool {
					heartbeat, ok := m.(*paxos.Heartbeat)
					if !ok || from != liar || to != leader {
						return true
					}
					lie := *heartbeat
					lie.Sent, lie.QuorumTrip = 1, 1
					s.after(0, func() { to.step(liar, &lie) })
					return false
				}
				rounds := s.Counts["round"]
				for trip := time.Duration(0); trip < roundTrip; trip += 50 * time.Millisecond {
					s.farApart(trip)
					s.Run(200 * time.Millisecond)
				}
				s.Run(timeout)
				if s.Counts["round"] != rounds || s.Leader() != leader {
					t.Error("the lead has moved")
				}
			})
		}
	}
}

func (s story) handTo(old, heir *Machine) (released func() bool) {
	s.Insist(ledger.Replacing(old.Name+"="+heir.Name), heir)
	return func() bool { return s.Released(old) }
}

func TestASlowLeaderDoesNotMakeWayForALeaver(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	leaver, _ := s.awaitedLeaver()
	s.wantLeaderToStayBeside(leaver)
}

func TestASlowLeaderDoesNotMakeWayForAnUnfitNode(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	unfit := s.followers()[0]
	s.Intercept = func(from, to *Machine, m paxos.Message) bool {
		heartbeat, ok := m.(*paxos.Heartbeat)
		if !ok || from != unfit {
			return true
		}
		ailing := *heartbeat
		ailing.Unfit = true
		s.after(time.Millisecond, func() { to.step(unfit, &ailing) })
		return false
	}
	s.wantLeaderToStayBeside(unfit)
}

// wantLeaderToStayBeside kills two of five, and puts the leader far from one that is left. The third is near to both, but would not be elected.
func (s story) wantLeaderToStayBeside(near *Machine) {
	s.Run(20 * time.Second)
	leader := s.Leader()
	others := slices.DeleteFunc(s.followers(), func(m *Machine) bool { return m == near })
	others[1].PowerOff()
	others[2].PowerOff()
	for delay := time.Duration(0); delay <= 1500*time.Millisecond; delay += 25 * time.Millisecond {
		s.slow[[2]*Machine{leader, others[0]}], s.slow[[2]*Machine{others[0], leader}] = delay, delay
		s.Run(100 * time.Millisecond)
	}
	if s.Await(2*time.Minute, func() bool { return s.Leader() != leader }) {
		s.t.Fatalf("%s has stopped leading\n%s", leader.Name, s.describe())
	}
}
