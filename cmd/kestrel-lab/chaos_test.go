package main

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
)

func TestChaosEndsWithTheTotalsOfItsSeeds(t *testing.T) {
	slowtest.Mark(t)
	code, last := lab(t.Context(), t, func(string) {}, "chaos --seed 3 --seeds 2 --duration 1s --acceptors 3 --only kill")
	if code != cli.ExitDone || last["seeds"] != 2.0 || last["violations"] != 0.0 || last["acked"] == 0.0 || last["faults"] == 0.0 {
		t.Errorf("exit code %d, with %v", code, last)
	}
}

func TestChaosRejectsBadFlags(t *testing.T) {
	for _, flags := range []string{"--duration 0", "--seeds 0", "--acceptors 4", "--only flood", "--story none"} {
		if code, _ := lab(t.Context(), t, func(string) {}, "chaos "+flags); code != cli.ExitUsage {
			t.Errorf("%s: exit code %d", flags, code)
		}
	}
}

func TestCheckPassesOnlyARightHistory(t *testing.T) {
	const start = `{"op":"begin","format":"kestrel-history-1"}
{"op":"append","writer":"w","sequence":1,"start":1,"end":2,"position":0}
`
	path := filepath.Join(t.TempDir(), "history")
	for history, want := range map[string]int{
		start + `{"op":"read","writer":"w","sequence":1,"time":3,"position":0}`: cli.ExitDone,
		start + `{"op":"read","writer":"v","sequence":1,"time":3,"position":0}`: cli.ExitFailed,
		start:     cli.ExitFailed,
		"rubbish": cli.ExitUsage,
	} {
		if err := os.WriteFile(path, []byte(history), 0o600); err != nil {
			t.Fatal(err)
		}
		if code, _ := lab(t.Context(), t, func(string) {}, "check "+path); code != want {
			t.Errorf("exit code %d, not %d, for %s", code, want, history)
		}
	}
}
