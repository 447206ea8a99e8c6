package node

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/light"
	"example.com/kestrel/internal/store/chartstore"
)

// newLight returns nil unless the node is a light one.
func (n *node) newLight() *light.Node {
	if !n.config.Light {
		return nil
	}
	files := vfs.Default
	if n.machine.Simulated {
		files = vfs.NewMem()
	}
	return light.New(light.Config{
		FS: files, Dir: filepath.Join(n.config.DataDir, chartstore.Folder), Hospital: n.config.Credentials.Hospital,
		Lineage: n.lineage, Logger: n.log, Excess: n.chartsExcess(),
	})
}

// hasFeed is false while a light node passes every read on to the acceptors. It is ready for clients then, but stands in for no drained node.
func (n *node) hasFeed() bool { return n.light == nil || n.light.View().Usable() }

// lightProblems are those that a light node reports of itself.
func (n *node) lightProblems() (problems []string) {
	if n.light == nil {
		return nil
	}
	f := n.light.Figures()
	if f.Behind {
		lag := "its feed lags the log, so it passes reads on to the acceptors"
		if f.LeftFor != "" {
			lag += "; it last left " + f.LeftFor
		}
		problems = append(problems, lag)
	}
	if f.Dispute != "" {
		problems = append(problems, f.Dispute)
	}
	return problems
}

func (n *node) collectLight(s scrape) {
	var f light.Figures
	if n.light != nil {
		f = n.light.Figures()
	}
	s.gauge("light_height", "The latest block that this light node has, with a signed root.", float64(f.Height))
	s.gauge("light_behind", "1 while this light node's feed lags the log by over a second.", oneIf(f.Behind))
	s.gauge("light_disputed", "1 if a root that this light node was given is in doubt.", oneIf(f.Dispute != ""))
	s.gauge("light_store_bytes", "What this light node's store takes of the disk.", float64(f.Bytes))
	s.counter("light_received_bytes_total", "Bytes of the feed that this light node has been sent.", uint64(f.Received)) //nolint:gosec // a count
	s.counter("light_moves_total", "Sources that this light node has left.", uint64(f.Moves))                            //nolint:gosec // a count
	s.counter("light_false_sources_total", "Those of them that sent something false.", uint64(f.Refused))                //nolint:gosec // a count
}
