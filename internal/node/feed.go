package node

import (
	"path/filepath"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/feed"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

// newFeeds returns nil on a node that lacks the whole log.
func (n *node) newFeeds() *feed.Feeds {
	if n.config.GatewayOnly || n.scoped() {
		return nil
	}
	folder := n.dataFolder()
	folder.Dir = filepath.Join(folder.Dir, feed.Folder)
	return feed.New(feed.Config{
		Folder: folder, Lineage: n.lineage, PrivateKey: n.config.Credentials.PrivateKey, Log: n.replicator.History, Patients: n.patients,
		Head: n.head, Pace: n.link.In.Reserve, Logger: n.log,
		Membership: func() *state.Membership { return n.Status().Membership },
		Links:      func() *state.Links { return n.Status().Links },
		SendRoot: func(to ledger.Key, frame []byte) {
			if !n.halted() {
				n.network.Send(to, peer.FeedRoots, frame)
			}
		},
		SendCopy: func(to ledger.Key, frame []byte) { n.sendFetched(to, peer.FeedCopies, frame) },
	})
}

func (n *node) receiveFeed(from ledger.Key, topic peer.Topic, frame []byte) error {
	switch {
	case n.feeds == nil:
		return nil
	case topic == peer.FeedRoots:
		return n.feeds.ReceiveRoot(from, frame)
	}
	return n.feeds.ReceiveCopy(from, frame)
}

// inheritsFeeds reports whether a release must wait for this node's table.
func (n *node) inheritsFeeds() bool { return n.feeds != nil && n.feeds.Inheriting() }

func (n *node) feedProblems() (problems []string) {
	if n.feeds == nil {
		return nil
	}
	for _, problem := range n.feeds.Status().Problems {
		problems = append(problems, n.config.Name+": "+problem)
	}
	return problems
}

func (n *node) collectFeeds(s scrape) {
	var status feed.Status
	if n.feeds != nil {
		status = n.feeds.Status()
	}
	s.gauge("feed_awake", "1 if this node works out the feeds. It does so once any light node has asked for one.", oneIf(status.Awake))
	s.gauge("feed_ready", "1 if it has the feeds' table, and has caught up.", oneIf(status.Ready))
	s.gauge("feed_witnessed_height", "The newest block whose root of the feeds it knows to have enough signatures.", float64(status.Witnessed))
	s.gauge("feed_signers", "Voices of the nodes that it hears signing roots, its own included.", float64(status.Signers))
	s.gauge("feed_signers_needed", "Voices that a root needs.", float64(status.Needed))
	s.counter("feed_differences_total", "Signatures on a root that differs from this node's own for the same block.", status.Differences)
	s.gauge("feed_rows", "Rows of the feeds' table, one for each patient of each hospital.", float64(status.Rows))
	s.gauge("feed_hospitals_on_disk", "Hospitals that have more than their share of rows, and are judged from the disk.", float64(status.Spilled))
	s.gauge("feed_lists_bytes", "What the lists of each hospital's owed positions take of the disk.", float64(status.ListBytes))
}
