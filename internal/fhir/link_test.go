package fhir

import (
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

func (l *fakeLog) link(old, survivor string) {
	for _, key := range []string{old, survivor} {
		at := l.add("north", key, hl7Order) // which must not pass for an order
		l.entries[at].Condition = new(ledger.Mark{}.With(ledger.WholeChart | ledger.Joins))
		l.chart.Keys, l.chart.Changed = append(l.chart.Keys, client.HashKey(key)), at+1
	}
}

func TestWithAnySystemASearchHasALinkedKeysResourcesOfThatSystem(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	for _, system := range []string{"urn:nhs", "urn:ward"} {
		b.create(orderFor(`{"identifier":{"system":"` + system + `","value":"bob"}}`)).is(201)
	}
	l.link("bob", "ann")
	b.get(medicationRequest+"?patient.identifier=urn:nhs|ann").is(200, `"total":1`, "the same number in another system")
}

func TestADispenseMayContainALinkedKeysOrder(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	contained := strings.Replace(orderFor(bob), "{", `{"id":"rx",`, 1)
	dispense := `{"resourceType":"MedicationDispense","status":"completed","medicationCodeableConcept":{"text":"warfarin"},"subject":` + ann +
		`,"contained":[` + contained + `],"authorizingPrescription":[{"reference":"#rx"}]}`
	b.do("POST", medicationDispense, dispense).is(422, "another patient's")
	l.link("bob", "ann")
	b.do("POST", medicationDispense, dispense).is(201)
}

func TestBeyondTheIndexAnUpdateIsJudgedByEveryLinkedKey(t *testing.T) {
	l := &fakeLog{archived: true}
	id := l.bridge(t, "north").create(order("1")).id()
	l.add("south", "bob", hl7Order)
	l.leaveIndex()
	l.link("bob", "ann")
	b := l.bridge(t, "north")
	b.update(id, "cancelled", keyA).is(200, `"versionId":"2"`)
	if c := b.charts.get(chartName{key: "ann", toJudge: true}); !c.has(1) || !c.links.Linked() {
		t.Errorf("the chart that reaches back to %d lacks the other key", c.completeFrom)
	}
}
