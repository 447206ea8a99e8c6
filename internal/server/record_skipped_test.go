package server_test

import (
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/ledger"
)

func TestAResentOrderThatComesInALaterPackIsRecorded(t *testing.T) {
	w := startRecordingWards(t)
	resent := ledger.Entry{Origin: "south", System: "ward", Writer: "again", Sequence: 1, Key: "bob", Payload: []byte("resent: heparin")}
	next := ledger.Entry{Origin: "south", System: "ward", Writer: "other", Sequence: 1, Key: "cy", Payload: []byte("an order")}
	w.lead(func(l *holdertest.Leader) {
		l.List(state.Controls{}, l.Pack(resent))
		l.List(state.Controls{}, l.Pack(resent, next))
	})
	w.keyAt(w.url, "south", "reader").rawAnswer(api.LogReadProcedure, &api.ReadRequest{Spans: true, Fresh: true, From: 8, Limit: 1})
	if lines := w.linesOf("ward", "bob"); len(lines) != 1 || len(w.linesOf("ward", "ann")) > 0 {
		t.Errorf("bob's records are %v, and ann's %v", lines, w.linesOf("ward", "ann"))
	}
}

func TestTheNeighboursInAReadByHospitalAreRecorded(t *testing.T) {
	w := startRecordingWards(t)
	answer := w.keyAt(w.url, "south", "reader").post("Log/ReadPage", `{"spans":true,"from":4,"limit":1,"outlined":{"origin":"south"}}`, 200)
	if lines := w.linesOf("ward", "bob"); len(lines) != 1 {
		t.Errorf("after %s, bob's records are %v", answer.text, lines)
	}
}
