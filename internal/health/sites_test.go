package health

import (
	"fmt"
	"testing"

	"example.com/kestrel/admin"
)

func TestTheStatusSaysWhatEachSitesLossWouldCost(t *testing.T) {
	s := &admin.Status{Tolerates: 1, Spares: []string{"east-spare", "south-spare"}}
	for i, site := range []string{"east", "east", "west", "west", "south"} {
		name := fmt.Sprint("n", i+1)
		s.Acceptors = append(s.Acceptors, name)
		s.Members = append(s.Members, admin.Member{
			Name: name, Hospital: fmt.Sprint("h", i+1), Site: site, Acceptor: true, Standing: "serving", Heartbeat: &admin.Heartbeat{Alive: name != "n3", Current: true},
		})
	}
	s.Matchmakers = s.Acceptors
	up := &admin.Heartbeat{Alive: true}
	s.Members = append(s.Members,
		admin.Member{Name: "r1", Hospital: "h1", Site: "south", Replica: true, Standing: "serving"},
		admin.Member{Name: "east-spare", Hospital: "h6", Site: "east", Standing: "serving", Heartbeat: up},
		admin.Member{Name: "south-spare", Hospital: "h7", Site: "south", Standing: "serving", Heartbeat: up})
	if got, want := fmt.Sprint(describeSites(s)), "[{east 2 2 true 0 [h2]} {south 1 1 false 0 [h5]} {west 2 2 false 0 [h4]}]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if got := newPlan(s).replace(named(s, "n3")); got != "south-spare" {
		t.Errorf("the advice is to replace n3 with %q", got)
	}
}
