package scope

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// restore gives up the blocks above a height, in a log that discards. All nodes must be stopped.
func (w *world) restore(height int) {
	base := w.blocks[height]
	w.blocks, w.goneBelow = slices.Clip(w.blocks[:height+1]), base.Height
	w.changeMembership(func(m *state.Membership) {
		m.Generation, m.KeepFrom = m.Generation.NextEra(), base.Height
		w.recoveries = append(w.recoveries, &ledger.Recovery{Base: base.Tip(), End: base.End(), Generation: m.Generation})
	})
}

func TestTheSetsGiveTheRuleThroughRestoresOfALogThatDiscards(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed)
			nodes := w.discardingAcceptors()
			w.setDays(365)
			for range 2 {
				w.grow(40)
				w.discardSpared(nodes)
				w.commit(0, w.listing("north", "kept"))
				base := len(w.all()) - 1
				w.commit(0, w.listing("north", "kept", "lost"))
				w.grow(w.rng.IntN(40))
				time.Sleep(time.Minute)
				for _, n := range nodes {
					n.powerOff()
				}
				w.restore(base)
				w.commit(0, w.listing("south", "kept", "lost"))
				for _, n := range nodes {
					n.start()
				}
			}
			for _, n := range append(nodes, w.add("spare", "west", false).start()) {
				n.wantRule()
			}
		})
	}
}

// That is what kestrel node recover --history leaves, at a node that has run since the recovery.
func TestAnotherFoldersSetsMayOverlapANodesOwn(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		old := w.add("north", "north", true).start()
		w.grow(20)
		w.commit(0, w.listing("north", "ann"))
		w.commit(time.Second, w.listing("north", "ann"))
		time.Sleep(time.Minute)
		old.powerOff()
		w.discard()
		n := w.add("south", "south", true).start()
		time.Sleep(time.Second)
		w.commit(time.Second, w.listing("north", "ann"))
		w.grow(10)
		w.discardSpared([]*node{n})
		n.stop()
		from, to := disk.Folder{FS: old.files, Dir: "/scope/" + runsDir}, disk.Folder{FS: n.files, Dir: "/scope/" + runsDir}
		files, err := from.List(".")
		w.must(err)
		for name := range files {
			data, err := from.Read(name, 0, 0, disk.ToEnd)
			w.must(errors.Join(err, to.Replace(name, data)))
		}
		n.start().wantRule()
	})
}

func TestSetsWithAHoleTellWhatTheyKnowAndCallNothingGone(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow(10)
		w.discard()
		p := w.add("clinic", "clinic", true).start().patients.Load()
		time.Sleep(time.Minute)
		b := w.commit(0, w.listing("clinic", "ann"))
		if scopes, err := p.Scopes(t.Context(), pack.HashKey("ann")); len(scopes) != 1 || !errors.Is(err, ErrIncomplete) {
			t.Errorf("the scopes are %v (%v)", scopes, err)
		}
		if _, err := p.Owed(t.Context(), "north", b, positionsOf(b)); !errors.Is(err, ErrIncomplete) || isGone(err) {
			t.Errorf("of the newest block it says: %v", err)
		}
	})
}

func TestAScopedNodeSaysThatDiscardedEntriesAreGone(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.discards = true
		w.add("a", "east", false)
		n := w.add("north", "north", true).start()
		w.commit(0, w.listing("north", "ann"))
		b := w.commit(0, w.listing("south", "ann"))
		w.commit(0)
		time.Sleep(time.Minute)
		n.stop()
		w.discard()
		e := n.startEntries()
		time.Sleep(10 * time.Minute)
		if _, err := e.Read(t.Context(), []*ledger.Block{b.Outline()}, positionsOf(b)); !isGone(err) || e.Problem() != nil {
			t.Errorf("a read gets %v, and the node's problem is %v", err, e.Problem())
		}
	})
}

// The first acceptors begin their sets long after the log has begun to discard, and at different blocks if it is staggered.
func TestANewHospitalOfAnOldLogOutlastsEveryNodeThatSawItJoin(t *testing.T) {
	for _, staggered := range []bool{false, true} {
		inWorld(t, func(t *testing.T, w *world) {
			w.discards = true
			w.grow(10)
			w.discard()
			var nodes []*node
			for _, hospital := range hospitals[:3] {
				if staggered {
					w.commit(time.Hour, w.listing("north", "ann", hospital))
					w.commit(time.Hour, w.listing("south", "bea"))
					w.discardSpared(nodes)
				}
				nodes = append(nodes, w.add(hospital, hospital, false).start().awaitSets())
			}
			w.commit(time.Hour, w.listing("clinic", "ann"), w.listing("north", "ann"))
			for i, old := range nodes {
				w.grow(5)
				w.discardSpared(nodes)
				nodes[i] = w.add(fmt.Sprint("spare", i), fmt.Sprint("host", i), false).start().awaitSets()
				old.release()
			}
			b := w.commit(0, w.listing("south", "ann", "nobody's"))
			for _, n := range nodes {
				if owed, err := n.patients.Load().Owed(t.Context(), "clinic", b, positionsOf(b)); !slices.Equal(owed, positionsOf(b)[:1]) {
					t.Errorf("staggered is %v, and %s says that the clinic is owed %v (%v)", staggered, n.self.Name, owed, err)
				}
			}
		})
	}
}

// Two nodes that know no origin must not clear a hospital at one that knows that it wrote.
func TestNodesThatHaveForgottenWhoWroteClearNoHospital(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.discards = true
		w.commit(0, w.listing("north", "ann"))
		w.commit(0)
		w.discard()
		nodes := []*node{w.add("a", "east", false).start().awaitSets()}
		w.forgot = true
		nodes = append(nodes, w.add("b", "west", false).start().awaitSets(), w.add("c", "south", false).start().awaitSets())
		time.Sleep(time.Minute)
		b := w.commit(0, w.listing("south", "ann"))
		for _, n := range nodes {
			if owed, err := n.patients.Load().Owed(t.Context(), "north", b, positionsOf(b)); !errors.Is(err, ErrIncomplete) {
				t.Errorf("%s says that north is owed %v (%v)", n.self.Name, owed, err)
			}
		}
	})
}
