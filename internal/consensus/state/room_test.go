package state_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestAFollowerKnowsAtOnceThatTheLogHasNoRoom(t *testing.T) {
	for protocol, most := range map[ledger.Protocol]int{first: state.MaxHospitals6, second: state.MaxHospitals7} {
		l := ledgertest.NewAt(protocol, 1, 1, 0)
		follower := l.State.Clone()
		for i := range most {
			if why := follower.Room().Refusal("newcomer"); why != "" {
				t.Fatalf("with %d hospitals: %s", i, why)
			}
			e := ledgertest.Entry(1, "5 mg")
			e.Origin = fmt.Sprint("h", i)
			check(t, follower.Follow(l.Add(state.Controls{}, e), nil))
		}
		room := follower.Room()
		why := room.Refusal("newcomer")
		if !strings.HasPrefix(why, fmt.Sprint(most, " hospitals")) || !strings.Contains(why, map[ledger.Protocol]string{first: "upgrade 7", second: "upgrade 9"}[protocol]) || room.Refusal("h0") != "" {
			t.Errorf("at version %d a newcomer is told %q, and the first hospital %q", protocol, why, room.Refusal("h0"))
		}
	}
}
