package server_test

import (
	"slices"
	"testing"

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
			read, err := c.log.Read(t.Context(), &api.ReadRequest{Limit: 1, Follow: true, Spans: true, Selections: true})
			n.must(err)
			defer read.Close()
			if !read.Receive() {
				t.Fatal(read.Err())
			}
			if page := read.Msg(); page.Leaving != replicaLeaves { // the same holds if the acceptor is too slow, and the replica answers
				t.Errorf("a page up to position %d says that the node is leaving: %v", page.Next, page.Leaving)
			}
		})
	}
}
