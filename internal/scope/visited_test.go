package scope

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

func stretchOver(blocks []*ledger.Block) stretch.Stretch {
	return stretch.Stretch{From: blocks[0].First, End: blocks[len(blocks)-1].End(), Since: blocks[0].Time}
}

func TestVisitsRuleOutOnlyStretchesThatLackTheKey(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		first := w.add("north", "north", true).start()
		w.grow(120)
		late := w.add("late", "north", false).start()
		late.patients.Load().Visited(pack.HashKey("anyone"), 0)
		time.Sleep(time.Minute)
		blocks := w.all()
		for _, n := range []*node{first, late} {
			p, ruledOut := n.patients.Load(), 0
			for i := range 300 {
				key := pack.HashKey(fmt.Sprint("patient-", i))
				mayBeIn := p.Visited(key, blocks[len(blocks)-1].End())
				for some := range slices.Chunk(blocks, 3) {
					if mayBeIn(stretchOver(some)) {
						continue
					}
					ruledOut++
					for _, b := range some {
						keys, _, err := p.keys.at(b, positionsOf(b), "north")
						w.must(err)
						if slices.ContainsFunc(keys, func(k entryKey) bool { return k.present && k.hash == key }) {
							t.Fatalf("patient %d is in block %d, which is ruled out", i, b.Height)
						}
					}
				}
			}
			if whole := stretchOver(blocks); ruledOut < 300*len(blocks)/3/2 || p.Visited(pack.HashKey("new"), whole.End)(whole) {
				t.Errorf("only %d searches are spared, or a new patient needs one", ruledOut)
			}
		}
	})
}

func TestVisitsProveNothingOverAHole(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		old := w.commit(0, w.listing("south", "ann"))
		w.grow(20)
		w.discard()
		p := w.add("late", "north", false).start().patients.Load()
		ann := pack.HashKey("ann")
		if s := stretchOver([]*ledger.Block{old}); !p.Visited(ann, s.End)(s) {
			t.Fatal("sets that are not yet kept rule a stretch out")
		}
		time.Sleep(time.Minute)
		later := w.commit(day, w.listing("south", "bob"))
		time.Sleep(time.Minute)
		mayBeIn := p.Visited(ann, later.End())
		if !mayBeIn(stretchOver([]*ledger.Block{old, later})) || mayBeIn(stretchOver([]*ledger.Block{later})) {
			t.Error("a stretch over the hole is ruled out, or one above it is not")
		}
	})
}
