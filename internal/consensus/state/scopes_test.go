package state_test

import (
	"fmt"
	"reflect"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// scope asks for a period, as an operator of the named node's hospital, and requires the period that then holds.
func (c clerk) scope(node string, days, want uint64) {
	c.t.Helper()
	check(c.t, c.try(c.Request(c.operatorOf(node), ledger.Scoping(days))))
	if got := c.membership().Scopes.Days(); got != want {
		c.t.Fatalf("after %s asked for %d days, a scope lasts %d, want %d", node, days, got, want)
	}
}

func (c clerk) admitScoped(name string, seatable bool) error {
	node := c.Enrol(ledger.RoleNode, name)
	e := node.Enrolment
	e.Seatable = seatable
	return c.try(c.Admission(state.NodeInfo{Enrolment: e.Sign(c.Root), Replica: true, Scoped: true, Protocol: second}, node.Private))
}

func TestThePeriodOfAScopeTakesTwoHospitalsThatAgree(t *testing.T) {
	c := newClerk(t, 3, 0)
	c.scope("n1", 90, state.DefaultScopeDays)
	c.scope("n1", 90, state.DefaultScopeDays)
	c.scope("n2", 30, state.DefaultScopeDays)
	c.scope("n3", 30, 30)
	c.scope("n2", 90, 30) // the first request is spent
	newClerk(t, 1, 0).scope("n1", 90, 90)
}

func TestANewPeriodHoldsOnlyForLaterBlocks(t *testing.T) {
	c := newClerk(t, 3, 0)
	c.scope("n1", 90, state.DefaultScopeDays)
	c.scope("n2", 90, 90)
	changed := c.Head().Height
	c.scope("n1", 7, 90)
	c.scope("n2", 7, 7)
	again := c.Head().Height
	c.scope("n3", 14, 7)
	scopes := throughSnapshot(t, c.State).Membership.Scopes
	if !reflect.DeepEqual(scopes, c.membership().Scopes) {
		t.Errorf("a snapshot has %+v, want %+v", scopes, c.membership().Scopes)
	}
	for height, want := range map[ledger.Height]uint64{1: state.DefaultScopeDays, changed: state.DefaultScopeDays, changed + 1: 90, again: 90, again + 1: 7} {
		if got := scopes.DaysAt(height); got != want {
			t.Errorf("block %d has %d days, want %d", height, got, want)
		}
	}
}

func TestAPeriodOutOfBoundsIsRefused(t *testing.T) {
	c := newClerk(t, 1, 0)
	for _, days := range []any{0, -1, state.MaxScopeDays + 1, "7 7", "seven"} {
		c.wantRefused(c.do(fmt.Sprint(ledger.VerbScope, " ", days)), "malformed")
	}
	c.scope("n1", state.MaxScopeDays, state.MaxScopeDays)

	worn := *c.membership()
	worn.Scopes.Periods = make([]state.ScopePeriod, 1024)
	change := c.Request(c.operatorOf("n1"), ledger.Scoping(5))
	after, err := worn.With(&change, c.Place())
	check(t, err)
	if !after.Actions.Outcome(change.AdminRequest).Refusal.Refused() || len(after.Scopes.Periods) != 1024 {
		t.Error("the period was changed for the 1,025th time")
	}
}

func TestScopesWaitForProtocolVersion7(t *testing.T) {
	c := firstClerk(t, 1, 0)
	c.wantRefused(c.try(c.Request(c.operatorOf("n1"), ledger.Scoping(90))), "malformed")
	c.wantRefused(c.admitScoped("s1", false), "kestrel upgrade 7")
	c.install(second, "n1")
	check(t, c.upgrade("n1", second))
	check(t, c.admitScoped("s1", false))
	if m := throughSnapshot(t, c.State).Membership.Named("s1"); !m.Scoped || !m.Replica || m.Spare() {
		t.Errorf("the member is %+v", m)
	}
}

func TestAScopedNodeNeverHasASeat(t *testing.T) {
	c := newClerk(t, 3, 0)
	c.wantRefused(c.admitScoped("s1", true), "cannot be scoped")
	c.wantRefused(c.admitScoped("n1", true), "cannot be scoped")
	c.wantRefused(c.admitScoped("n1", false), "has a seat")
	check(t, c.admitScoped("s1", false))
	c.wantRefused(c.do("replace n1=s1"), "seat")
}

func TestFromProtocol9TheHorizonIsAWholeDayAndNeverFalls(t *testing.T) {
	c := clerkAt(t, ledger.Protocol8, 0)
	c.agree(ledger.Scoping(2))
	c.install(ledger.Protocol9, "n1", "n2", "n3")
	if scopes := c.membership().Scopes; scopes.ByDays(c.Head().Height+1) || scopes.Periods[0].Day != 0 {
		t.Errorf("at version 8 the scopes are %+v", scopes)
	}
	c.agree(ledger.Upgrading(ledger.Protocol9))
	switched := c.Head()
	c.agree(ledger.Scoping(5))
	scopes, today := throughSnapshot(t, c.State).Membership.Scopes, switched.Time/state.DayMillis
	if scopes.ByDays(switched.Height-1) || !scopes.ByDays(switched.Height) {
		t.Errorf("the switch was in block %d, and the days begin at %d", switched.Height, scopes.ByDaysFrom)
	}
	for later, want := range []uint64{today - 2, today - 2, today - 2, today - 2, today - 1} {
		day := today + uint64(later)
		if got := scopes.Horizon(&ledger.Header{Height: c.Head().Height + 1, Time: (day+1)*state.DayMillis - 1}); got != want || scopes.HorizonOn(day) != want {
			t.Errorf("%d days after a longer period the horizon is %d, and %d at midnight, want %d", later, got, scopes.HorizonOn(day), want)
		}
	}
}
