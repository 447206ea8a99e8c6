package client

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/ledger"
)

func TestARevokedLeaverHasNoVoiceInAListAndTheReadTakesOutlines(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	n := l.Nodes
	l.Open(l.ByYield(n[2].Seat, ledger.NewGroup(n[3].Seat, n[1].Seat, n[2].Seat)))
	b := l.Add(state.Controls{}, ledgertest.Entry(1, "a cancellation"))
	hiding := owed.List{Witness: owed.Witness{Commit: *l.Commit(b.Height, b.Height)}}
	hiding.Root = ledger.FeedRoot{Header: b.Hash(), Height: b.Height}
	for _, key := range []ed25519.PrivateKey{n[0].Private, n[1].Private} {
		hiding.Signatures = append(hiding.Signatures, ledger.FeedSignature{Node: ledger.KeyOf(key), Signature: hiding.Root.Sign(l.ID, key)})
	}
	v := newVerifier(l.Genesis)
	v.lineage, v.nodes = l.Lineage, &directory{enough: 2}
	r := &reader{client: &reading{core: &core{verifier: v, credentials: &enrol.Credentials{}}}}
	r.client.credentials.Scoped = true
	if err := v.checkSigned(&hiding, "ours"); err != nil || !r.takesLists() {
		t.Fatalf("an acceptor and a leaver are not enough: %v", err)
	}
	v.nodes.barred = map[ledger.Key]map[string]bool{n[0].Enrolment.Key: {"north": true, "south": true}}
	if err := v.checkSigned(&hiding, "ours"); !errors.Is(err, ledger.ErrFeedSigners) {
		t.Fatalf("one acceptor and a revoked key have hidden an entry: %v", err)
	} else if r.takesLists() {
		t.Error("the read asks for that list again, which honest nodes may have too")
	}
}
