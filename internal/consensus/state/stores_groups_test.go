package state_test

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// charter has the log record that some stores have its present round.
func (c clerk) charter(names ...string) {
	c.t.Helper()
	for _, name := range names {
		check(c.t, c.find(c.finding(state.Chartered, name, 0, 0)))
	}
}

// unseat replaces n1, after both stores have had the round in which it sat. It returns a function that tries the release.
func unseat(t *testing.T) (c clerk, release func() error) {
	c = newClerk(t, 3, 1)
	c.Command(ledger.Replacing("n1=n4"))
	check(t, c.configure(1, "second", "main"))
	check(t, c.mark("main", 1))
	check(t, c.mark("second", 2))
	c.charter("main", "second")
	c.Reconcile()
	return c, func() error { return c.try(c.Witnessed(state.Deed{Kind: state.Release, Node: c.Seat(0).Node})) }
}

func TestAReleaseWaitsForEveryStoreWhateverTheCopies(t *testing.T) {
	c, release := unseat(t)
	c.wantRefused(release(), "yet to witness")
	c.charter("main")
	c.wantRefused(release(), "yet to witness")
	c.charter("second")
	check(t, release())
}

func TestAStoreIsWaivedByTwoHospitalsUntilItHasTheRound(t *testing.T) {
	c, release := unseat(t)
	c.charter("main")
	stale := c.finding(state.Chartered, "second", 0, 0)
	stale.At = c.Charter().Base.Height
	c.say(c.operatorOf("x"), ledger.WaivingStore("second"))
	c.wantRefused(release(), "yet to witness")
	c.say(c.operatorOf("y"), ledger.WaivingStore("second"))
	check(t, c.find(stale))
	check(t, release())
	c.charter("second")
	if c.membership().Store("second").Waived() {
		t.Error("the waiver outlasts the outage")
	}
}

func TestALeaversOwnWaiverCoversTheStores(t *testing.T) {
	c, release := unseat(t)
	c.agree(ledger.Waiving("n1"))
	check(t, release())
}

func TestAStoreThatIsMarkedAfreshHasNoRound(t *testing.T) {
	c, release := unseat(t)
	c.charter("main", "second")
	check(t, c.mark("second", 3))
	c.wantRefused(release(), "yet to witness")
}

func TestAStoreIsNotDroppedUntilAnHeirHasTheRound(t *testing.T) {
	c := twoStores(t)
	c.charter("main", "second")
	c.agree(ledger.Copying(1))
	c.agree(ledger.DroppingStore("main"))
	check(t, c.find(c.finding(state.Stocked, "second", 0, 0)))
	c.wantStores("main", "second")
	c.charter("second")
	c.wantStores("second")
}
