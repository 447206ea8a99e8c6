package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func (s story) drain(m *Machine, seconds uint64) {
	s.t.Helper()
	s.Ask(m, ledger.Draining(m.Name, seconds))
	s.await(m.Name+" is drained", func() bool { return s.Drained(m) && s.Leader() != nil && s.Leader() != m })
}

// wantInLine asks for a drain that must not be granted yet.
func (s story) wantInLine(m *Machine) {
	s.t.Helper()
	s.Ask(m, ledger.Draining(m.Name, 600))
	if s.Run(3 * time.Second); s.Drained(m) || s.membership.Drain(m.Key()) == nil {
		s.t.Fatalf("%s is not in line\n%s", m.Name, s.describe())
	}
}

// patch plays one machine's night, and calls done at its end. One that overstays is away for longer than its lease and self-healing.
func (s story) patch(m *Machine, overstays bool, done func()) {
	seconds, away := uint64(60), s.upTo(4*time.Second)
	if overstays {
		seconds, away = 2, 15*time.Second
	}
	var when func(func() bool, func())
	when = func(condition func() bool, then func()) {
		if m.destroyed {
			done()
		} else if condition() {
			then()
		} else {
			s.after(50*time.Millisecond, func() { when(condition, then) })
		}
	}
	s.Ask(m, ledger.Draining(m.Name, seconds))
	when(func() bool { return s.Released(m) || s.Drained(m) && s.charter.Round.Leader.Node != m.Key() }, func() {
		m.PowerOff()
		s.after(away, func() {
			m.Start()
			undrain := s.Ask(m, ledger.Undraining(m.Name)) // too soon, so that the next turn must wait for it
			when(func() bool { return s.Released(m) || s.membership.Actions.Outcome(undrain) != nil }, done)
		})
	})
}

func TestANightOfPatchingNeedsNoOperator(t *testing.T) {
	for seed := range max(6, *seeds/16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			size := []int{3, 5, 7}[seed%3]
			s := tell(t, Options{Seed: seed, Acceptors: size, Sites: 3, Paired: size == 7, ReplaceAfter: 2 * time.Second})
			members := s.Members()
			for range 6 { // two at each site
				s.readySpare()
			}
			s.pickFrom(members).skew = s.upTo(20*time.Hour) - 10*time.Hour
			s.wrongClocks = true
			late, left := s.pickFrom(members), size
			for _, m := range members {
				s.after(s.upTo(time.Second), func() { s.patch(m, m == late, func() { left-- }) })
			}
			if size >= 5 { // a group of three keeps no room for a failure
				s.after(s.upTo(10*time.Second), func() { s.pickFrom(members).Destroy() })
			}
			for began := s.now; left > 0 && s.now < began+5*time.Minute; s.Run(200 * time.Millisecond) {
				if !s.Append(3 * time.Second) {
					t.Fatalf("the log has stopped: %v\n%s", s.Err(), s.describe())
				}
			}
			s.awaitHealth()
			if left > 0 || s.Counts["drain"] < size-1 {
				t.Errorf("%d machines are not done, after %d drains\n%s", left, s.Counts["drain"], s.describe())
			}
			for _, m := range members {
				if member := s.membership.Member(m.Key()); !m.destroyed && (m == late && !member.Spare() || m != late && !member.Acceptor) {
					t.Errorf("%s ends as %+v", m.Name, member.Standing)
				}
			}
		})
	}
}

func (s story) pickFrom(machines []*Machine) *Machine { return machines[s.rng.IntN(len(machines))] }

func TestADrainWaitsForANodeThatIsDownOrHasLostItsSeat(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	down, asker := s.followers()[0], s.followers()[1]
	down.Restore(0)
	s.Run(time.Second)
	s.wantInLine(asker)

	seatless := true
	s.Intercept = func(from, to *Machine, m paxos.Message) bool {
		return !seatless || to != down || !is[*paxos.PreVote](m)
	}
	down.Start()
	if s.Run(5 * time.Second); s.Drained(asker) {
		t.Fatal("a restarted node with no seat was counted on")
	}
	seatless = false
	s.await("its turn", func() bool { return s.Drained(asker) })
}

func TestADrainLeavesEnoughToSignTheFeeds(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	loading, asker := s.followers()[0], s.followers()[1]
	s.Leader().core.ObserveSigning(true)
	asker.core.ObserveSigning(true)
	s.Run(time.Second)
	if err := s.Leader().core.CheckSparing(); err == nil || !strings.Contains(err.Error(), "to sign the feeds") {
		t.Fatalf("one of two signers is safe to stop: %v", err)
	}
	s.wantInLine(asker)
	loading.core.ObserveSigning(true)
	s.await("its turn", func() bool { return s.Drained(asker) })
}

