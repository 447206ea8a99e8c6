package health

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
)

func TestTheStatusSaysToWaitOnlyForRoutineWorkThatCanFinish(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*api.StatusResponse)
		advice string
	}{
		"a newcomer is copying":   {func(*api.StatusResponse) {}, "Wait"},
		"the newcomer is down":    {func(s *api.StatusResponse) { s.Peers[0].Alive = false }, "Start new"},
		"the newcomer is stuck":   {func(s *api.StatusResponse) { s.Peers[0].Stuck = true }, "Look at the log, the disk and the link of new"},
		"the newcomer is revoked": {func(s *api.StatusResponse) { s.Members[1].Barred = true }, "The key of new is barred"},
		"something else is wrong": {func(s *api.StatusResponse) { s.Routine = false }, "See to the problems"},
		"no quorum answers":       {func(s *api.StatusResponse) { s.Fresh = false }, "Start every acceptor"},
	} {
		view := &api.StatusResponse{
			Node: "leader", Leader: "leader", Fresh: true, Routine: true,
			Members: []*api.Member{{Name: "leader", Acceptor: true}, {Name: "new", Acceptor: true}},
			Peers:   []*api.Peer{{Name: "new", Alive: true}},
		}
		c.change(view)
		verdict := OneWord(view)
		verdict.faulty["new"] = true
		status := verdict.Describe()
		if len(status.Advice) != 1 || !strings.HasPrefix(status.Advice[0], c.advice) || status.Working != (c.advice == "Wait") {
			t.Errorf("when %s, the advice is %q, and working is %v", name, status.Advice, status.Working)
		}
	}
}

func TestTheStatusAdvisesAgainstAVouchWhileANodeHoldsMore(t *testing.T) {
	for problem, want := range map[string]string{"there is no leader": "If no more can be started", api.VouchWarning + "n3": "Do not vouch"} {
		status := Describe(&api.StatusResponse{
			Problems: []string{problem}, Campaign: &api.Campaign{Recalled: []*api.Seat{{Name: "n2"}, {Name: "n1"}, {Name: "n2"}}},
		})
		if last := status.Advice[len(status.Advice)-1]; !strings.HasPrefix(last, want) || !strings.HasSuffix(last, ": kestrel vouch n1 n2") {
			t.Errorf("when %s, the advice is %q", problem, last)
		}
	}
}
