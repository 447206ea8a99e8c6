package fhir

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
)

func TestVersions(t *testing.T) {
	l := new(fakeLog)
	north, south := l.bridge(t, "north"), l.bridge(t, "south")
	created := north.create(order("1")).is(201)
	path := "MedicationRequest/" + created.id()
	south.get(path, `If-None-Match: W/"1"`).is(304)
	echoed := strings.Replace(created.Body.String(), "active", "cancelled", 1)
	cancelled := south.do(http.MethodPut, path, echoed, created.ifMatch(), byNurse).is(200, `"code":"south"`).Body.String()
	if strings.Contains(cancelled, "north") {
		t.Errorf("the bridge took the sender's word for its hospital: %s", cancelled)
	}
	north.get(path, `If-None-Match: W/"1"`).is(200, cancelled)
	north.get(created.Header().Get("Location")).is(200, created.Body.String())
	north.get(path+"/_history?_count=1").is(200, `"total":2`, cancelled, `"next"`)
	north.get(path + "/_history/3").is(404)
	north.get("MedicationDispense/" + created.id()).is(404)
	north.get("MedicationRequest/nothing").is(404)
}

func TestSearch(t *testing.T) {
	b := new(fakeLog).bridge(t, "north")
	id := b.create(order("1")).id()
	b.update(id, "cancelled")
	b.create(order("2,3"))
	b.create(orderFor(`{"reference":"Patient/bob"}`))
	for query, total := range map[string]int{
		"patient=ann":                              2,
		"subject=Patient/ann":                      2,
		"subject:Patient.identifier=urn:nhs|ann":   2,
		"patient:identifier=ann&_summary=count":    2,
		"patient=ann&_elements=status":             2,
		"patient=nobody":                           0,
		"patient=ann&status=active":                1,
		"patient=ann&status=active,cancelled":      2,
		"patient=ann&status:not=active":            1,
		"patient=ann&code=urn:drugs|warfarin":      2,
		"patient=ann&code=|warfarin":               0,
		`patient=ann&identifier=urn:orders|2%5C,3`: 1,
		"patient=bob&_id=" + id:                    0,
		"_id=" + id:                                1,
	} {
		b.get("MedicationRequest?"+query).is(200, fmt.Sprintf(`"total":%d`, total))
		b.do(http.MethodPost, "MedicationRequest/_search", query, "Content-Type: application/x-www-form-urlencoded").
			is(200, fmt.Sprintf(`"total":%d`, total))
	}
	for _, query := range []string{
		"", "status=active", "patient=", "patient=ann,bob", "subject=Group/ann", "patient=ann&stauts=active",
		"patient=ann&_count=-1", "patient=ann&_page=x", "patient=ann&_page=-1-chart-0", "patient=ann&_sort=status", "patient=ann&a;b",
	} {
		b.get("MedicationRequest?" + query).is(400)
	}
	b.get("MedicationRequest?patient=ann&stauts=active", "Prefer: handling=lenient").is(200, `"total":2`, `?patient=ann"`)
	b.get("MedicationRequest?patient=ann&_include=MedicationRequest:medication").is(200, `"total":2`, `?patient=ann"`)
	b.get("MedicationDispense?patient=ann&_include=MedicationDispense:prescription").is(400)
	b.get("Patient/ann/MedicationRequest?status=active").is(200, `"total":1`, "patient=ann")
	b.get("Patient/ann/MedicationRequest?patient=bob").is(400)
	b.Patients.Systems = []string{"urn:nhs"}
	b.get("MedicationRequest?patient.identifier=urn:nhs|ann").is(200, `"total":2`)
	b.get("MedicationRequest?patient.identifier=urn:north|ann").is(400, "urn:nhs")
	b.get("MedicationRequest?patient=77").is(400, "urn:nhs") // an empty answer would say that the patient has no orders
}

func TestPagesShowOneMomentAtAnyBridge(t *testing.T) {
	l := new(fakeLog)
	writer := l.bridge(t, "north")
	var want, got []string
	for i := range 5 {
		want = slices.Insert(want, 0, writer.create(order(fmt.Sprint(i))).id()+" active")
	}
	for next := "MedicationRequest?patient=ann&status=active&_count=2"; next != ""; {
		page := l.bridge(t, "south").get(next).is(200, `"total":5`).json()
		for _, e := range page.Children("entry") {
			got = append(got, e.Child("resource").Text("id")+" "+e.Child("resource").Text("status"))
		}
		next = ""
		if links := page.Children("link"); len(links) > 1 {
			next = links[1].Text("url")
		}
		writer.create(order(fmt.Sprint("after ", len(got)))).is(201)
		writer.update(strings.Fields(want[4])[0], "cancelled").is(200)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the pages show %q, want %q", got, want)
	}
}

func TestAnEntryThatNoBridgeWouldWriteIsNoVersion(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	id := b.create(order("1")).id()
	b.update(id, "cancelled")
	b.get("MedicationRequest/" + id).is(200)
	first := string(l.entries[0].Payload)
	third := strings.Replace(first, `"versionId":"1"`, `"versionId":"3"`, 1)
	for _, payload := range []string{
		"warfarin", order("2"), first, strings.Replace(third, "active", "live", 1), strings.Replace(third, "Patient/ann", "Patient/bob", 1),
	} {
		l.add("south", "ann", payload)
	}
	l.add("south", "bob", third)
	for _, b := range []testBridge{b, l.bridge(t, "east")} {
		b.get("MedicationRequest?patient=ann&partial=true").is(200, `"total":1`, "cancelled", "other formats", "4 in all", "copies", "1 in all")
		b.get("MedicationRequest?patient=bob&partial=true").is(200, `"total":0`, "1 in all")
	}
}

func TestALongHistoryIsReadOnce(t *testing.T) {
	l := new(fakeLog)
	const entries = 2*lookupStepBytes/entryBytes + 1
	for range entries {
		l.add("south", "ann", hl7Order)
	}
	b := l.bridge(t, "north")
	for i := range 10 {
		b.create(order(fmt.Sprint(i))).is(201)
		b.get("MedicationRequest?patient=ann&partial=true").is(200, fmt.Sprintf(`"total":%d`, i+1), fmt.Sprint(entries, " in all"))
	}
	if l.given > 2*entries+20 { // once to write, and once to read
		t.Errorf("lookups gave %d entries, of %d", l.given, entries)
	}
	l.given = 0
	b.get("MedicationRequest?patient=ann")
	if l.given != 1 {
		t.Errorf("a node gave %d entries for a reader of an unchanged chart, want 1", l.given)
	}
}

func TestTheCacheIsBoundedAndAWriteKeepsNoText(t *testing.T) {
	l := new(fakeLog)
	for _, status := range []int{201, 200} {
		b := l.bridge(t, "north")
		b.create(orderOfSize(10_000), keyA).is(status, "<<<")
		if b.charts.bytes > 1000 {
			t.Errorf("one order takes %d bytes of the cache", b.charts.bytes)
		}
	}
	cache := &l.bridge(t, "north").charts
	for i := range 10 {
		cache.put(chartName{key: fmt.Sprint(i)}, &chart{bytes: cacheBytes / 4})
	}
	if len(cache.charts) != 3 || cache.get(chartName{key: "9"}) == nil {
		t.Errorf("the cache has %v, want the last chart and two more", cache.charts)
	}
}
