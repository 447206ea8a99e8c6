package hl7

import (
	"context"
	"hash/maphash"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// The bridge needs only its own hospital's entries to be unchanged, but a condition covers every hospital's.
func TestKnownBugAFloodOfOnePatientsKeyKeepsItsOrdersOut(t *testing.T) {
	const triesInTime = 100
	x := new(fakeIndex)
	x.afterLookup = func() { x.add("south", "x") }
	s := &server{Inbound: Inbound{ResendWindow: DefaultResendWindow}, index: x, notes: new(noteBook).notes(), seed: maphash.MakeSeed()}
	s.appendIf = func(_ context.Context, o order, mark ledger.Mark) (ledger.Position, error) {
		switch {
		case len(x.entries) > triesInTime:
			return 0, context.DeadlineExceeded
		case int(mark.Position) < len(x.entries):
			return 0, client.ErrConditionFailed
		}
		return x.add("north", string(o.payload)).Position, nil
	}
	o, _ := s.check([]byte(anOrder))
	s.slots[maphash.String(s.seed, o.key)%patientSlots].lock = make(chan struct{}, 1)
	_, err := s.take(t.Context(), o)
	knownbug.Expect(t, err, "deadline exceeded")
}
