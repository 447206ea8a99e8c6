package fhir

import (
	"errors"
	"net/http"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

const bob = `{"reference":"Patient/bob"}`

func TestAKeyServesOnePatient(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	b.create(orderFor(bob), keyB).is(201) // so that his chart is cached
	b.create(orderFor(ann), keyA).is(201)
	b.create(orderFor(bob), keyA).is(503, "another patient")
	b.create(orderFor(ann), keyA).is(200)
	l.has(t, 2)
}

func TestKnownBugAnIdempotencyKeyServesAnotherPatientAtAnotherBridge(t *testing.T) {
	l := new(fakeLog)
	l.bridge(t, "north").create(orderFor(ann), keyA).is(201)
	var broken error
	if l.bridge(t, "north").create(orderFor(bob), keyA).Code == http.StatusCreated {
		broken = errors.New("both patients have the order")
	}
	knownbug.Expect(t, broken, "both patients")
}

// The copy lies in a paused bridge while the entry that stood in its way leaves the index.
func TestARefusalOutlastsItsRival(t *testing.T) {
	l := new(fakeLog)
	l.bridge(t, "north").create(order("1"), keyA).is(201)
	l.age(0)
	l.bridge(t, "north").create(order("1"), keyB).is(409)
	l.completeFrom = 1
	l.bridge(t, "north").create(order("1"), keyB).is(409, "has been refused")
	l.has(t, 4)
}

func TestAWriteOnATagBeyondTheLogStaysOutAfterIts412(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	const beyond = `If-Match: W/"chart-2"`
	l.bridge(t, "north").create(order("1"), beyond).is(412, "beyond the end")
	b.create(order("2")).is(201)
	b.create(order("1"), beyond).is(412, "beyond the end") // from a paused bridge
	b.create(order("3"), beyond).is(201)
	l.has(t, 2)
}

func TestARefusalForARecentRivalNeedsNoNote(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	b.ResendWindow = 100
	b.create(order("1"), keyA).is(201)
	b.create(order("1"), keyB).is(409)
	if len(l.entries) != 1 {
		t.Errorf("the log has %d entries", len(l.entries))
	}
}
