package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
)

// Both of the lookup's other nodes are asked by the hospital's own, and the one that gives only positions still records it as out of scope.
func TestAStrangerWhoBecomesAPatientHasAWholeChartOnTwoHospitalsWord(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Scoped: 1, DieWithParent: true})
	scoped := c.Scoped()[0]
	node, err := c.Node(scoped.Node)
	check(t, err)
	as := func(stdin, line string) outcome {
		return kestrel(t, stdin, append(strings.Fields(line), "--profile", scoped.Profile, "--timeout", "1m")...).exits(0)
	}
	want := func(chart string) {
		t.Helper()
		var h client.History
		as("", "lookup --fresh --json ann --user dr-who --purpose care").decode(&h)
		if got := fmt.Sprintf("%s", payloadsOf(h.Entries)); got != chart || len(h.Sources) < 2 {
			t.Errorf("the chart is %s on the word of %v, want %s", got, h.Sources, chart)
		}
	}
	c.run("warfarin\n", "append --key ann").exits(0)
	want("[warfarin]")
	report := c.run("", "access --key ann").exits(0).stdout
	recorded := map[string]bool{}
	for _, line := range regexp.MustCompile(`lookup by .* at (n[123])\b.*`).FindAllStringSubmatch(report, -1) {
		recorded[line[1]] = strings.HasSuffix(line[0], "OUT OF SCOPE")
	}
	if len(recorded) < 2 || slices.Contains(slices.Collect(maps.Values(recorded)), false) {
		t.Errorf("two acceptors must each record the lookup as out of scope:\n%s", report)
	}
	as("aspirin\n", "append --key ann")
	c.run("INR-high\n", "append --key ann").exits(0)
	height := c.metric(node, "committed_height")
	await(t, "the scoped node keeps the charts", func() bool { return c.metric(node, "charts_through_height") >= height })
	want("[warfarin aspirin INR-high]")
}
