package client_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// say has a node give a status, or none if it is nil.
func (n *fakeNode) say(s *api.StatusResponse) {
	if s != nil {
		n.onStatus = func(context.Context) (*api.StatusResponse, error) { return proto.CloneOf(s), nil }
	}
}

// ledBy returns a fresh status of three acceptors.
func ledBy(leader, node string, change func(*api.StatusResponse)) *api.StatusResponse {
	all := []string{"n1", "n2", "n3"}
	s := &api.StatusResponse{Node: node, Leader: leader, Fresh: true, Healthy: true, Acceptors: all, Matchmakers: all}
	if leader == node {
		s.Tolerates = new(uint32(1))
	}
	if change != nil {
		change(s)
	}
	return s
}

func TestNoOneNodesWordMakesTheStatus(t *testing.T) {
	t.Parallel()
	type statuses = [3]*api.StatusResponse
	noQuorum := func(s *api.StatusResponse) { s.Fresh, s.Healthy, s.Leader, s.Tolerates = false, false, "", nil }
	oneDown := func(s *api.StatusResponse) {
		s.Healthy = false
		if s.Tolerates != nil {
			s.Tolerates = new(uint32(0))
		}
	}
	forked := func(s *api.StatusResponse) {
		noQuorum(s)
		s.Fork, s.Convicted, s.Problems = true, []string{"n2"}, []string{"n2 is the culprit"}
	}
	cries := func(s *api.StatusResponse) {
		s.Fork, s.Convicted, s.Problems, s.Height = true, []string{"n2"}, []string{"n2 is the culprit"}, 1<<40
	}
	for name, c := range map[string]struct {
		say                  statuses
		proof                bool // n3 has one
		commits              bool // the nodes can commit a nonce
		fresh, healthy, fork bool
		tolerates, convicted int
	}{
		"all is well": {
			say: statuses{ledBy("n1", "n1", nil), ledBy("n1", "n2", nil), ledBy("n1", "n3", nil)}, fresh: true, healthy: true, tolerates: 1,
		},
		"a follower speaks in the leader's name": {
			say: statuses{ledBy("n1", "n1", oneDown), nil, ledBy("n1", "n1", func(s *api.StatusResponse) { s.Height = 1 << 40 })}, fresh: true,
		},
		"a follower says that it leads": {
			say: statuses{ledBy("n1", "n1", oneDown), ledBy("n1", "n2", oneDown), ledBy("n3", "n3", nil)}, fresh: true,
		},
		"the leader hides a failure, and its follower repeats that": {
			say: statuses{ledBy("n1", "n1", nil), nil, ledBy("n1", "n3", nil)}, fresh: true,
		},
		"the leader hides a restart": {
			say: statuses{ledBy("n1", "n1", nil), ledBy("n1", "n2", func(s *api.StatusResponse) {
				s.Peers = []*api.Peer{{Name: "n2", Alive: true}}
			}), ledBy("n1", "n3", nil)}, fresh: true,
		},
		"the leader hides that a member is cut off from it": {
			say: statuses{ledBy("n1", "n1", nil), ledBy("n1", "n2", noQuorum), ledBy("n1", "n3", nil)}, fresh: true,
		},
		"the leader leaves the failed node out of the groups": {
			say: statuses{ledBy("n1", "n1", func(s *api.StatusResponse) {
				s.Acceptors, s.Matchmakers = []string{"n1", "n3"}, []string{"n1", "n3"}
			}), nil, ledBy("n1", "n3", nil)}, fresh: true, tolerates: -1,
		},
		"one node claims a quorum": {
			say: statuses{ledBy("n1", "n1", noQuorum), nil, ledBy("n3", "n3", nil)}, tolerates: -1,
		},
		"one node cries fork in a sound log": {
			say: statuses{ledBy("n1", "n1", oneDown), ledBy("n1", "n2", oneDown), ledBy("n3", "n3", cries)}, fresh: true,
		},
		"one node cries fork in a log with no quorum": {
			say: statuses{ledBy("n1", "n1", noQuorum), nil, ledBy("n3", "n3", cries)}, tolerates: -1,
		},
		"one node proves a fork": {
			say: statuses{nil, nil, ledBy("n3", "n3", forked)}, proof: true, fork: true, tolerates: -1,
		},
		"one node proves a fork, and a branch goes on": {
			say: statuses{ledBy("n1", "n1", nil), ledBy("n1", "n2", nil), ledBy("n3", "n3", forked)}, proof: true, commits: true, fork: true, tolerates: -1,
		},
		"two hospitals have halted": {
			say: statuses{ledBy("n1", "n1", forked), nil, ledBy("n3", "n3", forked)}, proof: true, fork: true, tolerates: -1, convicted: 1,
		},
		"two hospitals cry fork, and have no proof": {
			say: statuses{ledBy("n1", "n1", forked), nil, ledBy("n3", "n3", forked)}, tolerates: -1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t, 3)
			operator := f.dial(client.Options{})
			f.do(func() {
				for i, n := range f.nodes {
					n.say(c.say[i])
					n.stale = !c.commits
				}
				if c.proof {
					left, right := f.log.Fork(), f.log.Fork()
					height := left.Append("5 mg").Height
					right.Append("50 mg")
					f.nodes[2].exhibit = audit.Exhibit(f.log.Lineage, left.Commit(height, height), right.Commit(height, height))
					conflict := audit.Conflict{left.Commit(height, height), right.Commit(height, height)}
					for _, p := range conflict.Verdict(f.log.Lineage) {
						if p.Names("n2") {
							c.say[2].Proofs = append(c.say[2].Proofs, ledger.Marshal(p))
						}
					}
					f.nodes[2].say(c.say[2])
				}
			})
			s, err := operator.Status(deadline(t))
			check(t, err)
			accuses := strings.Contains(strings.Join(s.Problems, " "), "culprit")
			if s.Fresh != c.fresh || s.Healthy != c.healthy || s.Fork != c.fork || s.Tolerates != c.tolerates || len(s.Convicted) != c.convicted || accuses != c.fork {
				t.Errorf("the status is %+v", *s)
			}
		})
	}
}

