package kept

import (
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A commit of a later round stands for its ancestors, since the charters that lead to it are kept.
func TestThinningAcrossRoundsLeavesAForkItsCulprit(t *testing.T) {
	for side := range 2 {
		for _, attack := range ledgertest.Attacks(1) {
			logs := [2]*ledgertest.Log{attack.Left, attack.Right}
			l, k := logs[side], New()
			keep := func(c *ledger.Commit) {
				if err := k.Add(l.Lineage, c); err != nil {
					t.Fatal(err)
				}
			}
			keep(l.Commit(1, 1))
			keep(&attack.Receipts[side].Commit)
			for range 2 * maxKeptCharters {
				height := l.Open(l.ByYield(l.Head().Round.Leader, l.Charter().Acceptors)).Height
				keep(l.Commit(height, height))
			}
			s := k.Sample(Ask(0, ConfirmEvery, true))
			for _, b := range l.Blocks {
				s.Headers[b.Hash()] = &b.Header
			}
			k.bytes += thinBytes // as if the set were large
			k.Credit(s, nil, Witnesses{Enough: 2})
			if len(k.waiting) != 2 {
				t.Fatalf("%s: %d commits are left", attack.Name, len(k.waiting))
			}

			a := audit.New(ledger.NewLineage(l.Genesis))
			for _, c := range logs[1-side].Charters {
				a.AddRecord(audit.Record{Charter: c})
			}
			a.AddCommit(&attack.Receipts[1-side].Commit)
			for _, record := range k.All() {
				a.AddRecord(record)
			}
			if report := a.Report(); report.Fork == nil || len(report.Verdict) == 0 {
				t.Errorf("%s, side %d: the fork is %v, and there are %d proofs", attack.Name, side, report.Fork, len(report.Verdict))
			}
		}
	}
}
