package fhir

import (
	"testing"

	"example.com/kestrel/ledger"
)

// leaveIndex has all the entries so far lie well before the index.
func (l *fakeLog) leaveIndex() {
	for range 3 * firstReach {
		l.add("south", "filler", "x")
	}
	l.age(ledger.Position(len(l.entries)))
}

func TestAnOrderBeyondTheIndexCanBeCancelled(t *testing.T) {
	l := &fakeLog{archived: true}
	id := l.bridge(t, "north").create(order("1")).id()
	l.bridge(t, "north").update(id, "on-hold").is(200)
	l.leaveIndex()
	l.copyAs(1) // which only the older versions show to be stale
	l.bridge(t, "north").update(id, "cancelled", `If-Match: W/"1"`).is(412)
	l.bridge(t, "north").update(id, "cancelled", keyA).is(200, `"versionId":"3"`)
	l.bridge(t, "south").get(medicationRequest+"/"+id).is(200, "cancelled")
	l.leaveIndex()
	l.bridge(t, "north").update(id, "active").is(409, "has been cancelled")
	l.bridge(t, "north").update(newID("ann", hashOf()), "cancelled").is(404)
}

func TestAScopedKeyCancelsAnOrderBeyondTheIndexIfItIsOwedAllSince(t *testing.T) {
	l := &fakeLog{archived: true}
	l.add("south", "ann", hl7Order)
	hidden := l.bridge(t, "north").create(order("2")).id()
	l.bridge(t, "south").update(hidden, "cancelled", byNurse).is(200)
	id := l.bridge(t, "north").create(order("3")).id()
	l.leaveIndex()
	l.scopedTo = "north"
	l.bridge(t, "north").update(hidden, "on-hold").is(503, "only from position 3")
	l.bridge(t, "north").update(id, "cancelled").is(200, `"versionId":"2"`)
}

func TestAnOrderBeyondAShortIndexIsNotCalledMissing(t *testing.T) {
	l := &fakeLog{archived: true}
	id := l.bridge(t, "north").create(order("1")).id()
	l.age(1)
	l.bridge(t, "north").get(medicationRequest+"/"+id).is(503, "only from position 1")
}

func TestAShortIndexLetsNoConditionalCreateThrough(t *testing.T) {
	l := &fakeLog{completeFrom: 1, archived: true}
	for range 5 {
		l.add("south", "bob", "x")
	}
	l.bridge(t, "north").create(order("1"), "If-None-Exist: identifier=urn:orders|1").is(503, "the criteria may match an earlier resource")
}
