package state_test

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestOutlinesGoOffOnTwoHospitalsWordAndStayOff(t *testing.T) {
	c := newClerk(t, 3, 0)
	off, on := ledger.TurningOutlines(ledger.OutlinesOff), ledger.TurningOutlines(ledger.OutlinesOn)
	x, y := c.operatorOf("x"), c.operatorOf("y")
	c.wantRefused(c.try(c.Request(x, ledger.TurningOutlines("down"))), "malformed")
	c.say(x, off, off, on) // the last takes the ask back
	c.say(y, off)
	if r := c.membership(); r.OutlinesOff || r.OutlinesAskedBy() != y.Enrolment.Hospital {
		t.Fatalf("outlines are off: %v, and %q asks", r.OutlinesOff, r.OutlinesAskedBy())
	}
	c.wantRefused(c.try(state.Change{Kind: state.EndOutlines}), "only operators")
	c.say(x, off)
	c.wantRefused(c.try(c.Request(y, on)), "for good")
	saved := new(state.Membership)
	check(t, ledger.Unmarshal(ledger.Marshal(c.membership()), saved))
	if !saved.OutlinesOff || saved.OutlinesAskedBy() != "" {
		t.Errorf("outlines are off: %v, and %q asks", saved.OutlinesOff, saved.OutlinesAskedBy())
	}
}

func TestALogBelowVersion9KeepsItsOutlines(t *testing.T) {
	c := newClerk(t, 3, 0)
	c.membership().Protocol = ledger.Protocol8
	c.wantRefused(c.try(c.Request(c.operatorOf("x"), ledger.TurningOutlines(ledger.OutlinesOff))), "malformed")
}
