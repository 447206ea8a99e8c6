package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
)

func TestADetourThatFailsCostsNoEntryAndNoElection(t *testing.T) {
	s := tell(t, Options{Acceptors: 7})
	noise := make([]byte, 256<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	s.payload = string(noise)
	wr, round := s.newWriter(), s.charter.Round
	wr.gateway = s.followers()[0]
	flood := func(until func() bool) {
		t.Helper()
		for began := s.Now(); !until(); s.Run(10 * time.Millisecond) {
			if s.Now() > began+2*time.Second {
				t.Fatalf("the flood had no effect\n%s", s.describe())
			}
			if wr.sent-wr.acked < maxInFlight {
				wr.append(1)
			}
		}
	}

	var carrier *Machine
	s.Intercept = func(from, _ *Machine, m paxos.Message) bool {
		if batch, ok := m.(*paxos.Submit); ok && from.Key() != batch.ID.Gateway.Node && from != s.Leader() {
			carrier = from
		}
		return true
	}
	flood(func() bool { return carrier != nil })
	dead := carrier
	dead.PowerOff()
	flood(func() bool { return carrier != dead && !usesCarrier(wr.gateway, dead) })
	s.await("all acknowledged", func() bool { return wr.acked == wr.sent })
	if s.charter.Round != round {
		t.Error("it took an election")
	}
}

func usesCarrier(gateway, carrier *Machine) bool {
	for _, d := range gateway.core.Route().Detours {
		if d.Via == carrier.Key() {
			return true
		}
	}
	return false
}
