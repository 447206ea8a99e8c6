package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/scratch"
)

// countTimeout is how long a node has to give its metrics.
const countTimeout = 20 * time.Second

// A cost is what some nodes did. The machine's other tenants change it only by changing the sizes of packs and blocks.
type cost struct {
	BytesIn           float64 `json:"bytes_in"`
	BytesOut          float64 `json:"bytes_out"`
	DiskWrittenBytes  float64 `json:"disk_written_bytes"`
	DiskReadBytes     float64 `json:"disk_read_bytes"`
	Syncs             float64 `json:"syncs"`
	SignaturesMade    float64 `json:"signatures_made"`
	SignaturesChecked float64 `json:"signatures_checked"`
	Allocations       float64 `json:"allocations"`
	AllocatedBytes    float64 `json:"allocated_bytes"`
	Packs             float64 `json:"packs"`  // that they signed
	Blocks            float64 `json:"blocks"` // that they followed, each for itself
}

func (c *cost) counts() []*float64 {
	return []*float64{&c.BytesIn, &c.BytesOut, &c.DiskWrittenBytes, &c.DiskReadBytes, &c.Syncs,
		&c.SignaturesMade, &c.SignaturesChecked, &c.Allocations, &c.AllocatedBytes, &c.Packs, &c.Blocks}
}

// costOf takes a node's metrics. Its bytes in and out are all that its process read and wrote, less the log's files.
func costOf(node dev.Node, metrics map[string]float64) (c cost, err error) {
	for name, count := range map[string]*float64{
		"kestrel_disk_written_bytes_total": &c.DiskWrittenBytes, "kestrel_disk_read_bytes_total": &c.DiskReadBytes, "kestrel_disk_syncs_total": &c.Syncs,
		"kestrel_signatures_made_total": &c.SignaturesMade, "kestrel_signatures_checked_total": &c.SignaturesChecked,
		"go_memstats_mallocs_total": &c.Allocations, "go_memstats_alloc_bytes_total": &c.AllocatedBytes, "kestrel_packs_signed_total": &c.Packs,
		committedMetric: &c.Blocks,
	} {
		var ok bool
		if *count, ok = metrics[name]; !ok {
			return c, fmt.Errorf("%s gave no metric %s", node.Name, name)
		}
	}
	io, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.PID))
	if err == nil {
		_, err = fmt.Sscanf(string(io), "rchar: %f\nwchar: %f", &c.BytesIn, &c.BytesOut)
	}
	c.BytesIn -= c.DiskReadBytes
	c.BytesOut -= c.DiskWrittenBytes
	return c, err
}

// A costMeter counts what the nodes do from the load's start to the end of its drain.
type costMeter struct {
	site    *site
	cluster *scratch.Cluster

	first, last map[string]cost // by node
	err         error
}

// sample asks the named nodes, or with no names all that are running. A node that has ended counts as it was last seen.
func (m *costMeter) sample(ctx context.Context, names ...string) {
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	nodes, err := m.cluster.Nodes()
	m.err = errors.Join(m.err, err)
	var asking sync.WaitGroup
	var mu sync.Mutex
	for _, node := range nodes {
		if node.PID == 0 || len(names) > 0 && !slices.Contains(names, node.Name) {
			continue
		}
		asking.Go(func() {
			var c cost
			metrics, err := m.site.metrics(ctx, node)
			if err == nil {
				c, err = costOf(node, metrics)
			}
			mu.Lock()
			defer mu.Unlock()
			if _, seen := m.first[node.Name]; !seen {
				m.first[node.Name] = c
			}
			m.last[node.Name], m.err = c, errors.Join(m.err, err)
		})
	}
	asking.Wait()
}

// costs holds the cost of one append to all the nodes, and to those of each role together.
type costs map[string]*cost

var costRoles = []string{"all", "seats", "replicas", "scoped"}

func (m *costMeter) perAppend(appends uint64) (costs, error) {
	if m.err != nil || appends == 0 {
		return nil, m.err
	}
	roles := costs{}
	for name, last := range m.last {
		first := m.first[name]
		for _, role := range []string{"all", m.site.roleOf(name)} {
			if roles[role] == nil {
				roles[role] = new(cost)
			}
			for i, count := range roles[role].counts() {
				*count += *last.counts()[i] - *first.counts()[i]
			}
		}
	}
	for _, role := range roles {
		for _, count := range role.counts() {
			*count = math.Round(*count/float64(appends)*1e4) / 1e4
		}
	}
	return roles, nil
}

func (c costs) String() string {
	if len(c) == 0 {
		return ""
	}
	w := new(strings.Builder)
	fmt.Fprint(w, "\n  for an append  bytes in      out  to disk from disk    syncs   signed  checked  allocations  of bytes")
	for _, role := range costRoles {
		if r := c[role]; r != nil {
			fmt.Fprintf(w, "\n    %-12s %8.0f %8.0f %8.0f %9.0f %8.4f %8.4f %8.4f %12.1f %9.0f", role,
				r.BytesIn, r.BytesOut, r.DiskWrittenBytes, r.DiskReadBytes, r.Syncs, r.SignaturesMade, r.SignaturesChecked, r.Allocations, r.AllocatedBytes)
		}
	}
	return w.String()
}
