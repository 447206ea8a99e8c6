package scope

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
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
		if offer := nodes[0].patients.Load().Offer(); offer.Holders != nil {
			t.Errorf("it is offered %+v", offer)
		}
	})
}

func TestALoneCopyThatNoSecondHospitalSignedIsRefused(t *testing.T) {
	inFirstRow := func(edit func(*row)) func(*node) {
		return func(holder *node) {
			holder.bendPage = func(page *copyPage) {
				if len(page.rows) > 0 {
					edit(&page.rows[0])
				}
			}
		}
	}
	emptySigned := func(signer func(holder *node) string) func(*node) {
		return func(holder *node) {
			name := signer(holder)
			holder.bendPage = func(page *copyPage) { page.hospital, page.rows = "", nil }
			holder.bendSignature = func(s *countersignature) {
				s.sum = totalOf(nil)
				if name != "" {
					s.signer, s.signature = ledger.KeyOf(keyOf(name)), ledger.SignSets(ledger.Hash{}, s.hash(), keyOf(name))
				}
			}
		}
	}
	for name, lie := range map[string]func(holder *node){
		"a visit is left out": func(holder *node) {
			holder.bendPage = func(page *copyPage) { page.rows = page.rows[min(1, len(page.rows)):] }
		},
		"a visit begins later":      inFirstRow(func(r *row) { r.first++ }),
		"a visit is older":          inFirstRow(func(r *row) { r.began-- }),
		"a visit is of another key": inFirstRow(func(r *row) { clear(r.key[1:]) }),
		"the sum is changed":        emptySigned(func(*node) string { return "" }),
		"its own hospital signs":    emptySigned(func(holder *node) string { return holder.self.Name }),
		"a stranger signs":          emptySigned(func(*node) string { return "stranger" }),
		"a scoped node signs":       emptySigned(func(holder *node) string { return holder.add("ward", "west", true).self.Name }),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				holder, others := newWorld(t, 1).loseAllSetsButOne()
				lie(holder)
				for _, n := range others {
					n.start()
				}
				others[0].awaitSets().wantIncomplete(hospitals[3])
			})
		})
	}
}

func TestALoneCopyCannotEndAVisitEarly(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		nodes := w.discardingAcceptors()
		w.commit(time.Hour, w.listing("west", "ann"))
		w.commit(5*time.Hour, w.listing("west", "ann"))
		w.commit(0)
		w.discardSpared(nodes)
		nodes[0].bendPage = func(page *copyPage) {
			for i := range page.rows {
				page.rows[i].last = page.rows[i].began
			}
		}
		nodes[1].release()
		nodes[2].powerOff()
		nodes[2].files = vfs.NewMem()
		w.commit(20*24*time.Hour, w.listing("south", "ann"))
		nodes[2].start().wantRule()
	})
}

func TestADiscardWaitsForACountersignatureButNotForEver(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		nodes := w.discardingAcceptors()
		signedThrough := func() ledger.Height {
			return nodes[0].patients.Load().view.Load().signed.kept.Load().forDiscard.tip.Height
		}
		w.grow(10)
		if w.discardSpared(nodes[:1]); signedThrough() < w.goneBelow-1 {
			t.Errorf("the outlines below %d are gone, and the sets are signed through %d", w.goneBelow, signedThrough())
		}
		nodes[1].powerOff()
		nodes[2].powerOff()
		w.grow(10)
		w.discardSpared(nodes[:1])
	})
}

// An archive's objects expire with no word from the sets.
func TestSetsAreCountersignedThoughNoDiscardAsks(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		nodes := w.discardingAcceptors()
		w.grow(10)
		w.commit(12 * time.Hour)
		time.Sleep(time.Minute)
		w.discard()
		w.changeMembership(func(m *state.Membership) { m.Custody.ExpiredBelow = w.goneBelow })
		nodes[1].release()
		nodes[2].release()
		w.add("spare", "west", false).start().wantRule()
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
