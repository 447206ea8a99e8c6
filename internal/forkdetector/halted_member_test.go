package forkdetector

import "testing"

func TestAHaltedMemberOnTheKeptBranchFollowsTheRecovery(t *testing.T) {
	a := newAftermath(t)
	n := a.latecomer(t)
	n.status.Seat = a.kept.Seat(2) // it is a member after all
	n.catchUp(a.kept, 2)
	talk(n, a.stray)
	n.wantHalted(true)
	talk(n, a.recovered)
	n.wantHalted(false)
}
