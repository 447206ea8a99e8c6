package fhir

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/kestrel/ledger"
)

// age puts the entries before a position out of the index's reach, and a resend window's worth after them.
func (l *fakeLog) age(position ledger.Position) {
	l.completeFrom = position
	for range 3 {
		l.add("south", "filler", "x")
	}
}

// copyAs appends the first entry's payload again, with another number.
func (l *fakeLog) copyAs(number uint64) {
	l.add("south", "ann", strings.Replace(string(l.entries[0].Payload), `"versionId":"1"`, fmt.Sprintf(`"versionId":"%d"`, number), 1))
}

func (r reply) next() string { return r.json().Children("link")[1].Text("url") }

func TestCriteriaDoNotReviveAnOrderThatIsOutOfReach(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	b.update(b.create(order("1")).id(), "cancelled").is(200)
	l.age(2)
	b = l.bridge(t, "north")
	b.do(http.MethodPut, "MedicationRequest?identifier=1", order("1")).is(503, "partial=true")
	b.create(order("1"), unlessOrderOne).is(503, "partial=true")
	b.create(order("2")).is(201)
	b.do(http.MethodPut, "MedicationRequest?identifier=2", strings.Replace(order("2"), "active", "on-hold", 1)).is(200)
	for _, status := range []int{201, 200} {
		b.do(http.MethodPut, "MedicationRequest?identifier=3&partial=true", order("3")).is(status)
		b.create(order("4"), "If-None-Exist: identifier=4&partial=true").is(status)
	}
}

func TestAnOrderThatIsPlacedAgainShowsAtABridgeThatSawTheFirst(t *testing.T) {
	l := new(fakeLog)
	pharmacy := l.bridge(t, "north")
	pharmacy.update(pharmacy.create(order("1")).id(), "completed").is(200)
	pharmacy.get("MedicationRequest?patient=ann").is(200)
	l.age(2)
	id := l.bridge(t, "north").create(order("1")).is(201).id()
	l.bridge(t, "north").create(order("1")).is(200, id)
	pharmacy.get("MedicationRequest?patient=ann&status=active").is(200, `"total":1`, id)
}

func TestAResentUpdateWhoseFirstCopyIsGoneDoesNotLandAgain(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	id := b.create(order("1")).id()
	b.update(id, "on-hold", keyA).is(200)
	b.update(id, "active", keyB).is(200)
	l.completeFrom = 6 // each update follows the two notes of its key
	b = l.bridge(t, "north")
	b.update(id, "on-hold", keyA).is(503, "--resend-window")
	b.update(id, "cancelled", `If-Match: W/"3"`).is(200)
}

func TestAnOldPayloadThatIsAppendedAgainNeverReadsAsCurrent(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	id := b.create(order("1")).id()
	b.update(id, "cancelled").is(200)
	l.copyAs(1)
	b.get("MedicationRequest?patient=ann").is(200, "cancelled", "copies of old ones")
	l.age(2)
	short := l.bridge(t, "north")
	short.get("MedicationRequest/"+id).is(503, "copy of an old one")
	short.update(id, "on-hold").is(503)
	short.get("MedicationRequest?patient=ann&partial=true").is(200, `"total":0`, "copies of old ones")
	b.update(id, "entered-in-error").is(200)
	short.get("MedicationRequest/"+id).is(200, "entered-in-error")
}

func TestNoVersionNumberHidesLaterUpdates(t *testing.T) {
	for _, number := range []uint64{7, 1<<62 + 1, 1<<62 + 2, math.MaxUint64 - 1, math.MaxUint64} {
		l := new(fakeLog)
		b := l.bridge(t, "north")
		id := b.create(order("1")).id()
		l.copyAs(number)
		for _, status := range []string{"on-hold", "cancelled"} {
			b.update(id, status, b.get("MedicationRequest/"+id).ifMatch()).is(200)
			l.bridge(t, "south").get("MedicationRequest/"+id).is(200, status)
		}
	}
}

func TestADispenseWithAnOrdersIDHidesNoUpdate(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	id := b.create(order("1")).id()
	l.add("south", "ann", withID(id, `{"resourceType":"MedicationDispense","meta":{"versionId":"2"},"status":"completed",`+
		`"medicationCodeableConcept":{"text":"x"},"subject":`+ann+"}"))
	b.update(id, "cancelled").is(200)
	b.get("MedicationRequest/"+id).is(200, "cancelled")
}

