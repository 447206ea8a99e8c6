package node

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// metrics are worked out when they are asked for, from what the node keeps anyway.
// docs/operate/monitoring.md lists them.
func (n *node) metrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(unchecked(func(to chan<- prometheus.Metric) {
		status := n.Status()
		n.collectOwn(to, status)
		n.collectStages(to)
		n.collectProbes(to)
		n.collectDisk(to)
		collectWork(to)
		n.collectGains(to)
		n.collectLight(to)
		n.collectFeeds(to)
		n.collectAlarm(to, status)
		collectVouch(to, status)
		if status.Leads() {
			collectCluster(to, status)
		}
	}))
	return registry
}

// An unchecked collector may differ from one scrape to the next.
type unchecked func(chan<- prometheus.Metric)

func (unchecked) Describe(chan<- *prometheus.Desc)      {}
func (u unchecked) Collect(to chan<- prometheus.Metric) { u(to) }

type scrape chan<- prometheus.Metric

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("kestrel_"+name, help, labels, nil)
}

func (s scrape) gauge(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(describe(name, help), prometheus.GaugeValue, value)
}

func (s scrape) counter(name, help string, value uint64) {
	s <- prometheus.MustNewConstMetric(describe(name, help), prometheus.CounterValue, float64(value))
}

func (n *node) collectOwn(s scrape, status *paxos.Status) {
	s <- prometheus.MustNewConstMetric(describe("build_info", "Always 1. Its label is the program's version.", "version"), prometheus.GaugeValue, 1, n.machine.Version)
	waits := n.waits.Waits()
	s <- prometheus.MustNewConstHistogram(describe("append_wait_seconds", "From an entry's arrival at this node until its receipt was ready."),
		waits.Receipts.Count, waits.Receipts.Seconds, waits.Receipts.Buckets())
	s.counter("append_refusals_total", "Entries that this node answered without a receipt, malformed ones aside.", waits.Refusals)
	s.gauge("append_waiting_bytes", "Memory quota that this node's unanswered entries take. One system may have 32 MiB, and all 64 MiB.", float64(waits.HeldBytes))
	s.counter("packs_signed_total", "Packs that this node has signed for its hospital.", waits.Packs)
	s.counter("packs_resent_total", "Copies of those that it has sent beyond the first, because holders lagged or left.", waits.Resent)
	s.counter("packs_expired_total", "Its packs that expired, so that their entries were signed again.", waits.Expired)
	s.gauge("next_position", "Entries that this node knows to be committed.", float64(status.Committed.End()))
	s.gauge("committed_height", "Blocks that this node knows to be committed.", float64(status.Committed.Height))
	indexFrom, indexEnd := n.index.Covered()
	s.gauge("index_from_position", "The first position that this node's index of keys covers.", float64(indexFrom))
	s.gauge("index_next_position", "The position after the last that it covers. 0 if the node keeps no index.", float64(indexEnd))
	digestsFrom, digestsEnd := n.index.Digested()
	s.gauge("digests_from_position", "The first position that this node's table of HL7 digests covers.", float64(digestsFrom))
	s.gauge("digests_next_position", "The position after the last that it covers. 0 if the node keeps no digests.", float64(digestsEnd))
	charts := n.keeper.Use()
	s.gauge("charts_bytes", "What this node's store of its hospital's patients' entries takes of the disk.", float64(charts.Bytes))
	s.gauge("charts_from_height", "The first of the latest unbroken run of blocks whose owed entries are in that store. 0 if the node keeps none.", float64(charts.Whole.Low))
	s.gauge("charts_through_height", "The last of that run.", float64(charts.Whole.High))
	s.gauge("lag_blocks", "Outlines by which this node is behind the leader, or a replica behind its parent. 0 if it hears no leader, or idles.", float64(lag(status)))
	s.counter("peer_sent_bytes_total", "What this node has sent to the peer ports of others.", n.network.SentBytes())
	s.gauge("relay_children", "Replicas that take the log from this node.", float64(len(n.replicator.Relay.Children())))

	s.gauge("round", "Number of the last certified round.", float64(status.Charter.Round.Number))
	s.gauge("generation", "Generation of the last certified round.", float64(status.Charter.Round.Generation))
	s.gauge("unanchored_charters", "Charters since the last anchor, all of which a receipt carries.", float64(n.lineage.SinceAnchor(status.Committed.Charter)))
	s.gauge("leading", "1 if this node leads.", oneIf(status.Leads()))
	s.gauge("has_leader", "1 if this node has heard from a leader lately.", oneIf(status.Leader != ledger.Seat{}))
	s.gauge("healthy", "1 if the leader last found every seat current and every copy whole.", oneIf(status.HealthyThrough > 0))
	s.gauge("ready", "1 if this node can serve clients.", oneIf(n.ready() == nil))
	s.gauge("clock_wrong", "1 if this node's clock is over a day from those of most acceptors.", oneIf(n.clockProblem() != ""))
	s.gauge("problems", "This node's own problems, which the status puts into words.", float64(n.problems.Load()))

	holding := n.holding()
	s.gauge("held_from_height", "The lowest block from which this disk holds all entries.", float64(holding.From))
	s.gauge("held_through_height", "The block up to which this disk holds all entries from held_from_height.", float64(holding.Through))
	s.gauge("lowest_block_height", "The lowest block whose outline is on this disk. Of those below it, only evidence is left.", float64(n.lowestBlock()))
	archive := n.archiveStatus(status)
	s.gauge("archive_lag_seconds", "Age of the oldest entry that is not yet archived and checked. 0 with no archive.",
		float64(archive.GetLagMs())/1000)
	collectStores(s, archive)
	s.gauge("keep_from_height", "The lowest block whose entries acceptors must hold.", float64(status.Membership.KeepFrom))

	certificate, _ := n.config.Credentials.Current() // a bad new one counts among the problems
	s.gauge("certificate_expiry_timestamp_seconds", "When this node's certificate expires.", float64(certificate.NotAfter.Unix()))
}

