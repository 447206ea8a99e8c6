package check

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

// In these histories, all of the entries of writers p and q have the key "ann".
func keyOf(name string) string {
	if strings.ContainsAny(name[:1], "pq") {
		return "ann"
	}
	return ""
}

func since(mark uint64, line Line) Line {
	line.Since = &mark
	return line
}

// lost is a refusal of q1.
func lost(mark, winner uint64) Line {
	line := since(mark, failed("q1", 1, 9, "condition"))
	line.Winner = &winner
	return line
}

func lookup(from, next uint64, found map[uint64]string) Line {
	line := Line{Op: "lookup", Start: 900, End: 901, From: from, Next: next}
	line.Key = "ann"
	for position, name := range found {
		line.Sum += Term(named(name), position)
	}
	return line
}

func TestConditionsAndLookupsAreJudged(t *testing.T) {
	p1, a1 := since(0, acked("p1", 1, 9, 0)), acked("a1", 1, 9, 1)
	stale := lookup(0, 0, nil)
	stale.Fresh = true
	for name, c := range map[string]struct {
		history []byte
		want    []Rule
	}{
		"right":                {file("p1 a1 q2", p1, a1, lost(0, 0), lost(0, 0), since(1, acked("q2", 1, 9, 2)), lookup(0, 3, map[uint64]string{0: "p1", 2: "q2"})), nil},
		"two winners":          {file("p1 q1", p1, since(0, acked("q1", 1, 9, 1))), []Rule{OneWinner}},
		"an unheard winner":    {file("p1 q1", p1, since(0, failed("q1", 1, 9, "unknown"))), []Rule{OneWinner}},
		"lost to another key":  {file("p1 a1", p1, a1, lost(0, 1)), []Rule{Refusal}},
		"lost to an old entry": {file("p1", p1, lost(1, 0)), []Rule{Refusal}},
		"lost to nothing":      {file("", lost(0, 0)), []Rule{Refusal}},
		"no winner":            {file("p1", p1, since(1, failed("q1", 1, 9, "condition"))), []Rule{Refusal}},
		"two answers":          {file("p1 p2", p1, acked("p2", 1, 9, 1), lost(0, 0), lost(0, 1)), []Rule{Refusal}},
		"no condition":         {file("", failed("q1", 1, 9, "condition")), []Rule{Errors}},
		"a plain one skipped":  {file("q3", lost(0, 0), failed("q2", 1, 9, "unknown"), acked("q3", 1, 9, 0)), []Rule{WriterOrder}},
		"a short lookup":       {file("p1 a1", p1, a1, lookup(0, 2, nil)), []Rule{Lookup}},
		"needlessly partial":   {file("p1 a1", p1, a1, lookup(1, 2, nil)), []Rule{Lookup}},
		"a stale lookup":       {file("p1", p1, stale), []Rule{Fresh, Linearizable}},
	} {
		report := judged(t, c.history)
		if got := slices.Sorted(maps.Keys(report.Broken)); !slices.Equal(got, c.want) {
			t.Errorf("%s: broke %v, want %v: %v", name, got, c.want, report.Findings)
		}
	}
}
