package state_test

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestALimitTakesTwoHospitals(t *testing.T) {
	c := newClerk(t, 3, 0)
	gains, heal := state.Limit{Name: state.LimitGains, Value: 20_000}, state.Limit{Name: state.LimitReplaceAfter, Value: 0}
	want := func(asks int, limits ...state.Limit) {
		t.Helper()
		if r := c.membership(); !slices.Equal(r.Limits, limits) || len(r.LimitAsks()) != asks {
			t.Errorf("the limits are %v and the asks %v, want %v and %d asks", r.Limits, r.LimitAsks(), limits, asks)
		}
	}
	x, y := c.operatorOf("x"), c.operatorOf("y")
	c.say(x, heal.Command(), gains.Command())
	c.say(y, state.Limit{Name: state.LimitGains, Value: 9}.Command())
	want(3)
	if got := c.membership().Limits.Duration(heal.Name, time.Minute); got != time.Minute {
		t.Errorf("a limit that is not set gives %v, and not the node's own setting", got)
	}
	c.say(y, heal.Command(), gains.Command())
	want(0, gains, heal)
	if limits := c.membership().Limits; limits.Duration(heal.Name, time.Minute) != 0 || limits.Count(gains.Name, 1) != 20_000 {
		t.Error("a node's own setting overrides the log's")
	}

	unset := state.Limit{Name: state.LimitGains, Value: state.Unset}.Command()
	c.say(x, unset, gains.Command()) // the second takes the first back
	c.say(y, unset)
	want(1, gains, heal)
	c.say(x, unset)
	want(0, heal)
}

func TestALimitOutOfRangeIsRefused(t *testing.T) {
	c := newClerk(t, 3, 0)
	for _, bad := range [][2]string{
		{"colour", "1"}, {state.LimitGains, "0"}, {state.LimitGains, "1000000001"}, {state.LimitGains, "1 2"},
		{state.LimitReplaceAfter, "-1"}, {state.LimitReplaceAfter, "5m"}, {state.LimitScrubPeriod, "18446744073709551615"},
	} {
		c.wantRefused(c.try(c.Request(c.operatorOf("x"), ledger.Limiting(bad[0], bad[1]))), "malformed")
	}
}

func TestALogBelowVersion9TakesNoLimit(t *testing.T) {
	c := newClerk(t, 3, 0)
	c.membership().Protocol = ledger.Protocol8
	c.wantRefused(c.try(c.Request(c.operatorOf("x"), ledger.Limiting(state.LimitGains, "7"))), "malformed")
	if asks := c.membership().LimitAsks(); len(asks) > 0 {
		t.Errorf("it kept the asks %v", asks)
	}
}
