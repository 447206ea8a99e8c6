package state_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func wantRefused(t *testing.T, l *ledgertest.Log, change state.Change, why string) {
	t.Helper()
	if _, err := l.State.Membership.With(&change, l.Head().Round); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("got %v, want a refusal that says %q", err, why)
	}
}

func commit(l *ledgertest.Log, change state.Change) state.Change {
	l.Add(state.Controls{Changes: []state.Change{change}})
	return change
}

func TestAnAdminRequestServesOnce(t *testing.T) {
	l := ledgertest.New(1, 3, 2)
	c := clerk{l.Consortium}
	replace := commit(l, l.Requested(l.Operator, c.replace(1, 4)))
	cancel := commit(l, l.Requested(l.Operator, c.cancel(1)))
	wantRefused(t, l, replace, "changed since")
	commit(l, l.Requested(l.Operator, c.replace(1, 4)))
	wantRefused(t, l, cancel, "changed since")
	wantRefused(t, l, commit(l, l.Requested(l.Operator, state.Change{Kind: state.Revoke, Node: c.key(5)})), "already")

	cancel.AdminRequest.Unseen = 0
	wantRefused(t, l, cancel, "another time")
}

func TestSelfHealingMakesOneSwapToASpareAndNoMajority(t *testing.T) {
	l := ledgertest.New(1, 3, 2)
	c := clerk{l.Consortium}
	heal := func(pairs ...int) state.Change {
		return state.Change{Kind: state.Replace, Swaps: c.replace(pairs...).Swaps}
	}
	replica, sibling := c.admit(6), c.admit(7)
	replica.NodeInfo.Replica, sibling.NodeInfo.Enrolment.Hospital = true, c.nodeInfo(1).Enrolment.Hospital
	commit(l, replica)
	commit(l, sibling)
	for _, change := range []state.Change{heal(1, 4, 2, 5), heal(1, 6), heal(2, 7)} {
		wantRefused(t, l, change, "self-healing may not")
	}
	commit(l, heal(1, 7))
	commit(l, heal(2, 4))
}

func TestDeposingAnOperatorTakesTwoHospitalsAndLeavesOne(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	a, b, c, colleague := l.Operator, l.Enrol(ledger.RoleOperator, "b"), l.Enrol(ledger.RoleOperator, "c"), l.Enrol(ledger.RoleOperator, "d")
	colleague.Enrolment.Hospital = a.Enrolment.Hospital
	revoke := func(by, whom *ledgertest.Member) state.Change {
		return l.Requested(by, state.Change{Kind: state.Revoke, Node: whom.Enrolment.Key})
	}
	commit(l, revoke(a, b))
	commit(l, revoke(a, c))
	wantRefused(t, l, revoke(colleague, b), "already")

	commit(l, revoke(b, a))
	commit(l, revoke(c, a))
	wantRefused(t, l, revoke(a, colleague), "is revoked")
	wantRefused(t, l, l.Requested(a, clerk{l.Consortium}.replace(1, 4)), "is revoked")

	commit(l, revoke(b, c))
	wantRefused(t, l, revoke(b, b), "your own key")
	if r := l.State.Membership; !r.Deposed(a.Enrolment.Key) || !r.Deposed(c.Enrolment.Key) || r.Deposed(b.Enrolment.Key) {
		t.Errorf("the revocations are %v", r.Revoked)
	}
}

func TestAnOperatorCannotUseUpTheRevocationsThatWouldDeposeIt(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	thief, membership := l.Operator.Enrolment, l.State.Membership
	revoke := func(by *ledger.AdminRequest, key ledger.Key) error {
		next, err := membership.With(&state.Change{Kind: state.Revoke, Node: key, AdminRequest: by}, l.Head().Round)
		if err == nil {
			membership = next
		}
		return err
	}
	var key ledger.Key
	for i := uint64(0); revoke(&ledger.AdminRequest{Operator: thief}, key) == nil; i++ {
		binary.BigEndian.PutUint64(key[:], i+1)
	}
	for _, hospital := range []string{"east", "west"} {
		if err := revoke(&ledger.AdminRequest{Operator: ledger.Enrolment{Hospital: hospital, Key: ledger.Key{1}}}, thief.Key); err != nil {
			t.Errorf("%s cannot revoke it: %v", hospital, err)
		}
	}
	if err := revoke(nil, l.Seat(3).Node); err != nil {
		t.Errorf("a recovery cannot revoke a liar: %v", err)
	}
}
