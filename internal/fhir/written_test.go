package fhir

import (
	"net/http"
	"testing"
)

func TestAResourceThatIsOlderThanTheIndexIsNotCreatedAgain(t *testing.T) {
	authored := func(when string) string { return orderFor(ann + `,"authoredOn":"` + when + `"`) }
	dispense := `{"resourceType":"MedicationDispense","status":"completed","medicationCodeableConcept":{"text":"x"},"subject":` + ann +
		`,"whenHandedOver":"2027-01-04T12:00:00Z"}`
	l := new(fakeLog)
	l.bridge(t, "north").create(authored("2027-01-04T12:00:00.5+01:00")).is(201)
	l.bridge(t, "north").do(http.MethodPost, medicationDispense, dispense).is(201)
	l.completeFrom = 2
	for range 3 {
		l.add("south", "bob", "x")
	}
	b := l.bridge(t, "north")
	id := b.create(authored("2028-06-01")).is(201).id() // so that her chart is cached
	for _, when := range []string{"2027-01-04T12:00:00.5+01:00", "2027-01-04", "2027-01", "2026"} {
		b.create(authored(when)).is(503, "may be in the log already")
	}
	b.do(http.MethodPost, medicationDispense, dispense).is(503, "may be in the log already")
	l.has(t, 6)

	b.do(http.MethodPut, medicationRequest+"/"+id, withID(id, authored("2027-01-04")), `If-Match: W/"1"`).is(200)
	b.create(authored("2027-01-05"), b.get("MedicationRequest?patient=ann&partial=true").ifMatch()).is(201)
}
