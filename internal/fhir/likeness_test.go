package fhir

import (
	"net/http"
	"strings"
	"testing"
)

const unlessOrderOne = "If-None-Exist: identifier=urn:orders|1"

func TestASecondRequestWithTheSameContentIsNoResend(t *testing.T) {
	l := new(fakeLog)
	north, south := l.bridge(t, "north"), l.bridge(t, "south")
	for _, status := range []int{201, 200} {
		north.create(withID("fill-1", order("1")), keyA).is(status, `"code":"2"`)
		north.create(withID("fill-2", order("1")), keyB).is(status, `"code":"5"`)
	}
	north.create(withID("fill-3", order("1")), keyA).is(409, "Idempotency-Key")
	for _, b := range []testBridge{north, south} {
		b.create(order("1")).is(409, "same identifiers")
		b.create(order("1"), "Idempotency-Key: c").is(409, "same identifiers")
	}
	l.has(t, 2)
}

func TestARepeatThatNothingNamesIsNotAcknowledged(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	var late func()
	l.intercept = func(land func()) { late = land }
	b.create(orderFor(ann)).is(503)
	b.create(orderFor(ann)).is(201)
	late()
	b.create(orderFor(ann)).is(409, "in the log already", "Idempotency-Key")
	b.create(orderFor(ann), keyA).is(201)
	l.has(t, 2)
}

func TestOfRacersWhoLookAlikeOneWins(t *testing.T) {
	const seen = `If-Match: W/"chart-0"`
	for _, more := range []string{"Accept: */*", unlessOrderOne} {
		for _, c := range []struct {
			first, second string
			status        int
		}{
			{keyA, keyB, 412},
			{userHeader + ": a", userHeader + ": b", 412},
			{userHeader + ": a", userHeader + ": a", 409},
			{keyA, keyA, 200},
		} {
			l := new(fakeLog)
			l.bridge(t, "north").create(order("1"), seen, more, c.first).is(201)
			l.bridge(t, "north").create(order("1"), seen, more, c.second).is(c.status)
			l.bridge(t, "south").create(order("1"), seen, more).is(412)
			l.has(t, 1)
		}
	}
	b := new(fakeLog).bridge(t, "north")
	created := b.create(order("1"))
	b.update(created.id(), "completed", created.ifMatch()).is(200)
	b.update(created.id(), "completed", created.ifMatch()).is(409, "in the log already")
}

func TestAKeyServesOneOfAPatientsRequests(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	id := b.create(order("1"), keyA).is(201).id()
	b.create(strings.Replace(order("1"), "warfarin", "heparin", 1), keyA, unlessOrderOne).is(409, "Idempotency-Key")
	b.update(id, "on-hold", keyA).is(409, "Idempotency-Key")
	b.create(order("1"), keyA, unlessOrderOne).is(200, id)
	l.has(t, 1)
}

func TestAWriteThatCanLandLaterIsNotRefused(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	for _, tag := range []string{`W/"1"`, "*"} {
		b.do(http.MethodPut, "MedicationRequest?identifier=1", order("1"), "If-Match: "+tag).is(503, "may yet land")
	}
	id := b.create(order("1")).id()
	b.do(http.MethodPut, "MedicationRequest?identifier=2", withID(id, order("2"))).is(503, "may yet land")
	b.update(id, "on-hold", `If-Match: W/"2"`).is(503, "may yet land")
	b.update(id, "on-hold", `If-Match: W/"1-1"`).is(503, "may yet land")
	l.has(t, 1)
	l.add("south", "bob", hl7Order)
	b.update(id, "on-hold", `If-Match: W/"1-1"`).is(412)
}

func TestCriteriaThatWouldMissTheirOwnOrderAreRefused(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	b.create(order("KÖLN"), "If-None-Exist: identifier=K\xd6LN").is(400, "UTF-8")
	b.do(http.MethodPut, "MedicationRequest?identifier=K%D6LN", order("KÖLN")).is(400, "UTF-8")
	b.get("MedicationRequest?patient=ann&identifier=K%D6LN").is(400, "UTF-8")
	b.create(order("A+1"), "If-None-Exist: identifier=A+1").is(400, "percent-encode")
	b.create(order("KÖLN"), "If-None-Exist: identifier=KÖLN").is(201)
	b.create(order("KÖLN"), "If-None-Exist: identifier=K%C3%96LN").is(200)
}

func TestADispenseContainsNoOtherPatientsOrder(t *testing.T) {
	const annByNumber = `{"identifier":{"system":"urn:nhs","value":"ann"}}`
	for subject, status := range map[string]int{
		annByNumber: 201, `{"reference":"Patient/77"}`: 201, `{"display":"Ann"}`: 422,
		strings.Replace(annByNumber, "ann", "bob", 1): 422, `{"reference":"Patient/78"}`: 422, `{"reference":"#bob"}`: 422,
	} {
		b := new(fakeLog).bridge(t, "north")
		b.Patients.Systems = []string{"urn:nhs"}
		b.do(http.MethodPost, medicationDispense, `{"resourceType":"MedicationDispense","status":"completed","medicationCodeableConcept":{"text":"x"},`+
			`"subject":{"reference":"Patient/77",`+annByNumber[1:]+`,"authorizingPrescription":[{"reference":"#rx"}],"contained":[`+
			withID("rx", orderFor(subject))+`,{"resourceType":"Patient","id":"bob","identifier":[{"system":"urn:nhs","value":"bob"}]}]}`).is(status)
	}
}

func TestAnUpdateByMistypedCriteriaCreatesNothing(t *testing.T) {
	l := new(fakeLog)
	id := l.bridge(t, "north").create(order("A+1")).id()
	l.bridge(t, "north").create(order("B,1")).is(201)
	cancel := func(criteria, number string) reply {
		body := strings.Replace(order(number), "active", "cancelled", 1)
		return l.bridge(t, "south").do(http.MethodPut, "MedicationRequest?identifier="+criteria, body, byNurse)
	}
	cancel("A+1", "A+1").is(400, "%2B")
	cancel("B,1", "B,1").is(503, "no identifier of the resource")
	l.has(t, 2)
	cancel("A%2B1", "A+1").is(200, id)
	cancel("A%2B1", "renumbered").is(200, id)
}
