package node

import (
	"context"
	"maps"
	"time"

	"example.com/kestrel/internal/cluster/peer"
	"example.com/kestrel/internal/cluster/relay"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// A replica takes no more from its parents while this much waits for its disk.
	maxRelayBacklogBytes = 64 << 20
	retakeAfter          = time.Second
	backlogPoll          = 5 * time.Millisecond
)

func (n *node) newRelay(nodeInfo state.NodeInfo) *relay.Relay {
	return relay.New(relay.Config{
		NodeInfo: nodeInfo, Lineage: n.lineage, Read: n.store.Read, Learn: n.network.Learn, Wake: n.Wake, Logger: n.log,
		Send:    n.sendRelay,
		Differs: func(height ledger.Height, hash ledger.Hash) bool { return n.forkDetector.Differs(height, hash) },
		Changed: func() { n.do(n.publish) },
		Admit:   n.admit, Take: n.take,
	}, n.core.Status())
}

func (n *node) sendRelay(to ledger.Key, frame []byte) {
	if !n.halted() {
		n.network.Send(to, peer.Relay, frame)
	}
}

func (n *node) admit(nodeInfos []state.NodeInfo) {
	n.do(func() {
		for _, nodeInfo := range nodeInfos {
			if err := n.core.Admit(nodeInfo); err != nil && n.complaints.Allow() {
				n.log.Warn("node not admitted", "node", nodeInfo.Enrolment.Name, "err", err)
			}
		}
	})
}

// take steps the core with blocks from the relay, and returns its last committed block.
func (n *node) take(ctx context.Context, from ledger.Key, blocks *paxos.Blocks) (tip ledger.Tip, err error) {
	for n.store.Backlog() > maxRelayBacklogBytes && ctx.Err() == nil {
		time.Sleep(backlogPoll)
	}
	return n.inLoop(ctx, func() error { return n.core.Step(from, blocks) })
}

func (n *node) teach(ctx context.Context, charters []*ledger.Charter, proposals []ledger.Proposal) error {
	_, err := n.inLoop(ctx, func() error { return n.core.Learn(charters, proposals) })
	return err
}

// inLoop runs f in the loop, perhaps more than once, and returns the core's last committed block after it.
func (n *node) inLoop(ctx context.Context, f func() error) (tip ledger.Tip, err error) {
	type outcome struct {
		committed ledger.Header
		err       error
	}
	stepped := make(chan outcome, 1)
	step := func() {
		err := f()
		select {
		case stepped <- outcome{n.core.Status().Committed, err}:
		default:
		}
	}
	for { // a halted loop drops what it is given
		n.do(step)
		select {
		case o := <-stepped:
			return o.committed.Tip(), o.err
		case <-time.After(retakeAfter):
		case <-ctx.Done():
			return tip, ctx.Err()
		}
	}
}

// addNews puts in a new status what the core would have had from the leader's heartbeats.
func addNews(status *paxos.Status, news *relay.News) {
	if status.Leader, status.HealthyThrough = news.Leader, news.HealthyThrough; news.Leader == (ledger.Seat{}) {
		return
	}
	peers := map[ledger.Key]paxos.PeerStatus{}
	maps.Copy(peers, status.Peers)
	peers[news.Leader.Node] = paxos.PeerStatus{Alive: true, Seat: news.Leader, Committed: news.Committed}
	status.Problems, status.Peers = nil, peers
}

// Heard says which replicas are following, if this node leads.
func (n *node) Heard() func(member int) bool { return n.relay.Heard() }

// Acceptors lists the nodes that should be acceptors, as far as this one knows.
func (n *node) Acceptors() []relay.Contact {
	membership := n.Status().Membership
	if named := n.relay.News().Acceptors; len(named) > 0 && (n.config.GatewayOnly || membership.Member(n.seat.Node) == nil) {
		return named
	}
	return relay.Contacts(membership)
}
