package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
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

// move restarts a node on other addresses, and waits until the log has them. It returns the one for peers.
func (d disaster) move(name string, to []string) string {
	check(d.t, d.Stop(name))
	path := d.node(name).Config
	old, err := config.Load(path)
	check(d.t, err)
	text, err := os.ReadFile(path)
	check(d.t, err)
	moved := strings.NewReplacer(old.PeerAdvertise, to[0], old.ClientAdvertise, to[1]).Replace(string(text))
	check(d.t, os.WriteFile(path, []byte(moved), 0o600))
	check(d.t, d.Start(deadline(d.t), name))
	await(d.t, "the log has the new address", func() bool {
		s := d.status()
		return s.Healthy && slices.ContainsFunc(s.Members, func(m client.Member) bool { return m.Address == to[1] })
	})
	return to[0]
}

func TestARecoveryGoesByTheAddressesInTheLog(t *testing.T) {
	d := newDisaster(t, 3, false)
	addresses, err := dev.ReserveAddresses(d.options.Dir, 4)
	check(t, err)
	moved := []string{d.move("n2", addresses[:2]), d.move("n3", addresses[2:])}
	d.run("first\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n1").exits(cli.ExitDone)
	check(t, errors.Join(d.Stop("n1"), d.Stop("n4")))

	// Nothing is left at the addresses of enrolment day.
	sign := []string{"--json", "--keep", d.node("n1").DataDir, "--nodes", "n1,n2,n3", "--new-root"}
	await(t, "the probe finds that the old log is running", func() bool {
		return d.consortium("recover", append(sign, "--dry-run")...).code == cli.ExitFailed
	})

	check(t, d.Down())
	var r restored
	d.consortium("recover", sign...).decode(&r)
	for _, change := range d.plan(r).Recovery.Changes {
		if change.Kind == state.Admit {
			moved = slices.DeleteFunc(moved, func(address string) bool { return address == change.NodeInfo.PeerAddress })
		}
	}
	if len(moved) > 0 {
		t.Errorf("the new era has forgotten the addresses %v", moved)
	}
}

// Without the proof, the new era would not revoke the liars.
func TestASavedProofThatCannotBeReadDoesNotPassForNone(t *testing.T) {
	folder := t.TempDir()
	if verdict, err := findVerdict("", []string{folder}); verdict != nil || err != nil {
		t.Errorf("with no proof: %v, %v", verdict, err)
	}
	check(t, os.MkdirAll(filepath.Join(folder, forkdetector.Folder, forkdetector.ProofFile), 0o700)) // which opens, and fails every read
	if _, err := findVerdict("", []string{folder}); err == nil {
		t.Error("it goes on with no proof")
	}
}

func TestASavedProofThatHasRottedDoesNotPassForNone(t *testing.T) {
	folder := t.TempDir()
	check(t, os.Mkdir(filepath.Join(folder, forkdetector.Folder), 0o700))
	check(t, os.WriteFile(filepath.Join(folder, forkdetector.Folder, forkdetector.ProofFile), make([]byte, 512), 0o600))
	if _, err := findVerdict("", []string{folder}); err == nil {
		t.Error("it goes on with no proof")
	}
}

// A node that a fork has halted saves a file with no proof in it, until it learns whom to blame.
func TestANodeThatBlamesNoOneHidesNoOtherNodesProof(t *testing.T) {
	saved := func(content any) string { return folderWithProof(t, content) }
	l, _ := ledgertest.RecoveredFork(true)
	proof := new(ledger.Proof)
	check(t, ledger.Unmarshal(l.Lineage.Recovery(1).Proof, proof))
	none := saved(ledger.Verdict{})
	if verdict, err := findVerdict("", []string{none}); len(verdict) > 0 || err != nil {
		t.Errorf("alone: %v, %v", verdict, err)
	}
	if verdict, err := findVerdict("", []string{none, saved(ledger.Verdict{proof})}); len(verdict) != 1 || err != nil {
		t.Errorf("before a folder with a proof: %v, %v", verdict, err)
	}
	if _, err := findVerdict("", []string{saved("rot"), none}); err == nil {
		t.Error("after a folder whose proof has rotted, it goes on with none")
	}
}

// A node keeps the proofs of earlier eras, and may have heard of only one of a fork's liars.
func TestOneNodesProofHidesNoOtherNodesProof(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	lie := func(i int) *ledger.Proof {
		left, right := l.Fork(), l.Fork()
		left.Open(left.ByPromises(left.Seat(i), left.Group(0, 1, 2)))
		right.Open(right.ByPromises(right.Seat(i), right.Group(0, 1, 2)))
		return ledger.ProveLie(l.Nodes[i].Enrolment, new(left.Append("5 mg").Statement()), new(right.Append("50 mg").Statement()))
	}
	first, second := lie(0), lie(1)
	verdict, err := findVerdict("", []string{folderWithProof(t, ledger.Verdict{first}), folderWithProof(t, ledger.Verdict{first, second})})
	check(t, err)
	if len(verdict) != 2 || !verdict.Covers(first) || !verdict.Covers(second) {
		t.Errorf("of two liars, it finds %d proofs", len(verdict))
	}
}

func folderWithProof(t *testing.T, content any) string {
	folder := t.TempDir()
	check(t, os.Mkdir(filepath.Join(folder, forkdetector.Folder), 0o700))
	saveJSON(t, filepath.Join(folder, forkdetector.Folder, forkdetector.ProofFile), content)
	return folder
}

// The nodes have destroyed those tickets. The era would be signed and applied with no error, and could elect no one.
func TestASecondRecoveryRefusesTheSeatsOfTheFirst(t *testing.T) {
	d := newDisaster(t, 3, false)
	_, better := d.staleAndBetter()
	seats := drawSeats(t, d.node, []string{"n1", "n2", "n3"})
	sign := func(more ...string) outcome {
		dir := filepath.Join(d.options.Dir, "consortium")
		return kestrel(t, "", append([]string{"consortium", "recover", "--dir", dir, "--keep", better, "--nodes", seats}, more...)...)
	}
	sign("--nodes", "n4", "--dry-run").exits(cli.ExitDone) // a bare name will do for that
	sign().exits(cli.ExitDone)
	sign().exits(cli.ExitUsage, "draw-seat")
	sign("--unused", "1").exits(cli.ExitDone)
}

func TestADiskThatMissedAnEraGoesBackToItsBase(t *testing.T) {
	slowtest.Mark(t)
	d := newDisaster(t, 3, false)
	stale, better := d.staleAndBetter()
	var r restored
	d.consortium("recover", "--json", "--nodes", "n1,n2,n3", "--keep", stale).decode(&r)
	check(t, errors.Join(os.Remove(r.Recovery), os.RemoveAll(stale)))
	d.consortium("recover", "--json", "--nodes", "n1,n2,n3", "--keep", better, "--back-to", "1").decode(&r)
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		kestrel(t, "", "node", "recover", "--config", d.node(name).Config, r.Recovery).exits(cli.ExitDone)
	}
	d.up()
	d.run("", "read --raw --fresh").exits(cli.ExitDone).prints("early\n")
}
