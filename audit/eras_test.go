package audit_test

import (
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
)

func TestTheCulpritOfAnEarlierForkIsNotNamedForALaterLoss(t *testing.T) {
	l, abandoned := ledgertest.RecoveredFork(true)
	lost := l.Fork()
	position := lost.Append("given up").First
	l.Open(l.ByRecovery(nil, l.Seat(1), l.Group(1, 2), l.Group(1, 2)))
	l.Append("in its place")
	a := auditor(l, lost.Receipt(position), l.Receipt(position))
	r := a.Report()
	if named := culprits(t, l, r); r.Fork == nil || r.Fork.Position != position || named != nil {
		t.Fatalf("found the fork %+v, and named %q", r.Fork, named)
	}
	a.AddReceipt(abandoned.Receipt(1))
	a.AddReceipt(l.Receipt(1))
	if r = a.Report(); len(r.Forks) != 2 || len(r.VerdictOn(0)) == 0 || len(r.VerdictOn(1)) > 0 {
		t.Errorf("with both forks, found %+v, and named %q", r.Forks, culprits(t, l, r))
	}
}

func TestAnEraThatWasSignedTwiceWithTwoRootKeysIsAFork(t *testing.T) {
	first, second := ledgertest.New(1, 3, 3), ledgertest.New(1, 3, 3)
	first.Append("common")
	second.Append("common")
	first.Open(first.ByRecovery(nil, first.Seat(0), first.Group(0, 1, 2), first.Group(0, 1, 2)))
	first.Append("5 mg")
	north := first.Receipt(1)
	second.ChangeRoot()
	second.Open(second.ByRecovery(nil, second.Seat(3), second.Group(3, 4, 5), second.Group(3, 4, 5)))
	second.Append("50 mg")
	south := second.Receipt(1)
	if r := auditor(first, north, south).Report(); r.Fork == nil || r.Fork.Position != 1 || len(r.Verdict) > 0 {
		t.Errorf("found the fork %+v, and %d proofs", r.Fork, len(r.Verdict))
	}
	south.Commit.Certificate.Votes = south.Commit.Certificate.Votes[:1]
	wantNothing(t, first, auditor(first, north, south).Report())
}
