package mempool

import (
	"time"

	"example.com/kestrel/ledger"
)

const (
	// maxPendingRuns stops a hospital's packs while so many of its writers' runs are proposed and not committed. Each run costs
	// every node's consensus loop some microseconds, however small its entries, and all later blocks wait for that. The
	// bound lets one hospital send the whole peak with a writer for each entry, while a commit takes 65 ms.
	maxPendingRuns = ledger.MaxPackEntries
	// A pack counts as at least leastRuns, and as a run for each runBytes. So a hospital may have 128 packs pending, or 8 MiB.
	leastRuns = 64
	runBytes  = 1 << 10
	// pendingFor is how long runs count if their block is lost.
	pendingFor = time.Second
)

// pendingRuns counts each hospital's runs in the blocks that this leader has proposed. Its zero value is empty.
type pendingRuns struct {
	packs      []pendingPack // oldest first
	byHospital map[string]int
}

func (o *offer) runs() int { return max(len(o.summary.Runs), leastRuns, int(o.Bytes/runBytes)) }

type pendingPack struct {
	hospital string
	runs     int
	height   ledger.Height
	until    time.Duration
}

func (p *pendingRuns) add(hospital string, runs int, height ledger.Height, now time.Duration) {
	if p.byHospital == nil {
		p.byHospital = map[string]int{}
	}
	p.byHospital[hospital] += runs
	p.packs = append(p.packs, pendingPack{hospital, runs, height, now + pendingFor})
}

// full reports whether a hospital must wait for a commit.
func (p *pendingRuns) full(hospital string, committed ledger.Height, now time.Duration) bool {
	for ; len(p.packs) > 0 && (p.packs[0].height <= committed || p.packs[0].until < now); p.packs = p.packs[1:] {
		p.byHospital[p.packs[0].hospital] -= p.packs[0].runs
	}
	return p.byHospital[hospital] >= maxPendingRuns
}
