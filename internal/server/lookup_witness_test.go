package server_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// The node that fetches the positions words the request, and the signature covers only some of its fields.
func TestNoOtherWordingOfALookupGetsAnotherAnswerSigned(t *testing.T) {
	w := startWards(t)
	linked := w.pair(ledger.Joins, "bob", "ann")
	undone := w.pair(ledger.Parts, "bob", "ann")
	c := w.keyAt(w.url, "north", "reader")
	for name, asked := range map[string]*api.LookupRequest{
		"a later link": {AsOf: fmt.Sprint(linked - 2), ChartAt: uint64(linked)},
		"an undo":      {AsOf: fmt.Sprint(undone), ChartAt: uint64(undone), From: uint64(linked)},
	} {
		asked.Key, asked.Links, asked.Selections, asked.SignedPositions = "ann", true, true, true
		signedFor := func(req *api.LookupRequest) *api.LookupResponse {
			page, err := patiently(c, api.LogClient.Lookup, req)
			w.must(err)
			_, signed, _ := api.OpenPositions(w.leader.ID, asked, page)
			return signed
		}
		truth := signedFor(asked)
		if truth.GetChart() == nil {
			t.Fatalf("after %s the signed page is %v", name, truth)
		}
		unlinked, partial := proto.CloneOf(asked), proto.CloneOf(asked)
		unlinked.Links, partial.Partial = false, true
		if signed := signedFor(unlinked); signed != nil {
			t.Errorf("a request without links hides %s: the node signs %v in place of %v", name, signed.Positions, truth.Positions)
		}
		if signedFor(partial) != nil {
			t.Error("the node signs whatever its index has so far")
		}
	}
}
