package client_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

// blaming returns the status of a node whose leader, n1, says that n2 is down. Followers repeat their leader's problems.
func blaming(node string, changes ...func(*api.StatusResponse)) *api.StatusResponse {
	return ledBy("n1", node, func(s *api.StatusResponse) {
		s.Healthy, s.Problems, s.Spares = false, []string{"n2 is not answering"}, []string{"n4"}
		s.Members = []*api.Member{{Name: "n1", Acceptor: true}, {Name: "n2", Acceptor: true, Hospital: "b"}, {Name: "n4", Hospital: "b"}}
		s.Peers = []*api.Peer{{Name: "n4", Alive: true, AgeMs: 3000}}
		if node == "n1" {
			s.Tolerates = new(uint32(0))
		}
		for _, change := range changes {
			change(s)
		}
	})
}

func missesN2(s *api.StatusResponse) { s.Unanswered = []string{"n2"} }

func TestALeaderCannotHaveTheStatusAdviseReplacingASoundNode(t *testing.T) {
	t.Parallel()
	type statuses = [3]*api.StatusResponse
	cutOff := func(s *api.StatusResponse) { s.Fresh, s.Leader = false, "" }
	barred := func(s *api.StatusResponse) { s.Members[1].Barred = true }
	stuck := func(s *api.StatusResponse) {
		s.Peers = append(s.Peers, &api.Peer{Name: "n2", Alive: true, Stuck: true})
	}
	hung := func(s *api.StatusResponse) { s.Problems = []string{"n2: its disk has hung"} }
	for name, c := range map[string]struct {
		say     statuses
		node    string
		replace bool
	}{
		"it answers, and is sound":               {say: statuses{blaming("n1"), blaming("n2"), blaming("n3")}},
		"it answers, and is cut off":             {say: statuses{blaming("n1"), blaming("n2", cutOff), blaming("n3")}, replace: true},
		"only this client cannot reach it":       {say: statuses{blaming("n1", missesN2), nil, blaming("n3")}},
		"a second hospital misses it":            {say: statuses{blaming("n1"), nil, blaming("n3", missesN2)}, replace: true},
		"only the leader is asked":               {say: statuses{blaming("n1", missesN2), nil, blaming("n3", missesN2)}, node: "n1"},
		"only the leader calls it barred":        {say: statuses{blaming("n1", barred), blaming("n2"), blaming("n3")}},
		"two hospitals call it barred":           {say: statuses{blaming("n1", barred), nil, blaming("n3", barred)}, replace: true},
		"the leader puts words in its mouth":     {say: statuses{blaming("n1", stuck, hung), blaming("n2"), blaming("n3")}},
		"it is stuck, and says so of itself too": {say: statuses{blaming("n1", stuck), blaming("n2", hung), blaming("n3")}, replace: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t, 3)
			f.do(func() {
				for i, n := range f.nodes {
					n.say(c.say[i])
				}
			})
			s, err := f.dial(client.Options{Node: c.node}).Status(deadline(t))
			check(t, err)
			replaces := strings.Contains(strings.Join(s.Advice, " "), "kestrel member replace n2=n4")
			saysHung := slices.Contains(c.say[1].GetProblems(), "n2: its disk has hung")
			if replaces != c.replace || s.Healthy || slices.Contains(s.Problems, "n2: its disk has hung") != saysHung {
				t.Errorf("the status says %q, and advises %q", s.Problems, s.Advice)
			}
		})
	}
}

// A follower finds a member silent a little later than the leader does.
func TestTheStatusAsksAgainForASecondWitnessAndGivesEachLinesAge(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	var calls atomic.Int32
	f.do(func() {
		f.nodes[0].say(blaming("n1"))
		f.nodes[2].onStatus = func(context.Context) (*api.StatusResponse, error) {
			if calls.Add(1) == 1 {
				return blaming("n3"), nil
			}
			return blaming("n3", missesN2), nil
		}
	})
	s, err := f.dial(client.Options{}).Status(deadline(t))
	if check(t, err); !slices.Equal(s.Advice, []string{"Start n2, or replace it: kestrel member replace n2=n4"}) {
		t.Errorf("the advice is %q", s.Advice)
	}
	if own, unheard, relayed := s.Members[0].Heard, s.Members[1].Heard, s.Members[2].Heard; own.By != "" || unheard != nil || relayed.By != "n1" || relayed.AgeSeconds < 3 {
		t.Errorf("the members were heard %v, %v and %v", own, unheard, relayed)
	}
}

func TestALeaderCannotHideATroubleThatTwoHospitalsWereToldOf(t *testing.T) {
	t.Parallel()
	for tellers, healthy := range map[int]bool{1: true, 2: false} {
		f := newFakeCluster(t, 3)
		f.do(func() {
			for i, n := range f.nodes {
				n.say(ledBy("n1", n.member.GetName(), func(s *api.StatusResponse) {
					if i >= len(f.nodes)-tellers {
						s.Troubles = []*api.MemberTrouble{{Name: "n4", Text: "cannot keep its copy"}}
					}
				}))
			}
		})
		s, err := f.dial(client.Options{}).Status(deadline(t))
		if check(t, err); s.Healthy != healthy {
			t.Errorf("with %d that were told, the status is %+v", tellers, *s)
		}
	}
}
