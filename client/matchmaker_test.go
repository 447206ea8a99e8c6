package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

func TestAnotherHospitalsReplicaIsAskedForItsStatusIfItIsAMatchmaker(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 5)
	replica := f.nodes[4]
	var asked atomic.Bool
	f.do(func() {
		replica.sign(func(info *ledger.NodeInfo) { info.Replica = true })
		l := f.leader
		l.Open(l.ByStops(l.Seat(0), l.Group(0, 1, 2), l.Group(0, 1, 4)))
		for _, n := range f.nodes {
			n.onMembers = func(list *api.MembersResponse) { list.Members[4].Acceptor, list.Members[4].Matchmaker = false, true }
			n.onStatus = func(context.Context) (*api.StatusResponse, error) {
				if n == replica {
					asked.Store(true)
				}
				return goingOn(n.member.GetName(), "n1"), nil
			}
		}
	})
	c := f.dial(client.Options{})
	for ctx := deadline(t); !asked.Load(); {
		if _, err := c.Status(ctx); ctx.Err() != nil {
			t.Fatalf("the matchmaker was never asked: %v", err)
		}
	}
}
