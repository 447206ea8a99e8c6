package client_test

import (
	"context"
	"slices"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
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

// The other hospitals' acceptors give addresses that the client cannot reach, and answer at those in its profile.
func TestAnAcceptorAtAnAliasIsASecondHospitalForTheStatus(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	f.do(func() {
		for _, n := range f.nodes {
			n.say(ledBy("n1", n.member.GetName(), nil))
		}
		for _, n := range f.nodes[1:] {
			n.sign(func(info *ledger.NodeInfo) { info.ClientAddress = n.member.GetName() + ".inside.invalid:1" })
		}
	})
	c := f.dial(client.Options{})
	if aliases := c.SurveyForAliases(deadline(t)); aliases != 2 {
		t.Fatalf("the client has %d aliases", aliases)
	}
	status, err := c.Status(deadline(t))
	if check(t, err); !status.Healthy {
		t.Errorf("the status is not healthy: %v", status.Problems)
	}
}

func TestAClientThatReachesOnlyAliasesFindsASoundClusterHealthy(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	f.do(func() {
		for _, n := range f.nodes {
			n.say(ledBy("n1", n.member.GetName(), nil))
			n.sign(func(info *ledger.NodeInfo) { info.ClientAddress = n.member.GetName() + ".inside.invalid:1" })
		}
	})
	c := f.dial(client.Options{})
	if aliases := c.SurveyForAliases(deadline(t)); aliases != 3 {
		t.Fatalf("the client has %d aliases", aliases)
	}
	status, err := c.Status(deadline(t))
	if check(t, err); !status.Healthy {
		t.Errorf("the status is not healthy: %v", status.Problems)
	}
}
