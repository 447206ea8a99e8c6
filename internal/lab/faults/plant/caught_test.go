package plant_test

import (
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/chaos"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/faults/plant"
)

// Off, since it takes long: turn it on for a thorough run. Its gain was not measured. Mentioned in journal/design/steady-tests.md.
var long = flag.Bool("long", false, "also run a cluster with each bug, and require the checker to catch it")

// maxSeeds allows for timing, which a seed does not fix.
const maxSeeds = 4

// A hunt is a way to look for a bug, and the rules that must show it. A run that only
// ends badly, as when a node crashes, does not count.
type hunt struct {
	story string
	only  []string
	rules []check.Rule
}

var hunts = map[string]hunt{
	"ack-before-sync":           {story: "lost-power", rules: []check.Rule{check.OnePosition}},
	"no-sync":                   {only: []string{"blackout"}, rules: []check.Rule{check.OnePosition, check.Kept, check.Progress}},
	"no-barrier":                {story: "late-node", rules: []check.Rule{check.Fresh}},
	"foreign-barrier":           {story: "late-node", rules: []check.Rule{check.Fresh}},
	"old-seat":                  {story: "stranger-old-disk", rules: []check.Rule{check.OnePosition}},
	"empty-disk-promises":       {story: "stranger-empty-disks", rules: []check.Rule{check.OnePosition}},
	"margin-is-enough":          {story: "stranger-old-disks", rules: []check.Rule{check.OnePosition}},
	"resend-applied-twice":      {story: "lost-batches", rules: []check.Rule{check.Once}},
	"gap-ignored":               {story: "lost-batches", rules: []check.Rule{check.WriterOrder}},
	"link-ignored":              {only: []string{"kill"}, rules: []check.Rule{check.Predecessor}},
	"keys-forgotten":            {only: []string{"kill"}, rules: []check.Rule{check.OneWinner}},
	"mark-ignored":              {only: []string{"kill"}, rules: []check.Rule{check.Refusal}},
	"mark-moved-blindly":        {only: []string{"kill"}, rules: []check.Rule{check.OneWinner}},
	"index-answers-early":       {only: []string{"kill"}, rules: []check.Rule{check.Lookup}},
	"early-release":             {story: "replace-all", rules: []check.Rule{check.Kept}},
	"outage-counts-as-archived": {story: "long-outage", rules: []check.Rule{check.Kept}},
	"marks-any-place":           {story: "archive-unmounted", rules: []check.Rule{check.Kept}},
	"any-marker-will-do":        {story: "archive-swapped", rules: []check.Rule{check.Kept}},
	"one-store-will-do":         {story: "archive-damaged", rules: []check.Rule{check.Kept}},
	"no-election":               {only: []string{"kill"}, rules: []check.Rule{check.Progress}},
	"no-quorum-is-final":        {story: "bare-majority", rules: []check.Rule{check.Errors}},
}

// atRandom is the bugs that random faults must also catch, with the kinds of fault, or nil for all.
var atRandom = map[string][]string{"no-barrier": nil, "resend-applied-twice": nil, "foreign-barrier": {"delay", "partition", "pause"}}

func TestEveryBugIsCaught(t *testing.T) {
	for _, bug := range plant.All() {
		h, ok := hunts[bug.Name]
		if !ok {
			t.Fatalf("nothing looks for %s", bug.Name)
		}
		t.Run(bug.Name, func(t *testing.T) { h.catch(t, bug.Name) })
		if only, ok := atRandom[bug.Name]; ok {
			t.Run(bug.Name+"-at-random", func(t *testing.T) { hunt{only: only, rules: h.rules}.catch(t, bug.Name) })
		}
	}
}

func (h hunt) catch(t *testing.T, bug string) {
	if !*long {
		t.Skip("needs -long")
	}
	t.Parallel()
	for seed := uint64(1); seed <= maxSeeds; seed++ {
		options := chaos.Options{Seed: seed, Duration: 15 * time.Second, Story: h.story, Only: h.only, Plant: bug}
		result, err := chaos.Run(t.Context(), options)
		if result == nil {
			t.Fatal(err)
		}
		t.Logf("seed %d: %d acknowledged; broken: %v", seed, result.Acked, result.Broken)
		if err := os.RemoveAll(result.Kept); err != nil {
			t.Error(err)
		}
		if slices.ContainsFunc(h.rules, func(rule check.Rule) bool { return result.Broken[rule] > 0 }) {
			return
		}
	}
	t.Errorf("no run broke %v", h.rules)
}
