package sim

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/lab/slowtest"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed to explore")
	seeds     = flag.Uint64("seeds", 100, "how many seeds to explore")
	// Off, since it only chooses an output: turn it on to get that. It has no gain to measure. No journal entry names it.
	trace = flag.Bool("narrate", false, "print what happens")
)

// explore plays the seeds on every core, and returns the sum of their counts.
func explore(t *testing.T, play func(Options) (map[string]int, error)) map[string]int {
	var mu sync.Mutex
	total := map[string]int{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		group.Go(func() error {
			o := Options{Seed: seed}
			if *trace {
				o.Trace = os.Stdout
			}
			counts, err := play(o)
			if err != nil {
				t.Errorf("seed %d: %v\nreplay: go test ./internal/lab/sim -run %s -seed %d -seeds 1 -narrate", seed, err, t.Name(), seed)
			}
			mu.Lock()
			defer mu.Unlock()
			for what, n := range counts {
				total[what] += n
			}
			return nil
		})
	}
	_ = group.Wait()
	for _, what := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%9d %s", total[what], what)
	}
	return total
}

func TestExplore(t *testing.T) {
	slowtest.Mark(t)
	total := explore(t, Explore)
	for _, what := range []string{"entry", "round", "snapshot install", "erase", "roll back", "released", "partition", "pause"} {
		if total[what] == 0 && *seeds >= 100 {
			t.Errorf("no history had a case of %q", what)
		}
	}
}

// These are the first of TestExplore's histories, which are too few to hold a case of everything.
func TestAFewHistories(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := Explore(Options{Seed: seed}); err != nil {
				t.Errorf("%v\nreplay: go test ./internal/lab/sim -run 'TestExplore$' -seed %d -seeds 1 -narrate", err, seed)
			}
		})
	}
}

func TestExploreResizing(t *testing.T) {
	slowtest.Mark(t)
	total := explore(t, func(o Options) (map[string]int, error) {
		if *seeds == 100 && o.Seed >= 25 { // enough for every run of the tests
			return map[string]int{}, nil
		}
		return ExploreResizing(o)
	})
	if total["add"]*total["remove"] == 0 && *seeds >= 100 {
		t.Error("no history both added and removed acceptors")
	}
}

func TestForks(t *testing.T) {
	total := explore(t, ExploreFork)
	if *seeds < 100 {
		return // a replay
	}
	if 2*total["fork"] < total["history"] || *seeds >= 1000 && 3*total["fork"] < 2*total["history"] {
		t.Errorf("only %d of %d histories forked", total["fork"], total["history"])
	}
	for offence := range plots {
		if total[string(offence)] == 0 {
			t.Errorf("no fork was by %s", offence)
		}
	}
}

func TestRogues(t *testing.T) {
	if total := explore(t, ExploreRogue); total["trick"] == 0 && *seeds >= 100 {
		t.Error("no rogue played a trick")
	}
}

func TestGhosts(t *testing.T) {
	total := explore(t, ExploreGhost)
	for _, what := range []string{"twin", "dropped, and committed by no honest node", "dropped, and committed by an honest node"} {
		if total[what] == 0 && *seeds >= 100 {
			t.Errorf("no history had a case of %q", what)
		}
	}
}

func TestVotersThatCertifyAGhostThemselvesNameTheLiar(t *testing.T) {
	t.Parallel()
	forks := 0
	for seed := range uint64(20) {
		counts, err := (&haunting{sharesVote: true}).play(Options{Seed: seed})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		forks += counts["dropped, and committed by an honest node"]
	}
	if forks == 0 {
		t.Error("no honest node committed a ghost that was then dropped")
	}
}

func TestANodeThatBelievesAGhostIsCaught(t *testing.T) {
	t.Parallel()
	for seed := range uint64(400) {
		if _, err := ExploreGhost(Options{Seed: seed, Bug: BelieveCertificates}); err != nil {
			t.Logf("seed %d: %.200v", seed, err)
			return
		}
	}
	t.Error("no check noticed")
}

func TestASeedReplaysExactly(t *testing.T) {
	var first, second bytes.Buffer
	_, _ = Explore(Options{Seed: 7, Trace: &first})
	_, _ = Explore(Options{Seed: 7, Trace: &second})
	if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
		t.Error("two runs of one seed differ")
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range Bugs {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(400) {
				if _, err := Explore(Options{Seed: seed, Bug: bug}); err != nil {
					t.Logf("seed %d: %.200v", seed, err)
					return
				}
			}
			t.Error("no check noticed")
		})
	}
}
