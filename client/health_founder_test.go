package client_test

import (
	"context"
	"errors"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// A new client knows only genesis, which seats the replaced founder n2. The liar n1 has found its key, and both answer before the honest nodes list the members.
func TestKnownBugAFoundersDiscardedKeyIsASecondHospitalForANewClient(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 4)
	lie := func(s *api.StatusResponse) {
		s.Acceptors = []string{"n1", "n2"}
		s.Matchmakers = s.GetAcceptors()
	}
	f.do(func() {
		before := f.log.Fork()
		f.log.Open(f.log.ByPromises(f.log.Seat(0), ledger.NewGroup(f.log.Seat(0), f.log.Seat(2), f.log.Seat(3))))
		f.log.Append("a")
		for _, liar := range f.nodes[:2] {
			liar.view, liar.stale = before, true
			liar.say(ledBy("n1", liar.member.GetName(), lie))
		}
		for _, honest := range f.nodes[2:] {
			honest.stale = true
			honest.onStatus = func(context.Context) (*api.StatusResponse, error) { return &api.StatusResponse{}, nil }
			honest.onMembers = func(*api.MembersResponse) { <-t.Context().Done() }
		}
	})
	status, err := f.dial(client.Options{}).Status(deadline(t))
	if check(t, err); status.Healthy {
		err = errors.New("with no quorum, the status is healthy")
	}
	knownbug.Expect(t, err, "the status is healthy")
}
