package main

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/forks"
	"example.com/kestrel/internal/tools/cli"
)

// Off, since it takes long: turn it on for a thorough run. Its gain was not measured. Mentioned in journal/bugs/blame/bug-dropped-block-indexed.md.
var everyAttack = flag.Bool("every-attack", false, "also run the attacks that replace members or start more than three nodes")

func buildKestrel(t *testing.T) string {
	t.Helper()
	kestrel := filepath.Join(t.TempDir(), "kestrel")
	if out, err := exec.Command("go", "build", "-o", kestrel, "../kestrel").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return kestrel
}

// TestFork gives what each attack keeps to the shipped program, as an auditor would.
func TestFork(t *testing.T) {
	kestrel := buildKestrel(t)
	for _, a := range forks.All() {
		t.Run(a.Name, func(t *testing.T) {
			if !*everyAttack && !slices.Contains([]string{"double-vote", "hidden-vote", "broken-yield", "hidden-round"}, a.Name) {
				t.Skip("needs -every-attack")
			}
			dir := t.TempDir()
			if code, last := lab(t.Context(), t, func(string) {}, "fork --attack "+a.Name+" --keep "+dir); code != cli.ExitDone || last["fork_seen"] != true {
				t.Fatalf("exit code %d, with %v", code, last)
			}
			genesis, proof := filepath.Join(dir, "genesis.json"), filepath.Join(dir, "proof.json")
			out, err := exec.Command(kestrel, "audit", "--json", "--genesis", genesis, "--out", proof, filepath.Join(dir, "sources")).Output()
			var result struct {
				Fork  bool
				Named []audit.Finding
			}
			var exit *exec.ExitError
			if !errors.As(err, &exit) || exit.ExitCode() != cli.ExitFork || json.Unmarshal(out, &result) != nil {
				t.Fatalf("the audit ended in %v, and printed %s", err, out)
			}
			if err := a.Check(result.Fork, result.Named); err != nil {
				t.Error(err)
			}
			if out, err := exec.Command(kestrel, "verify", "--genesis", genesis, proof).CombinedOutput(); err != nil {
				t.Errorf("the proof does not verify: %v: %s", err, out)
			}
			if os.Remove(filepath.Join(dir, "sources", forks.LineageFile)) == nil {
				wantUnattributed(t, kestrel, dir)
			}
		})
	}
}

// wantUnattributed requires an audit that can name no one, and that does not call the sources clean.
func wantUnattributed(t *testing.T, kestrel, dir string) {
	t.Helper()
	out, err := exec.Command(kestrel, "audit", "--json", "--genesis", filepath.Join(dir, "genesis.json"), filepath.Join(dir, "sources")).Output()
	var result struct{ Named []audit.Finding }
	if err == nil || json.Unmarshal(out, &result) != nil || len(result.Named) > 0 {
		t.Errorf("without the published lineage, the audit ended in %v, and printed %s", err, out)
	}
}

func TestForkRejectsBadFlags(t *testing.T) {
	for _, flags := range []string{"", "--attack flattery", "--list --attack double-vote"} {
		if code, _ := lab(t.Context(), t, func(string) {}, "fork "+flags); code != cli.ExitUsage {
			t.Errorf("%q: exit code %d", flags, code)
		}
	}
}
