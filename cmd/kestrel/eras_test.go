package main

import (
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func TestAnArchiveNeverGivesTheBranchThatARecoveryAbandoned(t *testing.T) {
	for _, named := range []bool{true, false} {
		l, abandoned := ledgertest.RecoveredFork(named)
		dir, marker := t.TempDir(), ledger.Hash{9}
		address, genesis := "file://"+dir+"/mount", saveJSON(t, dir+"/genesis.json", l.Genesis)
		a, err := archive.Open(address, l.ID)
		check(t, err)
		check(t, a.Mark(t.Context(), marker))
		check(t, a.PutRecovery(t.Context(), marker, l.Lineage.Recovery(1)))
		put := func(l *ledgertest.Log, low, high ledger.Height) {
			_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(low, high)})
			check(t, err)
		}
		read := func(flags ...string) outcome {
			return kestrel(t, "", append([]string{"archive", "read", "--genesis", genesis, address, "--raw"}, flags...)...)
		}
		put(l, 1, 2)
		put(abandoned, 3, 3)
		if named { // the kept branch has yet to be archived
			read("--from", "1", "--limit", "1").exits(cli.ExitFailed).prints("")
		}
		put(l, 3, 7)
		put(l, 8, 9)
		read("--from", "1", "--limit", "1").exits(cli.ExitDone).prints("warfarin 05 mg\n")
		read().exits(cli.ExitDone).prints("admit\nwarfarin 05 mg\nlater\nlater\nlater\nlater\nnew era\n")
	}
}
