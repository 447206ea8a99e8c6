package state_test

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

func TestNoEarlierReleaseIsSeatedWhileAcceptorsOweBlocksBelowADeclaredLoss(t *testing.T) {
	for _, command := range []ledger.Command{ledger.Replacing("n2=n5", "n3=n4"), ledger.Adding("n5", "n4")} {
		c := clerkAt(t, ledger.Protocol7, 2)
		c.install(ledger.Protocol7, "n4")
		c.install(ledger.Protocol8, "n5")
		after := func(lost ranges.Range) error {
			m := *c.membership()
			check(t, m.DeclareLost(lost, state.Place{Height: 10}))
			return m.CheckCurrent(c.Request(c.operatorOf("n1"), command).AdminRequest)
		}
		check(t, after(ranges.Range{Low: 1, High: 5})) // nothing is left below it
		c.wantRefused(after(ranges.Range{Low: 4, High: 5}), "n4 may run an earlier release")
		c.install(ledger.Protocol8, "n4")
		check(t, after(ranges.Range{Low: 4, High: 5}))
	}
}
