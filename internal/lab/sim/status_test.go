package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

func TestTheStatusIsNotHealthyWhileItListsAProblemOfTheArchive(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	m := s.followers()[0]
	m.act(func() { m.core.Complain([]string{"the archive has lost blocks 1 to 9"}, true) })
	wrong := func() bool {
		status := s.Leader().Status()
		return len(status.Peers[m.Key()].Problems) > 0 && status.HealthyThrough > 0
	}
	if s.Await(time.Second, wrong) {
		t.Error("it is healthy beside lost blocks")
	}
	m.act(func() { m.core.Complain(nil, false) })
	s.awaitHealth()
}

func TestASeatThatHearsNothingDoesNotCount(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	deaf := s.followers()[0]
	for _, m := range s.Members() {
		s.Cut(m, deaf)
	}
	s.append()
	s.Run(10 * time.Second)
	if status := s.Leader().Status(); status.Tolerates() != 0 || status.Routine || s.Healthy() {
		t.Errorf("it tolerates %d, and is healthy: %v, with the problems %q", status.Tolerates(), s.Healthy(), status.Problems)
	}
	s.Heal()
	s.await("it counts again", func() bool { return s.Healthy() && s.Leader().Status().Tolerates() == 1 })
}

// unanswered has a machine say that the others do not answer its pings.
func (m *Machine) unanswered(others ...*Machine) {
	var nodes []ledger.Key
	for _, other := range others {
		nodes = append(nodes, other.Key())
	}
	m.act(func() { m.core.ObserveUnanswered(nodes) })
}

func (s story) wantTolerance(want int, healthy bool) {
	s.t.Helper()
	s.Run(time.Second)
	if status := s.Leader().Status(); status.Tolerates() != want || s.Healthy() != healthy {
		s.t.Errorf("it tolerates %d, want %d, and is healthy: %v, with the problems %q", status.Tolerates(), want, s.Healthy(), status.Problems)
	}
}

func TestACutLinkBetweenFollowersCostsTheStatusOneSeat(t *testing.T) {
	s := tell(t, Options{Acceptors: 7})
	f := s.followers()
	s.Run(paxos.CutAfter)
	for i := range 3 {
		f[2*i].unanswered(f[2*i+1])
		f[2*i+1].unanswered(f[2*i])
		s.wantTolerance(2-i, false)
	}
	for _, m := range f {
		m.unanswered()
	}
	s.wantTolerance(3, true)
}

func TestWhatOneMemberSaysOfItsLinksCostsOnlyItsOwnSeat(t *testing.T) {
	s := tell(t, Options{Acceptors: 7})
	liar := s.followers()[0]
	s.Run(paxos.CutAfter)
	liar.unanswered(s.Members()...)
	s.wantTolerance(2, false)

	for _, m := range s.Members() { // it answers no pings either
		if m != liar {
			m.unanswered(liar)
		}
	}
	s.wantTolerance(2, false)
}

// The others learn that it is back a little later than the leader does.
func TestAMemberThatWasAwayIsNotTakenForCutOff(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	away, other := s.followers()[0], s.followers()[1]
	s.Isolate(away)
	s.Run(paxos.CutAfter)
	other.unanswered(away)
	s.wantTolerance(0, false)
	if status := s.Leader().Status(); len(status.Problems)+len(status.Peers[other.Key()].Problems) != 1 {
		t.Errorf("one silent member makes the problems %q and %q", status.Problems, status.Peers[other.Key()].Problems)
	}
	away.unanswered(other)
	s.Heal()
	for range 4 {
		s.wantTolerance(1, true)
	}
}

func TestACutLinkToAMatchmakerCounts(t *testing.T) {
	t.Parallel()
	s := story{New(Options{Acceptors: 3, Matchmakers: 3}), t}
	s.append()
	s.Run(2 * paxos.CutAfter)
	leader := s.Leader()
	before := leader.Status().Tolerates()
	follower := s.machines[(slices.Index(s.machines, leader)+1)%3]
	follower.unanswered(s.machines[3])
	s.Run(time.Second)
	if status := leader.Status(); before != 1 || status.Tolerates() != 0 || status.HealthyThrough > 0 {
		t.Errorf("it tolerated %d, and now %d, with the problems %q", before, status.Tolerates(), status.Problems)
	}
}

func TestALiarCannotHideACutLinkOfItsOwn(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	liar, honest := s.followers()[0], s.followers()[1]
	s.Run(paxos.CutAfter)
	honest.unanswered(liar)
	s.wantTolerance(0, false)
}
