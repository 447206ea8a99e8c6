package ledger_test

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// drilled returns a log with an order that it took after it was copied, and the era that a drill began from the copy.
func drilled() (log, drill *ledgertest.Log) {
	log = ledgertest.New(1, 3, 0)
	log.Append("before the copy")
	drill = log.Fork()
	log.Append("a real order")
	seats := drill.Group(0, 1, 2)
	drill.Open(drill.ByRecovery(nil, seats[0], seats, seats))
	drill.Append("a test order")
	return log, drill
}

func lineageOf(t *testing.T, branches ...*ledgertest.Log) *ledger.Lineage {
	lineage := ledger.NewLineage(branches[0].Genesis)
	for _, branch := range branches {
		if err := lineage.Add(branch.Charters...); err != nil {
			t.Fatal(err)
		}
	}
	return lineage
}

// stands reports whether the block of a branch's entry at position 1 may be acted on.
func stands(t *testing.T, lineage *ledger.Lineage, branch *ledgertest.Log) bool {
	err := lineage.JudgeCommit(&branch.Receipt(1).Commit)
	if err != nil && !errors.Is(err, ledger.ErrOverridden) {
		t.Fatal(err)
	}
	return err == nil
}

func TestADisownedEraGivesUpNothingAndIsGivenUp(t *testing.T) {
	log, drill := drilled()
	if lineage := lineageOf(t, log, drill); stands(t, lineage, log) || !stands(t, lineage, drill) || lineage.Disowned(1) {
		t.Error("an era that nothing has disowned is not in force")
	}

	log.Open(log.ByDisowning(drill))
	lineage := lineageOf(t, log, drill)
	if !stands(t, lineage, log) || stands(t, lineage, drill) || !lineage.Disowned(1) || lineage.Disowned(2) {
		t.Error("era 2 has not put the true branch back")
	}
	if kept, shared := lineage.MostSurvived(0), lineage.MostSurvived(1); kept != 2 || shared != 1 {
		t.Errorf("%d entries of era 0 survive, and %d of era 1", kept, shared)
	}
	if len(lineage.Recoveries()) != 1 || len(lineage.AllRecoveries()) != 2 {
		t.Errorf("in force: %v", lineage.Recoveries())
	}

	drill.Open(drill.ByDisowning(log))
	if lineage := lineageOf(t, log, drill); stands(t, lineage, log) || !stands(t, lineage, drill) || lineage.Disowned(1) || !lineage.Disowned(2) {
		t.Error("a recovery that is disowned itself still disowns another")
	}
}

func TestALineageCanJudgeAsIfAnEraWereDisowned(t *testing.T) {
	log, drill := drilled()
	trunk := lineageOf(t, log, drill)
	trunk.Disown(1)
	for _, lineage := range []*ledger.Lineage{trunk, trunk.Branch()} {
		if !stands(t, lineage, log) || stands(t, lineage, drill) || lineage.Latest() != 0 {
			t.Error("era 1 is still in force")
		}
	}
}
