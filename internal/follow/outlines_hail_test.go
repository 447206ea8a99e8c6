package follow

import (
	"slices"
	"testing"
	"time"
)

func TestAReplicaThatKnowsNoLivingAcceptorIsFoundByTheLeader(t *testing.T) {
	playRelays(t, 1, 10, func(w *relayWorld) {
		replica := w.nodes[worldAcceptors]
		w.locked(func() {
			for _, m := range w.nodes[:worldAcceptors] { // it has never been told of the leader
				m.twist = func(p *spanReply) []byte { p.Acceptors = Contacts(w.membership)[1:]; return p.frame() }
			}
		})
		w.pass(2 * time.Second)
		w.locked(func() {
			stale := *w.membership
			stale.Members = slices.Clone(stale.Members)
			leader := &stale.Members[0]
			leader.Acceptor, leader.Matchmaker, leader.GatewayOnly = false, false, true // so it is never asked
			replica.membership = &stale
			replica.Publish(w.status(replica))
			replica.dead, w.nodes[1].dead, w.nodes[2].dead = true, true, true
		})
		w.pass(5 * time.Second)
		w.locked(func() { replica.dead = false })
		time.Sleep(3 * hailEvery)
		w.locked(func() {
			if replica.height != w.log.Head().Height {
				t.Errorf("it has %d blocks of %d", replica.height, w.log.Head().Height)
			}
		})
	})
}
