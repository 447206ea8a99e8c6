package sim

import (
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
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
