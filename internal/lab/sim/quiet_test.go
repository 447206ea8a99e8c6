package sim

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
)

func TestAQuietLogsGatewayWaitsForNoHaveAndNoCertify(t *testing.T) {
	s := tell(t, Options{Acceptors: 7})
	s.Run(time.Second)
	s.writers[0].gateway = s.followers()[0]
	s.Intercept = func(_, _ *Machine, m paxos.Message) bool {
		switch m.(type) {
		case *paxos.Have, *paxos.Certify, *paxos.Heartbeat: // a heartbeat brings a certificate too
			return false
		}
		return true
	}
	if !s.Append(resendAfter / 2) {
		t.Error("the append was not acknowledged")
	}
}

func TestAGatewayThatReachesOnlyTheLeaderIsTrustedOnce(t *testing.T) {
	s := tell(t, Options{Acceptors: 7})
	s.Run(time.Second)
	leader, writer := s.Leader(), s.writers[0]
	writer.gateway = s.followers()[0]
	s.Intercept = func(from, to *Machine, m paxos.Message) bool {
		_, batch := m.(*paxos.Submit)
		return !batch || from == leader || to == leader
	}
	if !s.Append(resendAfter / 2) {
		t.Error("the leader did not pass the first batch on")
	}
	if s.Append(resendAfter / 2) {
		t.Error("the leader ordered a second batch that no majority has")
	}
}
