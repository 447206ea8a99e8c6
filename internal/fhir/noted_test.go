package fhir

import (
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

const bob = `{"reference":"Patient/bob"}`

func TestAKeyServesOnePatient(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	b.create(orderFor(bob), keyB).is(201) // so that his chart is cached
	b.create(orderFor(ann), keyA).is(201)
	b.create(orderFor(bob), keyA).is(409, "another patient")
	b.create(orderFor(ann), keyA).is(200)
	l.has(t, 2)
}

func TestAKeyServesOnePatientAtAllOfAHospitalsBridges(t *testing.T) {
	l := new(fakeLog)
	l.bridge(t, "north").create(orderFor(ann), keyA).is(201)
	l.bridge(t, "north").create(orderFor(bob), keyA).is(409, "another patient")
	l.has(t, 1)
	l.bridge(t, "south").create(orderFor(bob), keyA).is(201) // no hospital can use up another's keys
}

func TestOfTwoPatientsThatRaceForAKeyOneGetsIt(t *testing.T) {
	l := new(fakeLog)
	slow := l.bridge(t, "north")
	slow.ResendWindow = 100
	l.beforeNote = func() { l.bridge(t, "north").create(orderFor(ann), keyA).is(201) }
	slow.create(orderFor(bob), keyA).is(409, "another patient")
	slow.create(orderFor(bob), keyA).is(409, "another patient")
	slow.create(orderFor(ann), keyA).is(200)
	l.has(t, 1)
}

func TestAKeyIsKeptForAWriteThatIsStillOnItsWay(t *testing.T) {
	l := new(fakeLog)
	var land func()
	l.intercept = func(f func()) { land = f }
	l.bridge(t, "north").create(orderFor(ann), keyA).is(503)
	l.bridge(t, "north").create(orderFor(bob), keyA).is(409, "another patient")
	l.bridge(t, "north").create(orderFor(ann), keyA).is(201)
	land()
	l.has(t, 1)
}

func TestARefusalOutlastsTheOtherPatientsClaim(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	b.ResendWindow = 10
	b.create(orderFor(ann), keyA).is(201)
	for range 3 {
		for range 4 {
			l.add("south", "filler", "x")
		}
		b.create(orderFor(bob), keyA).is(409)
	}
}

// The copy lies in a paused bridge while the entry that stood in its way leaves the index.
func TestARefusalOutlastsItsRival(t *testing.T) {
	l := new(fakeLog)
	l.bridge(t, "north").create(order("1"), keyA).is(201)
	l.age(0)
	l.bridge(t, "north").create(order("1"), keyB).is(409)
	l.completeFrom = 3 // after the two notes of its key, and the rival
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
	if len(l.entries) != 3 { // the first request, and the two notes of its key
		t.Errorf("the log has %d entries", len(l.entries))
	}
}

func TestADiscardedNoteLetsNoWriteIn(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	b.ResendWindow = 100
	const beyond = `If-Match: W/"chart-2"`
	b.create(order("1"), beyond).is(412)
	b.create(orderFor(bob), keyA).is(201)
	b.create(order("2"), keyA).is(409)
	l.notesGoneTo = 5
	b.create(order("1"), beyond).is(503, "discarded")
	b.create(order("2"), keyA).is(503, "discarded")
	b.create(orderFor(bob), keyA).is(200)
	b.create(order("2"), keyB).is(201)
}

func TestAShortIndexKeepsNoConditionalCancellationOut(t *testing.T) {
	l := new(fakeLog)
	l.add("south", "filler", "x")
	id := l.bridge(t, "north").create(order("1")).id()
	l.completeFrom = 1
	b := l.bridge(t, "north")
	b.ResendWindow = 100
	b.update(id, "cancelled", `If-Match: W/"1"`, keyA).is(200)
}

// The order's resend gives it the same id again, so a copy of the update may still land.
func TestAnUpdateOfAnOrderThatARestoreLostIsNotRefused(t *testing.T) {
	l := new(fakeLog)
	id := l.bridge(t, "north").create(order("1")).id()
	l.entries, l.era = nil, 1
	b := l.bridge(t, "north")
	b.get(medicationRequest + "/" + id).is(404)
	b.update(id, "cancelled").is(503, "restore")
	b.create(order("1")).is(201, id)
	b.update(id, "cancelled").is(200)
}

func TestAWriteLandsThoughItsOwnClaimIsDiscarded(t *testing.T) {
	l := &fakeLog{intercept: func(func()) {}}
	b := l.bridge(t, "north")
	b.ResendWindow = 100
	b.create(orderFor(ann), keyA).is(503)
	b.create(orderFor(bob), keyA).is(409)
	l.notesGoneTo = 1
	b.create(orderFor(bob), keyA).is(409)
	b.create(orderFor(ann), keyA).is(201)
	b.create(orderFor(`{"reference":"Patient/cy"}`), keyA).is(503, "discarded") // the discarded claim may have been his
	l.has(t, 1)
}

func TestAKeyServesOnePatientThoughItsNotesAreDiscarded(t *testing.T) {
	for _, goneTo := range []ledger.Position{2, 3} { // the claim, and the claimant's note too
		l := new(fakeLog)
		l.add("south", "filler", "x")
		l.intercept = func(func()) {}
		b := l.bridge(t, "north")
		b.ResendWindow = 100
		b.create(orderFor(ann), keyA).is(503)
		l.notesGoneTo = goneTo
		b.create(orderFor(bob), keyA).is(503, "discarded", "new Idempotency-Key")
		b.create(orderFor(ann), keyA).is(201)
		b.create(orderFor(bob), keyA).is(503, "discarded")
		l.has(t, 2)
	}
}

// Bob's bridge has seen the key free, and dies once its notes are in, so nothing records that he lost.
func TestTheLoserOfARaceDoesNotGainAKeyByADiscard(t *testing.T) {
	l := new(fakeLog)
	slow, quick := l.bridge(t, "north"), l.bridge(t, "north")
	slow.ResendWindow, quick.ResendWindow = 100, 100
	l.beforeNote = func() {
		l.intercept = func(func()) {}
		quick.create(orderFor(ann), keyA).is(503)
		l.lookupErr = client.ErrUnavailable
	}
	slow.create(orderFor(bob), keyA).is(503)
	if l.lookupErr = nil; l.notes != 4 {
		t.Fatalf("the two claims have left %d notes", l.notes)
	}
	for l.notesGoneTo = 1; l.notesGoneTo <= 4; l.notesGoneTo++ {
		slow.create(orderFor(bob), keyA).is(503, "discarded")
	}
	quick.create(orderFor(ann), keyA).is(201)
	l.has(t, 1)
}
