package fhir

import (
	"net/http"
	"strings"
	"testing"
)

const keyA, keyB = "Idempotency-Key: a", "Idempotency-Key: b"

func withID(id, resource string) string { return `{"id":"` + id + `",` + resource[len("{"):] }

func TestOrdersThatDifferOnlyInTheSendersNameForThemAreTwo(t *testing.T) {
	l := new(fakeLog)
	for _, status := range []int{201, 200} {
		b := l.bridge(t, "north")
		for _, name := range []string{"a", "b"} {
			b.create(withID(name, orderFor(ann))).is(status)
			b.create(orderFor(ann), "If-None-Exist: identifier="+name).is(status)
			b.do(http.MethodPut, "MedicationRequest?identifier=put-"+name, orderFor(ann)).is(status)
		}
		b.create(b.create(orderFor(ann), keyA).is(status).Body.String(), keyA).is(200) // the bridge's id is not the sender's
		l.has(t, 7)
	}
}

// The standard's own examples are like this, and so are the items of some systems' prescriptions.
func TestOrdersWithIdsOfTheirOwnMayShareAnIdentifier(t *testing.T) {
	l := new(fakeLog)
	item := func(id, drug string) reply {
		return l.bridge(t, "north").create(withID(id, strings.Replace(order("1"), "warfarin", drug, 1)))
	}
	first, second := item("a", "warfarin").is(201).id(), item("b", "heparin").is(201).id()
	item("b", "heparin").is(200, second)
	third := item("c", "warfarin").is(201).id()
	item("a", "warfarin").is(200, first)
	item("c", "warfarin").is(200, third)
	item("a", "aspirin").is(409, "position 0")
	l.bridge(t, "north").create(strings.Replace(order("1"), "warfarin", "aspirin", 1)).is(409)
	l.bridge(t, "south").get("MedicationRequest?patient=ann").is(200, `"total":3`)
	l.has(t, 3)
}

func TestAnOrderThatIsPlacedAgainIsNotTakenForItsCancelledTwin(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	created := b.create(orderFor(ann))
	b.do(http.MethodPut, "MedicationRequest/"+created.id(), strings.Replace(created.Body.String(), "active", "cancelled", 1)).is(200)
	b.create(orderFor(ann)).is(409, "in the log already")
	b.create(orderFor(ann), b.get("MedicationRequest?patient=ann").ifMatch()).is(201)
	l.has(t, 3)
}

func TestTwoUsersOfAHospitalDoNotBothWinAnOrder(t *testing.T) {
	b := new(fakeLog).bridge(t, "north")
	created := b.create(order("1"))
	for range 2 {
		b.update(created.id(), "completed", created.ifMatch(), userHeader+": ward-7", keyA).is(200)
		b.update(created.id(), "completed", created.ifMatch(), userHeader+": ward-8").is(412)
	}
}

func TestASearchTellsApartPatientsWithOneNumberInTwoSystems(t *testing.T) {
	b := new(fakeLog).bridge(t, "north")
	norths := b.create(orderFor(`{"identifier":{"system":"urn:north","value":"ann"}}`)).id()
	b.create(orderFor(`{"identifier":{"system":"urn:south","value":"ann"}}`)).is(201)
	either := b.create(orderFor(ann)).id()
	b.get("MedicationRequest?patient.identifier=urn:north|ann").is(200, `"total":2`, norths, either, "another system", "position 1 from")
	b.get("MedicationRequest?patient=ann").is(200, `"total":3`)
	b.Patients.Systems = []string{"urn:north", "urn:south"}
	b.get("MedicationRequest?patient.identifier=urn:north|ann").is(200, `"total":3`)
}
