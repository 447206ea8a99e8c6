package server

import (
	"fmt"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/ledger"
)

func clientOf(hospital int, key byte) enrol.Identity {
	return enrol.Identity{Key: ledger.Key{byte(hospital), key}, Hospital: fmt.Sprint("hospital-", hospital)}
}

// hoard has two keys of each hospital take all that they can of everything, and returns the memory that this stands for.
func hoard(limits *usages, hospitals int) (held int64) {
	for i := range 2 * hospitals {
		for r, weight := range weights {
			if weight.bytes == 0 {
				continue
			}
			a := limits.allowance(clientOf(i/2, byte(i%2)), resource(r))
			for step := max(1, 64<<10/weight.bytes); a.try(step); {
				held += step * weight.bytes
			}
		}
	}
	return held
}

func TestANodesMemoryHasACap(t *testing.T) {
	for _, memory := range []int64{budget.LeastMemoryBytes, budget.DefaultMemoryBytes} {
		for _, hospitals := range []int{60, 250} {
			if held := hoard(newUsages(memory), hospitals); held > memory/2 {
				t.Errorf("%d hospitals hold %d MiB of a node that has %d", hospitals, held>>20, memory>>20)
			}
		}
	}
}

func TestAFloodByAllOthersLeavesAHospitalAndTheNodesRoom(t *testing.T) {
	limits := newUsages(budget.LeastMemoryBytes)
	hoard(limits, 59)
	const largestJSON = ledger.MaxPayloadBytes * 3 / 2
	for r, n := range map[resource]int64{connections: 16, packStreams: 16, appendCalls: 16, bodyBytes: largestJSON, heldPages: 1, answerBytes: largestJSON} {
		if full := limits.allowance(clientOf(59, 0), r).take(n); full != nil {
			t.Errorf("the sixtieth hospital: %v", full)
		}
	}
	node := clientOf(0, 2)
	node.Node = true
	for r, n := range map[resource]int64{connections: 2, packStreams: 2, frameBytes: api.MaxRequestBytes, duplicateLookups: 4} {
		if full := limits.allowance(node, r).take(n); full != nil {
			t.Errorf("the node of a hospital that floods: %v", full)
		}
	}
}

func TestOneKeyHasRoomForTwoThousandClients(t *testing.T) {
	for _, each := range [][]resource{{connections, connections, appendStreams}, {connections, packStreams}} {
		limits := newUsages(budget.DefaultMemoryBytes)
		for i := range 2000 {
			for _, r := range each {
				if full := limits.allowance(clientOf(0, 0), r).take(1); full != nil {
					t.Fatalf("client %d: %v", i, full)
				}
			}
		}
	}
}
