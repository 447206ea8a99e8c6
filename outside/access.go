package main

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"
)

// A disclosure is one line of `kestrel access --json`.
type disclosure struct {
	Kind, Hospital, User, Purpose, Node string
	Detail                              string // of a lookup, only if it was refused
	OutOfScope                          bool   `json:"out_of_scope"`
	Count                               int    // of the records that it adds up, if they are several
	Time, Until                         time.Time
	During                              span // those two by the run's clock, for missing records
}

func purposeOf(user string) string { return "care by " + user }

// askWhoWasGiven runs `kestrel access` for every patient that was looked up, if the scenario has scoped hospitals.
func (c *cluster) askWhoWasGiven() {
	if len(c.scenario.Scoped) == 0 {
		return
	}
	c.Disclosures = map[uint16][]disclosure{}
	var all sync.WaitGroup
	asked, turns := map[uint16]bool{}, make(chan struct{}, 4)
	for _, l := range slices.Concat(c.Lookups, c.Searches) {
		if asked[l.Patient] {
			continue
		}
		asked[l.Patient] = true
		turns <- struct{}{}
		all.Go(func() {
			defer func() { <-turns }()
			if output, ok := c.expect(77, 0, patience, "operator", "", "access", "--key", keyOf(l.Patient), "--json"); ok {
				c.locked(func() { c.Disclosures[l.Patient] = parseDisclosures(output) })
			}
		})
	}
	all.Wait()
	c.logf("asked who was given %d patients", len(asked))
}

func parseDisclosures(output string) (lines []disclosure) {
	byRun := func(t time.Time) int64 { return now() + int64(time.Until(t)) }
	for text := range strings.Lines(output) {
		line := disclosure{During: span{0, never}}
		must(json.Unmarshal([]byte(text), &line))
		if !line.Time.IsZero() {
			line.During.From = byRun(line.Time)
		}
		if !line.Until.IsZero() {
			line.During.To = byRun(line.Until)
		}
		lines = append(lines, line)
	}
	return lines
}

func (j *judgement) judgeAccess() {
	owed, made := map[int][]bool{}, map[uint16][]lookup{}
	for _, hospital := range j.Scenario.Scoped {
		owed[hospital] = j.owed(hospital)
	}
	unused := map[uint16][]disclosure{}
	for patient, lines := range j.Disclosures {
		unused[patient] = slices.Clone(lines)
	}
	for _, l := range slices.Concat(j.Lookups, j.Searches) {
		made[l.Patient] = append(made[l.Patient], l)
		if lines, asked := unused[l.Patient]; asked && l.OK && !l.Filtered && len(l.Positions) > 0 {
			unused[l.Patient] = j.judgeRecordOf(&l, owed[l.Hospital] != nil && beyond(owed[l.Hospital], l.Positions), lines)
		}
	}
	for patient, lines := range j.Disclosures {
		wrote, gained := map[string]bool{}, map[string]bool{}
		for _, p := range j.byPatient[patient] {
			wrote[hospitalName(int(j.items[j.owner[p]-1].Hospital))] = true
		}
		for _, line := range lines {
			gained[line.Hospital] = gained[line.Hospital] || line.Kind == "gained"
			if line.Kind == "gained" && !wrote[line.Hospital] ||
				line.User != "" && line.User != fhirWriter && !slices.ContainsFunc(made[patient], func(l lookup) bool { return line.tellsOf(&l) }) {
				j.breach(77, "the records of %s have what never happened: %+v", keyOf(patient), line)
			}
		}
		for _, hospital := range j.Scenario.Scoped {
			if name := hospitalName(hospital); wrote[name] && !gained[name] {
				j.breach(77, "%s wrote on %s, and is not said to have gained it", name, keyOf(patient))
			}
		}
	}
}

func (line *disclosure) tellsOf(l *lookup) bool {
	return line.Kind == "lookup" && line.Hospital == hospitalName(l.Hospital) && line.User == l.User && (l.User == "" || line.Purpose == purposeOf(l.User))
}

// judgeRecordOf demands a record of its own for a lookup that gave entries, and returns the lines without it. Missing records excuse only a lookup within its scope.
func (j *judgement) judgeRecordOf(l *lookup, outOfScope bool, lines []disclosure) []disclosure {
	promise := 77
	if outOfScope {
		promise = 76
	}
	j.tried[promise]++
	unknownNode := len(l.Sources) == 0 || l.Hospital < j.Scenario.Gateways || j.Scenario.throughLight(l)
	if !outOfScope && !j.Scenario.NothingMissing && slices.ContainsFunc(lines, func(line disclosure) bool {
		return line.Kind == "missing" && (unknownNode || slices.Contains(l.Sources, line.Node)) && line.During.From <= l.Ended && l.Began <= line.During.To
	}) {
		return lines
	}
	i := slices.IndexFunc(lines, func(line disclosure) bool {
		return line.tellsOf(l) && line.Detail == "" && (line.OutOfScope || !outOfScope)
	})
	if i < 0 {
		j.breach(promise, "the records of %s lack the lookup by %s of %s, user %q, at %v, begun at %.3f s",
			keyOf(l.Patient), l.Group, hospitalName(l.Hospital), l.User, l.Sources, seconds(l.Began))
		return lines
	}
	if lines[i].Count--; lines[i].Count > 0 {
		return lines
	}
	return slices.Delete(lines, i, i+1)
}
