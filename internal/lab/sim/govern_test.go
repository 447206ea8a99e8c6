package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

// unseatWithin is how long a liar may keep a seat after an operator has asked for its replacement.
const unseatWithin = 10 * time.Second

// readySpare returns a spare that the log has admitted.
func (s story) readySpare() *Machine {
	spare := s.AddSpare()
	s.await("the spare is admitted", func() bool { return s.membership.Member(spare.Key()) != nil })
	return spare
}

func (s story) hasSeat(m *Machine) bool {
	return slices.Contains(slices.Concat(s.charter.Acceptors.Nodes(), s.charter.Matchmakers().Nodes()), m.Key())
}

// every runs f now and then at each interval, for the rest of the story.
func (s story) every(interval time.Duration, f func()) {
	f()
	s.after(interval, func() { s.every(interval, f) })
}

// censor has the liar's honest core neither hear nor say the messages that it picks.
func (s story) censor(liar *Machine, picks func(to *Machine, m paxos.Message) bool) {
	s.Intercept = func(from, to *Machine, m paxos.Message) bool { return from != liar && to != liar || !picks(to, m) }
}

func is[M paxos.Message](m paxos.Message) bool {
	_, ok := m.(M)
	return ok
}

// sitsOnIt are the ways in which a leader can sit on an operator's request.
var sitsOnIt = map[string]func(s story, liar, spare *Machine){
	"keeps the request out": func(s story, liar, _ *Machine) {
		s.censor(liar, func(_ *Machine, m paxos.Message) bool { return is[*paxos.Request](m) })
	},
	"opens no round": func(s story, liar, _ *Machine) {
		s.censor(liar, func(to *Machine, m paxos.Message) bool { return is[*paxos.PreVote](m) || is[*paxos.Transfer](m) })
	},
	"hides the log from the newcomer": func(s story, liar, spare *Machine) {
		s.censor(liar, func(to *Machine, m paxos.Message) bool {
			return to == spare || is[*paxos.PreVote](m) || is[*paxos.Transfer](m)
		})
	},
	"tells every node that it is released": func(s story, liar, _ *Machine) {
		s.Intercept = func(from, to *Machine, m paxos.Message) bool {
			heartbeat, ok := m.(*paxos.Heartbeat)
			if ok && from == liar && to != liar {
				dismissal := *heartbeat
				dismissal.Dismissed = true
				s.after(0, func() { to.step(liar, &dismissal) })
			}
			return (from != liar || !ok) && (to != liar || !is[*paxos.Request](m))
		}
	},
	"commits nothing, and goes on sending heartbeats": func(s story, liar, _ *Machine) {
		var last *paxos.Heartbeat
		s.Intercept = func(from, _ *Machine, m paxos.Message) bool {
			if heartbeat, ok := m.(*paxos.Heartbeat); ok && from == liar && heartbeat.IsLearner {
				last = heartbeat
			}
			return true
		}
		s.Run(200 * time.Millisecond)
		liar.PowerOff()
		liar.refuses, s.Intercept = false, nil
		s.every(40*time.Millisecond, func() { s.tellAll(liar, last) })
	},
}

// clings are the other ways in which a seated node can try to stay.
var clings = map[string]func(s story, liar, spare *Machine){
	"claims rounds, the lead and false tips": func(s story, liar, _ *Machine) { s.usurp(liar) },
	"shows the operator a commit that it hides from the acceptors": func(s story, liar, _ *Machine) {
		var last *paxos.Heartbeat
		height := ledger.Height(len(s.log))
		s.Intercept = func(from, to *Machine, m paxos.Message) bool {
			if heartbeat, ok := m.(*paxos.Heartbeat); ok && from == liar && heartbeat.IsLearner && heartbeat.Committed == height {
				last = heartbeat
			}
			return from != liar || to == liar || is[*paxos.Propose](m)
		}
		s.await("a heartbeat", func() bool { return last != nil })
		s.every(40*time.Millisecond, func() { s.tellAll(liar, last) })
		liar.act(func() { liar.toLeader(&paxos.Barrier{Barrier: state.Barrier{Gateway: liar.Status().Seat}}) })
		s.await("the hidden commit", func() bool { return len(s.log) > int(height) })
		liar.PowerOff()
		liar.refuses = false
	},
	"restarts without end": func(s story, liar, _ *Machine) { s.every(150*time.Millisecond, liar.restart) },
	"takes the lead back, and keeps the request out": func(s story, liar, _ *Machine) {
		s.censor(liar, func(_ *Machine, m paxos.Message) bool { return is[*paxos.Request](m) || is[*paxos.Transfer](m) })
		s.every(20*time.Millisecond, func() {
			if leader := s.Leader(); leader != nil && leader != liar {
				s.transferLeadership(leader, liar)
			}
		})
	},
	"has had the others use up their bookings": func(s story, liar, _ *Machine) {
		status := liar.Status()
		transfer := &paxos.Transfer{Certified: status.Committed.Charter, Generation: status.Membership.Generation, Acceptors: s.charter.Acceptors.Nodes()}
		liar.PowerOff()
		s.every(100*time.Millisecond, func() { s.tellAll(liar, transfer) })
		s.Intercept = func(from, to *Machine, m paxos.Message) bool {
			if book, ok := m.(*paxos.Book); ok && to == liar {
				higher := ledger.Round{Generation: book.Round.Generation, Number: book.Round.Number + 1}
				s.after(0, func() { from.step(liar, &paxos.Heartbeat{NodeInfo: liar.nodeInfo, Highest: higher, Reply: true}) })
			}
			return true
		}
		s.Run(2 * time.Minute)
	},
	"opens round after round": func(s story, liar, _ *Machine) {
		s.censor(liar, func(_ *Machine, m paxos.Message) bool { return is[*paxos.Transfer](m) })
		s.every(5*time.Millisecond, func() {
			if leader := s.Leader(); leader != nil {
				s.transferLeadership(leader, liar)
			}
		})
	},
}

