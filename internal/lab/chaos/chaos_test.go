package chaos

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/lab/slowtest"
)

// Off, since it takes long: turn it on for a thorough run. Its gain was not measured. Mentioned in journal/design/steady-tests.md.
var long = flag.Bool("long", false, "also tell the stories that need many nodes or much load")

func TestMain(m *testing.M) {
	faults.Divert()
	os.Exit(m.Run())
}

// holds requires a run in which something was checked, and nothing was wrong.
func holds(t *testing.T, options Options) *Result {
	t.Helper()
	options.OnEvent = func(line string) { t.Log(line) }
	result, err := Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	if err := result.Err(); err != nil {
		t.Fatalf("%v\nsee %s", err, result.Kept)
	}
	if slices.Contains([]int{result.Acked, result.FreshReads, result.Ranges, result.Spells, result.Faults, result.Audited}, 0) {
		t.Errorf("there was nothing to check: %+v", result)
	}
	return result
}

func TestSeeds(t *testing.T) {
	for _, seed := range []uint64{1, 2} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			slowtest.MarkUnless(t, seed == 1)
			holds(t, Options{Seed: seed, Duration: 5 * time.Second, Acceptors: 3})
		})
	}
}

// By default an acceptor forwards few packs, so these faults would seldom strike one that is forwarding.
func TestStoriesWithOneCopy(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	for _, story := range []string{"half-sent", "lost-batches", "lost-power"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			result := holds(t, Options{Seed: 1, Story: story, OneCopy: true})
			if story == "half-sent" && result.HalfSent == 0 {
				t.Error("nothing shows that a pack reached only some acceptors")
			}
		})
	}
}

func TestStories(t *testing.T) {
	for _, story := range Stories() {
		t.Run(story, func(t *testing.T) {
			if !*long && story != "three-old-disks" && story != "bare-majority" {
				t.Skip("needs -long")
			} else if *long {
				t.Parallel() // -parallel should allow each six cores
			}
			slowtest.MarkUnless(t, *long)
			result := holds(t, Options{Seed: 1, Story: story})
			if (result.Vouches > 0) != (story == "bare-majority") {
				t.Errorf("it took %d vouches", result.Vouches)
			}
			if story == "half-sent" && result.HalfSent == 0 {
				t.Error("nothing shows that a batch reached only some acceptors")
			}
		})
	}
}
