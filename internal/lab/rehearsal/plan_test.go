package rehearsal

import (
	"slices"
	"testing"
	"time"
)

func TestAThousandHospitalsShareTheClientsAndATenthAreKilled(t *testing.T) {
	p := Plan{
		Hospitals: slices.Repeat([]string{"one", "two"}, 500), Clients: 10_500, Duration: time.Minute,
		Kill: Kill{OneIn: 10, At: 30 * time.Second, For: 5 * time.Second},
	}
	var clients, killed int
	addresses := map[string]bool{}
	for hospital, n := range p.replicas() {
		clients += p.clientsOf(hospital)
		addresses[n.address(0)], addresses[n.address(1)] = true, true
		if at, length, planned := p.outage(hospital); planned && at == p.Kill.At && length == p.Kill.For {
			killed++
		}
	}
	if clients != p.Clients || killed != 100 || len(addresses) != 2000 {
		t.Errorf("there are %d clients, %d kills and %d addresses", clients, killed, len(addresses))
	}
}

func TestANodeMayBeReadTwiceInASecond(t *testing.T) {
	s := Series{}
	s.set("height", 2, 7)
	s.set("height", 2, 0.5)
	if !slices.Equal(s["height"], []float64{0, 0, 0.5}) {
		t.Errorf("the series is %v", s["height"])
	}
}
