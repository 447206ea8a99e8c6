package setup

import (
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// seal adds a block in which two hospitals give the log an archive key.
func (w *world) seal(l *ledgertest.Log, public ledger.Hash) {
	signed, err := ledger.SignArchiveKey(l.ID, public, l.Root)
	w.must(err)
	l.Change(l.Request(l.Operator, ledger.SealingTo(signed)), l.Request(l.Enrol(ledger.RoleOperator, "seconder"), ledger.SealingTo(signed)))
	if l.State.Membership.Sealing.ArchiveKey() != public {
		w.t.Fatal("the log has not taken the archive key")
	}
}

func TestKnownBugARestoreCanPutAFormerArchiveKeyInForce(t *testing.T) {
	w, l, former := newWorld(t), ledgertest.New(1, 3, 0), ledger.Hash{1}
	l.Append("kept")
	w.seal(l, former)
	base, lost := l.State.Membership, l.Fork()
	lost.Open(lost.ByRecovery(nil, lost.Seat(0), lost.Group(0, 1, 2), lost.Group(0, 1, 2)))
	w.seal(l, ledger.Hash{2})
	r := Restoration{BackTo: 1, GiveUp: time.Hour}
	for _, c := range lost.Charters {
		r.Evidence.Add(audit.Record{Charter: c})
	}
	restored, err := w.sign(t.Context(), l, r)
	if w.must(err); !restored.UndoesSeal {
		t.Error("the restore does not say that it undoes the replacement")
	}
	lineage, err := restored.Plan.Check(l.Genesis)
	w.must(err)
	era, err := restored.Plan.Recovery.Membership(base, lineage)
	if w.must(err); era.Sealing.ArchiveKey() != former {
		t.Errorf("the new era has the archive key %v: the bug is fixed", era.Sealing.ArchiveKey())
	}
}
