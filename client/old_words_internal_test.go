package client

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/ledger"
)

// uninformedClient returns a client that has heard from no node.
func uninformedClient(log *ledgertest.Log, hospital string) *core {
	c := &core{verifier: newVerifier(log.Genesis), credentials: new(enrol.Credentials), tls: new(tls.Config)}
	c.credentials.Hospital = hospital
	c.nodes = newDirectory(c, &Profile{Genesis: log.Genesis})
	c.verifier.nodes = c.nodes
	return c
}

func TestAClientWithASlowClockTakesNoOldEndorsement(t *testing.T) {
	for _, accomplice := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const slowBy = time.Hour
			log := ledgertest.New(1, 3, 0)
			own, other := log.Nodes[0].Enrolment, log.Nodes[1].Enrolment
			client := uninformedClient(log, own.Hospital)
			n := client.nodes.nodes[own.Key]
			endorsed := func(age time.Duration, nonce ledger.Nonce) (encoded [][]byte) {
				for _, by := range log.Nodes[1:3] {
					encoded = append(encoded, ledger.Marshal(ledger.Endorse(log.ID, own.Key, uint64(time.Now().Add(slowBy-age).UnixMilli()), nonce, by.Private)))
				}
				return encoded
			}
			if accomplice { // it shows a clock that is as slow
				listed := &api.MembersResponse{Time: uint64(time.Now().UnixMilli()), Members: []*api.Member{{Key: own.Key[:]}}}
				client.nodes.adopt(list{enrol.Identity{Key: other.Key, Hospital: other.Hospital}, listed, time.Now()})
			}
			want := func(believed bool, after string) {
				t.Helper()
				if client.believesAlone(n) != believed {
					t.Errorf("after %s, the node is believed: %v", after, !believed)
				}
				time.Sleep(time.Minute)
			}
			time.Sleep(time.Minute)
			client.takeEndorsements(own.Key, endorsed(slowBy, ledger.Nonce{}))
			want(false, "endorsements of an hour ago")
			if len(client.nodes.undated) == 0 {
				t.Error("the node is not challenged")
			}
			client.takeAnswer(own.Key, endorsed(slowBy, ledger.Nonce{}), ledger.Nonce{1}, time.Now())
			want(false, "the same, as the answer to a challenge")
			client.takeAnswer(own.Key, endorsed(0, ledger.Nonce{1}), ledger.Nonce{1}, time.Now())
			want(true, "a true answer")
			client.takeEndorsements(own.Key, endorsed(slowBy, ledger.Nonce{}))
			want(false, "old endorsements again")
			client.takeEndorsements(own.Key, endorsed(0, ledger.Nonce{}))
			want(true, "new ones with no nonce")
		})
	}
}

func TestAReleasedLeaverHasNoVoiceInTheFeeds(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	leaver, liar := l.Nodes[0], l.Nodes[1]
	l.Command(ledger.Command("replace " + leaver.Enrolment.Name + "=" + l.Nodes[3].Enrolment.Name))
	l.Reconcile()
	before := l.Add(state.Controls{}, ledgertest.Entry(1, "an order"))
	l.Release(leaver.Enrolment.Key)
	if !l.State.Membership.Released(leaver.Enrolment.Key) {
		t.Fatal("the leaver is not released")
	}
	after := l.Add(state.Controls{}, ledgertest.Entry(2, "a cancellation"))

	client := uninformedClient(l, "ours")
	client.verifier.lineage = l.Lineage
	client.nodes.seat(l.Charter())
	release := &api.Release{Key: leaver.Enrolment.Key[:], Height: uint64(l.State.Membership.Member(leaver.Enrolment.Key).ReleasedAt)}
	for n, releases := range map[int][]*api.Release{1: nil, 2: {release}} { // the liar keeps it back
		from := l.Nodes[n].Enrolment
		client.nodes.adopt(list{from: enrol.Identity{Key: from.Key, Hospital: from.Hospital}, MembersResponse: &api.MembersResponse{Releases: releases}})
	}

	for b, want := range map[*state.Block]error{before: nil, after: ledger.ErrFeedSigners} {
		hiding := owed.List{Witness: owed.Witness{Commit: *l.Commit(b.Height, b.Height)}}
		hiding.Root = ledger.FeedRoot{Header: b.Hash(), Height: b.Height}
		for _, key := range []ed25519.PrivateKey{leaver.Private, liar.Private} {
			hiding.Signatures = append(hiding.Signatures, ledger.FeedSignature{Node: ledger.KeyOf(key), Signature: hiding.Root.Sign(l.ID, key)})
		}
		if err := client.verifier.checkSigned(&hiding, "ours"); !errors.Is(err, want) {
			t.Errorf("with the release in block %d, the root of block %d gives %v", release.Height, b.Height, err)
		}
	}
}
