package follow

import (
	"cmp"
	"slices"
	"sync"

	"example.com/kestrel/ledger"
)

// A replica sends five copies of what its hospital writes, so the more it writes, the less it forwards.
// Every node works that out from the log, period by period, so nothing is said and nothing swings.
const (
	copiesWritten = 5
	periodBlocks  = 32
	keptPeriods   = maxBehindBlocks / periodBlocks
)

// writers knows how much each key has signed in each period. It is safe for concurrent use.
type writers struct {
	mu      sync.Mutex
	periods []*period // oldest first
}

type period struct {
	number ledger.Height
	bytes  map[ledger.Key]int
	total  int

	plan       *groupPlan
	forwarders []rota // of that plan's groups, for the next period
}

func (w *writers) commit(b *ledger.Block) {
	w.mu.Lock()
	defer w.mu.Unlock()
	number := b.Height / periodBlocks
	if len(w.periods) == 0 || w.periods[len(w.periods)-1].number != number {
		w.periods = append(w.periods[max(0, len(w.periods)-keptPeriods):], &period{number: number, bytes: map[ledger.Key]int{}})
	}
	p := w.periods[len(w.periods)-1]
	for i := range b.Packs {
		h := &b.Packs[i].PackHeader
		p.bytes[h.Signer.Key] += weight(h)
		p.total += weight(h)
	}
}

// forwarders returns the rota of each of the plan's groups, for a block.
func (w *writers) forwarders(plan *groupPlan, height ledger.Height) []rota {
	w.mu.Lock()
	defer w.mu.Unlock()
	i, found := slices.BinarySearchFunc(w.periods, height/periodBlocks-1, func(p *period, number ledger.Height) int { return cmp.Compare(p.number, number) })
	p := new(period)
	if found {
		p = w.periods[i]
	}
	if p.plan != plan {
		p.plan = plan
		p.forwarders = nil
		for _, c := range plan.groups {
			p.forwarders = append(p.forwarders, p.rota(plan.forwardersOf(c)))
		}
	}
	return p.forwarders
}

// rota shares a group's stripes so that, as far as they can, all its members send the same.
// The sums are of whole numbers, so that every machine gets the same answer.
func (p *period) rota(c group) rota {
	sends := make([]int, len(c)) // in the cost of carrying one stripe
	for i, node := range c {
		sends[i] = stripes * copiesWritten * p.bytes[node] / max(1, p.total*len(c))
	}
	r := rota{group: c}
	for s := range stripes {
		least := slices.Index(sends, slices.Min(sends))
		sends[least]++
		r.forwarders[s] = uint8(least)
	}
	return r
}
