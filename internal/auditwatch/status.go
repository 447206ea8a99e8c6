package auditwatch

import (
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/ledger"
)

// A Status is what a watcher knows after a turn.
type Status struct {
	// Checked says that there is no open fork, that hashes join every head yet seen, and that most acceptors gave one in this turn.
	// It speaks only of the blocks from From to Height.
	Checked bool `json:"checked"`
	Forked  bool `json:"forked"` // and not recovered since

	From         ledger.Height   `json:"from"`   // the lowest block that hashes join to the highest
	Height       ledger.Height   `json:"height"` // the highest block seen
	NextPosition ledger.Position `json:"next_position"`
	Era          uint64          `json:"era"`
	Missing      uint64          `json:"missing"`  // blocks up to Height that the copy lacks
	Breaks       int             `json:"breaks"`   // places where missing headers may hide a fork between heads that were seen
	GivenUp      int             `json:"given_up"` // alarms of eras that a recovery has ended
	Quorum       bool            `json:"quorum"`   // most acceptors gave a verified head
	Nodes        []NodeStatus    `json:"nodes"`
	FetchError   string          `json:"fetch_error,omitempty"` // the last failure to get the missing headers

	Alarms []Alarm `json:"-"` // those that are new, and in the first turn any fork that is still open
	Busy   bool    `json:"-"` // there are more headers to fetch at once
}

// A NodeStatus is what one address gave in a turn.
type NodeStatus struct {
	Address string        `json:"address"`
	Name    string        `json:"name,omitempty"` // if it has ever answered
	Height  ledger.Height `json:"height"`         // of its last verified head
	Differs bool          `json:"differs"`        // it showed another branch than the copy's
	Error   string        `json:"error,omitempty"`
}

func (w *Watcher) status() Status {
	s := Status{Alarms: w.untold(), Era: w.lineage.Latest(), Quorum: w.mostAcceptors(func(n *node) bool { return n.err == nil && !n.differs })}
	for _, a := range w.alarms {
		if a.Recovered {
			s.GivenUp++
		} else {
			s.Forked = true
		}
	}
	var below ledger.Height
	for i, r := range w.runs {
		s.Missing += uint64(r.low.Height - below - 1)
		s.From, s.Height, s.NextPosition, s.Breaks = r.low.Height, r.high.Height, r.high.End(), i
		s.Checked = i == 0 && s.Quorum && !s.Forked && eraOf(&r.high) == s.Era
		below = r.high.Height
	}
	if s.Missing == 0 {
		w.fetchErr = nil
	}
	s.FetchError = textOf(w.fetchErr)
	for _, n := range w.nodes {
		if !errors.Is(n.err, errUnasked) {
			s.Nodes = append(s.Nodes, NodeStatus{n.address, n.Peer().Name, n.height, n.differs, textOf(n.err)})
		}
	}
	return s
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// Metrics is a [prometheus.Collector] of the last status. It says nothing of any patient.
type Metrics struct {
	mu        sync.Mutex
	status    Status
	checkedAt int64 // in Unix seconds
}

// Note takes a turn's status.
func (m *Metrics) Note(s Status) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status = s
	if s.Checked {
		m.checkedAt = time.Now().Unix()
	}
}

// Describe sends nothing, since nodes come and go.
func (m *Metrics) Describe(chan<- *prometheus.Desc) {}

// Collect sends the gauges.
func (m *Metrics) Collect(out chan<- prometheus.Metric) {
	m.mu.Lock()
	s, checkedAt := m.status, m.checkedAt
	m.mu.Unlock()
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("kestrel_audit_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	gauge("checked_timestamp_seconds", "When most acceptors last answered, and every head seen was of one history; 0 if never.", float64(checkedAt), nil)
	if s.Nodes == nil {
		return // before the first turn, a zero would say that all is well
	}
	flag := map[bool]float64{true: 1}
	gauge("fork", "1 if the log has forked, and has not been recovered since.", flag[s.Forked], nil)
	gauge("given_up_branches", "Saved alarms whose committed blocks a recovery has given up.", float64(s.GivenUp), nil)
	gauge("height", "The highest block seen.", float64(s.Height), nil)
	gauge("era", "The latest era seen.", float64(s.Era), nil)
	gauge("missing_blocks", "Blocks up to the highest whose headers the copy lacks.", float64(s.Missing), nil)
	gauge("breaks", "Places where missing headers may hide a fork between heads that were seen.", float64(s.Breaks), nil)
	for _, n := range s.Nodes {
		labels := prometheus.Labels{"address": strings.ToValidUTF8(n.Address, "?"), "node": n.Name}
		gauge("node_answers", "1 if the node gave a verified head in the last turn.", flag[n.Error == ""], labels)
		gauge("node_differs", "1 if the node last showed another branch than the copy's.", flag[n.Differs], labels)
		gauge("node_height", "The node's last verified head.", float64(n.Height), labels)
	}
}
