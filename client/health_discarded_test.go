package client_test

import (
	"context"
	"slices"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

// Old keys are thrown out with their machines. A liar that has found another hospital's lists it as a member.
func TestADiscardedKeyIsNoSecondHospitalForTheStatus(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	discarded := f.addNode()
	lie := func(s *api.StatusResponse) {
		s.Acceptors = []string{"n1", "n4"}
		s.Matchmakers = s.GetAcceptors()
	}
	f.do(func() {
		f.nodes[0].say(ledBy("n1", "n1", lie))
		discarded.say(ledBy("n1", "n4", lie))
		for _, honest := range f.nodes[1:3] {
			honest.onStatus = func(context.Context) (*api.StatusResponse, error) { return &api.StatusResponse{}, nil }
			honest.onMembers = func(list *api.MembersResponse) {
				list.Members = slices.DeleteFunc(list.GetMembers(), func(m *api.Member) bool { return m.GetName() == "n4" })
			}
		}
		for _, n := range f.nodes {
			n.stale = true
		}
	})
	c := f.dial(client.Options{})
	for range 3 {
		status, err := c.Status(deadline(t))
		if check(t, err); status.Healthy || status.Fresh {
			t.Fatalf("with no quorum, the status is healthy: %t, and fresh: %t", status.Healthy, status.Fresh)
		}
	}
}
