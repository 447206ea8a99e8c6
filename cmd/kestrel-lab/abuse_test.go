package main

import (
	"flag"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/attack"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/tools/cli"
)

// Off, since it takes long: turn it on for a thorough run. Its gain was not measured. Mentioned in journal/checks/each-finding.md.
var withoutFixes = flag.Bool("without-fixes", false, "also build without each attack's fix, and require the harm")

func TestAbuse(t *testing.T) {
	for _, a := range attack.Abuses() {
		t.Run(a.Name, func(t *testing.T) {
			if err := plant.Applies(t.Context(), a.WithoutFix); err != nil || len(a.WithoutFix) == 0 {
				t.Errorf("the attack's fix cannot be taken out: %v", err)
			}
			if !*everyAttack && a.Name != "frame" && a.Name != "take-back" {
				t.Skip("needs -every-attack")
			}
			if code, last := lab(t.Context(), t, func(string) {}, "abuse --attack "+a.Name); code != cli.ExitDone {
				t.Errorf("exit code %d, with %v", code, last)
			}
			if !*withoutFixes {
				return
			}
			_, last := lab(t.Context(), t, func(string) {}, "abuse --without-fix --attack "+a.Name)
			if harm, _ := last["harm"].([]any); len(harm) == 0 {
				t.Errorf("it does no harm even without its fix: %v", last)
			}
		})
	}
}

func TestATimedAttackReportsItsHonestLoad(t *testing.T) {
	code, last := lab(t.Context(), t, func(string) {}, "abuse --attack squat --rate 200")
	if offered, _ := last["offered_per_s"].(float64); code != cli.ExitDone || offered == 0 {
		t.Errorf("exit code %d, with %v", code, last)
	}
}

// About one history in seven hundred finds it, so this takes minutes.
func TestTheSimulatorsRogueFramesANodeThatLacksTheFix(t *testing.T) {
	if !*withoutFixes {
		t.Skip("needs -without-fixes")
	}
	frame, _ := attack.Abuses().Named("frame")
	err := plant.Go(t.Context(), frame.WithoutFix, "test", plant.Module+"/internal/lab/sim", "-timeout", "30m", "-run", "TestRogues", "-seeds", "8000")
	if err == nil || !strings.Contains(err.Error(), "an honest node is named for double proposal") {
		t.Errorf("no history convicts an honest node: %.2000v", err)
	}
}

// A stale booking needs one heartbeat to cross a cut, which only the simulator can stage.
func TestAStaleBookingWedgesALogThatLacksTheFix(t *testing.T) {
	anyMajority := []plant.Edit{{File: "internal/consensus/state/deed.go", Old: "return len(r.Matchmakers)", New: "return r.Matchmakers.Majority()"}}
	if err := plant.Applies(t.Context(), anyMajority); err != nil {
		t.Fatal(err)
	}
	if !*withoutFixes {
		t.Skip("needs -without-fixes")
	}
	err := plant.Go(t.Context(), anyMajority, "test", plant.Module+"/internal/lab/sim", "-run", "TestAStaleBookingDoesNotOutliveItsMembers")
	if err == nil || strings.Contains(err.Error(), "no stale booking was staged") || !strings.Contains(err.Error(), "--- FAIL") {
		t.Errorf("the story does not wedge the log: %.2000v", err)
	}
	t.Logf("%.2000v", err)
}
