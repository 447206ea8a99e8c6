package state_test

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestARemovedHospitalsNodeIsRevokedOnceItIsNotSeated(t *testing.T) {
	c := newClerk(t, 3, 1)
	seat := c.membership().Members[2]
	check(t, c.try(c.admission("second", func(e *ledger.Enrolment) { e.Hospital = seat.Enrolment.Hospital })))
	check(t, c.do("admit heir"))
	hospital, client := seat.Enrolment.Hospital, ledger.Key{7}
	own, x := c.operatorOf("z"), c.operatorOf("x")
	own.Enrolment.Hospital = hospital
	own.Enrolment = own.Enrolment.Sign(c.Root)
	remove, keep := ledger.MarkingHospital(hospital, ledger.MarkRemoved), ledger.MarkingHospital(hospital, ledger.MarkKept)
	limit, victim := ledger.Limiting(state.LimitGains, "7"), ledger.Key{8}

	c.wantRefused(c.try(c.Request(own, remove)), "your own hospital")
	c.say(own, limit, ledger.Revoking(victim))
	c.say(x, remove, keep)
	c.say(c.operatorOf("y"), remove)
	if r := c.membership(); r.IsRemoved(hospital) || r.Revokes(client, hospital) || len(r.RemovalAsks()) != 1 {
		t.Fatal("an ask that was taken back has counted")
	}
	c.say(x, remove)
	r := c.membership()
	if !r.Revokes(client, hospital) || r.Revokes(client, "hospital-x") || !r.IsRevoked(c.key("second")) || r.IsRevoked(seat.Key()) {
		t.Errorf("after the removal the revocations are %v", r.Revoked)
	}
	if err := c.State.CanList(&ledger.PackHeader{Signer: seat.Enrolment, Number: 1, Last: c.Head().Height + 2}, c.Head().Height+1); !errors.Is(err, state.ErrPackExpired) {
		t.Errorf("a pack of its seated node gets %v", err)
	}
	c.wantRefused(c.try(c.Request(own, limit)), "is revoked")
	c.wantRefused(c.try(c.admission("third", func(e *ledger.Enrolment) { e.Hospital = hospital })), "revoked")
	c.wantRefused(c.try(c.Request(x, keep)), "for good")
	c.say(x, limit, ledger.Revoking(victim))
	if r := c.membership(); len(r.Limits) > 0 || r.Deposed(victim) {
		t.Error("the removed hospital's word has seconded another's")
	}

	c.say(x, ledger.Replacing(seat.Name()+"=heir"))
	check(t, c.do("seat"))
	if c.membership().IsRevoked(seat.Key()) {
		t.Error("a leaver is revoked while the log may need its copy")
	}
	check(t, c.do("release "+seat.Name()))
	if !c.membership().IsRevoked(seat.Key()) {
		t.Error("the released node is not revoked")
	}
}
