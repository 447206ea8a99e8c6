package scope

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/store/disk/vfs"
)

// The faults strike the acceptors while a scoped node is off. That node comes back as it was, or with an empty disk, or is replaced.
// Its sets must then choose the rule's entries of each block that is left, and it must give those.
func TestScopedReadsGiveTheRuleThroughEveryFaultInTurn(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed)
				acceptors := w.discardingAcceptors()
				w.setDays(365) // since a restore may end a visit twelve hours late
				n := w.add("ward", "north", true)
				w.commit(0, w.listing("north", "ann"))
				for step := range 6 {
					w.grow(1 + w.rng.IntN(6))
					w.discardSpared(acceptors)
					w.rng.Shuffle(len(acceptors), func(i, j int) { acceptors[i], acceptors[j] = acceptors[j], acceptors[i] })
					w.strike(acceptors, fmt.Sprint("spare", step))
					switch w.rng.IntN(3) {
					case 0:
						n.files = vfs.NewMem()
					case 1:
						n = w.add(fmt.Sprint("ward", step), "north", true)
					}
					w.grow(1 + w.rng.IntN(3))
					w.commit(0, w.listing("south", "ann", "nobody's"))
					e, stop := n.runEntries()
					time.Sleep(time.Minute)
					n.wantOwed(e)
					stop()
					n.powerOff()
				}
			})
		})
	}
}

func (n *node) wantOwed(e *Entries) {
	n.t.Helper()
	owed := n.owed(n.self.Hospital)
	for _, b := range n.all()[n.goneBelow:] {
		got, err := n.patients.Load().Owed(n.t.Context(), n.self.Hospital, b.Outline(), positionsOf(b))
		if err != nil || !slices.Equal(got, owed[b.Height]) {
			n.t.Fatalf("%s would give %v of block %d (%v), and the rule says %v", n.self.Name, got, b.Height, err, owed[b.Height])
		}
	}
	if lacking := n.readFrom(e, n.goneBelow); len(lacking) > 0 {
		n.t.Fatalf("%s lacks %v (%v)", n.self.Name, lacking, e.Problem())
	}
}
