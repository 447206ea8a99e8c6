package hl7

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/kestrel/internal/bridge"
)

// Metrics are one bridge's Prometheus metrics. They say nothing of any patient.
type Metrics struct {
	registry    *prometheus.Registry
	answers     *prometheus.CounterVec
	merges      prometheus.Counter
	connections prometheus.Gauge
	closed      *prometheus.CounterVec
	reachedAt   atomic.Pointer[time.Time] // when a delivery was last in touch with the log
}

// NewMetrics returns the metrics for one [Inbound], one [Outbound] or both.
func NewMetrics() *Metrics {
	m := &Metrics{registry: prometheus.NewRegistry()}
	m.answers = promauto.With(m.registry).NewCounterVec(
		prometheus.CounterOpts{Name: "kestrel_hl7_answers_total", Help: "Acknowledgements to senders, by MSA-1."}, []string{"status"})
	for _, status := range []string{"AA", "AE", "AR"} {
		m.answers.WithLabelValues(status) // so that a rate sees the first one
	}
	m.merges = promauto.With(m.registry).NewCounter(
		prometheus.CounterOpts{Name: "kestrel_hl7_merges_refused_total", Help: "Merges of patients, and undos, that were refused, and need a person."})
	m.connections = promauto.With(m.registry).NewGauge(prometheus.GaugeOpts{Name: "kestrel_hl7_connections", Help: "Senders' open connections."})
	m.closed = promauto.With(m.registry).NewCounterVec(
		prometheus.CounterOpts{Name: "kestrel_hl7_connections_closed_total", Help: "Connections that a full bridge has closed: idle ones, or new ones."}, []string{"which"})
	for _, which := range []string{"idle", "new"} {
		m.closed.WithLabelValues(which)
	}
	return m
}

// watch adds the metrics of a delivery.
func (m *Metrics) watch(lag func() Lag) {
	with := promauto.With(m.registry)
	counter := func(name, help string, value func() uint64) {
		with.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge := func(name, help string, value func() uint64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	counter("kestrel_hl7_delivered_total", "Messages that the listener has accepted.", func() uint64 { return lag().Delivered })
	counter("kestrel_hl7_not_hl7_total", "Entries passed over because they are not HL7 messages.", func() uint64 { return lag().NotHL7 })
	counter("kestrel_hl7_training_total", "Training and test messages passed over.", func() uint64 { return lag().Training })
	gauge("kestrel_hl7_next_position", "The cursor.", func() uint64 { return lag().Next })
	gauge("kestrel_hl7_lag_entries", "Entries from the cursor to the last known end of the log.", func() uint64 { return lag().Entries })
	gauge("kestrel_hl7_waiting", "Undelivered messages that will be tried again.", func() uint64 { return lag().Waiting })
	gauge("kestrel_hl7_given_up", "Undelivered messages that need a person.", func() uint64 { return lag().GivenUp })
	m.reachedLog()
	gauge("kestrel_hl7_out_of_touch_seconds", "Time since the delivery was last in touch with the log.",
		func() uint64 { return uint64(time.Since(*m.reachedAt.Load()).Seconds()) })
}

func (m *Metrics) reachedLog() { m.reachedAt.Store(new(time.Now())) }

// Serve answers GET /metrics until ctx ends. It closes the listener.
func (m *Metrics) Serve(ctx context.Context, listener net.Listener) error {
	return bridge.ServeMetrics(ctx, listener, m.registry)
}
