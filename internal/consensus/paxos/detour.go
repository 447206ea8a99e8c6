package paxos

import (
	"cmp"
	"slices"

	"example.com/kestrel/ledger"
)

const (
	// A link is left alone while it carries no more than easyBytesPerSecond, or is no
	// more than one part in unevenness above the mean.
	easyBytesPerSecond = 64 << 20
	unevenness         = 4

	maxDetours = ledger.MaxGroupSeats
)

// A Detour has a carrier, Via, send the gateway's batches on to To, so that the gateway need not.
type Detour struct{ Gateway, Via, To ledger.Key }

// A traffic is who sends how much, from which detours are planned.
type traffic struct {
	nodes     []ledger.Key // the receivers, those most needed for a quorum first
	acceptors []ledger.Key // those of them that vote
	leader    ledger.Key
	carriers  []ledger.Key       // that may be the Via of a detour
	intake    map[ledger.Key]int // bytes a second from each node's own writers

	detours []Detour
	load    map[ledger.Key]int // bytes a second on each node's link, given the detours
}

// plan keeps the old detours that still help, because a connection is slow to take on
// a new load. It then adds one at a time, for as long as that relieves the busiest link.
func (t *traffic) plan(old []Detour) []Detour {
	t.load = map[ledger.Key]int{}
	total := 0
	for _, node := range t.nodes {
		t.load[node] = (len(t.nodes) - 1) * t.intake[node]
		total += t.load[node]
	}
	mean := total / len(t.nodes)
	t.load[t.leader] += mean / 2 // everyone waits for what queues on its link

	for _, d := range old {
		t.add(d)
	}
	t.detours = slices.DeleteFunc(t.detours, func(d Detour) bool {
		needless := t.load[d.Gateway]+t.intake[d.Gateway] < max(t.load[d.Via], easyBytesPerSecond/2)
		if needless {
			t.shift(d, -t.intake[d.Gateway])
		}
		return needless
	})
	for len(t.detours) < maxDetours {
		busiest := slices.MaxFunc(t.nodes, t.byLoad)
		if t.load[busiest] <= max(easyBytesPerSecond, mean+mean/unevenness) || !t.relieve(busiest) {
			break
		}
	}
	return t.detours
}

// relieve moves one of the gateway's copies to the idlest link that can take it, if that leaves the
// link well below where the gateway's was.
func (t *traffic) relieve(gateway ledger.Key) bool {
	copyBytes := t.intake[gateway]
	for _, via := range slices.SortedStableFunc(slices.Values(t.carriers), t.byLoad) {
		if t.load[via]+copyBytes+copyBytes/unevenness >= t.load[gateway] {
			break
		}
		for _, to := range slices.Backward(t.nodes) {
			if t.add(Detour{gateway, via, to}) {
				return true
			}
		}
	}
	return false
}

// add takes a detour into the plan, unless it is unsound.
func (t *traffic) add(d Detour) bool {
	indirect := []ledger.Key{d.To}
	for _, other := range t.detours {
		if other.Gateway != d.Gateway {
			continue
		}
		if other.To == d.To || other.To == d.Via || other.Via == d.To {
			return false // a batch is passed on only once
		}
		indirect = append(indirect, other.To)
	}
	indirect = slices.DeleteFunc(indirect, func(node ledger.Key) bool { return !slices.Contains(t.acceptors, node) })
	switch {
	case 2*len(indirect) >= len(t.acceptors), d.To == t.leader:
	case d.To == d.Gateway, d.To == d.Via, d.Via == d.Gateway:
	case !slices.Contains(t.carriers, d.Via), !slices.Contains(t.nodes, d.To):
	default:
		t.detours = append(t.detours, d)
		t.shift(d, t.intake[d.Gateway])
		return true
	}
	return false
}

func (t *traffic) shift(d Detour, bytes int) {
	t.load[d.Gateway] -= bytes
	t.load[d.Via] += bytes
}

func (t *traffic) byLoad(a, b ledger.Key) int { return cmp.Compare(t.load[a], t.load[b]) }
