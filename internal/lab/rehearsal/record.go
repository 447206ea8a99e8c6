package rehearsal

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/stage"
	"example.com/kestrel/internal/tools/scratch"
)

const (
	recordPrefix = "record-"
	crowdedEvery = 10 // seconds, between the readings of a crowded node
)

// A Record is what one machine and its nodes did in each second of the load. Its times are by its own clock, in µs from the load's start.
type Record struct {
	Host  string `json:"host"`
	Role  string `json:"role"`
	Cores int    `json:"cores"`

	Spent   Series                  `json:"spent"`   // by the machine in each second: see [Machine.spent]
	Metrics map[string]Series       `json:"metrics"` // of each node, at the end of each second, without the histograms' buckets
	Marks   map[stage.Point]*Column `json:"marks"`   // of all its nodes
	Seats   map[string][]Echo       `json:"seats"`   // by host
}

// A Series has a value for each name and second. It is 0 in a second with no reading.
type Series map[string][]float64

func (s Series) set(name string, second int, value float64) {
	s[name] = append(s[name], make([]float64, max(0, second+1-len(s[name])))...)
	s[name][second] = thousandths(value) // a node that is restarted may be read twice in a second
}

func (s Series) at(name string, second int) float64 {
	if second < 0 || second >= len(s[name]) {
		return 0
	}
	return s[name][second]
}

// A Column is the marks of one point.
type Column struct {
	IDs    []uint64 `json:"ids"`
	Micros []int64  `json:"us"`
}

// record saves the machine's [Record].
func (m *Machine) record(ctx context.Context) error {
	r := &Record{Host: m.Host, Role: m.role(), Cores: readProcessors().cores, Spent: Series{}, Metrics: map[string]Series{}, Marks: map[stage.Point]*Column{}}
	var parts errgroup.Group
	parts.Go(func() error { return m.recordNodes(ctx, r) })
	parts.Go(func() (err error) { r.Seats, err = m.exchangeEchoes(ctx); return err })
	m.recordSpending(ctx, r.Spent)
	return errors.Join(parts.Wait(), m.save(recordPrefix+m.Host, r))
}

// eachSecond calls f at the end of each second, from the one before the load to last. It leaves out those that are long over.
func (m *Machine) eachSecond(ctx context.Context, last int, f func(second int)) {
	for second := -1; second <= last; second++ {
		end := time.Duration(second+1) * time.Second
		if m.sleepUntil(ctx, end); ctx.Err() == nil && time.Since(m.Start) < end+time.Second {
			f(second)
		}
	}
}

func (p *Plan) lastSecond() int { return int(math.Ceil(p.Duration.Seconds())) - 1 }

func (m *Machine) recordSpending(ctx context.Context, into Series) {
	nodes := map[int]time.Duration{}
	var before map[string]float64
	m.eachSecond(ctx, m.lastSecond(), func(second int) {
		now := m.spent(nodes)
		for name := range before {
			into.set(name, second, now[name]-before[name])
		}
		before = now
	})
}

// spent returns the machine's totals so far. Processor times are in seconds of one core, and the other times in seconds.
func (m *Machine) spent(nodes map[int]time.Duration) map[string]float64 {
	u := m.totals(nodes)
	return map[string]float64{
		"node": u.NodeCores, "lab": u.LabCores, "busy": u.BusyCores, "stolen": u.StolenCores, "interrupts": readProcessors().interrupts,
		"in_mb": u.InMBPerS, "out_mb": u.OutMBPerS, "retransmits": retransmits(),
		"for_processor": stalled("cpu"), "for_disk": stalled("io"), "for_memory": stalled("memory"),
	}
}

// stalled returns for how long some task has waited for a resource, by the kernel's count of pressure.
func stalled(resource string) float64 {
	data, _ := os.ReadFile("/proc/pressure/" + resource)
	some, _, _ := strings.Cut(string(data), "\n")
	_, total, _ := strings.Cut(some, "total=")
	micros, _ := strconv.ParseFloat(total, 64)
	return micros / 1e6
}

// retransmits counts the TCP segments that were sent again.
func retransmits() (count float64) {
	const retransSegs = 11
	for _, row := range table("/proc/net/snmp") {
		if row.name == "Tcp:" && len(row.numbers) > retransSegs {
			count = row.numbers[retransSegs]
		}
	}
	return count
}

// recordNodes takes the running nodes' marks and metrics. It also saves each node's last scrape whole, as NAME.metrics.
func (m *Machine) recordNodes(ctx context.Context, r *Record) (err error) {
	operator, err := m.operatorClient()
	if err != nil {
		return err
	}
	next := map[int]uint64{} // by process
	scrapes := map[string][]byte{}
	const drained = 2 // seconds, for the last packs' marks
	m.eachSecond(ctx, m.lastSecond()+drained, func(second int) {
		for key, value := range m.running.Range {
			pid, n := key.(int), value.(node)
			if n.crowded && (m.lastSecond()-second)%crowdedEvery != n.port/2%crowdedEvery && second != m.lastSecond()+drained {
				continue
			}
			// A node that is starting or has just ended does not answer, and has a gap in its record.
			var page stage.Page
			if data, err := n.get(ctx, operator, fmt.Sprint("/debug/stages?from=", next[pid])); err == nil && json.Unmarshal(data, &page) == nil {
				next[pid] = page.Next
				r.addMarks(page.Marks, m.Start)
			}
			if data, err := n.get(ctx, operator, "/metrics"); err == nil && second >= 0 {
				scrapes[n.name] = data
				if !n.crowded {
					r.addMetrics(n.name, second, data)
				}
			}
		}
	})
	for name, data := range scrapes {
		err = errors.Join(err, setup.WriteFile(filepath.Join(m.Out, name+".metrics"), data))
	}
	return err
}

// get fetches a page from the node's client port.
func (n node) get(ctx context.Context, operator *http.Client, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+n.address(1)+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := operator.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s of %s: %s", path, n.name, response.Status)
	}
	return io.ReadAll(response.Body)
}

func (r *Record) addMarks(marks []stage.Mark, start time.Time) {
	for _, mark := range marks {
		if r.Marks[mark.Point] == nil {
			r.Marks[mark.Point] = new(Column)
		}
		column := r.Marks[mark.Point]
		column.IDs, column.Micros = append(column.IDs, mark.ID), append(column.Micros, mark.Micros-start.UnixMicro())
	}
}

func (r *Record) addMetrics(node string, second int, scrape []byte) {
	if r.Metrics[node] == nil {
		r.Metrics[node] = Series{}
	}
	metrics, _ := scratch.ParseMetrics(bytes.NewReader(scrape)) // it gives what it could read
	for name, value := range metrics {
		wanted := strings.HasPrefix(name, "kestrel_") || strings.HasPrefix(name, "go_gc_duration_seconds_") || name == "process_resident_memory_bytes"
		if wanted && !strings.Contains(name, "_bucket{") && !strings.Contains(name, "hospital=") && !math.IsNaN(value) && !math.IsInf(value, 0) {
			r.Metrics[node].set(name, second, value)
		}
	}
}
