package health

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
)

// The client has learnt of a drill's era, so the only acceptor that its charter names is the drill's.
func TestNodesThatAnotherEraHasHaltedAreNotCalledDown(t *testing.T) {
	halted := func(name string) *Report {
		status := &api.StatusResponse{Node: name, Fork: true, Problems: []string{api.OtherEraWarning}}
		return &Report{Name: name, From: &enrol.Identity{Name: name, Hospital: name}, Status: status, ShowedFork: true}
	}
	unproved := halted("n2")
	unproved.ShowedFork = false
	running := &Report{Name: "drill", From: &enrol.Identity{Name: "drill"}, Status: &api.StatusResponse{Node: "drill"}}
	for name, c := range map[string]struct {
		reports []*Report
		advice  string
	}{
		"two hospitals have halted":       {[]*Report{halted("n1"), halted("n2")}, "An era that nobody chose"},
		"only one has shown that":         {[]*Report{halted("n1"), unproved}, "Start every acceptor"},
		"an acceptor of that era answers": {[]*Report{halted("n1"), halted("n2"), running}, "Start every acceptor"},
	} {
		reports := &Reports{
			All: c.reports, EnoughHospitals: func() int { return 2 },
			MostAcceptors: func([]*enrol.Identity) bool { return false }, AreAcceptors: func([]string) bool { return false },
			AcceptorHospitals: func(nodes []*enrol.Identity) (count int) {
				for _, n := range nodes {
					if n.Name == "drill" {
						count++
					}
				}
				return count
			},
		}
		verdict, _ := reports.Judge()
		if advice := verdict.Describe().Advice; !strings.Contains(advice[len(advice)-1], c.advice) {
			t.Errorf("when %s, the advice is %q", name, advice)
		}
	}
}
