package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/kestrel/internal/paxos"
)

// serveMetrics serves /metrics until ctx ends. They hold no names or payloads.
func (n *node) serveMetrics(ctx context.Context) error {
	if n.config.MetricsListen == "" {
		return nil
	}
	listener, err := net.Listen("tcp", n.config.MetricsListen)
	if err != nil {
		return fmt.Errorf("listening for metrics: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.metrics(), promhttp.HandlerOpts{}))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second, IdleTimeout: time.Minute}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (n *node) metrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	gauge := func(name, help string, value func(*paxos.Status) float64) {
		opts := prometheus.GaugeOpts{Namespace: "kestrel", Name: name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(opts, func() float64 { return value(n.Status()) }))
	}
	gauge("next_position", "Entries that this node knows to be committed.", func(s *paxos.Status) float64 { return float64(s.Committed.End()) })
	gauge("committed_height", "Blocks that this node knows to be committed.", func(s *paxos.Status) float64 { return float64(s.Committed.Height) })
	gauge("round", "Number of the last certified round.", func(s *paxos.Status) float64 { return float64(s.Charter.Round.Number) })
	gauge("generation", "Generation of the last certified round.", func(s *paxos.Status) float64 { return float64(s.Charter.Round.Generation) })
	gauge("leading", "1 if this node leads.", func(s *paxos.Status) float64 { return oneIf(s.Leader == s.Seat) })
	gauge("healthy", "1 if the leader last found every seat current and every copy whole.", func(s *paxos.Status) float64 { return oneIf(s.HealthyThrough > 0) })
	gauge("disk_backlog_bytes", "Bytes written and not yet synced.", func(*paxos.Status) float64 { return float64(n.store.Backlog()) })
	return registry
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
