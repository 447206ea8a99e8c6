package node

import (
	"time"

	"example.com/kestrel/internal/cluster/peer"
	"example.com/kestrel/internal/cluster/watch"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

// haltPoll is how often a halted loop looks whether it may go on.
const haltPoll = 100 * time.Millisecond

func (n *node) newWatch() (*watch.Watch, error) {
	return watch.New(watch.Config{
		Store: n.store, Lineage: n.lineage, Status: n.Status, Wake: n.Wake, Parents: n.relay.Parents, Neighbours: n.relay.Neighbours,
		Send: func(to ledger.Key, frame []byte) { n.network.Send(to, peer.Watch, frame) }, Learn: n.network.Learn,
		FS: n.machine.FS, DataDir: n.config.DataDir, Logger: n.log,
	})
}

// halted reports whether the node has proof of a fork. Its core then stands
// still, as if paused, so it neither extends its branch nor leaves it.
func (n *node) halted() bool { return n.watch.Alarm().Fork != nil }

// barred is safe to call from the moment that the network is up.
func (n *node) barred(key ledger.Key) bool {
	select {
	case <-n.started:
		return n.watch.Barred(key)
	default:
		return false // nothing is sent yet, and receive asks again
	}
}

// crosses reports whether a reply would have its asker skip to another branch.
// Within one round, only a node that has the header at the asker's height can tell.
func (n *node) crosses(fetch paxos.Serve, reply paxos.Envelope) bool {
	return reply.Message.(*paxos.Blocks).Snapshot != nil && n.watch.Differs(fetch.Asker())
}

func (n *node) collectAlarm(s scrape, status *paxos.Status) {
	alarm, accused := n.watch.Alarm(), map[ledger.Key]bool{}
	for _, f := range alarm.Findings(status.Roster) {
		accused[f.Key] = true
	}
	s.gauge("fork", "1 if this node has proof that the log has forked, and has halted.", oneIf(alarm.Fork != nil))
	s.gauge("convicted_keys", "Keys that this node has proof against, and that operators have yet to deal with.", float64(len(accused)))
}
