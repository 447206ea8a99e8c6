package setup

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func revokes(r *Restored, key ledger.Key) bool {
	return slices.ContainsFunc(r.Plan.Recovery.Changes, func(c state.Change) bool { return c.Kind == state.Revoke && c.Node == key })
}

func TestARevocationInABlockThatIsGivenUpIsKept(t *testing.T) {
	l, stolen := ledgertest.New(1, 3, 0), ledger.Key{7}
	l.Append("kept")
	lost := l.Fork()
	lost.Open(lost.ByRecovery(nil, lost.Seat(0), lost.Group(0, 1, 2), lost.Group(0, 1, 2)))
	l.Revoke(stolen)
	r := Restoration{BackTo: 1, GiveUp: time.Hour}
	for _, c := range lost.Charters {
		r.Evidence.Add(audit.Record{Charter: c})
	}
	restored, err := sign(t, l, r)
	if err != nil || restored.Base.Height >= l.Head().Height || !revokes(restored, stolen) {
		t.Errorf("it gives %+v, %v", restored, err)
	}
}

func TestOnlySoundNotesOfOperatorsInGoodStandingRevokeAKey(t *testing.T) {
	l, victim := ledgertest.New(1, 3, 0), ledger.Key{7}
	second, deposed := l.Enrol(ledger.RoleOperator, "second"), l.Enrol(ledger.RoleOperator, "deposed")
	l.Revoke(deposed.Enrolment.Key)
	note := func(by *ledgertest.Member) *kept.Revocation {
		return kept.SignRevocation(l.ID, &by.Enrolment, by.Private, victim, 0)
	}
	for name, c := range map[string]struct {
		notes   []*kept.Revocation
		revoked bool
	}{
		"two hospitals":           {[]*kept.Revocation{note(l.Operator), note(second)}, true},
		"one hospital twice":      {[]*kept.Revocation{note(second), note(second)}, false},
		"one and a deposed other": {[]*kept.Revocation{note(second), note(deposed)}, false},
	} {
		if restored, err := sign(t, l, Restoration{Revocations: c.notes}); err != nil || revokes(restored, victim) != c.revoked {
			t.Errorf("the notes of %s give %+v, %v", name, restored, err)
		}
	}
	forged := note(second)
	forged.Signature[0] ^= 1
	_, err := sign(t, l, Restoration{Revocations: []*kept.Revocation{note(l.Operator), forged}})
	wantRefusal(t, err, "is damaged")
}

func TestARemovalInABlockThatIsGivenUpRevokesTheHospitalsKeys(t *testing.T) {
	w, l := newWorld(t), ledgertest.New(1, 3, 0)
	for name, hospital := range map[string]string{"ada": "mercy", "bea": "st-luke"} {
		w.must(InitClient(w.path(name), name))
		w.must(w.Enrol(w.request(name), hospital, []string{"operator"}))
	}
	base, remove := l.State.Membership, ledger.MarkingHospital("mercy", ledger.MarkRemoved)
	l.Change(l.Request(l.Operator, remove), l.Request(l.Enrol(ledger.RoleOperator, "seconder"), remove))
	revoked, err := w.findRevoked(l.Lineage, new(Restoration), base, []*state.Membership{l.State.Membership})
	if w.must(err); len(revoked) != 1 || revoked[0].Name != "ada" || !revoked[0].Again {
		t.Errorf("it finds %+v", revoked)
	}
}
