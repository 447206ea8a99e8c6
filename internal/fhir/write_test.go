package fhir

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/kestrel/client"
)

func TestAResendLandsOnce(t *testing.T) {
	for _, when := range []string{"before", "after", "never"} {
		l := new(fakeLog)
		late := func() {}
		lose := func(land func()) {
			switch when {
			case "before":
				land()
			case "after":
				late = land
			}
		}
		first, second := l.bridge(t, "north"), l.bridge(t, "north")
		l.intercept = lose
		first.create(orderFor(ann), keyA).is(503, "outcome is unknown")
		id := second.create(" "+orderFor(ann), keyA).id()
		late()
		first.create(orderFor(ann), keyA).is(200, id)
		l.has(t, 1)

		l.intercept = lose
		first.update(id, "on-hold", `If-Match: W/"1"`, keyB).is(503)
		second.update(id, "on-hold", `If-Match: W/"1"`, keyB).is(200, `"versionId":"2"`)
		first.create(orderFor(ann), keyA).is(200, id, "on-hold")
		second.update(id, "cancelled", `If-Match: W/"2"`).is(200, `"versionId":"3"`)
		late()
		first.update(id, "on-hold", `If-Match: W/"1"`, keyB).is(200, `"versionId":"2"`)
		first.create(orderFor(ann), keyA).is(200, id, "cancelled")
		l.has(t, 3)
	}
}

// Nothing tells such a resend from a racer, so it is told that its request is in the log, and is not acknowledged.
func TestAResendWithNoKeyLandsOnce(t *testing.T) {
	for _, when := range []string{"before", "after", "never"} {
		l := new(fakeLog)
		late := func() {}
		lose := func(land func()) {
			switch when {
			case "before":
				land()
			case "after":
				late = land
			}
		}
		resent := func(r reply, status int) {
			if t.Helper(); when == "before" {
				r.is(409, "in the log already")
			} else {
				r.is(status)
			}
		}
		first, second := l.bridge(t, "north"), l.bridge(t, "north")
		l.intercept = lose
		first.create(orderFor(ann)).is(503, "outcome is unknown")
		resent(second.create(" "+orderFor(ann)), 201)
		late()
		first.create(orderFor(ann)).is(409, "in the log already")
		l.has(t, 1)

		id := first.create(order("1")).is(201).id()
		l.intercept = lose
		first.update(id, "on-hold", `If-Match: W/"1"`).is(503)
		resent(second.update(id, "on-hold", `If-Match: W/"1"`), 200)
		second.update(id, "cancelled", `If-Match: W/"2"`).is(200, `"versionId":"3"`)
		late()
		first.update(id, "on-hold", `If-Match: W/"1"`).is(409, "in the log already")
		first.get("MedicationRequest/"+id).is(200, "cancelled")
		l.has(t, 4)
	}
}

func TestWhatMakesTwoCreatesOne(t *testing.T) {
	l := new(fakeLog)
	north, south := l.bridge(t, "north"), l.bridge(t, "south")
	heparin := strings.NewReplacer("warfarin", "heparin").Replace
	id := north.create(order("1")).is(201).id()
	south.create(order("1")).is(200, id)
	north.create(heparin(order("1"))).is(409, "position 0")
	south.create(heparin(order("1")), "If-None-Exist: identifier=urn:orders|1").is(200, id, "warfarin")
	south.create(heparin(order("1"))).is(201) // north cannot use up south's numbers
	north.create(order("1"), "If-None-Exist: identifier=1").is(200, id)
	north.create(heparin(order("1")), "If-None-Exist: "+testBase+"MedicationRequest?identifier=urn%3Aorders%7C1&patient=ann").is(412, "multiple-matches")
	north.create(order("2"), "If-None-Exist: identifier=urn:orders|2").is(201)
	north.create(order("3"), "If-None-Exist: status=active").is(400, "If-Match")
	north.create(order("3"), "If-None-Exist: ").is(400)
	north.create(order("3"), "If-None-Exist: identifier=3&patient=bob").is(400, "another patient")
	l.has(t, 3)

	north.create(orderFor(ann)).is(201)
	south.create(orderFor(ann)).is(201)
	north.create(orderFor(ann), "Idempotency-Key: a").is(201)
	south.create(orderFor(ann), "Idempotency-Key: a").is(200)
	north.create(heparin(orderFor(ann)), "Idempotency-Key: a").is(409)
	l.has(t, 6)
}

