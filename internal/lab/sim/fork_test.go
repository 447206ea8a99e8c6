package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

// A framing is a fork of three acceptors whose leader lies, and sets out to get
// the honest node of the first world named.
type framing struct {
	*fork
	first, second story
	victim        *Machine
	faces         [2]*Machine
}

func frame(t *testing.T) framing {
	t.Parallel()
	f := framing{fork: &fork{rng: rand.New(rand.NewPCG(0, 0))}}
	for i := range f.worlds {
		s := story{New(Options{Acceptors: 3}), t}
		s.awaitHealth()
		s.append()
		s.Run(time.Second)
		f.worlds[i], f.faces[i] = s.World, s.Leader()
	}
	f.first, f.second = story{f.worlds[0], t}, story{f.worlds[1], t}
	honest := f.first.followers()
	f.victim = honest[1]
	f.split([]ledger.Key{f.faces[0].Key()}, []ledger.Key{honest[0].Key(), f.victim.Key()})
	t.Cleanup(func() {
		if _, err := f.judge(); err != nil {
			t.Error(err)
		}
	})
	return f
}

// lose loses a world's messages that the test picks, on top of those that cannot cross.
func lose(w *World, lost func(paxos.Message) bool) {
	w.Intercept = func(_, to *Machine, m paxos.Message) bool { return !to.elsewhere && !lost(m) }
}

func (f framing) showSecondBranch() {
	if showLog(f.faces[1], f.victim); f.victim.Status().Committed != f.faces[1].Status().Committed {
		f.first.t.Fatal("the victim did not take the second branch")
	}
}

// A snapshot does not show which branch it is of. One moved a matchmaker to a
// branch with another successor, which it then signed for as well.
func TestASnapshotCannotMakeAMatchmakerStopTwice(t *testing.T) {
	f := frame(t)
	for range 20 {
		f.second.append()
	}
	for _, s := range []story{f.first, f.second} {
		lose(s.World, func(m paxos.Message) bool { _, booking := m.(*paxos.Book); return booking })
		s.Replace(s.followers()[0])
		s.await("a successor", func() bool { return s.membership.Generation > s.charter.Round.Generation })
		s.Run(200 * time.Millisecond)
	}
	f.showSecondBranch()
	f.victim.step(f.faces[0], &paxos.Stop{Round: ledger.Round{Generation: f.second.membership.Generation}})
	f.first.Run(100 * time.Millisecond)
}

// A vote's only record was its block, which a longer branch of an earlier round
// displaced. After a restart the node then denied the vote.
func TestAnotherBranchCannotMakeANodeForgetItsVote(t *testing.T) {
	f := frame(t)
	for range 3 {
		f.second.append()
	}
	voted := false
	lose(f.first.World, func(m paxos.Message) bool { _, vote := m.(*paxos.Vote); voted = voted || vote; return vote })
	f.first.transferLeadership(f.faces[0], f.victim)
	f.first.await("a vote in a new round", func() bool { return voted })
	f.first.Run(20 * time.Millisecond)
	f.faces[0].Destroy()
	f.showSecondBranch()
	f.first.Run(20 * time.Millisecond)

	f.victim.restart()
	for _, m := range f.second.Members() {
		m.restart()
	}
	f.leak, f.first.Intercept = 1, func(from, to *Machine, m paxos.Message) bool { return f.meddle(f.worlds[0], f.worlds[1], from, to, m) }
	promised := func() bool {
		return slices.ContainsFunc(f.first.recalled, func(s *ledger.Statement) bool {
			return s.Kind == ledger.KindPromise && s.By.Node == f.victim.Key() && s.Round.Generation > 0
		})
	}
	if f.run(timeout, promised); !promised() {
		t.Fatal("the victim was not asked for a promise")
	}
}
