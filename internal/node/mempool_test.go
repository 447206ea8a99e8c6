package node

import (
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/lab/ledgertest"
)

func TestLeaversAreHoldersUntilTheNextMatchmakersAreCommitted(t *testing.T) {
	l := ledgertest.New(1, 7, 2)
	leaver, stayer := l.Seat(3), l.Seat(4)
	membership := *l.State.Membership
	membership.Members = slices.Clone(membership.Members)
	membership.Member(leaver.Node).Acceptor = false
	for _, want := range []bool{false, true} {
		status := &paxos.Status{Seat: leaver, Charter: l.Charter(), Membership: &membership}
		if got := standingOf(status); got.Leaving != want || got.Group != 7 {
			t.Errorf("in generation %d the leaver says %+v", membership.Generation, got)
		}
		status.Seat = stayer
		if standingOf(status).Leaving {
			t.Errorf("in generation %d one that stays says that it leaves", membership.Generation)
		}
		membership.Generation++
	}
}
