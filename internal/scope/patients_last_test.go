package scope

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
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
			n.awaitSets()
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
	})
}

func TestKnownBugTheLastCopyOfTheSetsOfPatientsIsBelieved(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		holder, others := w.loseAllSetsButOne()
		holder.bendPage = func(page *copyPage) { page.hospital, page.rows = "", nil }
		for _, n := range others {
			n.start()
		}
		var beyond error
		if others[0].awaitSets().patients.Load().Whole() == nil {
			beyond = errors.New("empty sets pass for whole")
		}
		knownbug.Expect(t, beyond, "pass for whole")
	})
}

func TestADeadNodeThatRefusedTheSetsIsNotAwaitedForTheLastCopy(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		_, others := w.loseAllSetsButOne()
		others[1].ofEarlierRelease.Store(true)
		others[0].start().awaitSets()
		others[1].ofEarlierRelease.Store(false)
		time.Sleep(time.Minute)
		others[0].awaitSets()
		others[1].release()
		others[0].wantRule()
	})
}
