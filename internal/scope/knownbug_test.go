package scope

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/pack"
)

func TestKnownBugALogThatDiscardedBeforeItKeptTheSetsRefusesScopedReads(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.commit(0, w.listing("north", "ann"))
		w.commit(0)
		w.discard()
		n := w.discardingAcceptors()[0]
		b := w.commit(0, w.listing("south", "ann"))
		_, err := n.awaitSets().patients.Load().Owed(t.Context(), "north", b, positionsOf(b))
		knownbug.Expect(t, err, "it lacks blocks")
	})
}

func TestKnownBugARestorePastLostOutlinesRefusesScopedReads(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.commit(0, w.listing("north", "ann"))
		w.commit(0)
		w.discard()
		w.forgot = true
		n := w.discardingAcceptors()[0]
		b := w.commit(0, w.listing("south", "ann"))
		_, err := n.awaitSets().patients.Load().Owed(t.Context(), "clinic", b, positionsOf(b)) // which has never written
		knownbug.Expect(t, err, "it lacks blocks")
	})
}

func TestKnownBugGainingTooFastHoldsUpOrdersOnOlderPatientsToo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		n := w.add("a", "east", false)
		n.perHour = 1
		w.commit(0, w.listing("north", "ann", "bea"))
		b := w.commit(0, w.listing("south", "ann", "bea", "ann"))
		given, err := n.start().patients.Load().Admit(t.Context(), "north", b, positionsOf(b))
		if given == 0 {
			t.Fatal(err)
		}
		knownbug.Expect(t, err, "too fast")
	})
}

func TestKnownBugEachSourceCountsGainsAlone(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.commit(0, w.listing("north", "ann", "bea"))
		b, total := w.commit(0, w.listing("south", "ann", "bea")), 0
		for i, hospital := range []string{"east", "west"} {
			n := w.add(hospital, hospital, false)
			n.perHour = 1
			given, _ := n.start().patients.Load().Admit(t.Context(), "north", b, positionsOf(b)[i:i+1])
			total += given
		}
		var broken error
		if total > 1 {
			broken = fmt.Errorf("north has gained %d patients in an hour", total)
		}
		knownbug.Expect(t, broken, "gained 2 patients")
	})
}

func TestKnownBugVisitsOutlastTheScopeAndTheRetention(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		nodes := w.discardingAcceptors()
		w.commit(0, w.listing("north", "ann"))
		for range 2 * (mergeRuns + unmergedRuns) {
			w.commit(30*24*time.Hour, w.listing("south", "bea"))
			w.discardSpared(nodes)
		}
		visits, err := nodes[0].patients.Load().Scopes(t.Context(), pack.HashKey("ann"))
		if w.must(err); len(visits) > 0 {
			err = fmt.Errorf("the sets still have %v", visits)
		}
		knownbug.Expect(t, err, "the sets still have")
	})
}

func TestKnownBugALoneCopyOfTheSetsThatNothingProvesRefusesScopedReads(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.beforeTheSwitch().commit(0, w.listing("west", "ann"))
		holder, others := w.loseAllSetsButOne()
		for _, n := range others {
			n.start()
		}
		b := w.commit(0, w.listing("south", "ann"))
		_, err := others[0].awaitSets().awaitOffer(holder).patients.Load().Owed(t.Context(), "west", b, positionsOf(b))
		knownbug.Expect(t, err, "it lacks blocks")
	})
}