func TestATagDoesNotMatchAnotherMessageAtItsPositionAfterARestore(t *testing.T) {
	l := new(fakeLog)
	id := l.bridge(t, "north").create(order("1")).id()
	l.add("south", "ann", hl7Order)
	seen := l.bridge(t, "north").get("MedicationRequest/" + id).ifMatch()
	l.era, l.entries = 1, l.entries[:1]
	l.add("south", "ann", hl7Order+"ORC|CA|1\r")
	b := l.bridge(t, "north")
	b.update(id, "on-hold", seen).is(412)
	read := b.get("MedicationRequest/"+id).is(200, `"versionId":"1-1.1"`)
	b.get("MedicationRequest/"+id+"/_history/1-1.1").is(200, read.Body.String())
	b.update(id, "on-hold", read.ifMatch()).is(200)
}

func TestPagesSkipNothingAtABridgeWhoseChartBeginsLater(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	var ids []string
	for i := range 4 {
		ids = append(ids, b.create(order(fmt.Sprint(i))).id())
	}
	first := b.get("MedicationRequest?patient=ann&partial=true&_sort=_lastUpdated&_count=2").is(200, ids[:2]...)
	l.age(2)
	l.bridge(t, "north").get(first.next()).is(200, ids[2:]...)
	b.get("MedicationRequest?patient=ann&_page=2-chart-4").is(410, "begin again")
}

func TestASearchWithoutHL7OrdersDoesNotPassForTheChart(t *testing.T) {
	for _, payload := range []string{hl7Order, "an order in another format"} {
		l := new(fakeLog)
		l.add("south", "ann", payload)
		b := l.bridge(t, "north")
		b.get("MedicationRequest?patient=ann").is(200, `"total":1`, "UNREAD ENTRY", "position 0 from south")
		b.get("MedicationRequest?patient=ann&partial=true").is(200, "position 0 from south")
	}
}

func TestAScopedBridgeGivesAnothersMatchOnlyToAUser(t *testing.T) {
	l := new(fakeLog)
	l.bridge(t, "north").create(strings.Replace(order("1"), "warfarin", "dolutegravir", 1)).is(201)
	l.scopedTo = "south"
	b := l.bridge(t, "south")
	b.create(order("1"), unlessOrderOne).is(403, userHeader)
	b.create(order("1"), unlessOrderOne, userHeader+": nurse").is(200, "dolutegravir")
	b.create(order("2")).is(201)
	b.create(order("2")).is(200)
}

func TestAScopedBridgeGivesAReaderOnlyWhatANodeGaveForThatReader(t *testing.T) {
	l := new(fakeLog)
	l.bridge(t, "north").create(order("1")).is(201)
	l.scopedTo = "south"
	b := l.bridge(t, "south")
	const search = "MedicationRequest?patient=ann&partial=true"
	b.get(search, userHeader+": nurse-1").is(200, `"total":1`)
	l.age(1)
	b.get(search, userHeader+": nurse-2").is(200, `"total":0`)
}

func TestSearchesAsTheStandardSpellsThem(t *testing.T) {
	b := new(fakeLog).bridge(t, "north")
	ids := b.create(order("1")).id() + "," + b.create(order("2")).id()
	const xml = "Accept: application/fhir+xml"
	b.get(b.get("MedicationRequest?patient=ann&_count=1&_format=json", xml).next(), xml).is(200)
	b.get("MedicationRequest?_id="+ids).is(200, `"total":2`)
	b.get("MedicationDispense?prescription="+ids).is(200, `"total":0`)
	b.get("MedicationRequest?patient=ann&status=&_page=&unknown=").is(200, `"total":2`)
	b.get("MedicationRequest?_id=" + ids + "," + newID("bob", hashOf())).is(400)
	b.do(http.MethodPut, "MedicationRequest?identifier=&patient=ann", order("3")).is(400)
}

// net/http cancels the request's context when the client closes its sending side.
func TestAWriteOutlivesTheEndOfItsRequest(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	const orders = 30
	for i := range orders {
		r := httptest.NewRequestWithContext(ctx, http.MethodPost, testBase+medicationRequest, strings.NewReader(order(fmt.Sprint(i))))
		r.Header.Set("Content-Type", fhirJSON)
		b.ServeHTTP(httptest.NewRecorder(), r)
	}
	l.has(t, orders)
}

func TestAValueThatR4ForbidsIsRefusedButStaysInSightOnceStored(t *testing.T) {
	for _, member := range []string{
		`"dosageInstruction":[{"doseAndRate":[{"doseQuantity":{"value":5,"comparator":"<"}}]}]`,
		`"authoredOn":"0000-01-01"`,
		`"courseOfTherapyType":{"coding":[{"code":"a  b"}]}`,
	} {
		l := new(fakeLog)
		b := l.bridge(t, "north")
		b.create(orderFor(ann + "," + member)).is(400)
		l.add("south", "ann", withID(newID("ann", hashOf()), orderFor(ann+`,"meta":{"versionId":"1"},`+member)))
		b.get("MedicationRequest?patient=ann").is(200, `"total":1`)
	}
}

