package ledger_test

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestAFeedRootNeedsAsManySignersAsAMajorityOfItsAcceptors(t *testing.T) {
	l := ledgertest.New(1, 3, 2)
	n := l.Nodes
	sibling := l.Enrol(ledger.RoleNode, "sibling") // of the first node's hospital
	sibling.Enrolment.Hospital = n[0].Enrolment.Hospital
	sibling.Enrolment = sibling.Enrolment.Sign(l.Root)
	signed := func(h *ledger.Header, by ...*ledgertest.Member) *ledger.WitnessedFeed {
		w := &ledger.WitnessedFeed{Root: ledger.FeedRoot{Header: h.Hash(), Height: h.Height}}
		for _, m := range by {
			w.Signatures = append(w.Signatures, ledger.FeedSignature{Node: m.Enrolment.Key, Signature: w.Root.Sign(l.ID, m.Private)})
		}
		return w
	}
	want := func(what string, enough bool, out func(ledger.Key) bool, by ...*ledgertest.Member) {
		t.Helper()
		h := new(l.Head().Header)
		if err := l.Lineage.CheckFeed(h, signed(h, by...), out); enough && err != nil || !enough && !errors.Is(err, ledger.ErrFeedSigners) {
			t.Errorf("%s: %v", what, err)
		}
	}
	want("two acceptors", true, nil, n[0], n[1])
	want("two acceptors and an outsider", true, nil, n[3], n[0], n[1])
	want("one acceptor twice", false, nil, n[0], n[0])
	want("an acceptor and two spares", false, nil, n[0], n[3], n[4])
	before := l.Head().Header
	forged := signed(&before, n[0], n[1])
	forged.Root.After++
	if l.Lineage.CheckFeed(&before, forged, nil) == nil {
		t.Error("a root was changed after it was signed")
	}

	l.Open(l.ByYield(n[2].Seat, ledger.NewGroup(sibling.Seat, n[1].Seat, n[2].Seat)))
	l.Open(l.ByYield(n[2].Seat, ledger.NewGroup(sibling.Seat, n[3].Seat, n[2].Seat)))
	if l.Lineage.CheckFeed(new(l.Head().Header), signed(&before, n[1], n[2]), nil) == nil {
		t.Error("one block's root passed for another's")
	}
	want("two leavers", true, nil, n[0], n[1])
	want("a leaver and its hospital's newcomer", false, nil, n[0], sibling)
	want("a leaver and a released one", false, func(key ledger.Key) bool { return key == n[0].Enrolment.Key }, n[0], n[1])
	l.Later = ledger.FeedLeaverMillis
	l.Add(state.Controls{})
	want("an acceptor and a leaver of an hour ago", false, nil, n[2], n[1])
	want("two newcomers", true, nil, sibling, n[3])
}
