package server_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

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

// North has never treated bob.
func TestKnownBugOutlinesShowWhoTreatedAnyPatient(t *testing.T) {
	w := startRecordingWards(t)
	page, err := patiently(w.keyAt(w.url, "north", "reader,scoped"), api.LogClient.ReadPage, &api.ReadRequest{Spans: true, Outlined: &api.Filter{}})
	w.must(err)
	var span ledger.Span
	w.must(ledger.Unmarshal(page.Span, &span))
	isBob := func(key pack.Key) bool { return key.Hash == pack.HashKey("bob") }
	var broken error
	for _, b := range span.Blocks {
		for i := range b.Packs {
			summary, err := pack.SharedSummary(&b.Packs[i].Pack)
			if w.must(err); slices.ContainsFunc(summary.Keys, isBob) {
				broken = fmt.Errorf("north learns that %s treated bob, and %d records say so", b.Packs[i].Signer.Hospital, len(w.linesOf("ward", "bob")))
			}
		}
	}
	knownbug.Expect(t, broken, "north learns that south treated bob, and 0 records say so")
}

// South treated ann at position 0, before north did.
func TestOnlyEntriesFromBeforeAHospitalGainedItsPatientNeedAUser(t *testing.T) {
	w := startWards(t)
	w.treats.Store(true)
	north := w.keyAt(w.url, "north", "reader,scoped")
	_, err := patiently(north, api.LogClient.Lookup, &api.LookupRequest{Key: "ann"})
	if api.FailureOf(err).GetReason() != api.Reason_REASON_OUT_OF_SCOPE {
		t.Errorf("with no user, her whole history gives %v", err)
	}
	_, err = patiently(north, api.LogClient.Lookup, &api.LookupRequest{Key: "ann", From: 1})
	w.must(err)
}
