// Package fhir serves the log as a FHIR R4 server of MedicationRequests and MedicationDispenses. docs/use/fhir.md says what it does.
//
// Each version of a resource is one entry under its patient's key, which is also the HL7 bridge's. The bridge stores nothing else.
// It reads a patient's chart (chart.go), judges a change by it (judge.go), and appends on the condition that the chart is still whole (write.go).
package fhir

import (
	"context"
	"crypto/tls"
	"errors"
	"hash/maphash"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/container"
	"example.com/kestrel/internal/peer/handshake"
	"example.com/kestrel/ledger"
)

const (
	basePath       = "/fhir"
	maxHeaderBytes = 32 << 10
	// transferTimeout is for a request to arrive, and again for its answer to be taken.
	transferTimeout = 30 * time.Second
	idleTimeout     = 5 * time.Minute
	// stopWithin is how long the requests in progress may go on once the bridge is told to stop.
	stopWithin = 2 * time.Second
)

// A Bridge serves FHIR as its client's hospital.
type Bridge struct {
	Client       *client.Client // a reader, and for creates and updates a writer
	Patients     Patients
	ResendWindow uint64        // a create needs the patient's history over this many of the log's entries
	Timeout      time.Duration // for one request; 0 is never
	BaseURL      string        // for links; empty takes it from each request
	// LoopbackOnly refuses a request for any Host but loopback and BaseURL's. A web page could otherwise reach the bridge, under a name of its own.
	LoopbackOnly bool
	Metrics      prometheus.Registerer // may be nil
	Logger       *slog.Logger
}

// A sharedLog is what the bridge needs of the cluster.
type sharedLog interface {
	bridge.LinkLog
	Scoped() bool
	PositionAt(context.Context, time.Time) (ledger.Position, error)
	Read(context.Context, client.Query) iter.Seq2[client.Entry, error]
	AppendIf(ctx context.Context, key string, since ledger.Mark, payload []byte) (*ledger.Receipt, error)
}

type server struct {
	Bridge
	log      sharedLog
	stop     context.CancelCauseFunc
	started  time.Time
	baseHost string
	pending  *semaphore.Weighted
	answers  *prometheus.CounterVec
	warnings rate.Sometimes

	charts                  chartCache
	reach                   bridge.Reach
	longReads, reachingBack *semaphore.Weighted
	seed                    maphash.Seed
	turns                   [patientTurns]chan struct{} // by the key's hash; they only keep one patient's writes from failing each other's appends
}

func (b Bridge) newServer(log sharedLog, stop context.CancelCauseFunc) *server {
	s := &server{
		Bridge: b, log: log, stop: stop, started: time.Now(), seed: maphash.MakeSeed(),
		pending: semaphore.NewWeighted(maxPendingBytes), longReads: semaphore.NewWeighted(maxLongReads),
		reachingBack: semaphore.NewWeighted(maxReachingBack), warnings: rate.Sometimes{Interval: time.Second},
	}
	s.reach.PositionAt = log.PositionAt
	s.charts.charts = map[chartName]*chart{}
	if base, err := url.Parse(b.BaseURL); err == nil {
		s.baseHost = base.Host
	}
	s.answers = promauto.With(b.Metrics).NewCounterVec(
		prometheus.CounterOpts{Name: "kestrel_fhir_answers_total", Help: "Answers to FHIR clients, by HTTP status."}, []string{"status"})
	s.answers.WithLabelValues("503") // so that a rate sees the first one
	for i := range s.turns {
		s.turns[i] = make(chan struct{}, 1)
	}
	return s
}

// BaseURL returns the URL that clients of a bridge at the address are given.
func BaseURL(address string, secure bool) string {
	if secure {
		return "https://" + address + basePath
	}
	return "http://" + address + basePath
}

// Serve answers requests until ctx ends, or the log forks or is restored. It closes the listener.
func (b Bridge) Serve(ctx context.Context, listener net.Listener) error {
	serving, stop := context.WithCancelCause(ctx)
	web := &http.Server{
		Handler:        b.newServer(bridge.Cluster{Client: b.Client, Appender: bridge.NewAppender(b.Client, maxRequests)}, stop),
		ConnState:      limitConnections(),
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    transferTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(b.Logger.Handler(), slog.LevelWarn),
	}
	go func() { stop(web.Serve(listener)) }()
	<-serving.Done()
	stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopWithin)
	defer cancel()
	if errors.Is(web.Shutdown(stopping), context.DeadlineExceeded) {
		_ = web.Close()
	}
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(serving)
}

// limitConnections closes the oldest of too many connections that have made no request, or of too many idle ones.
// They are counted apart, so that strangers take none of the clients' room.
func limitConnections() func(net.Conn, http.ConnState) {
	hangUp := func(conn net.Conn) {
		if secure, ok := conn.(*tls.Conn); ok { // whose Close may wait to write
			conn = secure.NetConn()
		}
		_ = conn.Close()
	}
	room := container.Files(4, maxRequests)
	strangers, idle := handshake.New(room, hangUp), handshake.New(room, hangUp)
	return func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			strangers.Enter(conn)
		case http.StateIdle:
			idle.Enter(conn)
		default:
			_ = idle.Leave(conn) || strangers.Leave(conn)
		}
	}
}
