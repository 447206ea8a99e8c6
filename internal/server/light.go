package server

import (
	"context"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/light"
	"example.com/kestrel/ledger"
)

// A lightCluster is the [light.Cluster] of a light node's server.
type lightCluster struct{ *commitKeeper }

func (c lightCluster) Acceptors() (sources []light.Source) {
	all, rank := c.node.Acceptors(), c.upstream.rank()
	for left := range all {
		if contact := dealt(all, rank, left); contact.ClientAddress != "" {
			sources = append(sources, light.Source{LogClient: c.upstream.reach(contact), Key: contact.Key, Name: "the acceptor at " + contact.ClientAddress})
		}
	}
	return sources
}

// Replicas takes an acceptor's word that those are replicas. A source is sent only a height and a root, and all that it sends is checked.
func (c lightCluster) Replicas(nodeInfos [][]byte) (sources []light.Source) {
	for _, encoded := range nodeInfos[:min(len(nodeInfos), maxSourcesListed)] {
		var info ledger.NodeInfo
		if ledger.Unmarshal(encoded, &info) == nil && c.lineage.CheckNodeInfo(&info) == nil {
			contact := follow.Contact{Key: info.Enrolment.Key, ClientAddress: info.ClientAddress}
			sources = append(sources, light.Source{LogClient: c.upstream.reach(contact), Key: contact.Key, Name: info.Enrolment.Name, Replica: true})
		}
	}
	return sources
}

// Judge waits for no sync. Nothing is given out before most acceptors have signed a root for the block, and so hold its commit themselves.
func (c lightCluster) Judge(ctx context.Context, from api.LogClient, commit *ledger.Commit) error {
	return c.holdFrom(ctx, from, commit)
}

func (c lightCluster) ProveKept(ctx context.Context, from api.LogClient, block *ledger.Header) error {
	return c.proveKept(ctx, from, &ledger.Commit{Proposals: []ledger.Proposal{{Header: *block}}})
}

func (c lightCluster) Forked(commits ...*ledger.Commit) { c.raiseAlarm(commits...) }

func (c lightCluster) Crowding() time.Duration { return c.upstream.crowding() }

func (c lightCluster) Barred(node ledger.Key) bool { return c.upstream.barred(node) }

func (c lightCluster) ReleasedBy(leaver ledger.Key, h ledger.Height) bool {
	return c.roster.releasedBy(leaver, h)
}

// noteLight remembers a caller that is a node, for the status. A node's info does not say that it is light.
func (s *host) noteLight(ctx context.Context) {
	if id := caller(ctx); id.Node {
		s.lightNodes.LoadOrStore(id.Key, true)
	}
}
