package server_test

import (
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
