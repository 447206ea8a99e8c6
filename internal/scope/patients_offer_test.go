package scope

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// beforeTheSwitch has the log be at protocol version 8, where no sets are countersigned.
func (w *world) beforeTheSwitch() *world {
	w.changeMembership(func(m *state.Membership) { m.Protocol = ledger.Protocol8 })
	return w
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

func TestOnlyTheSetsFromBeforeTheSwitchCannotBeCopiedFromOneHospital(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		nodes := w.beforeTheSwitch().discardingAcceptors()
		w.setDays(365)
		w.grow(10)
		switched := w.commit(0)
		w.changeMembership(func(m *state.Membership) { m.Protocol, m.SwitchedAt = ledger.Protocol9, switched.Time })
		parted := w.commit(12 * time.Hour)
		w.grow(10)
		w.discardSpared(nodes)
		for _, n := range nodes[1:] {
			n.powerOff()
			n.files = vfs.NewMem()
		}
		for _, n := range nodes[1:] {
			n.start()
		}
		time.Sleep(time.Minute)
		if offer := nodes[1].awaitOffer(nodes[0]).patients.Load().Offer(); offer.Through != parted.Height-1 {
			t.Errorf("it is offered %+v, and visits are parted from block %d", offer, parted.Height)
		}
	})
}

func TestALoneCopyThatLacksAPatientHidesNoOrder(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		first := w.beforeTheSwitch().commit(0, w.listing("west", "ann"))
		holder, others := w.loseAllSetsButOne()
		holder.bendPage = func(page *copyPage) {
			page.rows = slices.DeleteFunc(page.rows, func(r row) bool { return r.key == pack.HashKey("ann") })
		}
		for _, n := range others {
			n.start()
		}
		order := w.commit(0, w.listing("south", "ann"))
		time.Sleep(time.Minute)
		for _, n := range others {
			p := n.awaitSets().patients.Load()
			if owed, err := p.Owed(t.Context(), "west", order, positionsOf(order)); !errors.Is(err, ErrIncomplete) {
				t.Errorf("%s says that %v are owed, %v", n.self.Name, owed, err)
			}
			if !p.Visited(pack.HashKey("ann"), first.End())(stretch.Stretch{End: first.End(), Since: first.Time}) {
				t.Errorf("%s would not search a stretch that has the key", n.self.Name)
			}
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

func TestNeitherOfTwoCopiesThatDifferIsTaken(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		nodes := w.beforeTheSwitch().discardingAcceptors()
		w.commit(0, w.listing(hospitals[3], "ann"))
		w.grow(10)
		w.discardSpared(nodes)
		nodes[0].bendPage = func(page *copyPage) { page.hospital, page.rows = "", nil }
		emptied := nodes[2]
		emptied.powerOff()
		emptied.files = vfs.NewMem()
		emptied.start().awaitOffer(nodes[0], nodes[1]).wantIncomplete(hospitals[3])
	})
}

func TestAShortCopyAboveAHoleThatStaysHoldsUpNoRelease(t *testing.T) {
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
