package audit_test

import (
	"slices"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// anchoredReceipt has the log pass through more rounds and an anchor, and returns a receipt whose lineage begins there.
func anchoredReceipt(l *ledgertest.Log) *ledger.Receipt {
	for range 4 {
		l.Open(l.ByYield(l.Charter().Round.Leader, l.Charter().Acceptors))
	}
	anchored := l.Anchor()
	r := l.Receipt(l.Append("years later").First)
	r.Lineage = []*ledger.Charter{anchored}
	return r
}

func TestAForkAcrossAnAnchorIsAttributedWithThePublishedLineage(t *testing.T) {
	for _, attack := range ledgertest.Attacks(1) {
		l := attack.Right
		a := auditor(l, attack.Receipts[0], anchoredReceipt(l))
		if r := a.Report(); r.Fork == nil && len(r.Gaps) == 0 {
			t.Errorf("%s: two receipts alone are called clean", attack.Name)
		}
		for _, c := range l.Charters {
			a.AddCharter(c)
		}
		r := a.Report()
		named := culprits(t, l, r)
		if r.Fork == nil || len(r.Gaps) > 0 || len(named) == 0 {
			t.Errorf("%s: found the fork %+v and the gaps %v, and named %q", attack.Name, r.Fork, r.Gaps, named)
		}
		for _, name := range named {
			if !slices.Contains(attack.Culprits, name) {
				t.Errorf("%s: named %q", attack.Name, name)
			}
		}
	}
}

func TestAGapIsNeitherCleanNorAFork(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	early := l.Receipt(l.Append("first").First)
	late := anchoredReceipt(l)
	if r := auditor(l, late).Report(); r.Fork != nil || len(r.Gaps) > 0 || r.Committed == 0 {
		t.Errorf("one anchored receipt: %+v", r)
	}
	a := auditor(l, early, late)
	want := audit.Gap{After: l.Charters[0].Round, Through: l.Charters[3].Round, Charter: l.Charters[3].Hash()}
	if r := a.Report(); r.Fork != nil || !slices.Equal(r.Gaps, []audit.Gap{want}) {
		t.Errorf("found the fork %+v and the gaps %v", r.Fork, r.Gaps)
	}
	for _, c := range l.Charters {
		a.AddCharter(c)
	}
	if r := a.Report(); r.Fork != nil || len(r.Gaps) > 0 {
		t.Errorf("with the whole lineage, found the fork %+v and the gaps %v", r.Fork, r.Gaps)
	}
}

func TestALiarUnderANewRootIsNamed(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.ChangeRoot()
	liar := l.Enrol(ledger.RoleNode, "new").Seat
	l.Open(l.ByRecovery(nil, liar, ledger.Group{liar}, ledger.Group{liar}))
	other := l.Fork()
	r := auditor(l, l.Receipt(l.Append("this").First), other.Receipt(other.Append("that").First)).Report()
	if named := culprits(t, l, r); !slices.Contains(named, "new: double proposal") {
		t.Errorf("named %q", named)
	}
}

func TestAnExhibitOfAnOldForkIsSmall(t *testing.T) {
	attack := attack("hidden-vote")
	l := attack.Right
	for i := range 700 {
		if l.Open(l.ByYield(l.Seat(4), l.Group(4))); i == 690 {
			l.Anchor()
		}
	}
	exhibit := audit.Exhibit(l.Lineage, &attack.Receipts[0].Commit, l.Commit(l.Head().Height, l.Head().Height))
	stranger := ledger.NewLineage(l.Genesis)
	commits, err := audit.ReadExhibit(stranger, exhibit)
	if err != nil || len(exhibit) > 150*ledger.Size(l.Charter()) {
		t.Fatalf("it has %d bytes: %v", len(exhibit), err)
	}
	if !stranger.Has(l.Charters[1].Link()) || len(commits) != 2 {
		t.Error("it lacks the charter in which the lie was told")
	}
}

func TestACommitThatLacksItsLineageLeavesTheAuditUndecided(t *testing.T) {
	for _, attack := range ledgertest.Attacks(1) {
		left, right := attack.Receipts[0], attack.Receipts[1]
		a := audit.New(ledger.NewLineage(attack.Left.Genesis))
		a.AddCommit(&left.Commit)
		a.AddCommit(&right.Commit)
		if r := a.Report(); r.Decided() || len(r.Unjudged) != 2 {
			t.Errorf("%s: with no charter, the report is %+v", attack.Name, r)
		}
		a.AddReceipt(left)
		if r := a.Report(); r.Fork == nil && r.Decided() {
			t.Errorf("%s: with one side's charters, the evidence is called clean", attack.Name)
		}
		a.AddReceipt(right)
		if r := a.Report(); r.Fork == nil || len(r.Unjudged) > 0 {
			t.Errorf("%s: with all charters, the report is %+v", attack.Name, r)
		}
	}
}

// afterARecovery returns an auditor that has a receipt of an attack's right branch, and one of a new era that goes on from the left.
func afterARecovery(attack ledgertest.Attack) *audit.Auditor {
	l := attack.Left
	l.Open(l.ByRecovery(nil, l.Seat(0), l.Group(0, 1, 2), l.Group(0, 1, 2)))
	return auditor(l, attack.Receipts[1], l.Receipt(l.Append("in the new era").First))
}

// The evidence has no certificate of the old era on the kept side. The recovery's base stands in for one.
func TestAReceiptFromAfterARecoveryNamesTheOldDisks(t *testing.T) {
	attack := attack("lost-bookings")
	if named := culprits(t, attack.Left, afterARecovery(attack).Report()); !slices.Equal(named, attack.Culprits) {
		t.Errorf("named %q", named)
	}
}

// The votes that were hidden are in the charter that began the new era.
func TestAReceiptFromAfterARecoveryHasTheHiddenVotes(t *testing.T) {
	for _, name := range []string{"lost-votes", "hidden-vote"} {
		attack := attack(name)
		if named := culprits(t, attack.Left, afterARecovery(attack).Report()); !slices.Equal(named, attack.Culprits) {
			t.Errorf("%s: named %q", name, named)
		}
	}
}

func TestAReceiptThatIsAnchoredAtARecoveryIsClean(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("in the old era")
	l.Open(l.ByRecovery(nil, l.Seat(0), l.Group(0, 1, 2), l.Group(0, 1, 2)))
	l.Anchor()
	if r := auditor(l, l.Receipt(l.Append("in the new era").First)).Report(); r.Fork != nil || !r.Decided() {
		t.Errorf("the report is %+v", r)
	}
}
