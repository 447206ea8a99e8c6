package follow

import (
	"context"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// A replica that was off while every node that it knew was replaced has no one to ask. The log has its address, so the leader
// hails it with an ask that needs no answer. The connection tells the replica where the leader is.

const hailEvery = 20 * time.Second

// hailAbsent hails the replicas that are not following, for as long as this node leads.
func (r *Relay) hailAbsent(ctx context.Context) {
	for await.Sleep(ctx, hailEvery) {
		status := r.status.Load()
		if status.Leader.Node != r.self {
			continue
		}
		heard := r.Heard()
		for i := range status.Membership.Members {
			if m := &status.Membership.Members[i]; m.Relayed() && !m.GatewayOnly && !heard(i) && !status.Membership.IsRevoked(m.Key()) {
				r.config.Learn(m.Key(), m.PeerAddress)
				r.config.Send(m.Key(), new(spanAsk).frame())
			}
		}
	}
}

// hearHail makes a seed of the sender, if this replica knows of no leader. A seed is only a node to ask, and nothing that it says is trusted.
func (r *Relay) hearHail(from ledger.Key) {
	if r.status.Load().Relayed && !r.config.NodeInfo.GatewayOnly && r.News().Leader == (ledger.Seat{}) {
		r.Introduce(from)
	}
}
