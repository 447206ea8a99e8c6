package state_test

import (
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func (c clerk) ask(name string) {
	c.t.Helper()
	if err := c.try(c.Request(c.operatorOf(name), ledger.Draining(name, 60))); err != nil {
		c.t.Fatal(err)
	}
}

func (c clerk) deed(kind state.ChangeKind, name string) state.Change {
	return c.Witnessed(state.Deed{Kind: kind, Node: c.key(name)})
}

func (c clerk) drain(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.ask(name)
		if err := c.try(c.deed(state.Grant, name)); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestOnlyItsHospitalOrItselfDrainsANode(t *testing.T) {
	c := newClerk(t, 5, 1)
	node := func(name string) *ledgertest.Member { return c.Enrol(ledger.RoleNode, name) }
	c.wantRefused(c.try(c.Request(c.operatorOf("n2"), ledger.Draining("n1", 60))), "only the hospital hospital-n1")
	c.wantRefused(c.try(c.Request(node("n2"), ledger.Draining("n1", 60))), "only drain and undrain itself")
	c.wantRefused(c.try(c.Request(node("n2"), ledger.Replacing("n2=n6"))), "only drain and undrain itself")
	for _, command := range []ledger.Command{"drain n1", "drain n1 0", "drain n1 14401", "drain n1 -1", "drain  60", "undrain n1 n2", "undrain "} {
		c.wantRefused(c.try(c.Request(c.operatorOf("n1"), command)), "malformed")
	}
	if err := c.try(c.Request(node("n2"), ledger.Draining("n2", 60))); err != nil {
		t.Fatal(err)
	}
	c.tell("revoke n2")
	c.wantRefused(c.try(c.Request(node("n2"), ledger.Draining("n2", 60))), "void")
	if len(c.membership().Drains) > 0 {
		t.Error("a revoked node is in line")
	}
	small := newClerk(t, 2, 0)
	small.wantRefused(small.try(small.Request(small.operatorOf("n1"), ledger.Draining("n1", 60))), "kestrel member add")
}

func TestNoWitnessesCanGrantMoreDrainsThanAGroupBears(t *testing.T) {
	for size, drained := range map[int][]string{3: {"n2"}, 5: {"n2"}, 6: {"n2"}, 7: {"n2", "n3"}} {
		c := newClerk(t, size, 0)
		c.drain(drained...)
		c.ask("n1")
		c.wantRefused(c.try(c.deed(state.Grant, "n1")), "n2 is drained")
	}
}

func TestAGrantIsVoidOnceARivalHasBeenGranted(t *testing.T) {
	c := newClerk(t, 7, 0)
	c.ask("n1")
	stale := c.deed(state.Grant, "n1")
	c.drain("n2")
	c.wantRefused(c.try(stale), "since the witnesses looked")
}

func TestALateUndrainEndsNoLaterLeaseAndARepeatLengthensNone(t *testing.T) {
	c := newClerk(t, 3, 0)
	late := c.Request(c.operatorOf("n1"), ledger.Undraining("n1"))
	c.drain("n1")
	held := slices.Clone(c.membership().Drains)
	c.wantRefused(c.try(late), "asked for something else since")
	if c.ask("n1"); !slices.Equal(c.membership().Drains, held) {
		t.Errorf("the lease has become %+v", c.membership().Drains)
	}
}

func TestANodeIsHealedAwayOnlyAfterItsLeaseAndIsThenASpare(t *testing.T) {
	c := newClerk(t, 3, 2)
	c.drain("n1", "n5")
	c.wantRefused(c.do("heal n1 n4"), "self-healing may not")
	c.wantRefused(c.do("heal n2 n5"), "self-healing may not")
	c.wantRefused(c.do("replace n2=n5"), "name another spare")
	if err := c.try(c.deed(state.Expire, "n1")); err != nil {
		t.Fatal(err)
	}
	c.tell("heal n1 n4, seat, release n1")
	if !c.membership().Named("n1").Spare() {
		t.Error("n1 is no spare")
	}
}

func TestALeaseEndsWithItsOperator(t *testing.T) {
	c := newClerk(t, 3, 0)
	c.drain("n1")
	for _, name := range []string{"n2", "n3"} {
		if err := c.try(c.Request(c.operatorOf(name), ledger.Revoking(c.operatorOf("n1").Enrolment.Key))); err != nil {
			t.Fatal(err)
		}
	}
	if len(c.membership().Drains) > 0 {
		t.Error("a deposed operator's lease holds")
	}
}

func TestVersion8KnowsNoDrain(t *testing.T) {
	c := newClerk(t, 3, 0)
	old := *c.membership()
	old.Protocol = ledger.Protocol8
	if _, err := old.With(new(c.Request(c.Enrol(ledger.RoleNode, "n1"), ledger.Draining("n1", 60))), c.Place()); err == nil {
		t.Error("a block may hold a node's request")
	}
	change := c.Request(c.operatorOf("n1"), ledger.Draining("n1", 60))
	after, err := old.With(&change, c.Place())
	if err != nil || after.Actions.Outcome(change.AdminRequest).Refusal.String() != "the command is malformed, or unknown to this version" {
		t.Errorf("it is not refused as a program of version 8 refuses it: %v", err)
	}
}

func TestNightsOfDrainsDoNotPushOtherActionsOutOfTheRecord(t *testing.T) {
	c := newClerk(t, 3, 1)
	replacement := c.Request(c.operatorOf("n1"), ledger.Replacing("n1=n4"))
	c.Change(replacement)
	operator := c.operatorOf("n1")
	for c.membership().Actions.Forgotten < 2 {
		c.Change(c.Request(operator, ledger.Undraining("n1")))
	}
	if c.membership().Actions.Outcome(replacement.AdminRequest) == nil {
		t.Error("the replacement is forgotten")
	}
}

func TestARecoveryEndsEveryDrain(t *testing.T) {
	c := newClerk(t, 3, 0)
	c.drain("n1")
	seats := ledger.Group{{Node: c.key("n1"), Incarnation: 2}}
	charter := c.ByRecovery(nil, seats[0], seats, seats)
	at := state.Place{Lineage: c.Place().Lineage, Charter: charter, Height: charter.Base.Height + 1}
	if after, err := c.membership().With(&state.Change{Kind: state.Recover, Matchmakers: seats}, at); err != nil || len(after.Drains) > 0 {
		t.Errorf("a lease outlives its era: %v", err)
	}
}
