package server_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// A stalledReplica is a front that holds the log, and to which the relay brings nothing.
type stalledReplica struct {
	server.Node
	status *paxos.Status
}

func (r stalledReplica) Status() *paxos.Status              { return r.status }
func (stalledReplica) Hurry(ledger.Height, ledger.Position) {}
func (stalledReplica) Nearest() []ledger.Key                { return nil }

func asLeaver(status *paxos.Status) {
	membership := *status.Membership
	membership.Members = slices.Clone(membership.Members)
	membership.Member(status.Seat.Node).Standing = state.Leaving
	status.Membership = &membership
}

func TestAPassedReadSaysWhetherTheReplicaItselfIsLeaving(t *testing.T) {
	for name, replicaLeaves := range map[string]bool{"the replica leaves": true, "its acceptor leaves": false} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			own := n.Status()
			own.Relayed = true
			c, _ := n.front(func(c *server.Config) {
				replica := stalledReplica{c.Node, own}
				c.GatewayOnly, c.Node, c.Hurrier = false, replica, replica
				c.Holder, c.Log, c.OneBranch = n.leader.Follow(t, 1).Holder, n.leader, neverSkipped
				if replicaLeaves {
					asLeaver(own)
				}
			}).client("north")
			_, err := n.grpc().log.Append(t.Context(), &api.AppendRequest{Writer: "w", Sequence: 1, Payload: []byte("5 mg")})
			n.must(err)
			if !replicaLeaves {
				n.onStatus.Store(new(asLeaver))
			}

			_, err = c.log.Head(t.Context(), &api.HeadRequest{Fresh: true})
			n.must(err)
			var page *api.ReadResponse
			n.eventually("the acceptor answers in time for its page to be passed on", func() bool {
				page = c.firstPageOfASmallRead()
				return page.GetNext() == 1
			})
			if page.Leaving != replicaLeaves {
				t.Errorf("the page says that the node is leaving: %v", page.Leaving)
			}
		})
	}
}

// firstPageOfASmallRead returns nil if none comes soon.
func (c *caller) firstPageOfASmallRead() *api.ReadResponse {
	ctx, cancel := context.WithTimeout(c.Context(), 2*time.Second)
	defer cancel()
	read, err := c.log.Read(ctx, &api.ReadRequest{Limit: 1, Follow: true, Spans: true, Selections: true})
	if err != nil || !read.Receive() {
		return nil
	}
	return read.Msg()
}
