package sim

import (
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
)

func TestANodeTakesItsAddressBackFromAClone(t *testing.T) {
	for name, pick := range map[string]func(story) *Machine{
		"an acceptor": func(s story) *Machine { return s.followers()[0] },
		"an idle spare": func(s story) *Machine {
			spare := s.readySpare()
			s.Run(15 * time.Second)
			return spare
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, Options{Acceptors: 3})
			original := pick(s)
			address := func() string { return s.membership.Member(original.Key()).PeerAddress }
			cloned := original.nodeInfo
			cloned.PeerAddress = "elsewhere"
			cloned.Serial = uint64(original.clock().UnixMilli())
			s.Leader().step(original, &paxos.Heartbeat{NodeInfo: cloned.Sign(s.lineage.ID(), original.key), Reply: true})
			s.await("the log has the clone's address", func() bool { return address() == cloned.PeerAddress })

			s.await("the log has the true address", func() bool { return address() == original.nodeInfo.PeerAddress })
			s.Run(time.Second)
			if said := s.Leader().Status().Peers[original.Key()].Problems; !strings.Contains(strings.Join(said, ""), "another process") {
				t.Errorf("the clone is not reported: %q", said)
			}
		})
	}
}

// A gateway-only node has no log in which to see the clone's address. Its relay shows the leader what the core last signed.
func TestAGatewayOnlyNodeTakesItsAddressBackFromAClone(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	original := s.enrol()
	original.nodeInfo.GatewayOnly = true
	s.auditor.AddEnrolment(original.nodeInfo.Enrolment)
	original.Start()
	logs := func(nodeInfo state.NodeInfo) bool {
		leader := s.Leader()
		leader.act(func() { _ = leader.core.Admit(nodeInfo) }) // it is asked again
		return s.membership.Has(nodeInfo)
	}
	s.await("it is admitted", func() bool { return logs(original.Status().NodeInfo) })

	cloned := original.nodeInfo
	cloned.PeerAddress = "elsewhere"
	cloned.Serial = uint64(original.clock().UnixMilli())
	cloned = cloned.Sign(s.lineage.ID(), original.key)
	s.await("the log has the clone's address", func() bool { return logs(cloned) })
	s.await("the log has the true address", func() bool { return logs(original.Status().NodeInfo) })

	height := len(s.log)
	s.Await(2*timeout, func() bool { return !logs(original.Status().NodeInfo) })
	if len(s.log) > height {
		t.Errorf("it has added %d blocks to an idle log", len(s.log)-height)
	}
}
