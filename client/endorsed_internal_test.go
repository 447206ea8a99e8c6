package client

import (
	"crypto/tls"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestOnlyFreshEndorsementsOfTwoOtherHospitalsKeepANodesWord(t *testing.T) {
	const skew = time.Hour // of the acceptors' clocks, against the client's
	log := ledgertest.New(1, 5, 1)
	founders := log.Genesis.Founders
	own := founders[0].Enrolment
	sign := func(by int, of ledger.Key, age time.Duration) []byte {
		return ledger.Marshal(ledger.Endorse(log.ID, of, uint64(time.Now().Add(skew-age).UnixMilli()), ledger.Nonce{}, log.Nodes[by].Private))
	}
	withSecond := func(second func() []byte) func() [][]byte {
		return func() [][]byte { return [][]byte{sign(1, own.Key, 0), second()} }
	}
	for name, c := range map[string]struct {
		passed func() [][]byte
		want   bool
	}{
		"two fresh ones":      {withSecond(func() []byte { return sign(2, own.Key, time.Second) }), true},
		"none":                {func() [][]byte { return nil }, false},
		"one hospital's":      {withSecond(func() []byte { return sign(1, own.Key, time.Second) }), false},
		"its own":             {withSecond(func() []byte { return sign(0, own.Key, 0) }), false},
		"a spare's":           {withSecond(func() []byte { return sign(5, own.Key, 0) }), false},
		"an old one":          {withSecond(func() []byte { return sign(2, own.Key, api.EndorsementLasts) }), false},
		"one from the future": {withSecond(func() []byte { return sign(2, own.Key, -time.Minute) }), false},
		"another node's":      {withSecond(func() []byte { return sign(2, founders[3].Enrolment.Key, 0) }), false},
		"a damaged one":       {withSecond(func() []byte { e := sign(2, own.Key, 0); e[len(e)-1]++; return e }), false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := &core{verifier: newVerifier(log.Genesis), credentials: new(enrol.Credentials), tls: new(tls.Config)}
				client.credentials.Hospital = own.Hospital
				client.nodes = newDirectory(client, &Profile{Genesis: log.Genesis})
				listed := &api.MembersResponse{Time: uint64(time.Now().Add(skew).UnixMilli()), Members: []*api.Member{{Key: own.Key[:]}}}
				for _, other := range founders[1:3] {
					client.nodes.adopt(list{enrol.Identity{Key: other.Enrolment.Key, Hospital: other.Enrolment.Hospital}, listed, time.Now()})
				}
				n := client.nodes.nodes[own.Key]
				if !client.believesAlone(n) {
					t.Fatal("a node that an acceptor has just listed has no word")
				}
				time.Sleep(time.Minute)
				client.takeEndorsements(own.Key, c.passed())
				if got := client.believesAlone(n); got != c.want {
					t.Errorf("the node is believed: %v", got)
				}
				time.Sleep(api.EndorsementLasts)
				if client.believesAlone(n) {
					t.Error("its word has not lapsed")
				}
			})
		})
	}
}
