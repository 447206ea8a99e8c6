package node

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/store/disk/vfs"
)

func TestTheDisksBacklogCountsBodies(t *testing.T) {
	log, fs := ledgertest.New(1, 3, 0), vfs.NewMem()
	n := &node{machine: Machine{FS: fs}, config: &config.Node{DataDir: "/data"}, lineage: log.Lineage}
	if _, err := n.openStores(); err != nil {
		t.Fatal(err)
	}
	defer n.store.Close()
	defer n.packs.Close()
	stalled := make(chan struct{})
	defer close(stalled)
	fs.Intercept(func(string) error { <-stalled; return nil })
	p := log.Pack(ledgertest.Entry(1, "amoxicillin 500 mg"))
	n.packs.Put(p, nil)

	registry := prometheus.NewRegistry()
	registry.MustRegister(unchecked(func(to chan<- prometheus.Metric) { n.collectDisk(to) }))
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	backlog := 0
	for _, family := range families {
		if family.GetName() == "kestrel_disk_backlog_bytes" {
			backlog = int(family.GetMetric()[0].GetGauge().GetValue())
		}
	}
	if backlog != len(p.Body) {
		t.Errorf("a body of %d bytes waits for the disk, and the backlog is %d", len(p.Body), backlog)
	}
}
