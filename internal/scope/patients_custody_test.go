package scope

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func (w *world) await(what string, done func() bool) {
	w.t.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 10*time.Minute {
			w.t.Fatalf("it never happens that %s", what)
		}
	}
}

// awaitSets returns as soon as the node would witness a release.
func (n *node) awaitSets() *node {
	n.t.Helper()
	n.await(n.self.Name+" has the sets", func() bool {
		coming, silent := n.patients.Load().Shortfall()
		return !coming && silent == nil
	})
	return n
}

// discardSpared discards the log as soon as the nodes would witness that.
func (w *world) discardSpared(nodes []*node) {
	w.t.Helper()
	last := ledger.Height(len(w.all()) - 1)
	for _, n := range nodes {
		w.await(n.self.Name+" can spare the outlines", func() bool { return n.patients.Load().Spare(last) == last })
	}
	w.discard()
}

func (n *node) powerOff() {
	left := n.files.Crash(func() bool { return false })
	n.stop()
	n.patients.Store(nil)
	n.files = left
}

func (n *node) release() {
	n.powerOff()
	n.changeMembership(func(m *state.Membership) {
		leaver := m.Member(n.self.Key)
		leaver.Acceptor, leaver.Standing = false, state.Released
	})
}

// discardingAcceptors starts three, in a log that has no scoped member.
func (w *world) discardingAcceptors() (nodes []*node) {
	w.discards = true
	w.setDays(20)
	for _, hospital := range hospitals[:3] {
		nodes = append(nodes, w.add(hospital, hospital, false).start())
	}
	return nodes
}

// Nothing asks for the sets until the end, since a question would have a node begin them.
func TestTheSetsGiveTheRuleThroughDiscardsSwapsAndLostDisks(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed)
			nodes := w.discardingAcceptors()
			for step := range 12 {
				w.grow(1 + w.rng.IntN(8))
				w.discardSpared(nodes)
				i := w.rng.IntN(len(nodes))
				switch n := nodes[i]; w.rng.IntN(3) {
				case 0:
					nodes[i] = w.add(fmt.Sprint("spare", step), n.self.Hospital, false).start().awaitSets()
					n.release()
				case 1:
					n.powerOff()
					n.files = vfs.NewMem()
					n.start().awaitSets()
				case 2:
					for _, n := range nodes {
						n.powerOff()
					}
					for _, n := range nodes {
						n.start()
					}
				}
			}
			for _, n := range nodes {
				n.wantRule()
			}
		})
	}
}

func TestANewcomerWaitsForSilentNodesButNotForSetsThatNobodyHas(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		nodes := w.discardingAcceptors()
		w.grow(10)
		w.discardSpared(nodes)
		for _, n := range nodes[1:] {
			n.powerOff()
		}
		newcomer := w.add("spare", "west", false).start()
		time.Sleep(time.Minute)
		if coming, silent := newcomer.patients.Load().Shortfall(); coming || !slices.Equal(silent, hospitals[1:3]) {
			t.Errorf("it waits for %v, and that more is coming is %v", silent, coming)
		}
		for _, n := range nodes[1:] {
			n.files = vfs.NewMem()
			n.start()
		}
		newcomer.awaitSets()
	})
}

func TestADeadNodeThatHasSaidItLacksTheSetsIsNotAwaited(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		w.discards = true
		var nodes []*node
		for _, hospital := range hospitals[:3] {
			w.grow(10)
			w.discardSpared(nodes)
			nodes = append(nodes, w.add(hospital, hospital, false).start().awaitSets())
		}
		time.Sleep(time.Minute)
		nodes[2].powerOff()
		time.Sleep(time.Minute)
		nodes[1].awaitSets()
	})
}

func TestANewcomerDoesNotWaitForTheSetsOfBlocksWhoseHeadersAreWrittenOff(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		w.writesOff = true
		nodes := w.discardingAcceptors()
		w.grow(10)
		w.discardSpared(nodes)
		w.add("spare", "west", false).start().awaitSets()
	})
}

func TestAHoleThatNobodyCanFillIsNoTroubleToMend(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow(10)
		w.discard()
		e := w.add("north", "north", true).startEntries()
		w.commit(0, w.listing("south", "ann"))
		time.Sleep(time.Minute)
		if !errors.Is(e.Problem(), ErrIncomplete) || e.Mendable() {
			t.Errorf("its problem is %v, and that it can be mended is %v", e.Problem(), e.Mendable())
		}
	})
}

// The sets of blocks 32 to 55 cannot be made while the test runs, as on an old log they take hours.
func TestAfterAWriteOffAReleaseWaitsOnlyForTheSetsOfTheGap(t *testing.T) {
	for name, founders := range map[string]int{"other nodes have them": 3, "no node has them": 0} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.discards = true
				for _, hospital := range hospitals[:founders] {
					w.add(hospital, hospital, false).start()
				}
				for range 60 {
					w.commit(time.Second, w.listing("south", "ann"))
					time.Sleep(time.Second)
				}
				w.changeMembership(func(m *state.Membership) {
					w.lost, w.away = disk.Range{Low: 21, High: 30}, disk.Range{Low: 32, High: 55}
					m.Custody.Lost = disk.Ranges{w.lost}
				})
				newcomers := []*node{w.add("spare", "west", false).start(), w.add("other", "west", false).start()}
				for _, n := range newcomers {
					_, _, lacksGap := n.awaitSets().patients.Load().view.Load().holeOver(disk.Ranges{w.lost})
					if lacksGap != (founders == 0) {
						t.Errorf("that %s lacks the sets of the gap is %v", n.self.Name, lacksGap)
					}
				}
			})
		})
	}
}