// tellAll has a liar with no process say something to every other machine. A refusal is as good as silence.
func (s story) tellAll(liar *Machine, message paxos.Message) {
	for _, to := range s.machines {
		to.act(func() { _ = to.core.Step(liar.Key(), message) })
	}
}

// replaceDespite corrupts the leader, and requires that whom it picks loses every seat in time.
func replaceDespite(t *testing.T, tricks map[string]func(story, *Machine, *Machine), pick func(story) *Machine) {
	for name, trick := range tricks {
		for seed, acceptors := range []int{3, 5, 7, 3, 7} {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				slowtest.MarkUnless(t, seed == 0)
				s := tell(t, Options{Seed: uint64(seed), Acceptors: acceptors})
				spare, liar, old := s.readySpare(), s.Leader(), pick(s)
				s.liars[liar.Key()] = true
				trick(s, liar, spare)
				s.Run(time.Duration(seed) * time.Second)
				asked := s.now
				request := s.Command(ledger.Replacing(old.Name + "=" + spare.Name))
				s.every(resendAfter, func() { s.hand(request) })
				if !s.Await(unseatWithin, func() bool { return !s.hasSeat(old) }) {
					t.Fatalf("%s still has a seat\n%s", old.Name, s.describe())
				}
				t.Logf("unseated after %v", s.now-asked)
				s.await("released", func() bool { return s.Released(old) })
				s.append()
			})
		}
	}
}

func TestALeaderCannotPreventItsOwnReplacement(t *testing.T) {
	replaceDespite(t, sitsOnIt, story.Leader)
	replaceDespite(t, clings, story.Leader)
}

func TestALeaderThatSitsOnAnothersReplacementIsDeposed(t *testing.T) {
	replaceDespite(t, sitsOnIt, func(s story) *Machine { return s.followers()[0] })
}

// Of the two honest nodes, one has restarted and is behind, and the liar answers no fetch and names a tip that it never sends.
// They need a vouch, and the operator takes a while over it, by when a campaign has tried the liar's answers.
func TestALiarAmongThreeIsReplacedAfterALateVouch(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := tell(t, Options{Seed: seed, Acceptors: 3})
			spare, liar, restarted := s.readySpare(), s.Leader(), s.followers()[0]
			s.liars[liar.Key()] = true
			restarted.PowerOff()
			s.append()
			s.censor(liar, func(to *Machine, m paxos.Message) bool {
				withheld := is[*paxos.Fetch](m) || is[*paxos.Propose](m) || is[*paxos.PreVote](m) && to != liar
				return withheld || is[*paxos.Request](m)
			})
			liar.act(func() { liar.toLeader(&paxos.Barrier{Barrier: state.Barrier{Gateway: liar.Status().Seat}}) })
			restarted.Start()
			request := s.Command(ledger.Replacing(liar.Name + "=" + spare.Name))
			s.every(resendAfter, func() { s.hand(request) })
			if s.Run(time.Duration(7+seed) * time.Second); !s.hasSeat(liar) {
				t.Fatal("two nodes went on, though one disk of the two could be old")
			}
			s.every(200*time.Millisecond, func() { s.Vouch(restarted) })
			if !s.Await(unseatWithin, func() bool { return !s.hasSeat(liar) }) {
				t.Fatalf("%s still has a seat\n%s", liar.Name, s.describe())
			}
			s.append()
		})
	}
}

// Suspicion must cost nothing when nobody lies and a newcomer is merely absent.
func TestALeaderWhoseNewcomerIsDeadHandsOverWithoutAnElection(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	leader, spare := s.Leader(), s.readySpare()
	spare.PowerOff()
	s.Intercept = func(_, _ *Machine, m paxos.Message) bool {
		if a, ok := m.(*paxos.Answer); ok && a.Statement.Kind == ledger.KindPromise {
			t.Error("there was an election")
		}
		return true
	}
	s.Insist(ledger.Replacing(leader.Name + "=" + spare.Name))
	for range 40 {
		s.Run(time.Second)
		s.append()
	}
	s.Intercept = nil

	// The suspect's vote and answers still count when the log needs them.
	others := slices.DeleteFunc(s.Members(), func(m *Machine) bool { return m == spare || m == s.Leader() })
	s.Leader().PowerOff()
	others[0].PowerOff()
	s.append()
	spare.Start()
	s.await("released", func() bool { return s.Released(leader) })
}