func TestALateResendMakesNoOrderBesideItsOwnCancellation(t *testing.T) {
	l := new(fakeLog)
	l.age(1)
	l.age(1)
	id := l.bridge(t, "north").create(orderFor(ann), keyA).is(201).id()
	for _, status := range []string{"on-hold", "cancelled"} {
		body := withID(id, strings.Replace(orderFor(ann), "active", status, 1))
		l.bridge(t, "south").do(http.MethodPut, "MedicationRequest/"+id, body, byNurse).is(200)
		l.age(ledger.Position(len(l.entries) - 1))
		l.bridge(t, "north").create(orderFor(ann), keyA).is(503, "may be a resend")
	}
	l.bridge(t, "north").create(orderFor(ann), keyB).is(201)
}

func TestAStoredCancellationAfterAJumpInNumbersCounts(t *testing.T) {
	for _, jump := range []uint64{1 << 63, math.MaxUint64 - 2} {
		l := new(fakeLog)
		b := l.bridge(t, "north")
		id := b.create(order("1")).id()
		store := func(number uint64, status string) {
			l.copyAs(number)
			e := &l.entries[len(l.entries)-1]
			e.Payload = []byte(strings.Replace(string(e.Payload), "active", status, 1))
			e.Condition = &ledger.Mark{Position: e.Position}
		}
		l.copyAs(jump)
		store(jump+1, "on-hold")
		store(jump+2, "cancelled")
		b.get("MedicationRequest?patient=ann").is(200, "cancelled")
		store(jump+1, "on-hold")
		read := b.get("MedicationRequest/"+id).is(200, "cancelled")
		l.age(3)
		l.bridge(t, "south").update(id, "entered-in-error", read.ifMatch()).is(200)
		store(jump+2, "cancelled")
		b.get("MedicationRequest/"+id).is(200, "entered-in-error")
	}
}

func TestAStoredWriteThatBreaksARuleCanBeResentAndCancelled(t *testing.T) {
	const dose = `,"dosageInstruction":[{"doseAndRate":[{"doseQuantity":{"value":5,"comparator":"<"}}]}]`
	for more, header := range map[string]string{
		dose: "Accept: */*",
		`,"courseOfTherapyType":{"coding":[{"code":"a  b"}]}` + dose:     "Accept: */*",
		`,"contained":[` + orderFor(`{"reference":"Patient/bob"}`) + "]": "Accept: */*",
		`,"identifier":[{"value":"3"}]`:                                  "If-None-Exist: identifier=old-3",
	} {
		l := new(fakeLog)
		b := l.bridge(t, "north")
		const key = "Idempotency-Key: stored"
		body, hash := orderFor(ann+more), hashOf(medicationRequest, "", "stored")
		id := newID("ann", hash)
		meta := fmt.Sprintf(`,"meta":{"versionId":"1","tag":[%s]}`, tag(requestTag, hash).JSON())
		l.add("north", "ann", withID(id, orderFor(ann+more+meta)))
		b.create(body, key, header).is(200, id)
		put := func(body string) reply { return b.do(http.MethodPut, "MedicationRequest/"+id, withID(id, body), keyB) }
		put(orderFor(ann+more+`,"authoredOn":"0000"`)).is(400, "authoredOn")
		put(orderFor(ann+more+`,"meta":{"tag":[{"code":"a  b"}]}`)).is(400, "meta.tag")
		put(orderFor(ann+strings.Replace(dose, "5", "6", 1))).is(400, "comparator")
		for range 2 {
			put(strings.Replace(body, "active", "cancelled", 1)).is(200, "cancelled")
		}
		l.has(t, 2)
	}
}

func TestAScopedReadThatRanOutOfTimeGoesOnForItsReaderAlone(t *testing.T) {
	l := new(fakeLog)
	path := "MedicationRequest/" + l.bridge(t, "north").create(order("1")).id()
	const step = lookupStepBytes / entryBytes
	for range step {
		l.add("north", "ann", hl7Order)
	}
	l.scopedTo, l.failFrom = "south", 1
	b := l.bridge(t, "south")
	const nurse = userHeader + ": nurse"
	b.get(path, nurse).is(503)
	l.failFrom = 0
	read := func(wantAll bool, headers ...string) {
		t.Helper()
		l.given = 0
		b.get(path, headers...).is(200)
		if (l.given == len(l.entries)) != wantAll {
			t.Errorf("a node gave %d of %d entries for %q", l.given, len(l.entries), headers)
		}
	}
	b.get(path).is(403)
	read(true, userHeader+": doctor")
	read(true, nurse, purposeHeader+": audit")
	read(false, nurse)
	read(true, nurse)
}
