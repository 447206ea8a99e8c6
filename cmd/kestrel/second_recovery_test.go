package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/recovery"
	"example.com/kestrel/internal/tools/setup"
	"example.com/kestrel/ledger"
)

func (d disaster) plan(r restored) *recovery.Plan {
	d.t.Helper()
	plan := new(recovery.Plan)
	data, err := os.ReadFile(r.Recovery)
	check(d.t, errors.Join(err, ledger.Unmarshal(data, plan)))
	return plan
}

// staleAndBetter stops the cluster, with one entry on n3's disk and two on n1's.
func (d disaster) staleAndBetter() (stale, better string) {
	d.run("early\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n3").exits(cli.ExitDone)
	check(d.t, d.Stop("n3"))
	d.run("late\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n1").exits(cli.ExitDone)
	check(d.t, d.Down())
	return d.node("n3").DataDir, d.node("n1").DataDir
}

func TestASecondRecoveryKnowsOfTheFirst(t *testing.T) {
	d := newDisaster(t, 3, false)
	stale, better := d.staleAndBetter()
	sign := func(keep string, more ...string) outcome {
		return d.consortium("recover", append(more, "--json", "--nodes", "n1,n2,n3", "--keep", keep)...)
	}
	var first, second restored
	sign(stale, "--revoke", "n4").decode(&first)
	check(t, os.Remove(first.Recovery)) // it holds patient data
	sign(better).exits(cli.ExitUsage, "that era 1 gave up from position 1")

	sign(stale).decode(&second)
	revokes := slices.ContainsFunc(d.plan(second).Recovery.Changes, func(c state.Change) bool { return c.Kind == state.Revoke })
	if second.Era != 2 || !revokes {
		t.Errorf("the second recovery begins era %d, and keeps the first's revocation: %v", second.Era, revokes)
	}

	// A folder that has been brought into an era shows it, though the era has no commit.
	kestrel(t, "", "node", "recover", "--config", d.node("n3").Config, second.Recovery).exits(cli.ExitDone)
	sign(stale+","+better, "--unused", "1,2").exits(cli.ExitUsage, "era 2 is not unused")
	var third restored
	sign(stale+","+better, "--dry-run").decode(&third)
	if third.Next != 1 {
		t.Errorf("with a folder that era 2 gave up, the log would go on from position %d", third.Next)
	}
	check(t, os.Remove(second.Recovery))
	check(t, os.RemoveAll(filepath.Join(d.options.Dir, "consortium", "eras")))
	sign(stale).decode(&third)
	if third.Era != 3 || third.Next != 1 {
		t.Errorf("the third recovery is %+v", third)
	}
}

func TestAnEraThatNobodyHasSeenCanBeSignedAgain(t *testing.T) {
	d := newDisaster(t, 3, false)
	stale, better := d.staleAndBetter()
	d.consortium("recover", "--nodes", "n1,n2,n3", "--keep", stale, "--new-root").exits(cli.ExitDone)
	again := []string{"--json", "--nodes", "n1,n2,n3", "--keep", better, "--unused", "1"}
	d.consortium("recover", again...).exits(cli.ExitUsage, "add --new-root")
	var r restored
	d.consortium("recover", append(again, "--new-root")...).decode(&r)
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		check(t, setup.Deliver(d.Consortium().Issued(name), filepath.Dir(d.node(name).Config)))
		kestrel(t, "", "node", "recover", "--config", d.node(name).Config, r.Recovery).exits(cli.ExitDone)
	}
	check(t, setup.Deliver(d.Consortium().Issued("dev"), d.options.Dir))
	d.up()
	d.run("", "read --raw --fresh --from 1 --limit 1").exits(cli.ExitDone).prints("late\n")
}
