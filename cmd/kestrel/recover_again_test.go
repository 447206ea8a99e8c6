//go:build unix

package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func TestAnEraThatNeverBeganExcusesNoLoss(t *testing.T) {
	d, receipts := newDisaster(t, 3, false), t.TempDir()
	d.run("kept\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Stop("n2"))
	d.run("lost\n", "append --receipts "+receipts).exits(cli.ExitDone)
	d.strike("n2")
	sign := []string{"--json", "--keep", d.node("n2").DataDir, "--nodes", "n1,n2,n3"}
	var first restored
	d.consortium("recover", sign...).decode(&first)
	sign = append(sign, "--evidence", receipts)
	const refusal = "to position 1 of at least 2"
	d.consortium("recover", sign...).exits(cli.ExitFailed, refusal)
	kestrel(t, "", "node", "recover", "--config", d.node("n2").Config, first.Recovery).exits(cli.ExitDone)
	d.consortium("recover", sign...).exits(cli.ExitFailed, refusal)
	if said := d.consortium("recover", append(sign, "--dry-run")...).exits(cli.ExitDone).stdout; !strings.Contains(said, refusal) {
		t.Errorf("a dry run says %s", said)
	}
	d.consortium("recover", append(sign, "--give-up", "1h")...).exits(cli.ExitDone)
}

func TestAnUnusedErasRevocationsAreKept(t *testing.T) {
	d := newDisaster(t, 1, false)
	check(t, d.Down())
	sign := []string{"--json", "--keep", d.node("n1").DataDir, "--nodes", "n1"}
	d.consortium("recover", append(sign, "--revoke", "n2")...).exits(cli.ExitDone)
	var second restored
	d.consortium("recover", append(sign, "--unused", "1")...).decode(&second)
	data, err := os.ReadFile(second.Recovery)
	check(t, err)
	var plan recovery.Plan
	check(t, ledger.Unmarshal(data, &plan))
	if !slices.ContainsFunc(plan.Recovery.Changes, func(c state.Change) bool { return c.Kind == state.Revoke }) {
		t.Error("the second era revokes no key")
	}
}

func TestDamageInTheRegistrarsLineageIsNamed(t *testing.T) {
	d := newDisaster(t, 1, false)
	check(t, d.Down())
	rotten := saveBytes(t, filepath.Join(d.options.Dir, "consortium", "lineage", "lineage.evidence"), make([]byte, 1000))
	d.consortium("recover", "--keep", d.node("n1").DataDir, "--nodes", "n1").exits(cli.ExitFailed, rotten)
}

func TestOrphansAsksANodeWithItsProfile(t *testing.T) {
	d := newDisaster(t, 1, false)
	check(t, d.Down())
	d.restore()
	d.run("", "orphans node:n1 --out "+filepath.Join(t.TempDir(), "lists")).exits(cli.ExitDone)
}

func TestArchiveReadFailsAtAReceiptThatWasGivenUp(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	l.Append("kept")
	abandoned := l.Fork()
	abandoned.Append("given up")
	seats := l.Group(3)
	l.Open(l.ByRecovery(nil, seats[0], seats, seats))
	l.Append("in its place")
	_, genesis := registrarFolder(t, l)
	read := []string{"archive", "read", "--genesis", genesis, "file://" + archiveFolder(t, l), "--receipt"}
	kestrel(t, "", append(read, saveJSON(t, t.TempDir()+"/0.json", abandoned.Receipt(0)))...).exits(cli.ExitDone)
	kestrel(t, "", append(read, saveJSON(t, t.TempDir()+"/1.json", abandoned.Receipt(1)))...).exits(cli.ExitFailed, "has given up")
}
