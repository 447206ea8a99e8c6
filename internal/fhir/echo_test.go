package fhir

import (
	"net/http"
	"testing"
)

const aFill = `{"resourceType":"MedicationDispense","status":"completed","medicationCodeableConcept":{"text":"oxycodone"},` +
	`"identifier":[{"system":"urn:rx","value":"77"}],"subject":` + ann + "}"

func TestASecondFillUnderOneNumberIsNotAcknowledged(t *testing.T) {
	dated := func(when string) string { return `{"whenHandedOver":"` + when + `",` + aFill[1:] }
	const noHeader = "Accept: */*"
	for _, c := range []struct {
		fill, header string
		again        int // at the same hospital
	}{
		{aFill, noHeader, 409},
		{dated("2027-01-04"), noHeader, 409},
		{dated("2027-01-04T12:00:00Z"), noHeader, 200},
		{withID("1", aFill), noHeader, 200},
		{aFill, keyA, 200},
	} {
		l := new(fakeLog)
		l.bridge(t, "north").do(http.MethodPost, medicationDispense, c.fill, c.header).is(201)
		l.bridge(t, "north").do(http.MethodPost, medicationDispense, c.fill, c.header).is(c.again)
		l.bridge(t, "south").do(http.MethodPost, medicationDispense, c.fill, c.header).is(409)
		l.bridge(t, "south").do(http.MethodPost, medicationDispense, c.fill, "If-None-Exist: identifier=urn:rx|77").is(200)
		l.has(t, 1)
	}
}

func TestAStoredVersionThatIsPassedOnIsNotStoredAgain(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	created := b.create(withID("mine", orderFor(ann)))
	id, stored := created.id(), string(l.entries[0].Payload)
	path := medicationRequest + "/" + id
	b.do(http.MethodPut, path, stored).is(200, `"versionId":"1"`)
	b.update(id, "on-hold").is(200)
	b.do(http.MethodPut, path, stored).is(409, "has replaced it")
	b.update(id, "cancelled").is(200)
	for _, b := range []testBridge{b, l.bridge(t, "south")} {
		b.create(stored).is(200, id, "cancelled")
		b.create(string(l.entries[1].Payload), keyA).is(200, id, "cancelled")
	}
	l.has(t, 3)
	b.create(created.Body.String(), keyB).is(201) // what was read may be ordered again

	l.age(0)
	l.completeFrom = 3
	l.bridge(t, "south").create(stored).is(503, "taken from the log")
}

func TestALostUpdateDoesNotUndoALaterOne(t *testing.T) {
	l, id, lost := restored(t, "draft", "cancelled")
	b, path := l.bridge(t, "north"), medicationRequest+"/"+id
	b.update(id, "on-hold").is(200)
	b.do(http.MethodPut, path, lost[0]).is(409, "before a restore")
	b.do(http.MethodPut, path, lost[1]).is(200, "cancelled")

	l, id, lost = restored(t, "draft")
	b = l.bridge(t, "north")
	for range 2 {
		b.do(http.MethodPut, medicationRequest+"/"+id, lost[0]).is(200, `"versionId":"1.2"`)
	}
}
