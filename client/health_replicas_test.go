package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

// No acceptor has yet been told of the fault. A silent member's dial hangs until the client gives up,
// and the faulty one is let answer only once all are being dialled. So the test ends only if they are asked at once.
func TestAThoroughStatusAsksAThousandReplicasAtOnce(t *testing.T) {
	t.Parallel()
	const silent = 1000
	f := newFakeCluster(t, 3)
	replica := f.addNodeOf("hospital-n1")
	members := []*api.Member{{Name: "n4", Replica: true, ClientAddress: replica.member.GetClientAddress(), Standing: api.Standing_STANDING_SERVING}}
	for i := range silent {
		members = append(members, &api.Member{Name: fmt.Sprint("r", i), Replica: true, ClientAddress: fmt.Sprint("silent:", i), Standing: api.Standing_STANDING_SERVING})
	}
	var dialled atomic.Int32
	allDialled := make(chan struct{})
	f.do(func() {
		replica.member.Acceptor = false
		replica.onStatus = func(ctx context.Context) (*api.StatusResponse, error) {
			select {
			case <-allDialled:
			case <-ctx.Done():
			}
			return &api.StatusResponse{Troubles: []*api.MemberTrouble{{Name: "n2", Text: "is slandered"}, {Name: "n4", Text: "cannot keep its copy"}}}, nil
		}
		for _, n := range f.nodes[:3] {
			n.say(ledBy("n1", n.member.GetName(), func(s *api.StatusResponse) { s.Members = members }))
		}
		f.nodes[0].say(ledBy("n1", "n1", func(s *api.StatusResponse) { s.Members = members[1:] })) // the leader hides the replica
	})
	c, err := client.Dial(deadline(t), f.profile, client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if !strings.HasPrefix(address, "silent:") {
			return f.dialNode(ctx, network, address)
		} else if dialled.Add(1) == silent {
			close(allDialled)
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}})
	check(t, err)
	defer c.Close()
	s, err := c.Status(deadline(t))
	if check(t, err); !s.Healthy || dialled.Load() > 0 {
		t.Fatalf("after %d dials of replicas, the plain status has the problems %q", dialled.Load(), s.Problems)
	}
	for ctx := deadline(t); s.Healthy; check(t, ctx.Err()) { // on a busy machine the replica may pass for silent
		s, err = c.ThoroughStatus(ctx)
		check(t, err)
	}
	if !slices.Equal(s.Problems, []string{"n4 cannot keep its copy, as it said 0.0 s ago: kestrel status --node n4 says why"}) {
		t.Errorf("the problems are %q", s.Problems)
	}
}
