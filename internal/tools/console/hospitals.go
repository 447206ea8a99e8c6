package console

import (
	"fmt"

	"example.com/kestrel/client"
)

// A hospital is one row of the page: its service, by its own nodes' word. Counts and waits are since the console began.
type hospital struct {
	Name      string             `json:"name"`
	Nodes     int                `json:"nodes"`
	Asked     int                `json:"asked"`
	Answering int                `json:"answering"`
	Probes    map[string]*probes `json:"probes"` // by kind, if any has been made
	P99MS     map[string]float64 `json:"p99"`    // by stage

	stages map[string]histogram
}

// probes are those of one kind, at all of a hospital's nodes.
type probes struct {
	Made    float64 `json:"made"`
	Failed  float64 `json:"failed"`
	Failing int     `json:"failing"` // nodes whose last one failed
	LastMS  float64 `json:"last"`    // the longest of the nodes' last ones
}

// describeHospitals takes each scraped node's readings now, which are nil if it did not answer, and those that the console first had of it.
func describeHospitals(members []client.Member, now, first map[string]readings) (rows []*hospital) {
	byName := map[string]*hospital{}
	for _, m := range members {
		if m.Standing == "released" || !m.Acceptor && !m.Replica && !m.GatewayOnly {
			continue
		}
		h := byName[m.Hospital]
		if h == nil {
			h = &hospital{Name: m.Hospital, Probes: map[string]*probes{}, P99MS: map[string]float64{}, stages: map[string]histogram{"pack": {}, "flight": {}}}
			byName[m.Hospital], rows = h, append(rows, h)
		}
		h.Nodes++
		if r, asked := now[m.Name]; asked {
			h.Asked++
			h.add(r, first[m.Name])
		}
	}
	return rows
}

func (h *hospital) add(now, first readings) {
	if now == nil {
		return
	}
	h.Answering++
	for _, kind := range []string{"append", "feed", "lookup"} {
		series := func(name string) string { return fmt.Sprintf("kestrel_%s{probe=%q}", name, kind) }
		since := func(name string) float64 { return now[series(name)] - first[series(name)] }
		if now[series("probes_total")] == 0 {
			continue
		} else if h.Probes[kind] == nil {
			h.Probes[kind] = new(probes)
		}
		p := h.Probes[kind]
		p.Made += since("probes_total")
		p.Failed += since("probe_failures_total")
		p.Failing += int(min(now[series("probe_failing")], 1))
		p.LastMS = max(p.LastMS, 1000*now[series("probe_seconds")])
	}
	for stage := range h.stages {
		prefix := fmt.Sprintf(`kestrel_stage_seconds_bucket{stage=%q,le="`, stage)
		h.stages[stage].addSince(first.histogram(prefix), now.histogram(prefix))
		h.P99MS[stage] = 1000 * h.stages[stage].quantile(.99)
	}
}
