package sim

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

func TestKnownBugTwoLiarsCanMakeAReplacementLapse(t *testing.T) {
	slowtest.Mark(t)
	s := tell(t, Options{Acceptors: 7})
	first, second, leaver, spare := s.Leader(), s.followers()[0], s.followers()[1], s.readySpare()
	s.Intercept = func(from, to *Machine, m paxos.Message) bool {
		if from == first || from == second { // they open no round with the newcomer
			return !is[*paxos.Transfer](m) && (to != spare || !is[*paxos.PreVote](m))
		}
		return !is[*paxos.Prepare](m) // and they win every election
	}
	s.Insist(ledger.Replacing(leaver.Name + "=" + spare.Name))
	var broken error
	if s.Await(3*time.Minute, func() bool { return s.membership.Actions.Lapsed([]string{spare.Name}, 0) != "" }) {
		broken = errors.New("the request for a sound newcomer has lapsed")
	}
	knownbug.Expect(t, broken, "has lapsed")
}
