package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
)

// vouchAdvice waits until a candidate has asked for a vouch for some seconds, and returns the nodes that it warns of.
func (s story) vouchAdvice() string {
	s.t.Helper()
	s.Run(5 * time.Second)
	var asking *paxos.Status
	s.await("a call for a vouch", func() bool {
		return slices.ContainsFunc(s.machines, func(m *Machine) bool {
			asking = m.Status()
			return asking != nil && len(asking.Recalled) > 0
		})
	})
	var names []string
	for _, node := range asking.ClaimMore {
		names = append(names, asking.Membership.NameOf(node))
	}
	return strings.Join(names, ", ")
}

// Only the true disk's heartbeats get through, and perhaps not to the candidate.
func TestTheStatusWarnsOfANodeThatHoldsMoreThanTheDisksToBeVouchedFor(t *testing.T) {
	for name, direct := range map[string]bool{"the candidate hears it": true, "only others hear it": false} {
		t.Run(name, func(t *testing.T) {
			s, intact, others := restoreThreeDisks(t)
			candidate := others[0]
			s.Intercept = func(from, to *Machine, m paxos.Message) bool {
				_, stands := m.(*paxos.PreVote)
				_, heartbeat := m.(*paxos.Heartbeat)
				return (from == candidate || !stands) && (from != intact || heartbeat && (direct || to != candidate))
			}
			s.restart(append(others, intact)...)
			if named := s.vouchAdvice(); named == "" || direct && named != intact.Name {
				t.Errorf("%s holds more, and the warning names %q\n%s", intact.Name, named, s.describe())
			}
		})
	}
}

// One restarted node is behind, and the silent node holds only what the others do.
func TestTheStatusDoesNotWarnAgainstAVouchForTrueDisks(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	all, followers := s.Members(), s.followers()
	behind, silent := followers[0], followers[1]
	s.writers[0].gateway = s.Leader()
	s.Isolate(behind)
	s.append()
	s.Run(time.Second)
	s.Heal()
	s.Intercept = func(from, _ *Machine, m paxos.Message) bool {
		_, stands := m.(*paxos.PreVote)
		_, heartbeat := m.(*paxos.Heartbeat)
		return (from == behind || !stands) && (from != silent || heartbeat) && !blocks(m)
	}
	s.restart(all...)
	if named := s.vouchAdvice(); named != "" {
		t.Errorf("the warning names %s\n%s", named, s.describe())
	}
}

// The others pass the lie on. It may bring a warning, and must not hold the log up.
func TestAFalseClaimCostsNothingThatSilenceDoesNot(t *testing.T) {
	for name, answers := range map[string]bool{"the liar answers": true, "the liar only claims": false} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, Options{Acceptors: 5})
			liar, honest := s.Leader(), s.followers()
			s.Intercept = func(from, to *Machine, m paxos.Message) bool {
				h, heartbeat := m.(*paxos.Heartbeat)
				if heartbeat && from == liar {
					lie := *h
					lie.Committed += 1000
					s.after(time.Millisecond, func() { to.step(liar, &lie) })
				}
				_, answer := m.(*paxos.Answer)
				return from != liar || answer && answers
			}
			s.restart(s.Members()...)
			if answers {
				s.append()
			} else if named := s.vouchAdvice(); named != liar.Name {
				t.Errorf("the warning names %q\n%s", named, s.describe())
			} else {
				s.appendOnVouches(honest...)
			}
		})
	}
}
