package scope

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/store/disk/vfs"
)

// After each fault, every acceptor must give the rule's answer for every hospital and block.
func TestTheSetsGiveTheRuleThroughEveryFaultInTurn(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed)
				nodes := w.discardingAcceptors()
				w.setDays(365) // since a restore may end a visit twelve hours late
				for step := range 8 {
					w.grow(1 + w.rng.IntN(6))
					w.discardSpared(nodes)
					w.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
					w.strike(nodes, fmt.Sprint("spare", step))
					for _, n := range nodes {
						n.awaitSets().wantRule()
					}
				}
			})
		})
	}
}

// strike has one fault happen to three acceptors.
func (w *world) strike(nodes []*node, spare string) {
	erase := func(n *node) {
		n.powerOff()
		n.files = vfs.NewMem()
	}
	switch w.rng.IntN(4) {
	case 0: // a swap
		leaver := nodes[0]
		nodes[0] = w.add(spare, spare, false).start().awaitSets()
		leaver.release()
	case 1: // a swap that the others witness, and then a lost disk before the newcomer has copied
		nodes[0].release()
		erase(nodes[1])
		nodes[0] = w.add(spare, spare, false).start()
		nodes[1].start()
	case 2: // a discard while one is off, and a lost disk before it is back
		nodes[0].powerOff()
		w.grow(2 + w.rng.IntN(6))
		w.discardSpared(nodes[1:])
		erase(nodes[1])
		nodes[0].start()
		nodes[1].start()
	case 3: // a restore from one, two or three disks, which gives up some blocks
		base := len(w.all()) - 1
		w.grow(w.rng.IntN(6))
		time.Sleep(time.Minute)
		for i, n := range nodes {
			if i > 0 && w.rng.IntN(2) == 0 {
				erase(n)
			} else {
				n.powerOff()
			}
		}
		w.restore(base)
		w.grow(1)
		for _, n := range nodes {
			n.start()
		}
	}
}