// The live branch says only that n3 is down, and says so while the client is fetching n3's proof.
func TestALiveBranchCannotOutrunAProofOfTheFork(t *testing.T) {
	wantForkBesideALiveBranch(t, false)
}

func TestAClientThatHasMetTheForkDoesNotGiveTheLiveBranchsStatus(t *testing.T) {
	wantForkBesideALiveBranch(t, true)
}

// wantForkBesideALiveBranch has two nodes go on, and a third be slow with its proof of the fork. The client may have met the fork before.
func wantForkBesideALiveBranch(t *testing.T, met bool) {
	f := newFakeCluster(t, 3)
	operator := f.dial(client.Options{})
	_, err := operator.End(deadline(t), false) // so that each routine question names a commit, and only that for the proof names none
	check(t, err)
	asked := make(chan struct{})
	f.do(func() {
		for _, n := range f.nodes[:2] {
			s := ledBy("n1", n.member.GetName(), func(s *api.StatusResponse) { s.Healthy, s.Tolerates = false, new(uint32(0)) })
			n.onStatus = func(ctx context.Context) (*api.StatusResponse, error) {
				select {
				case <-asked:
				case <-ctx.Done():
				}
				return proto.CloneOf(s), nil
			}
		}
		left, right := f.log.Fork(), f.log.Fork()
		height := left.Append("5 mg").Height
		right.Append("50 mg")
		halted := f.nodes[2]
		halted.say(&api.StatusResponse{Fork: true})
		halted.exhibit = audit.Exhibit(f.log.Lineage, left.Commit(height, height), right.Commit(height, height))
		delay := sync.OnceFunc(func() {
			close(asked)
			time.Sleep(200 * time.Millisecond)
		})
		halted.beforeHead = func(request *api.HeadRequest) {
			if len(request.GetSeen()) == 1 {
				delay()
			}
		}
	})
	if met {
		f.do(func() { f.nodes[0].exhibit, f.nodes[1].exhibit = f.nodes[2].exhibit, f.nodes[2].exhibit })
		_, err = operator.End(deadline(t), false)
		wantError(t, err, client.ErrForked, false, false)
		f.do(func() { f.nodes[0].exhibit, f.nodes[1].exhibit = nil, nil })
	}
	s, err := operator.Status(deadline(t))
	check(t, err)
	if !s.Fork {
		t.Errorf("the status is %+v", *s)
	}
}

