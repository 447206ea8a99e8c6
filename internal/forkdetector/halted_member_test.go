package forkdetector

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

func TestLimitAHaltedMemberOnTheKeptBranchStaysHalted(t *testing.T) {
	a := newAftermath(t)
	n := a.latecomer(t)
	n.status.Seat = a.kept.Seat(2) // it is a member after all
	n.catchUp(a.kept, 2)
	talk(n, a.stray)
	n.wantHalted(true)
	talk(n, a.recovered)
	var broken error
	if n.Alarm().Fork != nil {
		broken = errors.New("it is still halted, though the fork was recovered on its own branch")
	}
	knownbug.ExpectLimit(t, broken, "still halted")
}
