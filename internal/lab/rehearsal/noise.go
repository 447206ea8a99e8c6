package rehearsal

import (
	"math"
	"slices"

	"example.com/kestrel/internal/tools/bench"
)

// The rule for a noisy slot. It reads no wait, and must not be changed to suit a run. docs/reference/performance.md states it too.
//
// A slot is noisy if, in any one of its seconds, the host took over noisyShare of the processors of a seat's
// machine, or of a hospital's that offers at least watchedShare of the load. So is a slot for which such a machine has no record.
const (
	noisyShare   = 0.25 // a pause of 250 ms, which is the target for the worst second
	watchedShare = 0.01 // a smaller hospital cannot by itself set a second's p99
)

const theftPrefix = "stolen-"

// A Theft is the processor time that a machine's host gave to its other tenants.
type Theft struct {
	Host     string `json:"host"`
	Cores    int    `json:"cores"`
	FromS    int    `json:"from_s"`    // not 0 if the machine was started again
	StolenMS []int  `json:"stolen_ms"` // in each second from then, of all the cores together
}

// A Noise is what the hosts took from the watched machines during a slot.
type Noise struct {
	Noisy       bool     `json:"noisy"`
	StolenShare float64  `json:"stolen_share"` // of one machine's processors, in its worst second
	StolenFrom  string   `json:"stolen_from,omitempty"`
	StolenCores float64  `json:"stolen_cores"` // the mean over the slot and the machines
	Unrecorded  []string `json:"unrecorded,omitempty"`
}

// watched returns the hosts that the rule looks at.
func (p *Plan) watched() (hosts []string) {
	for _, machine := range p.Seats {
		hosts = append(hosts, hostOf(machine))
	}
	for i, machine := range p.Hospitals {
		if bench.ShareOf(i, len(p.Hospitals)) >= watchedShare {
			hosts = append(hosts, hostOf(machine))
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func noiseIn(slot Slot, watched []string, thefts []*Theft) (n Noise) {
	var stolenMS, seconds float64
	for _, host := range watched {
		i := slices.IndexFunc(thefts, func(t *Theft) bool {
			return t.Host == host && t.Cores > 0 && t.FromS <= slot.FromS && slot.ToS <= t.FromS+len(t.StolenMS)
		})
		if i < 0 {
			n.Unrecorded = append(n.Unrecorded, host)
			continue
		}
		t := thefts[i]
		for _, ms := range t.StolenMS[slot.FromS-t.FromS : slot.ToS-t.FromS] {
			if share := float64(ms) / 1000 / float64(t.Cores); share > n.StolenShare {
				n.StolenShare, n.StolenFrom = share, host
			}
			stolenMS += float64(ms)
			seconds++
		}
	}
	n.Noisy = n.StolenShare > noisyShare || len(n.Unrecorded) > 0
	n.StolenShare, n.StolenCores = thousandths(n.StolenShare), thousandths(stolenMS/1000/max(1, seconds))
	return n
}

func thousandths(x float64) float64 { return math.Round(1000*x) / 1000 }
