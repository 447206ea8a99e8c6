package node

import (
	"fmt"
	"net"
	"slices"

	"example.com/kestrel/internal/cluster/peer"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/datapath/gather"
	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/ledger"
)

var gatherLanes = []peer.Lane{gather.AskLane: peer.Asks, gather.LiveLane: peer.Bodies, gather.HistoryLane: peer.OldBodies}

func isGatherLane(lane peer.Lane) bool { return slices.Contains(gatherLanes, lane) }

func (n *node) newGatherer() *gather.Gatherer {
	return gather.New(gather.Config{
		Self: n.seat.Node, Archived: n.config.Archive != "", Lineage: n.lineage, Packs: n.packs, Outline: n.store.ReadBlock, Logger: n.log,
		Held: func() disk.Ranges { return n.store.Inventory().Held },
		Send: func(to ledger.Key, lane gather.Lane, frame []byte) { n.network.Send(to, gatherLanes[lane], frame) },
		View: func() gather.View {
			s := n.Status()
			return gather.View{Committed: s.Committed.Height, Membership: s.Membership, Charter: s.Charter, Leader: s.Leader.Node}
		},
	})
}

// holding says what this node can be counted on for: the history knows of its outlines, and the gatherer of its bodies.
func (n *node) holding() paxos.Holding {
	progress, h := n.gather.Progress(), n.withCustody(n.history.Holding())
	outlines := h.Through
	if outlines == 0 {
		return h
	}
	h.From, h.Through = n.gather.Whole()
	h.Through, h.Synced = min(h.Through, outlines), outlines
	if n.config.Archive == "" && h.Through >= n.Status().Membership.KeepFrom {
		h.Synced = h.Through
	}
	h.Due, h.Behind, h.CopyTime = min(progress.Due, outlines), progress.Behind, progress.Left
	return h
}

func (n *node) gatherProblems() []string {
	if err := n.gather.Progress().Stuck; err != nil {
		return []string{fmt.Sprintf("%s: %v", n.config.Name, err)}
	}
	return nil
}

// A meteredListener reports what is written to its connections.
type meteredListener struct {
	net.Listener
	sent func(bytes int)
}

type meteredConn struct {
	net.Conn
	sent func(bytes int)
}

func (l meteredListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &meteredConn{c, l.sent}, nil
}

func (c *meteredConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.sent(n)
	return n, err
}
