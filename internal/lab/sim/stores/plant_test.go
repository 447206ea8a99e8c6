package stores

import (
	"regexp"
	"testing"

	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/slowtest"
)

const (
	lossOfSafety   = "last copy"
	lossOfLiveness = "after the last fault"
)

type plantedBug struct{ name, file, old, new, breach string }

var plantedBugs = []plantedBug{
	{"a short block is dropped under pressure", "custody/verdict.go", "v.kept = v.Short", "v.kept = nil", lossOfSafety},
	{"one pair checks both stores", "consensus/state/deal.go", "if d.Shares() == 1 {", "if true {", lossOfSafety},
	{"a pair is enough across a new deal", "custody/archivers.go", `if a.deal.Shares() == 1 || a.deal.Sole != "" {`, "if true {", lossOfSafety},
	{"a trim rests on one store", "custody/verdict.go", "ranges.InAtLeast(membership.CopiesNeeded(), sets)", "ranges.InAtLeast(1, sets)", lossOfSafety},
	{"a store is dropped before the others have its blocks", "consensus/state/stores_findings.go", "len(wanted.Common(s.Has)) == 0", "len(wanted) >= 0", lossOfSafety},
	{"a store is dropped before the others are stocked", "consensus/state/stores_findings.go", " || s.StockedAt < r.stockingDue(&s)", "", lossOfSafety},
	{"one worker's word is enough", "custody/vouchers.go", "both.Common(v.archivers.pairCovers(a.from, b.from))", "both", lossOfSafety},
	{"a leaver goes with the last copy", "custody/verdict.go", "case n > 0:", "case n < 0:", lossOfSafety},
	{"a drop reads nothing before the switch", "custody/verdict.go", "owed.Minus(listed[0].chores.readings()).Union(v.spared)", "v.spared", lossOfSafety},
	{"no node rescues what it alone holds", "custody/chores.go", "\tc.rescue(others)\n", "", lossOfLiveness},
	{"a suspicion is not followed up", "custody/chores.go", "case witnesses && c.confirm():", "case false:", lossOfLiveness},
}

var plantedKeyBugs = []plantedBug{
	{"a key is recorded with no wraps", "custody/keys.go", "len(having) >= needed", "len(having)+needed >= 0", lossOfSafety},
	{"a store counts without its wraps", "custody/wraps.go", "return present == ledger.Hash{} || ", "return true || present == ledger.Hash{} || ", lossOfSafety},
	{"a key never ages", "custody/keys.go", "|| outworn)", "|| outworn && false)", lossOfLiveness},
}

func TestTheSimulatorCatchesPlantedBugs(t *testing.T) { catchEach(t, plantedBugs, "LastCopy$") }

func TestTheSimulatorCatchesPlantedBugsInTheKeys(t *testing.T) {
	catchEach(t, plantedKeyBugs, "Unopenable$")
}

func catchEach(t *testing.T, bugs []plantedBug, test string) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			edits := []plant.Edit{{File: "internal/" + bug.file, Old: bug.old, New: bug.new}}
			if err := plant.Applies(t.Context(), edits); err != nil {
				t.Fatal(err)
			}
			slowtest.Mark(t)
			err := plant.Go(t.Context(), edits, "test", "-vet=off", "-run", test, plant.Module+"/internal/lab/sim/stores", "-seeds", "1000")
			if err == nil {
				t.Fatal("no seed caught it")
			}
			breach := regexp.MustCompile(`.*(` + bug.breach + `).*(\n.*-seed \d+)?`).FindString(err.Error())
			if breach == "" {
				t.Fatalf("the runs failed in another way: %v", err)
			}
			t.Log(breach)
		})
	}
}
