package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// notRun is the tests that CI may skip. Each needs a flag that no job gives it.
var notRun = []string{
	// These measure, and guard nothing.
	"TestLine", "TestMeasureColdLookups", "TestLinks", "TestFresh",
	// These take too long.
	"TestTheSimulatorsRogueFramesANodeThatLacksTheFix", "TestKnownBugSomeStoriesMissATarget",
}

// skipped returns a failure for each test that some job skipped and none ran, as one does if a tool is missing.
func (r *report) skipped() (failures []string) {
	ran := map[string]bool{}
	for j, res := range r.results {
		for _, v := range res.verdicts {
			if name := j.dir + " " + v.test; !strings.Contains(v.test, "/") && !slices.Contains(notRun, v.test) {
				ran[name] = ran[name] || v.action != "skip"
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(ran)) {
		if !ran[name] {
			failures = append(failures, fmt.Sprintf("FAIL %s: it was skipped, and no job ran it", name))
		}
	}
	return failures
}
