package main

import "slices"

// hospitalsSample is a sound history for the rules of scopes, access and FHIR. Hospital 1 is scoped. Its log is:
//
//	0 to 2  on patient 1, by hospitals 0, 1 and 0
//	3       on patient 2, by hospital 1
//	4 to 6  on patient 3, by FHIR: order a, its update, and order b. A rival of each of the first two was refused
func hospitalsSample() *history {
	h := &history{Scenario: &scenario{Scoped: []int{1}}, report: newReport()}
	logged := func(hospital uint8, patient uint16) item {
		p := int64(len(h.Log))
		h.Log = append(h.Log, uint64(100+p))
		t := (p + 1) * 1e9
		return item{Scheduled: t, Sent: t, Acked: t + 5e8, Position: p, Digest: h.Log[p], Writer: uint32(p), Number: 1, Patient: patient, Hospital: hospital}
	}
	h.Planned, h.Ended = []item{logged(0, 1), logged(1, 1), logged(0, 1), logged(1, 2)}, 200e9
	h.FHIRWrites = []fhirWrite{
		{Item: logged(0, 3), Order: "a", Chart: new(int64(4)), Answers: []verdict{{At: 6e9, Position: 4}, {At: 7e9, Position: 4}}},
		{Item: logged(0, 3), Order: "a", Version: 1, Answers: []verdict{{At: 7e9, Position: 5}}},
		{Item: logged(0, 3), Order: "b", Answers: []verdict{{At: 8e9, Position: 6}}},
		{Item: item{Sent: 5e9, Digest: 50, Writer: 50, Patient: 3}, Order: "c", Chart: new(int64(4)), Answers: []verdict{{At: 6e9, Refused: true}}},
		{Item: item{Sent: 6e9, Digest: 51, Writer: 51, Patient: 3}, Order: "a", Version: 1, Answers: []verdict{{At: 7e9, Refused: true}}},
	}
	h.Searches = []lookup{{OK: true, Patient: 3, Began: 9e9, AsOf: 7, Positions: []int64{6, 5}, Texts: []string{h.FHIRWrites[2].text(), h.FHIRWrites[1].text()}}}
	h.ScopedReads = []scopedRead{
		{Hospital: 1, Passed: 7, Positions: []int64{1, 2, 3}},
		{Hospital: 1, Key: keyOf(1), FreshAt: 9e9, Positions: []int64{1, 2}},
	}
	h.Lookups = []lookup{
		{Hospital: 1, Patient: 1, Began: 1.6e9, Ended: 1.7e9, OutOfScope: true},
		{Hospital: 1, Patient: 1, Began: 9e9, Ended: 10e9, OK: true, User: "u", AsOf: 7, Positions: []int64{0, 1, 2}, Sources: []string{"m1"}},
		{Hospital: 1, Patient: 1, Began: 9e9, Ended: 10e9, OK: true, Asked: 1, AsOf: 7, Positions: []int64{1, 2}, Sources: []string{"r2"}},
		{Hospital: 0, Patient: 1, Began: 9e9, Ended: 10e9, OK: true, AsOf: 7, Positions: []int64{0, 1, 2}, Sources: []string{"m1"}},
	}
	h.Holdings = []holding{{"r2", 1, []item{{Writer: 1, Number: 1}, {Writer: 2, Number: 1}}}}
	h.Disclosures = map[uint16][]disclosure{1: {
		{Kind: "lookup", Hospital: hospitalName(1), User: "u", Purpose: purposeOf("u"), OutOfScope: true},
		{Kind: "lookup", Hospital: hospitalName(1)},
		{Kind: "gained", Hospital: hospitalName(1)},
		{Kind: "missing", Node: "m1", During: span{8e9, 20e9}},
	}}
	return h
}

func (h *history) dropLine(i int)          { h.Disclosures[1] = slices.Delete(h.Disclosures[1], i, i+1) }
func (h *history) addLine(line disclosure) { h.Disclosures[1] = append(h.Disclosures[1], line) }

// addChart gives position 3 to a patient of the letters, and adds an empty chart of that patient.
func (h *history) addChart(asOf int64) {
	h.Planned[3].Patient = patients
	h.Searches = append(h.Searches, lookup{OK: true, Patient: patients, Began: 9e9, AsOf: asOf})
}

// accept has a refused FHIR write land, and be told so.
func (h *history) accept(i int) {
	h.Log, h.FHIRWrites[i].Answers = append(h.Log, h.FHIRWrites[i].Item.Digest), []verdict{{At: 10e9, Position: 7}}
}

