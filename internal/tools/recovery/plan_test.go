package recovery

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
)

func TestAPlanCannotCarryATrim(t *testing.T) {
	log := ledgertest.New(1, 3, 0)
	plan := Plan{Recovery: paxos.Recovery{Changes: []state.Change{{Kind: state.Trim, KeepFrom: 1 << 40}}}}
	if _, err := plan.Apply(log.Genesis, log.Seat(0).Node, t.TempDir()); err == nil || !strings.Contains(err.Error(), "no recovery makes") {
		t.Errorf("applying it: %v", err)
	}
}
