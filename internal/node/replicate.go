package node

import (
	"context"
	"fmt"
	"maps"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

const (
	// A replica takes no more from its parents while this much of their outlines waits for its disk.
	maxRelayBacklogBytes = 64 << 20
)

// replicated is the node as its replicator sees it.
type replicated struct{ *node }

func (n replicated) Send(to ledger.Key, topic peer.Topic, frame ...[]byte) {
	switch {
	case topic == peer.History:
		n.sendFetched(to, topic, frame[0])
	case topic == peer.Relay && n.halted():
	default:
		n.network.Send(to, topic, frame...)
	}
}

func (n replicated) Locate(node ledger.Key, address string) { n.network.Learn(node, address) }

func (n replicated) LeaderChanged() { n.do(n.publish) }

func (n replicated) Differs(height ledger.Height, hash ledger.Hash) bool {
	return n.forkDetector.Differs(height, hash)
}

func (n replicated) Collecting() *chain.Collecting { return n.collecting.Load() }

func (n replicated) Admit(nodeInfos []state.NodeInfo) {
	n.do(func() {
		for _, nodeInfo := range nodeInfos {
			if err := n.core.Admit(nodeInfo); err != nil && n.complaints.Allow() {
				n.log.Warn("node not admitted", "node", nodeInfo.Enrolment.Name, "err", err)
			}
		}
	})
}

// Take steps the core with blocks from the relay, and returns its last committed block.
func (n replicated) Take(ctx context.Context, from ledger.Key, blocks *paxos.Blocks) (tip ledger.Tip, err error) {
	for n.store.Backlog() > maxRelayBacklogBytes && ctx.Err() == nil {
		time.Sleep(await.PollEvery)
	}
	for n.gauge.Room().Level == headroom.Exhausted && !n.trimsFree() && await.Sleep(ctx, measureEvery) {
		continue // more blocks would fill the disk, and a node that has stopped cannot free it
	}
	return n.inLoop(ctx, func() error {
		err := n.core.Step(from, blocks)
		n.collecting.Store(new(n.core.Collecting()))
		return err
	})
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
		case <-time.After(pace.SlowestRetry):
		case <-ctx.Done():
			return tip, ctx.Err()
		}
	}
}

// addNews puts in a new status what the core would have had from the leader's heartbeats.
func addNews(status *paxos.Status, news *follow.News) {
	status.Leader = news.Leader
	status.HealthyThrough = news.HealthyThrough
	if news.Leader == (ledger.Seat{}) {
		return
	}
	peers := map[ledger.Key]paxos.PeerStatus{}
	maps.Copy(peers, status.Peers)
	peers[news.Leader.Node] = paxos.PeerStatus{Alive: true, Seat: news.Leader, Committed: news.Committed}
	status.Problems = nil
	status.Peers = peers
}

// Heard says which replicas are following, if this node leads.
func (n *node) Heard() func(member int) bool { return n.replicator.Relay.Heard() }

// Unreachable reports whether this node has failed to connect to another.
func (n *node) Unreachable(node ledger.Key) bool { return n.network.Unreachable(node) }

// Acceptors lists the acceptors, as far as this one knows. It takes no parent's word for them.
func (n *node) Acceptors() []follow.Contact {
	if n.roster != nil {
		return n.roster.Contacts()
	}
	status := n.Status()
	return follow.VotingContacts(status.Membership, status.Charter)
}

func (n *node) fetchProblems() []string {
	err := n.replicator.BodyFetcher.Progress().Stuck
	if n.scoped() {
		err = n.entries.Problem()
	}
	if err != nil {
		return []string{fmt.Sprintf("%s: %v", n.config.Name, err)}
	}
	return nil
}