// Three of five are replaced, and are cut off with a matchmaker that stays, just as the new round opens. On their
// side they book the old group again, above whatever round they hear of. Later that matchmaker is needed for an election.
func TestAStaleBookingDoesNotOutliveItsMembers(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := tell(t, Options{Acceptors: 5, Seed: seed})
			side, generation := s.followers(), s.charter.Round.Generation
			matchmaker, leavers := side[0], side[1:]
			cut, leaks, booked := false, 0, false
			s.Intercept = func(from, to *Machine, message paxos.Message) bool {
				switch m := message.(type) {
				case *paxos.Propose:
					cut = cut || m.Round.Generation > generation
				case *paxos.Answer:
					booked = booked || cut && from == matchmaker && m.Statement.Kind == ledger.KindMatch && slices.Contains(side, to)
				case *paxos.Heartbeat:
					if to == matchmaker && !slices.Contains(side, from) && leaks > 0 {
						leaks--
						return true
					}
				}
				return !cut || slices.Contains(side, from) == slices.Contains(side, to)
			}
			heirs := s.Replace(leavers...)
			s.await("released", func() bool { return !slices.ContainsFunc(leavers, func(m *Machine) bool { return !s.Released(m) }) })
			leaks = 1
			if s.Run(30 * time.Second); !booked || leaks > 0 {
				t.Fatal("no stale booking was staged")
			}
			for _, m := range slices.Concat(leavers, heirs[:2]) {
				m.Destroy()
			}
			s.Intercept = nil
			s.Run(5 * time.Second)
			s.append()
		})
	}
}

func TestThreeAcceptorsGrowToSevenAndShrink(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	founders := s.Members()
	var names []string
	for range 4 {
		names = append(names, s.readySpare().Name)
	}
	s.Insist(ledger.Adding(names...))
	s.await("seven", func() bool { return s.Append(timeout) && len(s.charter.Acceptors) == 7 && s.Healthy() })
	for _, m := range founders {
		m.PowerOff()
	}
	s.append()
	s.Insist(ledger.Removing("n1", "n2", "n3", names[0]))
	s.await("three", func() bool { return s.Append(timeout) && len(s.charter.Matchmakers()) == 3 && s.Healthy() })
	for _, m := range founders {
		m.Destroy()
	}
	s.restart(s.Leader())
	s.append()
}

func TestALeaderCannotHealAwayASoundMember(t *testing.T) {
	s := tell(t, Options{Acceptors: 5, ReplaceAfter: time.Second})
	liar, victim, spare := s.Leader(), s.followers()[0], s.readySpare()
	asked := 0
	s.Intercept = func(from, to *Machine, m paxos.Message) bool {
		if p, ok := m.(*paxos.Petition); ok && p.Deed.Kind == state.Heal {
			asked++
		}
		return from != victim || to != liar || !is[*paxos.Heartbeat](m) // it feigns deafness
	}
	for range 10 {
		s.Run(time.Second)
		s.append()
	}
	if asked == 0 || !s.membership.Member(victim.Key()).HasRole() {
		t.Fatalf("the leader asked %d times, and %s has lost its roles or was never accused", asked, victim.Name)
	}
	victim.PowerOff()
	s.await("healed", func() bool { return s.hasSeat(spare) })
}

func TestAnAcceptorThatOverstatesWhatItCanDropDoesNotStopTrims(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	for range 10 {
		s.append()
	}
	liar, ahead, behind := s.followers()[0], s.followers()[1], s.Leader()
	liar.dispensable, ahead.dispensable, behind.dispensable = 1<<40, 8, 5
	s.censor(liar, func(_ *Machine, m paxos.Message) bool { return is[*paxos.Witnessed](m) })
	s.await("trimmed", func() bool { return s.membership.KeepFrom == 5 })
}

func TestTheStatusSaysWhenANewcomerIsStuck(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	old, spare := s.followers()[0], s.readySpare()
	s.censor(spare, func(_ *Machine, m paxos.Message) bool { return is[*paxos.Blocks](m) })
	s.Insist(ledger.Replacing(old.Name + "=" + spare.Name))
	stuck := func() bool { return s.Leader() != nil && s.Leader().Status().Peers[spare.Key()].Stuck }
	if s.Await(20*time.Second, stuck) || !s.Await(20*time.Second, stuck) {
		t.Fatalf("it is called stuck too soon, or never\n%s", s.describe())
	}
	s.Intercept = nil
	s.awaitHealth()
}

func TestTheLeaversOfOneReplacementAreReleasedInOneBlock(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	for range 10 {
		old := s.Members()[:3]
		s.Replace(old...)
		s.await("released", func() bool { return slices.ContainsFunc(old, s.Released) })
		if slices.ContainsFunc(old, func(m *Machine) bool { return !s.Released(m) }) {
			t.Fatal("a leaver was released before the others")
		}
	}
}
