package client

import (
	"errors"
	"fmt"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/knownbug"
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

// If the recovery's signer knew of no fork, a longer branch of the same round looks like the end that a restore cuts off.
func TestKnownBugARecoveryWithoutTheForksProofUnderstatesTheLoss(t *testing.T) {
	l, abandoned := ledgertest.RecoveredFork(false)
	for range 9 {
		abandoned.Append("lost")
	}
	v := verifierOf(abandoned, "")
	v.kept.Inherit(audit.Record{Commit: abandoned.Commit(12, 12)})
	v.used = true
	e, ok := errors.AsType[*EraError](v.leaveEra())
	if !ok {
		t.Fatalf("it is not told of era %d", l.Lineage.Latest())
	}
	var broken error
	if e.From > 1 {
		broken = fmt.Errorf("position 1 is lost, and it says: %w", e)
	}
	knownbug.Expect(t, broken, "goes on from position 6")
}
