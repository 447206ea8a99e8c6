//go:build !race

// The race detector empties pools at random, so its build's allocations are not the program's.
// It also makes a usual run, with its two loads, too dear for a busy machine.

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

// A busy machine makes fewer and larger packs and blocks. So each bound has a part for the append, and a part for each step:
// one block at one seat, or one pack at one acceptor. journal/design/the-usual-run.md has the counts that they were set from.
func TestWhatAnAppendCostsTheSeatsIsBounded(t *testing.T) {
	slowtest.Mark(t)
	const payloadCopies = 5 << 10
	r := usualRun(t, "--rate 1000 --duration 6s --retain 2MiB --clients 2 --control --plain-writes=false")
	seats := r.PerAppend["seats"]
	steps := seats.Blocks + swapAcceptors*r.PerAppend["all"].Packs
	for _, c := range []struct {
		name                       string
		got                        float64
		least, forAppend, forAStep float64
	}{
		{"bytes in", seats.BytesIn, payloadCopies, 16_000, 7000},
		{"bytes out", seats.BytesOut, 1 << 10, 11_000, 8000},
		{"bytes to disk", seats.DiskWrittenBytes, payloadCopies, 14_000, 7000},
		{"syncs", seats.Syncs, 0, 0.4, 2.2},
		{"signatures made", seats.SignaturesMade, 0, 0.2, 1.1},
		{"signatures checked", seats.SignaturesChecked, 0, 0.6, 4},
		{"allocations", seats.Allocations, 0, 450, 550},
		{"bytes allocated", seats.AllocatedBytes, 0, 110_000, 80_000},
	} {
		most := c.forAppend + c.forAStep*steps
		if t.Logf("%s: %.2f, which is %.0f%% of the bound for %.2f steps", c.name, c.got, 100*c.got/most, steps); c.got <= c.least || c.got > most {
			t.Errorf("%s: that must be over %v, and at most %.2f", c.name, c.least, most)
		}
	}
}
