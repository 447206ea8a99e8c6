package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// withDiscardedFounder returns a log with no quorum, in which n4 has replaced the founder n2. A new client knows only genesis.
// The liar n1 has found the key of n2, and both answer before the honest nodes, which never list the members.
func withDiscardedFounder(t *testing.T, lie func(*api.StatusResponse), truth *api.StatusResponse) *fakeCluster {
	f := newFakeCluster(t, 4)
	f.do(func() {
		before := f.log.Fork()
		f.log.Open(f.log.ByPromises(f.log.Seat(0), ledger.NewGroup(f.log.Seat(0), f.log.Seat(2), f.log.Seat(3))))
		height := f.log.Append("a").Height
		for _, liar := range f.nodes[:2] {
			liar.view, liar.stale = before, true
			liar.say(ledBy("n1", liar.member.GetName(), lie))
		}
		truth = proto.CloneOf(truth)
		if truth.GetHeight() > 0 {
			truth.Commit = ledger.Marshal(f.log.Commit(height, height))
		}
		for _, honest := range f.nodes[2:] {
			honest.stale = true
			honest.onMembers = func(*api.MembersResponse) { <-t.Context().Done() }
			honest.onStatus = func(context.Context) (*api.StatusResponse, error) {
				time.Sleep(50 * time.Millisecond) // so that the lie is likely to come first
				if truth == nil {
					return nil, errors.New("it is down")
				}
				return proto.CloneOf(truth), nil
			}
		}
	})
	return f
}

func TestAFoundersDiscardedKeyIsNoSecondHospitalForANewClient(t *testing.T) {
	t.Parallel()
	onlyLiars := func(s *api.StatusResponse) {
		s.Acceptors = []string{"n1", "n2"}
		s.Matchmakers = s.GetAcceptors()
	}
	present := []string{"n1", "n3", "n4"}
	for name, c := range map[string]struct {
		lie   func(*api.StatusResponse)
		truth *api.StatusResponse
	}{
		"the liar leaves out the honest founder":       {onlyLiars, &api.StatusResponse{}},
		"the honest nodes are down":                    {onlyLiars, nil},
		"the honest founder follows the liar's leader": {nil, &api.StatusResponse{Leader: "n1", Acceptors: present}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			status, err := withDiscardedFounder(t, c.lie, c.truth).dial(client.Options{}).Status(deadline(t))
			if check(t, err); status.Healthy || status.Tolerates > 0 {
				t.Errorf("with no quorum, the status is %+v", *status)
			}
		})
	}
}

// The lie claims nothing that the client would otherwise wait for the honest founder to confirm.
func TestAFoundersDiscardedKeyConvictsNoOne(t *testing.T) {
	t.Parallel()
	accuse := func(s *api.StatusResponse) { s.Healthy, s.Tolerates, s.Convicted = false, nil, []string{"n3"} }
	f := withDiscardedFounder(t, accuse, &api.StatusResponse{Height: 1, Acceptors: []string{"n1", "n3", "n4"}})
	c := f.dial(client.Options{})
	for tries := 1; ; tries++ { // a busy machine may take too long over the charter
		status, err := c.Status(deadline(t))
		if check(t, err); len(status.Convicted) == 0 && !status.Fresh {
			return
		} else if tries == 10 {
			t.Fatalf("the status is %+v", *status)
		}
	}
}

// To a client that knows only genesis, this is the sound log in which n2 was never replaced, and n3 is down.
func TestLimitMostFoundersKeysFeignAQuorumToANewClient(t *testing.T) {
	t.Parallel()
	status, err := withDiscardedFounder(t, nil, nil).dial(client.Options{}).Status(deadline(t))
	if check(t, err); status.Fresh {
		err = errors.New("with no quorum, the status is fresh")
	}
	knownbug.Expect(t, err, "the status is fresh")
}

func TestAProfilesCharterKeepsFormerFoundersFromFeigningAQuorum(t *testing.T) {
	t.Parallel()
	f := withDiscardedFounder(t, nil, nil)
	f.do(func() { f.profile.Charter = f.log.Anchor() })
	status, err := f.dial(client.Options{}).Status(deadline(t))
	if check(t, err); status.Fresh || status.ProfileCharter == nil || status.ProfileCharter.Round != f.profile.Charter.Round.String() {
		t.Errorf("with no quorum, the status is %+v", *status)
	}
}

func TestAProfilesCharterMustBeAnchored(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	f.do(func() { f.profile.Charter = f.log.Charter() })
	if _, err := client.Dial(deadline(t), f.profile, client.Options{DialContext: f.dialNode}); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("it gives %v", err)
	}
}

// With no quorum an honest node takes over a second to answer, and the liars claim nothing else that the client would wait for.
func TestAFoundersDiscardedKeyCannotHurryAConviction(t *testing.T) {
	t.Parallel()
	accuse := func(s *api.StatusResponse) {
		s.Fresh, s.Healthy, s.Tolerates, s.Convicted = false, false, nil, []string{"n3"}
	}
	f := withDiscardedFounder(t, accuse, &api.StatusResponse{Height: 1, Acceptors: []string{"n1", "n3", "n4"}})
	f.do(func() {
		for _, honest := range f.nodes[2:] {
			answer := honest.onStatus
			honest.onStatus = func(ctx context.Context) (*api.StatusResponse, error) {
				if !await.Sleep(ctx, time.Second) {
					return nil, ctx.Err()
				}
				return answer(ctx)
			}
		}
	})
	for tries := 1; ; tries++ { // a busy machine may take too long over the answer or the charter
		status, err := f.dial(client.Options{}).Status(deadline(t))
		if check(t, err); len(status.Convicted) == 0 {
			return
		} else if tries == 10 {
			t.Fatalf("the status is %+v", *status)
		}
	}
}

// No honest node answers, so the client goes by genesis, in which the liar's two keys are two hospitals'.
func TestAFoundersDiscardedKeyFeignsNoForkAndNoConviction(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*fakeCluster) [][]byte{
		"no proof":                 func(*fakeCluster) [][]byte { return nil },
		"a proof against the liar": func(f *fakeCluster) [][]byte { return [][]byte{ledger.Marshal(doubleProposal(f))} },
		"that proof under n3's name": func(f *fakeCluster) [][]byte {
			p := doubleProposal(f)
			p.Accused[0].Name = "n3"
			return [][]byte{ledger.Marshal(p)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := withDiscardedFounder(t, nil, nil)
			f.do(func() {
				accuse := func(s *api.StatusResponse) {
					s.Fresh, s.Fork, s.Convicted, s.Proofs = false, true, []string{"n3"}, forge(f)
				}
				for _, liar := range f.nodes[:2] {
					liar.say(ledBy("n1", liar.member.GetName(), accuse))
				}
			})
			for _, honest := range f.nodes[2:] {
				honest.kill()
			}
			status, err := f.dial(client.Options{}).Status(deadline(t))
			if check(t, err); status.Fork || len(status.Convicted) > 0 {
				t.Errorf("with no proof, the status is %+v", *status)
			}
		})
	}
}

// doubleProposal returns a true proof against n1. It needs the cluster's lock.
func doubleProposal(f *fakeCluster) *ledger.Proof {
	left, right := f.log.Fork(), f.log.Fork()
	height := left.Append("5 mg").Height
	right.Append("50 mg")
	verdict := (&audit.Conflict{left.Commit(height, height), right.Commit(height, height)}).Verdict(f.log.Lineage)
	return verdict[slices.IndexFunc(verdict, func(p *ledger.Proof) bool { return p.Offence == ledger.DoubleProposal })]
}