func (n *node) collectDisk(s scrape) {
	room := n.gauge.Room()
	free, size := vfs.OS{}.Space(n.config.DataDir)
	s.gauge("disk_free_bytes", "Room left on the data folder's file system.", float64(free))
	s.gauge("disk_size_bytes", "Size of the data folder's file system.", float64(size))
	s.gauge("disk_level", "How short of room the disk is: 0 ample, 1 dropping its cache, 2 full, 3 storing no new entries, 4 exhausted.", float64(room.Level))
	s.gauge("disk_full_in_seconds", "About how long the disk lasts if nothing more can be dropped; 0 if what it must keep is not growing.", room.Left.Seconds())
	s.gauge("disk_backlog_bytes", "Bytes of outlines and bodies that wait to be synced.", float64(n.store.Backlog()+n.packs.Backlog()))
}

// collectWork counts the whole process's.
func collectWork(s scrape) {
	disk := vfs.Counted()
	s.counter("disk_written_bytes_total", "What this node has written to the log's files. The index of keys is not among them.", disk.WrittenBytes)
	s.counter("disk_read_bytes_total", "What it has read from them.", disk.ReadBytes)
	s.counter("disk_syncs_total", "Syncs of those files and their folders.", disk.Syncs)
	made, checked := ledger.Signatures()
	s.counter("signatures_made_total", "Signatures that this node has made, those of TLS aside.", made)
	s.counter("signatures_checked_total", "Signatures that it has verified, those of TLS aside.", checked)
}

// collectVouch names the nodes in labels, so that an alert can give the whole command.
func collectVouch(s scrape, status *paxos.Status) {
	awaits := describe("awaits_vouch", "1 if this node cannot open a round until other nodes are back, or those in the label nodes are vouched for. "+
		"Those in claim_more say that they hold more than these.", "nodes", "claim_more")
	s <- prometheus.MustNewConstMetric(awaits, prometheus.GaugeValue, oneIf(len(status.Recalled) > 0),
		strings.Join(status.NamesOf(ledger.Group(status.Recalled).Nodes()), " "), strings.Join(status.NamesOf(status.ClaimMore), " "))
}

func collectCluster(s scrape, status *paxos.Status) {
	copies := 0.0
	behind := describe("acceptor_lag_blocks", "How far each live acceptor is behind. From the leader only.", "member")
	for _, node := range status.Charter.Acceptors.Nodes() {
		copies += oneIf(status.Whole(node))
		if p := status.Peers[node]; p.Alive {
			blocks := status.Committed.Height - min(status.Committed.Height, p.Committed)
			s <- prometheus.MustNewConstMetric(behind, prometheus.GaugeValue, float64(blocks), status.Membership.NameOf(node))
		}
	}
	s.gauge("acceptors", "Certified acceptors. From the leader only.", float64(len(status.Charter.Acceptors)))
	s.gauge("copies", "Live acceptors that hold all the history that they should. From the leader only.", copies)
	s.gauge("failures_tolerated", "How many more members may fail without stopping the log. From the leader only.", float64(status.Tolerates()))
}

// lag counts outlines, not bodies. On a replica the leader's height is that of its primary parent: see addNews.
func lag(status *paxos.Status) ledger.Height {
	if !status.Following {
		return 0
	}
	leader := status.Peers[status.Leader.Node].Committed
	return leader - min(leader, status.Committed.Height)
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

// lowestBlock returns 0 if the disk has no block.
func (n *node) lowestBlock() ledger.Height {
	if held := n.store.Inventory().Held; len(held) > 0 {
		return held[0].Low
	}
	return 0
}
