package probe_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/probe"
)

func TestAnOrdinaryBuildIgnoresTheBedsSettings(t *testing.T) {
	t.Setenv("KESTREL_SCALE", "200")
	if got := probe.Number("SCALE", 1); got != 1 {
		t.Errorf("the scale is %d", got)
	}
}

// The bed's clock is virtual, so these figures do not depend on the machine.
func TestTheVirtualBedAccountsForAReplacement(t *testing.T) {
	slowtest.Mark(t)
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("needs python3")
	}
	bed := exec.CommandContext(t.Context(), "../../compare/line/virtual.sh", "replace")
	bed.Env = append(os.Environ(), "SEEDS=1", "ACCOUNT=--json")
	bed.Stderr = t.Output()
	out, err := bed.Output()
	if err != nil {
		t.Fatal(err)
	}
	var run struct {
		Median float64
		Stages map[string]float64
		Events []struct{ Window float64 }
	}
	if err := json.Unmarshal(out, &run); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	const floor = 12 // ms, for any protocol on these sites
	sum := 0.0
	for _, ms := range run.Stages {
		sum += ms
	}
	if run.Median < floor || sum < run.Median*0.75 || sum > run.Median*1.25 {
		t.Errorf("the stages do not account for the wait: %s", out)
	}
	if len(run.Events) != 1 || run.Events[0].Window < 0.9 {
		t.Errorf("the replacement is missing, or cost a tenth of a second's appends: %s", out)
	}
}
