package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/attack"
	"example.com/kestrel/internal/lab/forks"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

// A forked is a cluster of real processes that a real liar has forked.
type forked struct {
	*forks.Fork
	t *testing.T
}

func fork(t *testing.T, name string) forked {
	t.Helper()
	a, err := attack.Forks().Named(name)
	check(t, err)
	ctx := deadline(t)
	f, err := a.Fork.Start(ctx)
	check(t, err)
	t.Cleanup(func() {
		for _, name := range f.Names() {
			if node, _ := f.Node(name); t.Failed() {
				t.Logf("the end of the log of %s:\n%s", name, scratch.LastWords(node))
			}
		}
		check(t, f.Remove())
	})
	if err := f.Stage(ctx); err != nil {
		t.Fatal(errors.Join(err, f.CheckRunning()))
	}
	return forked{f, t}
}

func (f forked) node(name string) dev.Node {
	node, err := f.Node(name)
	check(f.t, err)
	return node
}

// run runs a command as a client that has kept nothing.
func (f forked) run(stdin string, args ...string) outcome {
	check(f.t, os.RemoveAll(f.OperatorPath()+".kept"))
	return f.runAgain(stdin, args...)
}

func (f forked) runAgain(stdin string, args ...string) outcome {
	return kestrel(f.t, stdin, append(args, "--profile", f.OperatorPath(), "--timeout", "1m")...)
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for ctx := deadline(t); !done(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// awaitAlarm asks by way of the metrics, so that no client carries the news.
func (f forked) awaitAlarm(name string) {
	f.t.Helper()
	await(f.t, name+" raises the alarm", func() bool {
		request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, f.node(name).MetricsURL, nil)
		check(f.t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		metrics, _ := io.ReadAll(response.Body)
		return strings.Contains(string(metrics), "\nkestrel_fork 1\n")
	})
}

func TestEveryHonestNodeFindsTheFork(t *testing.T) {
	for _, a := range forks.All() {
		t.Run(a.Name, func(t *testing.T) {
			slowtest.MarkUnless(t, a.Name == "double-vote" || a.Name == "hidden-round")
			if a.Name == "across-anchors" {
				t.Skip("it leaves no node")
			}
			f := fork(t, a.Name)
			check(t, f.HealNetwork())
			if a.Name == "retired-liar" { // no node is left on the other branch, and its entries are discarded
				dir := t.TempDir()
				_, err := f.Save(dir)
				check(t, err)
				f.run("", "read", "--evidence", filepath.Join(dir, "sources", "reader-at-n3.evidence")).exits(cli.ExitFork)
			}
			began := time.Now()
			for _, name := range f.Honest() {
				f.awaitAlarm(name)
			}
			t.Logf("all %d honest nodes knew after %v", len(f.Honest()), time.Since(began).Round(time.Millisecond))
			for _, name := range f.Honest() {
				var status client.Status
				check(t, json.Unmarshal([]byte(f.run("", "status", "--json", "--node", name).exits(cli.ExitFork).stdout), &status))
				honest := func(name string) bool { return !slices.Contains(f.Liars, name) }
				if len(status.Convicted) == 0 || slices.ContainsFunc(status.Convicted, honest) || status.Healthy {
					t.Errorf("%s says %+v, and the liars are %v", name, status, f.Liars)
				}
			}
		})
	}
}

func TestClientCarriesAForkAcrossAPartition(t *testing.T) {
	f := fork(t, "double-proposal")
	seen := filepath.Join(t.TempDir(), "seen.evidence")
	f.run("", "read", "--node", "n2", "--evidence", seen).exits(cli.ExitDone)
	f.run("", "read", "--node", "n5", "--evidence", seen).exits(cli.ExitFork, "the log has forked", "the evidence is in")
	f.awaitAlarm("n7") // by way of n5
	kestrel(t, "", "audit", "--genesis", f.GenesisPath(), seen).exits(cli.ExitFork)

	// The alarm outlasts a restart, with no one to hear it from.
	check(t, f.Kill(f.Honest()...))
	check(t, f.Restart(deadline(t), "n7"))
	f.run("more\n", "append", "--node", "n7").exits(cli.ExitFork, "the log has forked")
}

func TestDefaultCommandsRememberTheirBranch(t *testing.T) {
	f := fork(t, "hidden-vote")
	winner, loser := f.Readers[0].Node, f.Readers[1].Node
	f.run("", "read", "--node", loser, "--hospital", "hospital-01").exits(cli.ExitDone)
	f.runAgain("", "read", "--node", winner).exits(cli.ExitFork, "the log has forked", "the evidence is in")
	if out := kestrel(t, "", "audit", "--genesis", f.GenesisPath(), f.OperatorPath()+".kept").exits(cli.ExitFork).stdout; !strings.Contains(out, "n1 of hospital-01 voted") {
		t.Errorf("the audit of what was kept says %q", out)
	}

	// After a recovery, the profile is told once that its branch is gone, and can then go on.
	check(t, f.HealNetwork())
	f.awaitAlarm(winner)
	f.recover(winner)
	f.runAgain("", "read", "--fresh").exits(cli.ExitFork, "recovered without a branch that this client saw")
	f.runAgain("after\n", "append").exits(cli.ExitDone)
}

// TestRecovery follows docs/operate/runbook.md, "A fork".
func TestRecovery(t *testing.T) {
	for _, c := range []struct {
		attack string
		keep   int // the side
	}{{"double-proposal", 0}, {"altered-entry", 1}, {"hidden-vote", 0}, {"double-succession", 1}, {"lost-state", 1}} {
		t.Run(c.attack, func(t *testing.T) {
			slowtest.MarkUnless(t, c.attack == "hidden-vote")
			f := fork(t, c.attack)
			winner, loser, dir := f.Readers[c.keep], f.Readers[1-c.keep], t.TempDir()
			seen := filepath.Join(dir, "loser.evidence")
			f.run("", "read", "--node", loser.Node, "--evidence", seen).exits(cli.ExitDone)
			before := f.run("", "read", "--raw", "--node", winner.Node).exits(cli.ExitDone).stdout
			other := f.run("", "read", "--raw", "--node", loser.Node).exits(cli.ExitDone).stdout
			check(t, f.HealNetwork())
			f.awaitAlarm(winner.Node)
			f.run("refused\n", "append", "--node", winner.Node).exits(cli.ExitFork)

			// Between the heal and the alarm, a batch that was on its way may have reached the kept branch too.
			honest, aside, length := f.recover(winner.Node)
			check(t, f.WaitHealthy(deadline(t)))
			kept := f.run("", "read", "--raw", "--fresh").exits(cli.ExitDone).stdout
			if !strings.HasPrefix(kept, before) || strings.Count(kept, "\n") != length || strings.Contains(kept, "refused") {
				t.Fatalf("the log holds %q, and should have %d entries that begin %q", kept, length, before)
			}
			wantOnlyMoved(t, kept, before, other)
			f.run("after\n", "append").exits(cli.ExitDone)
			for _, name := range honest {
				f.run("", "read", "--raw", "--fresh", "--node", name).prints(kept + "after\n")
			}
			f.run("", "read", "--evidence", seen).exits(cli.ExitFork, "recovered without a branch that this client saw")
			f.wantOrphan(loser, aside)

			// A newcomer knows of the recovery only from the log.
			spare, err := f.AddSpare(deadline(t))
			check(t, err)
			f.run("", "member", "replace", winner.Node+"="+spare).exits(cli.ExitDone)
			f.run("", "read", "--raw", "--fresh", "--node", spare).prints(kept + "after\n")

			f.wantOnlyLiarsNamed(append(honest, spare), aside)
			check(t, f.CheckRunning())
		})
	}
}

// wantOnlyMoved requires that all that the kept branch has gained is of the other branch, and that it has none of it twice.
func wantOnlyMoved(t *testing.T, kept, before, other string) {
	t.Helper()
	had, others := slices.Collect(strings.Lines(before)), slices.Collect(strings.Lines(other))
	for line := range strings.Lines(kept[len(before):]) {
		if slices.Contains(had, line) || !slices.Contains(others, line) {
			t.Errorf("the kept branch gained %q; it had %q, and the other %q", line, had, others)
		}
		had = append(had, line)
	}
}

// recover enrols a node in each liar's place, and returns the new acceptors, the
// folders that were set aside, and the length of the kept branch.
func (f forked) recover(keep string) (honest, aside []string, length int) {
	t := f.t
	check(t, f.StopLiars())
	honest = f.Honest()
	for range f.Liars {
		started, cancel := context.WithTimeout(t.Context(), time.Second) // a halted cluster admits no one
		_, _ = f.AddSpare(started)
		cancel()
		honest = append(honest, f.Names()[len(f.Names())-1])
	}
	check(t, f.Kill(honest...))

	var signed struct {
		Recovery string
		Length   int `json:"next_position"`
	}
	sign := []string{"consortium", "recover", "--json", "--dir", filepath.Join(filepath.Dir(f.GenesisPath()), "consortium"), "--keep", f.node(keep).DataDir}
	// Nodes that forked the log from old disks are still running. They may have committed a block after the kept node halted.
	if f.Offence == ledger.LostState {
		for _, name := range f.Liars {
			f.awaitAlarm(name)
		}
		sign = append(sign, "--despite", strings.Join(f.Liars, ","))
	}
	if f.Offence.Lie() {
		kestrel(t, "", append(sign, "--nodes", drawSeats(t, f.node, slices.Concat(honest, f.Liars)))...).exits(cli.ExitUsage, "is convicted")
	}
	kestrel(t, "", append(sign, "--nodes", drawSeats(t, f.node, honest))...).decode(&signed)
	for _, name := range honest {
		var first, again recovery.Outcome
		kestrel(t, "", "node", "recover", "--json", "--config", f.node(name).Config, signed.Recovery).decode(&first)
		kestrel(t, "", "node", "recover", "--json", "--config", f.node(name).Config, signed.Recovery).decode(&again)
		if first.Already || !again.Already || name == keep && first.SetAside != "" {
			t.Fatalf("recovering %s: first %+v, then %+v", name, first, again)
		}
		if first.SetAside != "" {
			aside = append(aside, first.SetAside)
		}
	}
	check(t, f.Restart(deadline(t), honest...))
	return honest, aside, signed.Length
}

// provesMoreOrphans reports whether a receipt shows an abandoned block before its own, or abandoned entries beside its own.
func (f forked) provesMoreOrphans(receipt *ledger.Receipt) bool {
	profile, err := client.LoadProfile(f.OperatorPath())
	check(f.t, err)
	c, err := client.Dial(deadline(f.t), profile, client.Options{})
	check(f.t, err)
	var evidence bytes.Buffer
	check(f.t, errors.Join(c.Evidence(deadline(f.t), "", &evidence), c.Close()))
	var base ledger.Hash
	headers := ledger.Headers{}
	_, err = audit.ReadBundle(&evidence, func(r audit.Record) {
		if r.Charter != nil && r.Charter.Recovery != nil {
			base = r.Charter.Recovery.Base.Hash
		} else if r.Commit != nil {
			for _, p := range r.Commit.Proposals {
				headers[p.Hash()] = &p.Header
			}
		}
	})
	check(f.t, err)
	kept := headers.Ancestry(base)
	var abandoned ledger.Position
	for _, p := range receipt.Commit.Proposals {
		if !kept[p.Hash()] {
			abandoned += p.End() - p.First
		}
	}
	return abandoned > 1 || !kept[receipt.Commit.Proposals[0].Parent]
}

// wantOrphan requires the loser's entry at the fork among the orphans, and each of them called moved just if it is in the log.
func (f forked) wantOrphan(loser *forks.Reader, aside []string) {
	t, out := f.t, filepath.Join(f.t.TempDir(), "orphans")
	f.run("", append([]string{"orphans", "--out", out}, aside...)...).exits(cli.ExitDone)
	lines, err := os.ReadFile(filepath.Join(out, loser.Receipt.Entry.Origin+".jsonl"))
	check(t, err)
	log, found := f.run("", "read", "--raw").stdout, false
	for line := range strings.Lines(string(lines)) {
		var o recovery.Orphan
		check(t, json.Unmarshal([]byte(line), &o))
		found = found || o.Position == f.Position
		if o.Position < f.Position || slices.Contains(strings.Split(log, "\n"), string(o.Payload)) != (o.Fate == recovery.Moved) || o.Fate == recovery.Unknown {
			t.Errorf("position %d is called %s", o.Position, o.Fate)
		}
	}
	if !found {
		t.Errorf("position %d is not among the orphans:\n%s", f.Position, lines)
	}
	receipt, err := json.Marshal(loser.Receipt)
	check(t, errors.Join(err, os.WriteFile(out+".json", receipt, 0o600)))
	ofReceipt := f.run("", "orphans", "--out", out+"-of-receipt", out+".json")
	if f.provesMoreOrphans(loser.Receipt) {
		ofReceipt.exits(cli.ExitFailed, "no source has")
	} else {
		ofReceipt.exits(cli.ExitDone)
	}
	if alone, _ := os.ReadFile(filepath.Join(out+"-of-receipt", loser.Receipt.Entry.Origin+".jsonl")); f.Name != "altered-entry" &&
		(len(alone) == 0 || !strings.Contains(string(lines), string(alone))) {
		t.Errorf("from the receipt alone, the orphans are %q", alone)
	}
	if _, err := loser.NewWriter(deadline(t)); !errors.Is(err, client.ErrForked) {
		t.Errorf("the client of the abandoned branch goes on: %v", err)
	}
}

// wantOnlyLiarsNamed audits all that was signed, on both branches and since.
func (f forked) wantOnlyLiarsNamed(honest, aside []string) {
	args := append([]string{"audit", "--json", "--genesis", f.GenesisPath()}, aside...)
	for _, name := range honest {
		args = append(args, f.node(name).DataDir)
	}
	var report struct {
		Fork, Recovered bool
		Named           []audit.Finding
	}
	check(f.t, json.Unmarshal([]byte(kestrel(f.t, "", args...).exits(cli.ExitFork).stdout), &report))
	if err := f.Check(report.Fork, report.Named); err != nil || !report.Recovered {
		f.t.Errorf("%+v: %v", report, err)
	}
}
