package client

import (
	"cmp"
	"errors"
	"slices"
	"strings"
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

// longerBranchLost returns a verifier that keeps a block of a fork's longer branch, which parted at position 1. The recovery's signer
// knew of no fork, so that block looks like the end that a restore cuts off.
func longerBranchLost() *verifier {
	_, abandoned := ledgertest.RecoveredFork(false)
	for range 9 {
		abandoned.Append("lost")
	}
	v := verifierOf(abandoned, "")
	v.kept.Inherit(audit.Record{Commit: abandoned.Commit(12, 12)})
	v.used = true
	return v
}

func TestARecoveryWithoutTheForksProofDoesNotUnderstateTheLoss(t *testing.T) {
	err := longerBranchLost().leaveEra()
	if e, ok := errors.AsType[*EraError](err); !ok || e.From > 1 || !strings.Contains(e.Error(), "so may those from position 0") {
		t.Errorf("position 1 is lost, and it says: %v", err)
	}
}

func TestATrailStaysShortAndInOrder(t *testing.T) {
	var tr trail
	const top = 100 * maxTrail
	for h := range ledger.Height(top) {
		tr.add(&ledger.Header{Height: h + 1})
	}
	inOrder := slices.IsSortedFunc(tr.heads, func(a, b ledger.Header) int { return cmp.Compare(a.Height, b.Height) })
	if n := len(tr.heads); n > maxTrail || !inOrder || tr.heads[0].Height != 1 || tr.heads[n-maxTrail/2].Height != top-maxTrail/2+1 {
		t.Errorf("it has %d heads, from %d, and in order: %v", n, tr.heads[0].Height, inOrder)
	}
}

// Whatever lies between the base and the head below it is needlessly called in doubt.
func TestATrailHasAHeadNearAnyBase(t *testing.T) {
	var tr trail
	const top = 100 * maxTrail
	for h := range ledger.Height(top) {
		tr.add(&ledger.Header{Height: h + 1})
	}
	for i, above := range tr.heads[1:] {
		base, below := above.Height-1, tr.heads[i].Height
		if base-below > (top-base)/2 {
			t.Fatalf("if the last %d blocks are lost, so may %d more be", top-base, base-below)
		}
	}
}
