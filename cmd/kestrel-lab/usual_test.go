package main

import (
	"encoding/json"
	"testing"

	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
)

// usualRun runs a small usual run, which must pass.
func usualRun(t *testing.T, flags string) (r swapResult) {
	t.Helper()
	code, last := lab(t.Context(), t, func(string) {}, "swap --usual --writers 60 --scoped 2 "+flags)
	line, err := json.Marshal(last)
	if err == nil {
		err = json.Unmarshal(line, &r)
	}
	if code != cli.ExitDone || err != nil {
		t.Fatalf("exit code %d and %v, with %s", code, err, line)
	}
	return r
}

func TestTheUsualRunHasAllItsParts(t *testing.T) {
	slowtest.Mark(t)
	r := usualRun(t, "--rate 200 --duration 4s --retain 512KiB --clients 4 --checks 10 --disk 175")
	if r.Acked != 800 || r.ReleasedMS == 0 || r.ArchiveTraffic == nil || r.Checks.Count != 40 || len(r.PlainWrites) != 2 {
		t.Fatalf("the result is %+v", r)
	}
	if r.PlainWrites[1].P50MS == 0 || r.PerAppend["scoped"].BytesIn <= 0 || r.PerAppend["all"].Syncs <= r.PerAppend["seats"].Syncs {
		t.Errorf("the gauges are%v", r.gaugesResult)
	}
}
