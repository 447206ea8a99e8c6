package fhir

import (
	"fmt"
	"strings"
	"testing"

	"example.com/kestrel/ledger"
)

// restored returns a log that a restore has left with an order's first version, and the payloads of the versions that it lost.
func restored(t *testing.T, lostStatuses ...string) (l *fakeLog, id string, lost []string) {
	l = new(fakeLog)
	b := l.bridge(t, "north")
	id = b.create(order("1")).id()
	for i, status := range lostStatuses {
		b.update(id, status, fmt.Sprintf(`If-Match: W/"%d"`, i+1)).is(200)
		lost = append(lost, string(l.entries[i+1].Payload))
	}
	l.entries, l.era = l.entries[:1], 1
	return l, id, lost
}

// appendAgain appends payloads as they are, by other means than a bridge.
func (l *fakeLog) appendAgain(withCondition bool, payloads ...string) {
	for _, payload := range payloads {
		if position := l.add("north", "ann", payload); withCondition {
			l.entries[position].Condition = &ledger.Mark{Era: l.era, Position: position}
		}
	}
}

func TestALostVersionThatIsAppendedAgainUndoesNoCancellation(t *testing.T) {
	for _, withCondition := range []bool{false, true} {
		l, id, lost := restored(t, "on-hold", "active", "stopped", "active")
		path := medicationRequest + "/" + id
		b := l.bridge(t, "north")
		b.update(id, "cancelled").is(200)
		for i, status := range []string{"cancelled", "cancelled", "stopped", "stopped"} {
			l.appendAgain(withCondition, lost[i])
			b.get(path).is(200, `"status":"`+status)
			l.bridge(t, "south").get(path).is(200, `"status":"`+status)
		}
		b.get(medicationRequest+"?patient=ann&status=active&partial=true").is(200, `"warning"`, `"total":0`)

		// The order can be opened on purpose, under a number that an earlier release takes for the highest too.
		b.update(id, "active", b.get(path).ifMatch()).is(200, `"versionId":"1.6"`)
		l.bridge(t, "south").get(path).is(200, `"versionId":"1.6"`)
	}
}

func TestAChartThatLacksTheCancellationDoubtsALostVersion(t *testing.T) {
	for _, withCondition := range []bool{false, true} {
		l, id, lost := restored(t, "on-hold", "active")
		path := medicationRequest + "/" + id
		l.bridge(t, "north").update(id, "cancelled").is(200)
		l.appendAgain(withCondition, lost[1])
		l.completeFrom, l.archived = 2, true
		b := l.bridge(t, "south")
		b.get(path).is(503, "may be a copy")
		b.update(id, "entered-in-error", byNurse).is(200, `"versionId":"1.4"`)
		b.get(path).is(200, `"status":"entered-in-error"`)
	}
}

func TestOtherLostVersionsCountWhenTheyAreAppendedAgain(t *testing.T) {
	l, id, lost := restored(t, "draft", "cancelled", "active")
	path := medicationRequest + "/" + id
	b := l.bridge(t, "north")
	b.update(id, "on-hold").is(200)
	l.appendAgain(false, lost[:2]...)
	b.get(path).is(200, `"status":"cancelled"`)
	l.appendAgain(false, lost[2]) // it was written on top of that cancellation
	b.get(path).is(200, `"status":"active"`)
}

func TestNoEraInAPayloadHidesABridgesUpdate(t *testing.T) {
	l, id, lost := restored(t, "cancelled")
	path := medicationRequest + "/" + id
	l.appendAgain(true, strings.Replace(lost[0], `"versionId":"2"`, `"versionId":"9.2"`, 1))
	b := l.bridge(t, "north")
	b.update(id, "active", b.get(path).is(200, `"versionId":"9.2"`).ifMatch()).is(200)
	l.bridge(t, "south").get(path).is(200, `"status":"active"`)
}
