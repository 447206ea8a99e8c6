package server_test

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
)

// Promise 75 forbids this refusal, and promise 74 forbids the answer.
func TestKnownBugALookupOfAHospitalsOwnPatientCanBeOutOfScope(t *testing.T) {
	w := startWards(t)
	w.treats.Store(true)
	_, err := patiently(w.keyAt(w.url, "north", "reader,scoped"), api.LogClient.Lookup, &api.LookupRequest{Key: "ann"})
	knownbug.Expect(t, err, "position 0 is outside this hospital's scope")
}

func TestKnownBugAKeyThatMayOnlyWriteLearnsWhereAPatientHasAnEntry(t *testing.T) {
	w := startWards(t)
	_, err := w.keyAt(w.url, "north", "writer").log.Append(t.Context(), &api.AppendRequest{
		Writer: "probe", Sequence: 1, Key: "bob", UnchangedSince: new("0"), Payload: []byte("x"),
	})
	var broken error
	if position := api.FailureOf(err).GetConflictPosition(); position == 1 || position == 5 {
		broken = errors.New("it is told a position of bob's")
	} else {
		t.Log(err)
	}
	knownbug.Expect(t, broken, "a position of bob's")
}
