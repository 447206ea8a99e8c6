package main

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/cli/noderun"
	"example.com/kestrel/internal/tools/scratch"
)

// TestMain lets the test's own binary serve as a node.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		os.Exit(cli.Main(cli.Root("kestrel", "", cli.Group("node", "", noderun.Command()))))
	}
	os.Exit(m.Run())
}

func TestRacingHospitalsKeepTheRules(t *testing.T) {
	cluster, err := scratch.Start(t.Context(), dev.Options{Acceptors: 3})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Remove() //nolint:errcheck // its nodes end with the test in any case
	// race has one hospital try each action at once, and returns the one that was recorded.
	race := func(patient string, actions ...string) (won string) {
		errs := make([]error, len(actions))
		var hospitals sync.WaitGroup
		for i, action := range actions {
			profile, err := cluster.ProfileFor(fmt.Sprintf("hospital-%02d", i+1))
			if err != nil {
				t.Fatal(err)
			}
			verb, drug, _ := strings.Cut(action, " ")
			hospitals.Go(func() { _, errs[i] = run(t.Context(), profile, verb, patient, drug) })
		}
		hospitals.Wait()
		for i, err := range errs {
			if err == nil && won != "" {
				t.Fatalf("both %q and %q were recorded", won, actions[i])
			} else if err == nil {
				won = actions[i]
			}
		}
		if won == "" {
			t.Fatalf("none of %q was recorded: %v", actions, errs)
		}
		return won
	}
	for i := range 5 {
		patient := fmt.Sprint("patient-", i)
		drug := strings.TrimPrefix(race(patient, "order warfarin", "order apixaban", "order heparin"), "order ")
		race(patient, "order aspirin")
		race(patient, "cancel "+drug, "dispense "+drug, "dispense "+drug)
	}
}
