package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// A fakeAdmin is a node's part in a vouch.
type fakeAdmin struct {
	api.UnimplementedAdminHandler
	node *fakeNode
}

func (a fakeAdmin) Vouch(_ context.Context, request *api.VouchRequest) (*api.VouchResponse, error) {
	var v ledger.Vouch
	err := ledger.Unmarshal(request.GetVouch(), &v)
	a.node.do(func() { a.node.vouches = append(a.node.vouches, v) })
	return &api.VouchResponse{}, err
}

func (n *fakeNode) Status(ctx context.Context, request *api.StatusRequest) (*api.StatusResponse, error) {
	n.mu.Lock()
	hook := n.onStatus
	if n.mu.Unlock(); hook == nil {
		return n.UnimplementedLogHandler.Status(ctx, request)
	}
	return hook(ctx)
}

// stalledForAVouch returns three nodes and their operator. The candidate n2 waits on the disk of n3, whose process is 7.
// The two take a second over a status until n2 has a vouch, as nodes with no quorum do.
func stalledForAVouch(t *testing.T) (*fakeCluster, *client.Client) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	operator := f.log.Operator
	id := enrol.Identity{Name: "operator", Hospital: operator.Enrolment.Hospital, Key: operator.Enrolment.Key, Operator: true}
	grant, err := f.authority.Issue(id)
	check(t, err)
	credentials, err := enrol.NewCredentials(operator.Private, *grant)
	check(t, err)
	f.profile.Certificate, f.profile.Key, f.profile.Enrolment = credentials.Certificate, operator.Private, &operator.Enrolment
	f.do(func() {
		f.nodes[2].process = 7
		for _, n := range f.nodes[1:] {
			n.onStatus = func(ctx context.Context) (*api.StatusResponse, error) {
				vouched := false
				if f.do(func() { vouched = len(f.nodes[1].vouches) > 0 }); vouched {
					return goingOn(n.member.GetName(), "n2"), nil
				}
				await.Sleep(ctx, time.Second)
				if n == f.nodes[1] {
					return waitingOn(f.log.Seat(2)), nil
				}
				return new(api.StatusResponse), nil
			}
		}
	})
	return f, f.dial(client.Options{Timeout: time.Minute})
}

func goingOn(node, leader string) *api.StatusResponse {
	return &api.StatusResponse{Node: node, Leader: leader, Fresh: true, Peers: []*api.Peer{{Name: "n3", Alive: true, Current: true}}}
}

func waitingOn(seat ledger.Seat) *api.StatusResponse {
	return &api.StatusResponse{Campaign: &api.Campaign{
		Round: ledger.Marshal(&ledger.Round{Number: 9}), Recalled: []*api.Seat{{Name: "n3", Seat: ledger.Marshal(&seat)}},
	}}
}

func TestOneQuickNodeCannotKeepAVouchFromTheCandidate(t *testing.T) {
	for name, lie := range map[string]func(context.Context) (*api.StatusResponse, error){
		"says nothing":        func(context.Context) (*api.StatusResponse, error) { return new(api.StatusResponse), nil },
		"says that all is up": func(context.Context) (*api.StatusResponse, error) { return goingOn("n1", "n1"), nil },
		"denies the operator": func(context.Context) (*api.StatusResponse, error) {
			return nil, connect.NewError(connect.CodePermissionDenied, errors.New("so the test says"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, operator := stalledForAVouch(t)
			f.do(func() { f.nodes[0].onStatus = lie })
			if vouched, err := operator.Vouch(deadline(t), "n3"); !vouched || err != nil {
				t.Errorf("vouched is %v: %v", vouched, err)
			}
		})
	}
}

// A corrupt node asks for a vouch for the seat that n3 has now, to spend once n3 has been restored from a backup.
func TestAVouchIsOnlyForTheProcessThatItsNodeNames(t *testing.T) {
	f, operator := stalledForAVouch(t)
	f.do(func() {
		f.nodes[0].onStatus = func(context.Context) (*api.StatusResponse, error) {
			return waitingOn(ledger.Seat{Node: f.log.Seat(2).Node, Incarnation: 7}), nil
		}
	})
	_, err := operator.Vouch(deadline(t), "n3")
	check(t, err)
	f.do(func() {
		for _, v := range append(f.nodes[0].vouches, f.nodes[1].vouches...) {
			if v.Recaller != 7 {
				t.Errorf("a vouch is for process %d", v.Recaller)
			}
		}
	})
}

func TestAVouchEndsIfItsNodeRestarts(t *testing.T) {
	f, operator := stalledForAVouch(t)
	f.do(func() {
		candidate := f.nodes[1]
		f.nodes[2].onStatus = nil
		candidate.onStatus = func(context.Context) (*api.StatusResponse, error) {
			f.do(func() {
				if len(candidate.vouches) > 0 {
					f.nodes[2].process = 8
				}
			})
			return waitingOn(f.log.Seat(2)), nil
		}
	})
	if _, err := operator.Vouch(deadline(t), "n3"); err == nil || !strings.Contains(err.Error(), "n3 has restarted") {
		t.Errorf("the vouch ended with: %v", err)
	}
	f.do(func() {
		for _, v := range f.nodes[1].vouches {
			if v.Recaller != 7 {
				t.Errorf("a vouch is for process %d", v.Recaller)
			}
		}
	})
}
