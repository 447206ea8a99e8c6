// Package replicate copies the committed log to a node that lacks it: the end as it grows, and the history behind that.
// It fetches outlines by height and bodies by id, from other nodes or from the archive. docs/design/scale.md describes it.
//
// It cannot sign or commit. The core checks each new outline, an old one must be linked by hashes to the node's own chain,
// and a body must have the hash that its outline gives. So the worst that another node can do is to delay this one.
//
// It has three parts, and each part's files begin with one word:
//
//	outlines.go  the Relay brings a replica new outlines, down a tree
//	  _tree      who takes them from whom
//	  _follow    the child's loop; _spans asks, and _parents chooses whom
//	  _feed      the parent's answers; _children bounds them
//	  _census    which replicas are following
//
//	bodies.go    the BodyFetcher brings any node the bodies that it lacks
//	  _walk      which blocks must become whole
//	  _want      keeps each missing body on its way, from one source at a time; _source chooses that source
//	  _groups    which replica passes which pack to which; _writers gives less of that work to those that write more
//	  _serve     answers other nodes, each within its key's allowance
//	  _watch     finds acceptors that have fallen silent, whose copies must be restored
//
//	history.go   the History looks after all that is behind the end
//	  _backfill  fills holes among the outlines; _spacing sees that they have their certificates
//	  _restock   copies what the archive has, as far back as the node's retention goes; _forecast says how long that will take
//	  _lineage   copies the charters before an anchor
//	  _read      serves old reads; _descent links each block to the node's own chain
//	  _chores    checks the disk, and drops what is beyond retention; _scrub looks for damage
//
// The parts share two rules. A peer that fails is avoided for one fixed time (health.go). And the end of the log is
// fetched behind fixed windows, unpaced, while all else takes its turn at the background rate (package budget).
package replicate

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

const (
	// A node that is further behind than this skips to the end, and copies the gap as history.
	maxBehindBlocks = 1 << 13
	// maxPause is the most of this process's own pause that counts against its peers.
	maxPause = 50 * time.Millisecond

	// The loops count time from clockStart, so that a time of zero is long ago.
	clockStart = time.Hour

	// answerTimeout is how long a peer has to answer before it counts as dead. It allows for a slow link and a busy disk.
	answerTimeout = 2 * time.Second
	// wordLife is how long a peer's last report, ask or news counts. Each is repeated at least twice in that time.
	wordLife = 2 * time.Second
)

// How long a loop rests before it looks again.
const (
	blockedRest = 5 * time.Millisecond   // when it waits for room, on a disk or a link
	busyRest    = 50 * time.Millisecond  // when more work may come at any moment
	slowPoll    = 500 * time.Millisecond // when what it looks for is rare, or no peer has it
	idleRest    = time.Second            // when the work is not this node's
)

// Config is what a replicator needs of its node.
type Config struct {
	NodeInfo state.NodeInfo
	Lineage  *ledger.Lineage
	Store    *blockstore.Store
	Packs    *packstore.Store
	Link     *budget.Link
	Logger   *slog.Logger
	Node     Node

	Confirmed func() []Contact // as in RelayConfig

	Retention Retention
	// Both are nil if the node has no address for an archive.
	Archive  *archive.Archive
	Archiver Archiver
}

// A Retention ends at whichever of its limits comes first. Zero is no limit.
type Retention struct {
	Bytes   int64
	Age     time.Duration
	Discard bool // entries beyond it may be lost for good
}

// A Node is the core and the network. Only Take may block.
type Node interface {
	Status() *paxos.Status
	// Send takes one frame in parts, and may lose it.
	Send(to ledger.Key, topic peer.Topic, frame ...[]byte)
	// Locate says where another node may be found.
	Locate(node ledger.Key, address string)
	// Wake makes an idle node follow the log.
	Wake()
	// Admit shows nodes that want to be members to the core, which may be leading.
	Admit([]state.NodeInfo)
	// LeaderChanged says that the relay's news has another leader.
	LeaderChanged()
	// Differs reports whether the node has committed another block at a height.
	Differs(ledger.Height, ledger.Hash) bool
	// Take has the core check and commit blocks, and returns how far it has then got.
	Take(ctx context.Context, from ledger.Key, blocks *paxos.Blocks) (ledger.Tip, error)
	// Collecting says how far the last Take left the core with a snapshot that comes in parts.
	Collecting() *chain.Collecting
}

// A Replicator is one node's part in copying the log. It is safe for concurrent use.
type Replicator struct {
	Relay       *Relay
	BodyFetcher *BodyFetcher
	History     *History
}

// New takes the blocks committed so far for history. It does no I/O.
func New(c Config) *Replicator {
	n := c.Node
	self := c.NodeInfo.Enrolment.Key
	health := new(health)
	relay := NewRelay(RelayConfig{
		NodeInfo: c.NodeInfo, Lineage: c.Lineage, Health: health, Logger: c.Logger, Read: c.Store.Read, Confirmed: c.Confirmed,
		Learn: n.Locate, Wake: n.Wake, Differs: n.Differs, Changed: n.LeaderChanged, Admit: n.Admit, Take: n.Take, Collecting: n.Collecting,
		Send: func(to ledger.Key, frame []byte) { n.Send(to, peer.Relay, frame) },
	}, n.Status())
	bodyFetcher := newBodyFetcher(fetchConfig{
		Self: self, Archived: c.Archive != nil, Lineage: c.Lineage, Packs: c.Packs, Link: c.Link, Health: health, Logger: c.Logger,
		Outline: c.Store.ReadBlock, Send: n.Send,
		Held: func() disk.Ranges { return c.Store.Inventory().Held },
		View: func() fetchView { return viewOf(n.Status()) },
	})
	history := newHistory(historyConfig{
		Self: self, Store: c.Store, Packs: c.Packs, Lineage: c.Lineage, Link: c.Link, Health: health, Logger: c.Logger,
		Status: n.Status, Parents: relay.Parents, Fill: bodyFetcher.Fill, Archive: c.Archive, Archiver: c.Archiver,
		RetainBytes: c.Retention.Bytes, RetainAge: c.Retention.Age, Discard: c.Retention.Discard,
		Send: func(to ledger.Key, frame []byte) { n.Send(to, peer.History, frame) },
	})
	return &Replicator{relay, bodyFetcher, history}
}

func viewOf(s *paxos.Status) fetchView {
	return fetchView{Committed: s.Committed.Height, Membership: s.Membership, Charter: s.Charter, Leader: s.Leader.Node}
}

// Run copies what the node must hold, until ctx ends.
func (r *Replicator) Run(ctx context.Context) {
	var parts sync.WaitGroup
	parts.Go(func() { r.Relay.Run(ctx) })
	parts.Go(func() { r.BodyFetcher.Run(ctx) })
	parts.Go(func() { r.History.Run(ctx) })
	parts.Wait()
}

// Uses reports whether a topic's frames are for the replicator.
func Uses(topic peer.Topic) bool {
	return topic == peer.Relay || topic == peer.History || topic == peer.Asks || topic == peer.Bodies || topic == peer.OldBodies
}

// Receive takes a frame of such a topic, and keeps it. It hashes what it is given, and holds back
// a node that sends too much, so it should run on the connection's goroutine.
func (r *Replicator) Receive(from ledger.Key, topic peer.Topic, frame []byte) error {
	switch topic { //nolint:exhaustive // see Uses
	case peer.Relay:
		return r.Relay.Receive(from, frame)
	case peer.History:
		return r.History.Receive(from, frame)
	default:
		return r.BodyFetcher.Receive(from, frame)
	}
}
