package node

import (
	"context"
	"sync"

	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A replicator is one node's part in copying the log. It is safe for concurrent use.
type replicator struct {
	Relay       *follow.Relay
	BodyFetcher *follow.BodyFetcher
	History     *history.History
}

// openReplicator takes the blocks committed so far for history.
func (n *node) openReplicator() error {
	r := replicated{n}
	self := n.core.NodeInfo.Enrolment.Key
	health := new(follow.Health)
	relayConfig := follow.RelayConfig{
		NodeInfo: n.core.NodeInfo, Lineage: n.lineage, Health: health, Logger: n.log, Read: n.store.Read, Scoped: n.network.Scoped,
		Learn: r.Locate, Wake: r.Wake, Differs: r.Differs, Changed: r.LeaderChanged, Admit: r.Admit, Take: r.Take, Collecting: r.Collecting,
		Send: func(to ledger.Key, frame []byte) { r.Send(to, peer.Relay, frame) },
	}
	if n.roster != nil {
		relayConfig.Confirmed = n.roster.Confirmed
	}
	relay := follow.NewRelay(relayConfig, n.Status())
	bodyFetcher := follow.NewBodyFetcher(follow.FetchConfig{
		Self: self, Archived: n.config.HasStores(), Lineage: n.lineage, Packs: n.packs, Link: n.link, Room: n.gauge, Health: health, Logger: n.log,
		Outline: n.store.ReadBlock, Send: r.Send, View: n.fetchView, Scoped: n.scoped(),
		Held: func() disk.Ranges { return n.store.Inventory().Held },
	})
	historyConfig := history.Config{
		Self: self, Store: n.store, Packs: n.packs, Lineage: n.lineage, Link: n.link, Room: n.gauge, Health: health, Logger: n.log,
		Status: n.Status, Parents: relay.Parents, Fill: bodyFetcher.Fill, IsScoped: n.network.Scoped, Excerpts: n.excerpts,
		RetainBytes: n.config.RetainBytes, RetainAge: n.config.RetainAge, Discard: n.config.Discard,
		Send: func(to ledger.Key, frame []byte) { r.Send(to, peer.History, frame) },
	}
	if err := n.openArchive(&historyConfig); err != nil {
		return err
	}
	n.replicator = &replicator{relay, bodyFetcher, history.New(historyConfig)}
	if !n.machine.Simulated { // a quiet log is not worth a thread for each connection
		n.copying.LowerWhile(func() bool { return bodyFetcher.CanWait() && n.Status().Relayed })
	}
	return nil
}

func (n *node) fetchView() follow.FetchView {
	s := n.Status()
	return follow.FetchView{Committed: s.Committed.Height, Membership: s.Membership, Charter: s.Charter, Leader: s.Leader.Node, Released: s.Released()}
}

// Run copies what the node must hold, until ctx ends.
func (r *replicator) Run(ctx context.Context) {
	var parts sync.WaitGroup
	parts.Go(func() { r.Relay.Run(ctx) })
	parts.Go(func() { r.BodyFetcher.Run(ctx) })
	parts.Go(func() { r.History.Run(ctx) })
	parts.Wait()
}

// Hurry has a replica take the outlines up to a height and a position from its nearest acceptor.
func (r *replicator) Hurry(height ledger.Height, end ledger.Position) {
	r.Relay.Hurry(height, end, r.BodyFetcher.Nearest())
}

// Nearest lists the acceptors that have answered, the quickest first.
func (r *replicator) Nearest() []ledger.Key { return r.BodyFetcher.Answered() }

// forReplicator reports whether a topic's frames are for the replicator.
func forReplicator(topic peer.Topic) bool {
	return topic == peer.Relay || topic == peer.History || topic == peer.Asks || topic == peer.Bodies || topic == peer.OldBodies || topic == peer.Excerpts
}

// Receive takes a frame of such a topic, and keeps it. It hashes what it is given, and holds back
// a node that sends too much, so it should run on the connection's goroutine.
func (r *replicator) Receive(from ledger.Key, topic peer.Topic, frame []byte) error {
	switch topic { //nolint:exhaustive // see forReplicator
	case peer.Relay:
		return r.Relay.Receive(from, frame)
	case peer.History:
		return r.History.Receive(from, frame)
	case peer.Excerpts:
		return r.BodyFetcher.ReceiveExcerpts(from, frame)
	default:
		return r.BodyFetcher.Receive(from, frame)
	}
}