var hospitalsSpoilers = []spoiler{
	{72, "an accepted write is lost", func(h *history) { h.Log = h.Log[:6] }},
	{72, "a write is there twice", func(h *history) { h.Log, h.FHIRWrites[2].Answers[0].Position = append(h.Log, 106), 7 }},
	{72, "a resend gets another position", func(h *history) { h.FHIRWrites[0].Answers[1].Position++ }},
	{72, "a refused write lands", func(h *history) { h.Log, h.FHIRWrites[3].Chart = append(h.Log, 50), new(int64(7)) }},
	{72, "two creates with one chart's ETag land", func(h *history) { h.accept(3) }},
	{72, "two updates of one version land", func(h *history) { h.accept(4) }},
	{72, "a write is refused for nothing", func(h *history) { h.FHIRWrites[4].Version = 2 }},
	{72, "a write is refused for one not yet sent", func(h *history) { h.FHIRWrites[4].Answers[0].At = 5e9 }},
	{72, "a write is never answered", func(h *history) { h.FHIRWrites[4].Answers = nil }},
	{73, "a scoped read leaves out another hospital's entry", func(h *history) { h.ScopedReads[0].Positions = []int64{1, 3} }},
	{73, "it repeats one", func(h *history) { h.ScopedReads[0].Positions = []int64{1, 2, 2, 3} }},
	{73, "a fresh one is stale", func(h *history) { h.ScopedReads[1].Positions = []int64{1} }},
	{73, "one by key gives another key's", func(h *history) { h.ScopedReads[1].Positions = []int64{1, 2, 3} }},
	{74, "a read gives an entry from before the scope", func(h *history) { h.ScopedReads[0].Positions = []int64{0, 1, 2, 3} }},
	{74, "a read gives another hospital's patient", func(h *history) { h.ScopedReads[0].Positions = []int64{1, 2, 3, 4} }},
	{74, "a lookup with no user gives a patient not yet gained", func(h *history) {
		l := &h.Lookups[0]
		l.OK, l.OutOfScope, l.AsOf, l.Positions = true, false, 1, []int64{0}
	}},
	{74, "a lookup with no user gives its own patient's earlier entries", func(h *history) { h.Lookups[1].User = "" }},
	{74, "a scoped consumer delivers what is not owed", func(h *history) {
		h.Scenario.ConsumerAt, h.Consumed.Arrived = 1, []delivery{{Position: 0}}
	}},
	{74, "a scoped node holds what is not owed", func(h *history) { h.Holdings[0].Items[0].Writer = 0 }},
	{355, "a light node's reader lacks an entry", func(h *history) { h.Scenario.Light, h.ScopedReads[0].Positions = []int{1}, []int64{1, 3} }},
	{355, "a light node holds nothing", func(h *history) { h.Scenario.Light, h.Holdings[0].Items = []int{1}, nil }},
	{402, "with outlines off, a reader lacks an entry", func(h *history) {
		h.Scenario.Light, h.Scenario.OutlinesOff, h.ScopedReads[0].Positions = []int{1}, true, []int64{1, 3}
	}},
	{404, "a light node's lookup lacks an entry", func(h *history) { h.Scenario.Light, h.Lookups[2].Positions = []int{1}, []int64{1} }},
	{408, "a scoped replica stays one", func(h *history) {
		h.Scenario.Light, h.Scenario.OutlinesOff, h.IsLight = []int{1}, true, []lightness{{Node: "r2"}}
	}},
	{421, "a chart lacks an entry", func(h *history) { h.addChart(4) }},
	{421, "a chart is whole, but stale", func(h *history) { h.addChart(3) }},
	{75, "a lookup within the scope is refused", func(h *history) { h.Lookups[0].Asked = 1 }},
	{75, "a lookup of the hospital's own patient, from its gain on, is refused", func(h *history) {
		h.Lookups[0].Began, h.Lookups[0].Ended, h.Lookups[0].Asked = 3e9, 4e9, 1
	}},
	{75, "a lookup with a user is refused", func(h *history) { h.Lookups[0].User = "u" }},
	{76, "a lookup out of scope is among the missing records", func(h *history) { h.dropLine(0) }},
	{76, "so is one of its own patient's earlier entries", func(h *history) { h.Lookups[1].User = "" }},
	{76, "it passes for a routine one", func(h *history) { h.Disclosures[1][0].OutOfScope = false }},
	{76, "it has another purpose", func(h *history) { h.Disclosures[1][0].Purpose = "audit" }},
	{77, "a routine lookup has no line", func(h *history) { h.dropLine(1) }},
	{77, "the missing records are of another time", func(h *history) { h.Disclosures[1][3].During.From = 11e9 }},
	{77, "two lookups have one record", func(h *history) { h.Lookups = append(h.Lookups, h.Lookups[2]) }},
	{77, "records are missing, though no node failed", func(h *history) { h.Scenario.NothingMissing = true }},
	{77, "a gain has no line", func(h *history) { h.dropLine(2) }},
	{77, "a gain is made up", func(h *history) { h.addLine(disclosure{Kind: "gained", Hospital: hospitalName(2)}) }},
	{77, "a lookup is made up", func(h *history) { h.addLine(disclosure{Kind: "lookup", Hospital: hospitalName(1), User: "v"}) }},
	{78, "a search lacks an order", func(h *history) { h.Searches[0].Positions = []int64{6} }},
	{78, "a search has an old version", func(h *history) { h.Searches[0].Positions[1] = 4 }},
	{78, "a search has another drug", func(h *history) { h.Searches[0].Texts[0] = "morphine" }},
	{78, "a search is whole, but stale", func(h *history) {
		l := &h.Searches[0]
		l.AsOf, l.Positions, l.Texts = 6, l.Positions[1:], l.Texts[1:]
	}},
}
