package node

import (
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

// haltPoll is how often a halted loop looks whether it may go on.
const haltPoll = 100 * time.Millisecond

func (n *node) newForkDetector() (*forkdetector.Detector, error) {
	return forkdetector.New(forkdetector.Config{
		Store: n.store, Lineage: n.lineage, Status: n.Status, Wake: n.Wake, Parents: n.replicator.Relay.Parents, Neighbours: n.replicator.Relay.Neighbours,
		Send: func(to ledger.Key, frame []byte) { n.network.Send(to, peer.Gossip, frame) }, Learn: n.network.Learn,
		Enrolment: *n.config.Credentials.Enrolment, Key: n.config.Credentials.PrivateKey,
		Log: n.replicator.History, FS: n.machine.FS, DataDir: n.config.DataDir, Logger: n.log,
	})
}

// report gives the fork detector the proofs that the core has come upon.
func (n *node) report(proofs ledger.Verdict) {
	if err := n.forkDetector.Report(nil, proofs); err != nil {
		n.log.Warn("a proof of a lie was refused", "err", err)
	}
}

// halted reports whether the node has proof of a fork. Its core then stands
// still, as if paused, so it neither extends its branch nor leaves it.
func (n *node) halted() bool { return n.forkDetector.Alarm().Fork != nil }

// barred is safe to call from the moment that the network is up.
func (n *node) barred(key ledger.Key, hospital string) bool {
	select {
	case <-n.started:
		return n.forkDetector.Barred(key) || n.roster.Barred(key) || n.Status().Membership.Revokes(key, hospital) || n.isShutOut(key, hospital)
	default:
		return false // nothing is sent yet, and receive asks again
	}
}

// crosses reports whether a reply would have its asker install a snapshot of another branch.
// Within one round, only a node that has the header at the asker's height can tell.
func (n *node) crosses(fetch paxos.Serve, reply paxos.Envelope) bool {
	return reply.Message.(*paxos.Blocks).Snapshot != nil && n.forkDetector.Differs(fetch.Asker())
}

func (n *node) collectAlarm(s scrape, status *paxos.Status) {
	alarm := n.forkDetector.Alarm()
	accused := map[ledger.Key]bool{}
	for _, f := range alarm.Findings(status.Membership) {
		accused[f.Key] = true
	}
	s.gauge("fork", "1 if this node has proof that the log has forked, and has halted.", oneIf(alarm.Fork != nil))
	s.gauge("unconfirmed_commits", "Commits that this node has passed on, and that neither its own chain nor two hospitals are known to have.",
		float64(len(n.kept.Waiting())))
	s.gauge("convicted_keys", "Keys that this node has proof against, and that operators have yet to deal with.", float64(len(accused)))
}
