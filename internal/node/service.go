package node

import (
	"context"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// newProbes gives the server's probes what they need of this kind of node.
func (n *node) newProbes() *server.Probes {
	probes := server.NewProbes()
	if !n.config.GatewayOnly {
		probes.Index = n.index.Probe
	}
	switch {
	case n.light != nil:
		probes.Fed = func(_ context.Context, h ledger.Height) bool { return n.light.Figures().Height >= h }
	case n.scoped():
		probes.Fed = func(_ context.Context, h ledger.Height) bool { return n.entries.Walked() >= h }
	case n.config.Replica:
		probes.Fed = n.hasBodies
	}
	return probes
}

// hasBodies reports whether a replica has a block and all its packs. The node's holding says so only about a second later.
func (n *node) hasBodies(ctx context.Context, h ledger.Height) bool {
	if n.holding().Through >= h {
		return true
	} else if head, _ := n.head(); head.Height < h {
		return false
	}
	span, err := n.replicator.History.Outlines(ctx, h, 1)
	lacks := func(l ledger.Listing) bool { return !n.packs.Has(&l.PackHeader) }
	return err == nil && len(span.Blocks) > 0 && !slices.ContainsFunc(span.Blocks[0].Packs, lacks)
}

// probingEagerly lets a reader of the metrics have the first probes begin at once.
func (n *node) probingEagerly(metrics http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		metrics.ServeHTTP(w, r)
		if r.URL.Query().Has("probe") {
			n.probes.Read(true)
		}
	}
}

func (n *node) collectProbes(s scrape) {
	for kind, r := range n.probes.Read(false) {
		add := func(name, help string, valueType prometheus.ValueType, value float64) {
			s <- prometheus.MustNewConstMetric(describe(name, help, "probe"), valueType, value, server.Probe(kind).String())
		}
		add("probes_total", "Probes of its hospital's service that this node has made.", prometheus.CounterValue, float64(r.Made))
		add("probe_failures_total", "Those of them that failed.", prometheus.CounterValue, float64(r.Failed))
		add("probe_failing", "1 if the last one failed.", prometheus.GaugeValue, oneIf(r.Failing))
		add("probe_seconds", "How long the last one took. That of the feed is the feed's lag.", prometheus.GaugeValue, r.Took.Seconds())
	}
}
