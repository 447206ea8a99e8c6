package client

import (
	"crypto/ed25519"
	"crypto/tls"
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

func TestKnownBugAClientWithASlowClockTakesOldEndorsements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowBy = time.Hour
		log := ledgertest.New(1, 3, 0)
		own, other := log.Nodes[0].Enrolment, log.Nodes[1].Enrolment
		believes := func(readsAClock bool) bool {
			client := uninformedClient(log, own.Hospital)
			if readsAClock {
				listed := &api.MembersResponse{Time: uint64(time.Now().Add(slowBy).UnixMilli()), Members: []*api.Member{{Key: own.Key[:]}}}
				client.nodes.adopt(list{enrol.Identity{Key: other.Key, Hospital: other.Hospital}, listed, time.Now()})
			}
			time.Sleep(time.Minute)
			anHourAgo := uint64(time.Now().UnixMilli()) // by the acceptors' clocks
			client.takeEndorsements(own.Key, [][]byte{
				ledger.Marshal(ledger.Endorse(log.ID, own.Key, anHourAgo, log.Nodes[1].Private)),
				ledger.Marshal(ledger.Endorse(log.ID, own.Key, anHourAgo, log.Nodes[2].Private)),
			})
			return client.believesAlone(client.nodes.nodes[own.Key])
		}
		if believes(true) {
			t.Error("a client that has read an acceptor's clock takes endorsements of an hour ago")
		}
		if !believes(false) {
			t.Error("a client that has read none refuses them: the bug is fixed")
		}
	})
}

func TestKnownBugAReleasedLeaverHasAVoiceInTheFeeds(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	leaver, liar := l.Nodes[0], l.Nodes[1]
	l.Command(ledger.Command("replace " + leaver.Enrolment.Name + "=" + l.Nodes[3].Enrolment.Name))
	l.Reconcile()
	l.Release(leaver.Enrolment.Key)
	if !l.State.Membership.Released(leaver.Enrolment.Key) {
		t.Fatal("the leaver is not released")
	}
	b := l.Add(state.Controls{}, ledgertest.Entry(1, "a cancellation"))

	client := uninformedClient(l, "ours")
	client.verifier.lineage = l.Lineage
	client.nodes.seat(l.Charter())
	for _, n := range l.Nodes[1:3] {
		listed := &api.MembersResponse{Height: uint64(b.Height), Members: []*api.Member{{Key: leaver.Enrolment.Key[:], Standing: api.Standing_STANDING_RELEASED}}}
		client.nodes.adopt(list{from: enrol.Identity{Key: n.Enrolment.Key, Hospital: n.Enrolment.Hospital}, MembersResponse: listed})
	}
	if client.nodes.nodes[leaver.Enrolment.Key] != nil {
		t.Fatal("two hospitals' lists have not told the client of the release")
	}

	hiding := owed.List{Witness: owed.Witness{Commit: *l.Commit(b.Height, b.Height)}}
	hiding.Root = ledger.FeedRoot{Header: b.Hash(), Height: b.Height}
	for _, key := range []ed25519.PrivateKey{leaver.Private, liar.Private} {
		hiding.Signatures = append(hiding.Signatures, ledger.FeedSignature{Node: ledger.KeyOf(key), Signature: hiding.Root.Sign(l.ID, key)})
	}
	if err := client.verifier.checkSigned(&hiding, "ours"); err != nil {
		t.Errorf("one acceptor and a released leaver cannot hide an entry, so the bug is fixed: %v", err)
	}
}