func TestRacingWritesHaveOneWinner(t *testing.T) {
	l := new(fakeLog)
	var bridges []testBridge
	for i := range 4 {
		bridges = append(bridges, l.bridge(t, fmt.Sprint("hospital-", i)))
	}
	race := func(won, lost int, write func(testBridge) reply) {
		t.Helper()
		var winners atomic.Int32
		var racers sync.WaitGroup
		for _, b := range bridges {
			racers.Go(func() {
				if r := write(b); r.Code == won {
					winners.Add(1)
				} else if r.Code != lost {
					t.Errorf("a loser got %d %s", r.Code, r.Body)
				}
			})
		}
		racers.Wait()
		if winners.Load() != 1 {
			t.Fatalf("%d won", winners.Load())
		}
	}
	race(201, 200, func(b testBridge) reply { return b.create(order("1")) }) // and now each has the chart in its cache
	id := bridges[0].create(order("1")).id()
	race(200, 412, func(b testBridge) reply { return b.update(id, "completed", `If-Match: W/"1"`, byNurse) })
	seen := bridges[0].get("MedicationRequest?patient=ann").ifMatch()
	race(201, 412, func(b testBridge) reply { return b.create(orderFor(ann), seen) })
	l.has(t, 3)
}

func TestAChartsTagCoversHL7Messages(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	id := b.create(order("1"), `If-Match: W/"chart-0"`).is(201).id()
	seen := b.get("MedicationRequest?patient=ann").ifMatch()
	l.add("south", "ann", hl7Order)
	b.create(order("2"), seen).is(412, "position 1, from south")
	b.update(id, "on-hold", seen).is(412, "position 1, from south")
	b.create(order("1"), `If-Match: W/"chart-0"`).is(409, "in the log already")
	b.create(order("2"), `If-Match: W/"chart-9"`).is(412, "beyond the end")
	b.create(order("2"), `If-Match: `).is(400)
	b.create(order("2"), b.get("MedicationRequest?patient=ann&partial=true").is(200, "HL7v2 messages", "position 1 from south").ifMatch()).is(201)
}

func TestAResourcesTagCoversHL7MessagesButNoOtherResource(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	l.add("south", "ann", hl7Order)
	id := b.create(order("1")).id()
	path := "MedicationRequest/" + id
	b.create(order("2")).is(201)
	held := b.update(id, "on-hold", `If-Match: "1"`, keyA).is(200)

	l.add("south", "ann", hl7Order)
	b.update(id, "active", held.ifMatch()).is(412, "position 6, from south")
	b.update(id, "on-hold", `If-Match: "1"`, keyA).is(200, held.Body.String())
	read := b.get(path, `If-None-Match: W/"2"`).is(200, `"versionId":"2-6"`)
	b.get(path+"/_history/2-6").is(200, read.Body.String())
	b.get(path + "/_history/2-7").is(404)
	b.get("MedicationRequest?patient=ann&partial=true").is(200, read.Body.String())

	l.add("south", "ann", "an order in another format")
	b.update(id, "active", read.ifMatch()).is(412, "position 7")
	read = b.get(path)
	for range 2 {
		b.update(id, "active", read.ifMatch(), keyB).is(200, `"versionId":"3"`)
	}
	l.has(t, 7)
}

func TestAnUpdateWithNoConditionCannotUndoALaterOne(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	id := b.create(order("1")).id()
	b.update(id, "on-hold").is(200, `"versionId":"2"`)
	l.bridge(t, "south").update(id, "on-hold").is(200, `"versionId":"2"`)
	b.update(id, "active").is(200, `"versionId":"3"`)
	b.update(id, "on-hold").is(409, "already, as version 2")
	b.update(id, "on-hold", "Idempotency-Key: a").is(200, `"versionId":"4"`)
	b.update(id, "cancelled", "Idempotency-Key: a").is(409, "Idempotency-Key")
	b.update(id, "cancelled").is(200)
	b.create(order("1")).is(200, id, "cancelled")
	b.update(id, "draft").is(409, "needs If-Match")
	b.update(id, "active", `If-Match: W/"5"`).is(200)
	b.update(id, "draft").is(409) // its first copy may lie in a paused bridge
	l.has(t, 6)
}