func TestAStatusHasItsNodesTrueNameAndNoCodesForTheTerminal(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	f.do(func() {
		f.nodes[2].say(&api.StatusResponse{Node: "n1", Problems: []string{"a\x1b[2Jb"}, Members: []*api.Member{{Name: "c\nd"}}})
	})
	s, err := f.dial(client.Options{Node: "n3"}).Status(deadline(t))
	check(t, err)
	if s.Node != "n3" || s.Problems[0] != "a [2Jb" || s.Members[0].Name != "c d" {
		t.Errorf("the status is %+v", *s)
	}
}

// The leader says that all is well, and its followers repeat that.
func TestALeaderCannotHideThatAMemberLacksHistory(t *testing.T) {
	t.Parallel()
	copyOf := func(name string, whole bool) func(*api.StatusResponse) {
		return func(s *api.StatusResponse) {
			s.Peers = []*api.Peer{{Name: name, Alive: true, Current: true, Whole: whole}}
		}
	}
	staleAt := func(height uint64) func(*api.StatusResponse) {
		return func(s *api.StatusResponse) { s.Fresh, s.Healthy, s.Height = false, false, height }
	}
	for name, c := range map[string]struct {
		n2      func(*api.StatusResponse)
		healthy bool
	}{
		"its copy is whole":                    {n2: copyOf("n2", true), healthy: true},
		"its copy is not whole":                {n2: copyOf("n2", false)},
		"it speaks of another's copy":          {n2: copyOf("n3", false), healthy: true},
		"it is not sent the newest blocks":     {n2: staleAt(8)},
		"it has them, and its nonce came late": {n2: staleAt(9), healthy: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t, 3)
			f.do(func() {
				for _, n := range f.nodes {
					n.say(ledBy("n1", n.member.GetName(), func(s *api.StatusResponse) { s.Height = 9 }))
				}
				f.nodes[1].say(ledBy("n1", "n2", c.n2))
			})
			s, err := f.dial(client.Options{}).Status(deadline(t))
			check(t, err)
			named := strings.Contains(strings.Join(s.Problems, " "), "n2 says that it lacks")
			if s.Healthy != c.healthy || named == c.healthy || s.Tolerates != 1 {
				t.Errorf("the status is %+v", *s)
			}
		})
	}
}

// The nonce of n2 came late, and it has all that the leader has. Only a commit bears out the height that n3 alone gives.
func TestALiarsHeightNamesNoMemberAsShort(t *testing.T) {
	t.Parallel()
	for name, lies := range map[string]bool{"a huge height": true, "a true one": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t, 3)
			f.do(func() {
				height := f.log.Append("a").Height
				f.nodes[0].say(ledBy("n1", "n1", func(s *api.StatusResponse) { s.Height = 1 }))
				f.nodes[1].say(ledBy("n1", "n2", func(s *api.StatusResponse) { s.Fresh, s.Healthy, s.Height = false, false, 1 }))
				f.nodes[2].say(ledBy("n1", "n3", func(s *api.StatusResponse) {
					commit := f.log.Commit(height, height)
					if lies {
						commit.Proposals[0].Height = 1 << 40
						commit.Certificate.Tip = commit.Proposals[0].Tip()
					}
					s.Height, s.Commit = uint64(commit.Certificate.Tip.Height), ledger.Marshal(commit)
				}))
			})
			c := f.dial(client.Options{})
			_, err := c.End(deadline(t), false)
			check(t, err)
			s, err := c.Status(deadline(t))
			check(t, err)
			problems := strings.Join(s.Problems, " ")
			if s.Healthy || strings.Contains(problems, "n2 says that it lacks") == lies || strings.Contains(problems, "n3 alone") != lies {
				t.Errorf("the status is %+v", *s)
			}
		})
	}
}

// The leader commits no follower's nonce, and gives a low height, so that none of them seems to be behind.
func TestALeaderThatAloneIsFreshCannotHideThatAMemberLacksHistory(t *testing.T) {
	f := newFakeCluster(t, 3)
	f.do(func() {
		f.nodes[0].say(ledBy("n1", "n1", func(s *api.StatusResponse) { s.Height = 1 }))
		for n, height := range map[*fakeNode]uint64{f.nodes[1]: 1, f.nodes[2]: 9} {
			n.say(ledBy("n1", n.member.GetName(), func(s *api.StatusResponse) { s.Fresh, s.Healthy, s.Height = false, false, height }))
		}
	})
	s, err := f.dial(client.Options{}).Status(deadline(t))
	check(t, err)
	if !s.Fresh || s.Healthy || len(s.Problems) == 0 {
		t.Errorf("the status is %+v", *s)
	}
}
