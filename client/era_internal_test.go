package client

import (
	"errors"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// twoRestores returns a log that was restored at positions 1 and 3, and a verifier that knows of
// neither and keeps a commit that the first gave up. That commit is the given number of blocks above the first base.
func twoRestores(lost int) (*ledgertest.Log, *verifier) {
	l := ledgertest.New(1, 3, 0)
	l.Append("kept")
	old := l.Fork()
	for range lost {
		old.Append("lost")
	}
	group := l.Group(0, 1, 2)
	l.Open(l.ByRecovery(nil, l.Seat(0), group, group))
	l.Append("in era 1")
	l.Append("in era 1")
	l.Open(l.ByRecovery(nil, l.Seat(0), group, group))

	v := newVerifier(l.Genesis)
	v.folder = kept.Open(v.kept, "", l.ID)
	v.kept.Inherit(audit.Record{Commit: old.Commit(old.Head().Height, old.Head().Height)})
	return l, v
}

// An anchor shows a client the latest recovery alone.
func TestARecoveryThatIsLearntLateIsHeeded(t *testing.T) {
	l, v := twoRestores(1)
	for _, era := range []uint64{2, 1} {
		if err := errors.Join(v.lineage.AddRecovery(l.Lineage.Recovery(era)), v.leaveEra()); err != nil {
			t.Fatalf("on learning of era %d: %v", era, err)
		}
		v.used = true
	}
	if v.overridden == nil || v.overridden.From != 1 || len(v.kept.All()) > 0 {
		t.Errorf("it says %v, and keeps %d commits that it will take for a fork", v.overridden, len(v.kept.All()))
	}
}

func TestAClientThatMissedARecoveryDoesNotUnderstateTheLoss(t *testing.T) {
	l, v := twoRestores(9)
	v.used = true
	err := errors.Join(v.lineage.AddRecovery(l.Lineage.Recovery(2)), v.leaveEra())
	if e, ok := errors.AsType[*EraError](err); !ok || !e.Lost || e.From > ledger.Position(1) {
		t.Errorf("all from position 1 is lost, and it says: %v", err)
	}
}
