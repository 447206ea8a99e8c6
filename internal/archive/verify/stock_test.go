package verify

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/blockstore"
)

// putLoose gives the first store a snapshot, sealed headers and records of access, all from before the log begins to drop it.
func (w *world) putLoose() {
	const store = first
	a := w.open(store)
	w.snapshot = w.log.Checkpoint()
	w.put(w.top(), w.top(), store)
	w.must(a.PutSnapshot(w.Context(), markers[store], 0, w.snapshot))
	_, err := a.PutSealed(w.Context(), markers[store], w.sealed())
	w.must(err)
	for _, kind := range []archive.Kind{archive.Records, archive.OldRecords} {
		w.must(a.PutRecords(w.Context(), kind, [][]byte{[]byte("a batch")}))
	}
	w.grow(1, store)
	w.record(func(m *state.Membership) { m.Store(store).LeavingSince = w.log.Head().Height })
}

func (w *world) sealed() *blockstore.Evidence {
	e, err := w.evidence(ranges.Range{Low: 1, High: 3})
	w.must(err)
	return e
}

func (w *world) stock() error {
	return w.store(second).Stock(w.Context(), markers[second], []string{first})
}

func (w *world) checkStock() error {
	return w.store(second).CheckStock(w.Context(), markers[second], []string{first})
}

func (w *world) count(store string) int {
	paths, err := filepath.Glob(filepath.Join(w.dir, store, "*/*/*/*/*/*"))
	w.must(err)
	return len(paths)
}

func TestTheSpineOfALostSegmentMustBeCopied(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(3, first)
		w.cutOff(first)
		w.fill(second, first)
		w.must(w.stock())
		w.must(w.checkStock())
		spines := w.objects(second, archive.Spines)
		if len(spines) != 3 {
			w.Fatalf("the new store has %q", spines)
		}
		w.remove(spines[1])
		if err := w.checkStock(); !errors.Is(err, archive.ErrNotCopied) {
			w.Errorf("without that spine, the check gives %v", err)
		}
	})
}

func TestAStockedStoreHasEveryKindOfObject(t *testing.T) {
	for _, kind := range []archive.Kind{"charters", "snapshots", archive.Headers, archive.Records, archive.OldRecords} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(w *world) {
				w.grow(2, first)
				w.putLoose()
				w.must(w.stock())
				w.must(w.checkStock())

				w.flipBit(w.objects(second, kind)[0])
				before := w.count(second)
				if err := w.checkStock(); !errors.Is(err, archive.ErrNotCopied) || w.count(second) != before {
					w.Fatalf("with a rotten copy, the check gives %v", err)
				}
				for range 2 {
					w.must(w.stock())
				}
				if w.must(w.checkStock()); w.count(second) != before+1 {
					w.Errorf("one rotten copy has been replaced by %d", w.count(second)-before)
				}
			})
		})
	}
}

func TestAStoreIsNotStockedUntilItHasTheStretchesOfTheIndex(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(3, first)
		w.putLoose()
		w.must(w.stock())
		s, part, _, object := ledgertest.IndexPart()
		p := archive.IndexPart{Stretch: s, Part: part}
		w.must(w.open(first).PutIndexPart(w.Context(), p, object))
		for _, what := range []string{"no copy", "a rotten copy"} {
			if err := w.checkStock(); !errors.Is(err, archive.ErrNotCopied) {
				w.Fatalf("with %s, the check gives %v", what, err)
			}
			w.must(w.stock())
			w.must(w.checkStock())
			_, err := w.open(second).GetIndexPart(w.Context(), p)
			w.must(err)
			w.flipBit(w.objects(second, archive.Index)[0])
		}
	})
}

func TestAStockedStoreGivesTheSnapshotAlone(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(2, first)
		w.putLoose()
		w.fill(second, first)
		w.must(w.stock())
		w.unmount(first)
		w.awaitSnapshot(second, w.snapshot)
	})
}

func TestObjectsThatComeLaterOrHaveRottedDoNotFailTheCheck(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(1, first)
		w.putLoose()
		w.flipBit(w.objects(first, archive.Records)[0])
		w.must(w.stock())
		time.Sleep(time.Hour)
		w.must(w.open(first).PutRecords(w.Context(), archive.Records, [][]byte{[]byte("a later batch")}))
		w.must(w.checkStock())
	})
}

// An empty mount point has no object that the other store lacks.
func TestNoStoreCountsAsStockedFromOneThatIsAway(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(1, first)
		w.putLoose()
		w.unmount(first)
		if w.stock() == nil || w.checkStock() == nil {
			w.Error("the store counts as stocked")
		}
	})
}

func TestWhatIsLeftOfBlocksThatAreWrittenOffIsStocked(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(4, first)
		w.remove(w.objectAt(first, archive.Bodies, 4))
		w.record(func(m *state.Membership) { m.Custody.Lost = run(4, 9) })
		w.fill(second, first)
		w.must(w.stock())
		w.want("evidence", w.gives(second, archive.EvidenceOnly), run(1, 12))
		w.want("entries", w.gives(second, archive.WithBodies), run(1, 3).Union(run(7, 12)))
		w.must(w.checkStock())
		w.flipBit(w.objectAt(second, archive.Evidence, 4))
		if err := w.checkStock(); !errors.Is(err, archive.ErrNotCopied) {
			w.Errorf("with rotten evidence, the check gives %v", err)
		}
	})
}

func TestTheBlocksThatARecoveryHasGivenUpAreStocked(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(2, first)
		kept := w.log.Fork()
		w.grow(1, first)
		w.log = kept
		w.log.Open(w.log.ByRecovery(nil, w.log.Seat(0), w.log.Charter().Acceptors, w.log.Charter().Matches.Of))
		w.must(w.open(first).PutRecovery(w.Context(), markers[first], w.log.Lineage.Recovery(1)))
		if err := w.checkStock(); !errors.Is(err, archive.ErrNotCopied) {
			w.Fatalf("the check gives %v", err)
		}
		w.must(w.stock())
		for _, kind := range segmentKinds {
			w.objectAt(second, kind, 7)
		}
		reader, _ := w.alone(second)
		if eras, err := reader.FindEras(w.Context()); len(eras) != 1 {
			w.Errorf("the store has the eras %v: %v", eras, err)
		}
	})
}
