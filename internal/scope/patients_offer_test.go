package scope

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/store/disk/vfs"
)

// loseAllSetsButOne discards the log, and leaves all acceptors but the first switched off, with empty disks.
func (w *world) loseAllSetsButOne() (holder *node, others []*node) {
	nodes := w.discardingAcceptors()
	w.grow(10)
	w.discardSpared(nodes)
	for _, n := range nodes[1:] {
		n.powerOff()
		n.files = vfs.NewMem()
	}
	return nodes[0], nodes[1:]
}

// awaitOffer returns once the node holds back the release of just these holders.
func (n *node) awaitOffer(holders ...*node) *node {
	n.t.Helper()
	var names []string
	for _, holder := range holders {
		names = append(names, holder.self.Name)
	}
	n.await(n.self.Name+" is offered the sets", func() bool { return slices.Equal(n.patients.Load().Offer().Holders, names) })
	return n
}

func (n *node) awaitNoOffer() { n.awaitOffer() }

func (n *node) accept(holder *node) {
	n.t.Helper()
	n.must(n.awaitOffer(holder).patients.Load().Accept(holder.self.Name))
}

func TestTheLastCopyOfTheSetsIsCopiedBeforeItsHolderMayLeave(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		holder, others := w.loseAllSetsButOne()
		holder.powerOff()
		for _, n := range others {
			n.start()
		}
		time.Sleep(time.Minute)
		if _, silent := others[0].patients.Load().Shortfall(); !slices.Equal(silent, []string{holder.self.Name}) {
			t.Errorf("it waits for %v, and not for the node that has the last copy", silent)
		}
		holder.start()
		for _, n := range others {
			n.awaitOffer(holder)
		}
		others[0].accept(holder)
		for _, n := range others {
			n.awaitNoOffer()
		}
		holder.release()
		for _, n := range others {
			n.wantRule()
		}
	})
}

func TestOneWordIsNotTakenWhileAnotherAcceptorMayHaveTheSets(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		nodes := w.discardingAcceptors()
		w.grow(10)
		w.discardSpared(nodes)
		for _, n := range nodes[1:] {
			config := n.patients.Load().config
			n.powerOff()
			n.patients.Store(NewPatients(config)) // it answers, and has yet to read its disk
		}
		newcomer := w.add("spare", "west", false).start()
		time.Sleep(time.Minute)
		if _, silent := newcomer.patients.Load().Shortfall(); !slices.Equal(silent, hospitals[1:3]) {
			t.Errorf("it waits for %v", silent)
		}
	})
}

func TestAScopedNodeIsNotBelievedAloneAboutTheSets(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.discards = true
		scoped := w.add("scoped", hospitals[3], true).start()
		w.grow(10)
		w.discardSpared([]*node{scoped})
		nodes := w.discardingAcceptors()
		time.Sleep(time.Minute)
		if err := nodes[0].awaitSets().patients.Load().Whole(); !errors.Is(err, ErrIncomplete) {
			t.Errorf("got %v", err)
		}
		if err := nodes[0].patients.Load().Accept(scoped.self.Name); !errors.Is(err, ErrNoOffer) {
			t.Errorf("an operator who accepts the scoped node's copy gets %v", err)
		}
	})
}

func TestOneHospitalsCopyOfTheSetsIsNotBelieved(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		holder, others := w.loseAllSetsButOne()
		holder.bendPage = func(page *copyPage) { page.hospital, page.rows = "", nil }
		for _, n := range others {
			n.start()
		}
		for _, n := range others {
			p := n.awaitSets().awaitOffer(holder).patients.Load()
			if err := p.Whole(); !errors.Is(err, ErrIncomplete) || p.Missed() {
				t.Errorf("of its own sets %s says %v, and that they are missed is %v", n.self.Name, err, p.Missed())
			}
			if n.wantIncomplete(hospitals[3]); !p.Missed() {
				t.Errorf("%s has refused a question, and does not miss the sets", n.self.Name)
			}
		}
	})
}

func TestAnOperatorChoosesBetweenTwoCopiesThatDiffer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		nodes := w.discardingAcceptors()
		w.grow(10)
		w.discardSpared(nodes)
		nodes[0].bendPage = func(page *copyPage) { page.hospital, page.rows = "", nil }
		emptied := nodes[2]
		emptied.powerOff()
		emptied.files = vfs.NewMem()
		p := emptied.start().awaitOffer(nodes[0], nodes[1]).patients.Load()
		if err := p.Accept("nobody"); !errors.Is(err, ErrNoOffer) {
			t.Errorf("an operator who names no holder gets %v", err)
		}
		w.must(p.Accept(nodes[1].self.Name))
		emptied.wantRule()
	})
}

func TestAnAcceptedCopyFillsOnlyItsHole(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		nodes := w.discardingAcceptors()
		holder, n := nodes[0], nodes[1]
		nodes[2].release()
		w.commit(time.Hour, w.listing("west", "ann"))
		w.commit(time.Hour)
		w.discardSpared(nodes[:2])
		n.powerOff()
		w.commit(24*time.Hour, w.listing("west", "bea"))
		w.commit(time.Hour)
		w.discardSpared(nodes[:1])
		holder.bendPage = func(page *copyPage) {
			page.rows = slices.DeleteFunc(page.rows, func(r row) bool { return r.first == 0 })
		}
		n.start().accept(holder)
		w.commit(time.Hour, w.listing("south", "ann", "bea", "cy"))
		n.wantRule()
	})
}

func TestAShortCopyAboveAHoleThatStaysWaitsForNoOperator(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.discards = true
		w.grow(10)
		w.commit(0)
		w.discard()
		first := w.add("east", "east", false).start().awaitSets()
		w.commit(time.Second, w.listing("west", "ann"))
		w.commit(time.Second)
		w.discardSpared([]*node{first})
		if offer := w.add("north", "north", false).start().awaitSets().patients.Load().Offer(); offer.Holders != nil {
			t.Errorf("it is offered %+v", offer)
		}
	})
}

func TestADeadNodeThatRefusedTheSetsIsNotAwaitedForTheLastCopy(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		holder, others := w.loseAllSetsButOne()
		others[1].ofEarlierRelease.Store(true)
		others[0].start().awaitSets()
		others[1].ofEarlierRelease.Store(false)
		time.Sleep(time.Minute)
		others[0].awaitSets()
		others[1].release()
		others[0].accept(holder)
		others[0].wantRule()
	})
}