func TestConditionalUpdate(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	put := func(number, status string, headers ...string) reply {
		body := strings.Replace(order(number), "active", status, 1)
		return b.do(http.MethodPut, "MedicationRequest?identifier=urn:orders|"+number, body, headers...)
	}
	put("1", "active", `If-Match: W/"1"`).is(503, "may yet land") // so no 412, which would promise that it never does
	l.has(t, 0)
	id := put("1", "active").is(201).id()
	put("1", "active").is(200, `"versionId":"1"`)
	put("1", "cancelled").is(200, id, `"versionId":"2"`)
	put("1", "active").is(409)

	put("2", "cancelled").is(201) // it has overtaken its order
	put("2", "active").is(409)
	b.create(order("2")).is(409)
	l.has(t, 3)
}

func TestTagsFromBeforeARestoreMatchNothingNew(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	id := b.create(order("1")).id()
	lost := b.update(id, "on-hold").ifMatch()
	seen := b.get("MedicationRequest?patient=ann").ifMatch()
	l.era, l.entries = 1, l.entries[:1]
	b = l.bridge(t, "north")
	current := b.update(id, "cancelled", `If-Match: W/"1"`).is(200, `"versionId":"1.2"`).ifMatch()
	b.update(id, "active", lost).is(412)
	b.create(order("2"), seen).is(412, "another era")
	b.update(id, "active", current).is(200)
	b.create(order("2"), b.get("MedicationRequest?patient=ann").ifMatch()).is(201)
}

func TestAnIncompleteChartIsNotTakenForAWholeOne(t *testing.T) {
	l := new(fakeLog)
	id := l.bridge(t, "north").create(order("1")).id()
	l.completeFrom = 1
	b := l.bridge(t, "north")
	b.create(order("1")).is(503, "--resend-window")
	b.update(id, "cancelled").is(503, "only from position 1")
	b.get("MedicationRequest/" + id).is(503)
	b.get("MedicationRequest?patient=ann&partial=true").is(200, "there may be earlier ones")
	b.get("MedicationRequest?patient=ann").is(503, "partial=true")
	for range b.ResendWindow {
		l.add("south", "bob", "x")
	}
	b.create(order("2"), `If-Match: W/"chart-0"`).is(503, "cannot be judged")
	b.create(order("2")).is(201)
	l.completeFrom = 0 // the index has grown
	b.get("MedicationRequest?patient=ann").is(200, `"total":2`)
}

func TestNoFailureOfTheLogRefusesAWrite(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	var stopped error
	b.stop = func(err error) { stopped = err }
	for _, l.lookupErr = range []error{client.ErrUnavailable, client.ErrForked, client.ErrDenied} {
		b.create(order("1")).is(503, "outcome is unknown")
	}
	b.get("MedicationRequest?patient=ann").is(403, userHeader)
	b.get("metadata").is(200, "CapabilityStatement")
	if !errors.Is(stopped, client.ErrForked) {
		t.Errorf("the bridge stopped with %v", stopped)
	}
}

func TestAResourceKeepsItsPatient(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	bobs := b.create(orderFor(`{"reference":"Patient/bob"}`)).id()
	b.update(bobs, "active").is(422, "one patient for good")
	b.update("mine", "active").is(405, "POST")
	b.update(newID("ann", hashOf()), "active").is(404)
	b.do(http.MethodPut, "MedicationRequest/"+bobs, order("1")).is(400, "same id")
	dispense := `{"resourceType":"MedicationDispense","status":"completed","medicationCodeableConcept":{"text":"x"},"subject":` + ann +
		`,"authorizingPrescription":[{"reference":"MedicationRequest/%s"}]}`
	b.do(http.MethodPost, medicationDispense, fmt.Sprintf(dispense, bobs)).is(422, "another patient's")
	b.do(http.MethodPost, medicationDispense, fmt.Sprintf(dispense, "RX-20270104001")).is(201) // another server's id
	l.has(t, 2)
}

func TestOneNodeCannotHaveAWriteAnsweredWithAReplacedVersion(t *testing.T) {
	l := new(fakeLog)
	id := l.bridge(t, "north").create(order("1")).id()
	l.bridge(t, "north").update(id, "on-hold").is(200)
	l.bridge(t, "south").update(id, "cancelled", byNurse).is(200)
	l.hiddenFrom = 2
	b := l.bridge(t, "north")
	b.create(order("1")).is(503, "left out position 2")
	b.create(withID("other", order("1")), "If-None-Exist: identifier=1").is(503, "left out position 2")
	b.update(id, "on-hold").is(503, "left out position 2")
	l.hiddenFrom = 0
	b.create(order("1")).is(200, "cancelled")
}
