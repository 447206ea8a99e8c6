package main

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// swapWith runs a short swap that must pass, and must report the given numbers.
func swapWith(t *testing.T, flags string, numbers ...string) map[string]any {
	t.Helper()
	return swapAt(t, 200, flags, numbers...)
}

func swapAt(t *testing.T, rate float64, flags string, numbers ...string) map[string]any {
	t.Helper()
	code, last := lab(t.Context(), t, func(string) {}, fmt.Sprintf("swap --rate %v --duration 3s --payload random %s", rate, flags))
	if code != cli.ExitDone || last["acked"] != 3*rate || last["wrong"] != 0.0 {
		t.Fatalf("exit code %d, with %v", code, last)
	}
	for _, field := range numbers {
		if _, ok := last[field].(float64); !ok {
			t.Errorf("%s is missing", field)
		}
	}
	return last
}

// The first case is shaped by the kernel where that can be had.
func TestSwapOnASite(t *testing.T) {
	slowtest.Mark(t)
	for _, flags := range []string{"--thin-newcomer", "--simulated"} {
		t.Run(flags, func(t *testing.T) {
			last := swapWith(t, "--link 50 --replicas 2 --archive s3 "+flags,
				"released_ms", "delivery_p99_ms", "delivery_growth_ms", "archive_lag_s", "archive_lag_growth_s")
			if shaping := last["shaping"]; shaping != "simulated" && (shaping != "kernel" || flags == "--simulated") {
				t.Errorf("shaping is %v", shaping)
			}
			nodes, _ := last["nodes"].([]any)
			if len(nodes) != 11 {
				t.Fatalf("the nodes are %v", nodes)
			}
			for _, node := range nodes {
				if n := node.(map[string]any); n["bytes_in"] == 0.0 || n["bytes_out"] == 0.0 {
					t.Errorf("nothing was counted for %v", n)
				}
			}
		})
	}
}

func TestAStallHoldsUpAppends(t *testing.T) {
	slowtest.Mark(t)
	for _, flags := range []string{"", "--stall-leader"} {
		last := swapWith(t, "--clients 2 --stall 1s "+flags, "recovered_ms", "delivery_recovered_ms")
		if wait, _ := last["max_ms"].(float64); wait < 500 || last["recovered_ms"] == 0.0 || last["released_ms"] != nil {
			t.Errorf("%q: a frozen majority gave %v", flags, last)
		}
	}
}

// Each node takes in the whole load, which is twice what its link carries during the dip.
func TestADipHoldsUpAppends(t *testing.T) {
	slowtest.Mark(t)
	last := swapWith(t, "--clients 2 --link 50 --simulated --dip 0.1", "recovered_ms")
	if wait, _ := last["max_ms"].(float64); wait < 200 || last["released_ms"] != nil {
		t.Errorf("a dip gave %v", last)
	}
}

func TestSwapWithAMinorityAway(t *testing.T) {
	slowtest.Mark(t)
	swapWith(t, "--clients 2 --pause 500ms", "voted_again_ms")
	swapWith(t, "--clients 2 --dead 3")
}

func TestOnlyTheSoughtVoteForALaterAppendCounts(t *testing.T) {
	signedBy := func(key ledger.Key) *ledger.Receipt {
		receipt := new(ledger.Receipt)
		receipt.Commit.Certificate.Votes = make([]ledger.Vote, 2)
		receipt.Commit.Certificate.Votes[1].By.Node = key
		return receipt
	}
	var w voterWatch
	paused, now := ledger.Key{1}, 11*time.Second
	w.sought.Store(&soughtVote{key: paused, since: 10 * time.Second, now: func() time.Duration { return now }})
	w.see(9*time.Second, signedBy(paused))
	w.see(10*time.Second, signedBy(ledger.Key{2}))
	for now = 12 * time.Second; now < 14*time.Second; now += time.Second {
		w.see(10*time.Second, signedBy(paused))
	}
	if got := w.seenAt(); got != 12*time.Second {
		t.Errorf("the vote was seen at %v", got)
	}
}

func TestArchiveLagIsTheAgeOfTheOldestBlockThatIsMissing(t *testing.T) {
	var lag archiveLag
	for _, step := range []struct{ second, committed, archived, want int }{
		{1, 100, 1, 1},
		{2, 200, 1, 2},
		{3, 300, 150, 2},
		{3, 0, 1, 2}, // a spare's word changes nothing
		{4, 400, 301, 1},
		{5, 400, 401, 0},
	} {
		lag.add(time.Duration(step.second)*time.Second, float64(step.committed), float64(step.archived))
		if got := lag.current(); got != time.Duration(step.want)*time.Second {
			t.Errorf("after %+v the lag is %v", step, got)
		}
	}
}
