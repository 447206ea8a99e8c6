package stores

import (
	"flag"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/kestrel/ledger"
)

var (
	oneSeed   = flag.Uint64("seed", 0, "run only this seed, and print its trace")
	seeds     = flag.Uint64("seeds", 24, "how many seeds to run")
	keepGoing = flag.Bool("keep-going", false, "run every seed, though one has failed")
)

// reached is what a few hundred seeds must all come to, or the runs would pass by doing nothing.
var reached = []string{
	"rot", "rot of the last store's copy", "outage", "wipe", "restore of a store", "loosening", "restart", "pause", "pressure", "lie of 1", "lie of 2", "lie across a deal",
	"recovery", "release", "election", "drop", "copy", "trim", "Configured", "Marked", "Stored", "Wanting", "Stocked", "Chartered", "Inherited", "Sealed", "Damaged", "Checked",
	string(ledger.VerbAddStore), string(ledger.VerbDropStore), string(ledger.VerbWriteOffStore), string(ledger.VerbCopies), string(ledger.VerbUpgrade),
}

func TestNoBlockLosesItsLastCopy(t *testing.T) { runSeeds(t, Run, "LastCopy", reached) }

func TestNoBlockBecomesUnopenable(t *testing.T) {
	runSeeds(t, RunSealed, "Unopenable", []string{
		"Escrowed", "Keyed", "Inherited", "wipe", "release", "month", "loss of keys", "refusal of wraps", string(ledger.VerbSeal), string(ledger.VerbRotate),
	})
}

func runSeeds(t *testing.T, run func(uint64, io.Writer) (*World, error), name string, reached []string) {
	first, last, trace := uint64(1), *seeds, io.Writer(nil)
	if *oneSeed != 0 {
		first, last, trace = *oneSeed, *oneSeed, os.Stdout
	}
	var mu sync.Mutex
	var runs sync.WaitGroup
	var next atomic.Uint64
	next.Store(first)
	counts := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		runs.Go(func() {
			for seed := next.Add(1) - 1; seed <= last && (*keepGoing || !t.Failed()); seed = next.Add(1) - 1 {
				w, err := run(seed, trace)
				if err != nil {
					t.Errorf("%v\nreplay it with: go test ./internal/lab/sim/stores -run %s -seed %d", err, name, seed)
				}
				mu.Lock()
				for what, count := range w.Counts {
					counts[what] += count
				}
				mu.Unlock()
			}
		})
	}
	runs.Wait()
	t.Log(counts)
	for _, what := range reached {
		if last-first >= 300 && counts[what] == 0 && !t.Failed() {
			t.Errorf("no run came to %q", what)
		}
	}
}

func TestOneSeedGivesOneRun(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		first, _ := Run(seed, nil)
		second, _ := Run(seed, nil)
		if first.Digest() != second.Digest() || first.Counts["report"] != second.Counts["report"] {
			t.Errorf("seed %d gave two different runs", seed)
		}
	}
}
