package paxos

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

func TestSelfHealingPassesOverASpareThatWouldDiscardBlocksBelowADeclaredLoss(t *testing.T) {
	for program, chosen := range map[ledger.Protocol]bool{ledger.Protocol7: false, ledger.Protocol8: true} {
		l := ledgertest.NewAt(ledger.Protocol7, 1, 3, 1)
		l.Append("a")
		v, spare := newVictim(t, l), l.Seat(3).Node
		membership := v.view.membership()
		membership.Member(spare).Protocol = program
		if err := membership.DeclareLost(ranges.Range{Low: 4, High: 5}, state.Place{Height: 10}); err != nil {
			t.Fatal(err)
		}
		v.view.peers[spare] = &peer{Heartbeat: &Heartbeat{}, aliveUntil: time.Hour}
		if got := v.reconciler.sparesFor(membership, l.Seat(2).Node)[0] == spare; got != chosen {
			t.Errorf("that a spare with protocol %d is chosen is %v", program, got)
		}
	}
}
