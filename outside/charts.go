package main

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
)

// readCharts asks for the orders of the patients that the HL7, JSON and Python writers share, by a FHIR search and by `kestrel chart` in turn.
func (p *prescriber) readCharts() {
	random := p.Scenario.stream("charts " + p.address)
	for n := 0; sleepUntil(p.ctx, now()+1e9) && p.loading(); n++ {
		if patient := uint16(patients + random.below(letterPatients)); n%2 == 0 {
			p.search(patient)
		} else {
			p.chart(patient)
		}
	}
}

// chart records `kestrel chart` as a search, with the positions that it lists.
func (p *prescriber) chart(patient uint16) {
	l := lookup{Group: "kestrel chart", Hospital: p.hospital, User: p.newUser(), Patient: patient, Began: now()}
	output, err := exec.CommandContext(p.ctx, p.Binary, "chart", keyOf(patient), "--json", "--timeout", "10s", "--profile", p.profilePath(p.hospital),
		"--user", l.User, "--purpose", purposeOf(l.User)).Output()
	if l.Ended, l.OK = now(), err == nil; l.OK {
		var shown struct {
			Unread, Open []struct{ Position int64 }
			Mark         string
		}
		must(json.Unmarshal(output, &shown))
		l.AsOf = get(strconv.ParseInt(shown.Mark, 10, 64))
		for _, line := range slices.Concat(shown.Unread, shown.Open) {
			l.Positions = append(l.Positions, line.Position)
		}
	} else {
		p.note(l.Group, err)
	}
	p.keep(func(r *report) { r.Searches = append(r.Searches, l) })
}

func hasLetters(patient uint16) bool {
	return patients <= patient && patient < patients+letterPatients
}

// judgeChart demands one line for each entry of the patient: none of them changes or ends another, so each is an open order or unread.
func (j *judgement) judgeChart(l *lookup) {
	name := fmt.Sprintf("%s of %s by %s, begun at %.3f s,", l.Group, keyOf(l.Patient), hospitalName(l.Hospital), seconds(l.Began))
	all := j.byPatient[l.Patient]
	n, _ := slices.BinarySearch(all, l.AsOf)
	if j.tried[421]++; !slices.Equal(all[:n], slices.Sorted(slices.Values(l.Positions))) {
		j.breach(421, "%s lists %v as of %d, and the log has %v", name, l.Positions, l.AsOf, all[:n])
	} else if n < len(all) && j.earliest[all[n]] < l.Began {
		j.breach(421, "%s is as of %d, and so lacks position %d, which was there before", name, l.AsOf, all[n])
	}
}
