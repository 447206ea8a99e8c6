package node

import (
	"context"
	"errors"
	"syscall"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/store/space"
)

const (
	// The disk is measured ten times a second while a second at full speed could leave it short, and otherwise once.
	measureEvery      = 100 * time.Millisecond
	ampleMeasureEvery = time.Second
	ampleBytes        = 1 << 30

	lookEverySeconds = 4 // how often an exhausted node looks for a trim
)

func outOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// openStoresWithRoom is openStores, and spends the ballast if the disk is full. The node can then drop its cache.
func (n *node) openStoresWithRoom() (*chain.Disk, error) {
	durable, err := n.openStores()
	if outOfSpace(err) && space.SpendBallast(n.dataFolder()) {
		return n.openStores()
	}
	return durable, err
}

func (n *node) segmentBytes() int { return space.SegmentBytes(n.dataFolder(), n.config.RetainBytes) }

// diskUse is what the gauge must know of the node.
func (n *node) diskUse() space.Use {
	use := n.replicator.History.Use()
	use.Backlog = int64(n.store.Backlog() + n.packs.Backlog())
	charts := n.keeper.Use()
	use.Held += charts.Bytes
	use.Cache += charts.Bytes
	use.Backlog += charts.Backlog
	use.Owed = n.replicator.BodyFetcher.Owed()
	return use
}

// watchRoom measures the disk until ctx ends.
func (n *node) watchRoom(ctx context.Context) {
	for rest := measureEvery; await.Sleep(ctx, await.Aligned(rest)); {
		before := n.gauge.Room().Level
		rest = measureEvery
		if n.gauge.Measure(time.Now()) > ampleBytes {
			rest = ampleMeasureEvery
		}
		if n.gauge.Room().Level != before {
			n.poked.Raise()
		}
	}
}

// withRoom adds to a holding how the disk stands. It gives the time that is left only while nothing is being dropped.
func (n *node) withRoom(h paxos.Holding) paxos.Holding {
	h.Room = n.gauge.Room()
	h.TrimsFree = h.Room.Level == headroom.Exhausted && n.trimsFree()
	if n.drops() && !h.ArchiveFault {
		h.Room.Left = 0
	}
	return h
}

// drops reports whether the node lets go of entries that the log has trimmed, and the log has trimmed any.
func (n *node) drops() bool {
	return n.limited() && (n.Status().Membership.HasArchive() || n.config.Discard)
}

// trimsFree reports whether the next blocks may bring a trim that lets the node free some of its disk.
// It says so for one second in each lookEverySeconds: blocks that come together take far less room than those that are synced one by one.
func (n *node) trimsFree() bool {
	return n.drops() && !n.storesAway() && time.Now().Unix()%lookEverySeconds == 0
}

// limited reports whether this node's retention has a limit.
func (n *node) limited() bool { return n.config.RetainBytes > 0 || n.config.RetainAge > 0 }

// storesAway reports whether too few stores answer this node for a trim.
func (n *node) storesAway() bool { return n.archiver != nil && n.archiver.Standing().Away }

// roomProblem says what is wrong with the node's room, if anything. A node that only has to cut its cache has no problem.
func (n *node) roomProblem() string {
	switch level := n.gauge.Room().Level; {
	case level >= headroom.Full && n.limited():
		return "its disk is full, and it has no cache left to drop: see to the archive, or make room"
	case level >= headroom.Full:
		return "its disk is full, and its retention has no limit: make room, or set retain_bytes"
	case level == headroom.Short && !n.limited():
		return "its disk is nearly full, and its retention has no limit: make room, or set retain_bytes"
	default:
		return ""
	}
}