func TestAHospitalThatKeepsAskingStarvesNoOther(t *testing.T) {
	s := tell(t, Options{Acceptors: 5, Paired: true})
	first, second, other, holder := s.machines[0], s.machines[1], s.machines[2], s.machines[4]
	s.drain(holder, 600)
	s.wantInLine(first)
	s.wantInLine(second)
	s.wantInLine(other)
	for _, next := range []*Machine{first, other, second, holder, first} {
		s.Ask(holder, ledger.Undraining(holder.Name))
		s.await("the turn of "+next.Name, func() bool { return s.Drained(next) })
		s.wantInLine(holder) // it asks again at once
		holder = next
	}
}

func TestADrainedNodeDoesNotLeadAndCanBeReplaced(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	drained := s.Leader()
	s.drain(drained, 600)
	for range 4 {
		old := s.Leader()
		s.restart(old)
		s.await("a leader, and its seat", func() bool { return s.Leader() != nil && s.charter.Acceptors.Has(old.Status().Seat) })
		if s.Run(3 * time.Second); s.Leader() == drained {
			t.Fatal("the drained node leads")
		}
	}
	drained.PowerOff()
	other := s.followers()[slices.IndexFunc(s.followers(), func(m *Machine) bool { return m != drained })]
	s.Replace(other, drained)
	s.await("both are released", func() bool { return s.Released(other) && s.Released(drained) })
	if len(s.membership.Drains) > 0 {
		t.Error("a released node has a lease")
	}
}

func TestALeaseLastsItsTimeWhateverTheClocksSay(t *testing.T) {
	for name, set := range map[string]func(story){
		"the leader's leaps ahead": func(s story) { s.Leader().skew = time.Hour },
		"all are set back": func(s story) {
			for _, m := range s.machines {
				m.skew = -time.Hour
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, Options{Acceptors: 3})
			m := s.followers()[0]
			s.drain(m, 10)
			set(s)
			if s.Run(8 * time.Second); !s.Drained(m) {
				t.Fatal("the lease was cut short")
			}
			s.await("its end", func() bool { return len(s.membership.Drains) == 0 })
		})
	}
}

func TestNoLeaderCanGrantOrEndALeaseOnItsOwnWord(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	leader, holder, asker, down := s.Leader(), s.followers()[0], s.followers()[1], s.followers()[2]
	witnessed := func(deed state.Deed) (signed bool) {
		s.Intercept = func(_, _ *Machine, m paxos.Message) bool {
			signed = signed || is[*paxos.Witnessed](m)
			return true
		}
		deed.Last = leader.Status().Committed.Height + state.DeedBlocks
		s.tellAll(leader, &paxos.Petition{Round: s.charter.Round, Deed: deed})
		s.Run(time.Second)
		return signed
	}
	s.drain(holder, 600)
	if witnessed(state.Deed{Kind: state.Expire, Node: holder.Key()}) {
		t.Error("an acceptor cut a lease short")
	}
	down.PowerOff()
	s.Ask(holder, ledger.Undraining(holder.Name))
	s.Run(time.Second)
	s.wantInLine(asker)
	if witnessed(state.Deed{Kind: state.Grant, Node: asker.Key(), Until: uint64(leader.clock().Add(10 * time.Minute).UnixMilli())}) {
		t.Error("an acceptor granted a lease that leaves no room for a failure")
	}
}

func TestSelfHealingPassesOverASpareThatWouldCrowdItsSite(t *testing.T) {
	s := tell(t, Options{Acceptors: 3, Sites: 3, ReplaceAfter: 2 * time.Second})
	s.readySpare()
	s.readySpare()
	dead := s.machines[2]
	dead.Destroy()
	if s.Run(6 * time.Second); !s.hasSeat(dead) {
		t.Fatal("a spare of another site took the seat")
	}
	fitting := s.readySpare()
	s.await("healed", func() bool { return s.hasSeat(fitting) && s.Healthy() })

	moved := s.machines[0]
	moved.nodeInfo.Site = fitting.nodeInfo.Site
	s.restart(moved)
	if s.Run(5 * time.Second); s.Healthy() {
		t.Fatal("the log is healthy, and one site has a majority")
	}
	s.Insist(ledger.Replacing(moved.Name + "=n4"))
	s.awaitHealth()
}
