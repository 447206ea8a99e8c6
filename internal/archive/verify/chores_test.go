package verify

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

var both = []string{first, second}

// checkpoint adds one to the log and to both stores, with a segment after it.
func (w *world) checkpoint() (snapshot *state.Snapshot) {
	w.locked(func() { snapshot = w.log.Checkpoint() })
	w.put(w.top(), w.top(), both...)
	w.locked(func() { w.snapshot = snapshot })
	w.grow(1, both...)
	return snapshot
}

func (w *world) awaitSnapshot(store string, want *state.Snapshot) {
	w.Helper()
	w.await("store "+store+" alone gives the snapshot", func() bool {
		reader, _ := w.alone(store)
		names, err := reader.Snapshots(w.Context())
		w.must(err)
		return slices.ContainsFunc(names, func(n archive.Name) bool {
			_, err := reader.Snapshot(w.Context(), n)
			return n.High == want.Height && err == nil
		})
	})
}

func TestLostChartersAndLaterAnchorsAreStoredInEachStore(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(3, both...)
		w.start(0, 1)
		time.Sleep(2 * snapshotEvery)
		for _, store := range both {
			w.removeSegment(store, 1)
			w.removeAll(store, "charters")
			w.await("the last block can be read from genesis alone", func() bool { return w.gives(store, archive.WithBodies).Has(w.top()) })
		}
		var anchor ledger.Link
		w.locked(func() { anchor = w.log.Anchor().Link() })
		for _, store := range both {
			w.await("a reader finds the anchor", func() bool {
				reader, lineage := w.alone(store)
				_, err := reader.Read(w.Context(), w.top(), 1)
				return err == nil && lineage.Has(anchor)
			})
		}
	})
}

func TestEachStoreIsGivenTheRecoveries(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(1, both...)
		w.log.Open(w.log.ByRecovery(nil, w.log.Seat(0), w.log.Charter().Acceptors, w.log.Charter().Matches.Of))
		w.start(0)
		w.await("both have it", func() bool { return len(w.objects(first, "eras")) == 1 && len(w.objects(second, "eras")) == 1 })
	})
}

// A restore replays every block from its snapshot on.
func TestEachStoreKeepsASnapshotThatARestoreCanGoOnFrom(t *testing.T) {
	for name, story := range map[string]struct {
		settings string
		spoil    func(w *world)
	}{
		"above a gap": {"", func(w *world) {
			w.record(func(m *state.Membership) { m.Store(second).Has = m.Store(second).Has.Minus(run(3, 4)) })
		}},
		"before the old one's blocks expire":           {"?expire=2m", func(*world) { time.Sleep(time.Minute + time.Second) }},
		"in place of a lost one":                       {"", func(w *world) { w.removeAll(second, "snapshots") }},
		"above what a log that discards never gave it": {"", func(w *world) { w.grow(1, both...); w.removeSegment(second, w.top()-2) }},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.settings = story.settings
				w.adjust = func(c *Config) { c.Discard = name == "above what a log that discards never gave it" }
				w.start(0, 1)
				old := w.checkpoint()
				w.awaitSnapshot(first, old)
				w.awaitSnapshot(second, old)
				story.spoil(w)
				w.awaitSnapshot(second, w.checkpoint())
			})
		})
	}
}

// A quiet log may make no checkpoint for longer than its outlines last. The second store is filled only when they have expired.
func TestTheOutlinesSinceTheLastCheckpointOutliveTheirExpiry(t *testing.T) {
	for name, checkpoints := range map[string]bool{"after a checkpoint": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.settings = "?expire=2m"
				w.grow(2, both...)
				from := ledger.Height(1)
				if checkpoints {
					from = w.checkpoint().Height
				}
				w.removeAll(second, segmentKinds...)
				_, stop := w.start(0)
				time.Sleep(2*time.Minute + 4*snapshotEvery)
				w.record(func(m *state.Membership) { m.Custody.ExpiredBelow = m.KeepFrom })
				w.removeAll(first, archive.Outlines, archive.Bodies)
				w.removeAll(second, archive.Evidence, "replay")
				w.fill(second, first)
				time.Sleep(leastLasting + 4*snapshotEvery)
				objects := w.count(first) + w.count(second)
				if time.Sleep(leastLasting + 4*snapshotEvery); w.count(first)+w.count(second) > objects {
					w.Error("a second look has stored more copies")
				}
				stop()
				for _, store := range both {
					w.want("the outlines in store "+store, w.gives(store, archive.WithOutlines), run(from, w.top()))
				}
			})
		})
	}
}

func TestOutlinesThatAreLostBeforeTheyExpireAreMissingThoughACopyIsKept(t *testing.T) {
	simulate(t, func(w *world) {
		w.settings = "?expire=20m"
		w.grow(2, first)
		w.start(0)
		w.await("a copy is kept", func() bool { return len(w.objects(first, "replay")) == 2 })
		w.removeAll(first, archive.Outlines)
		r, err := w.readBack(first)
		w.must(err)
		w.want("missing", r.Missing, run(1, 6))
	})
}

// The nodes have the gap's headers, and no longer its bodies. A restore would need those headers to link the blocks before the gap.
func TestTheEvidenceOfBlocksThatNoStoreOwesIsKeptInEachStore(t *testing.T) {
	for name, declare := range map[string]func(*state.Membership){
		"written off":        func(m *state.Membership) { m.Custody.Lost = run(1, 6) },
		"before the archive": func(m *state.Membership) { m.ArchivedFrom = 7 },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.grow(2)
				w.grow(1, both...)
				w.record(declare)
				v, _ := w.start(0)
				for _, store := range both {
					w.await("the evidence is read back", func() bool { return slices.Equal(v[0].Store(store).Evidenced(), run(1, 6)) })
					w.want("evidence", w.gives(store, archive.EvidenceOnly), run(1, 9))
					w.want("entries", w.gives(store, archive.WithBodies), run(7, 9))
				}
				objects := w.objects(second, archive.Evidence)
				if time.Sleep(timeout); !slices.Equal(objects, w.objects(second, archive.Evidence)) {
					w.Error("the node goes on storing it")
				}

				w.locked(func() { w.headers = run(6, 9) })
				w.flipBit(w.objectAt(second, archive.Evidence, 1))
				w.await("it is copied from the other store", func() bool { return w.gives(second, archive.EvidenceOnly).Has(1) })
			})
		})
	}
}

// The gap is longer than a segment, and no node has kept a certificate for its last block or any later one.
func TestAsMuchOfALongGapsEvidenceAsTheNodeHasIsPutBack(t *testing.T) {
	simulate(t, func(w *world) {
		const last = segmentBlocks + 20
		for w.top() < last+3 {
			w.log.Append()
		}
		w.put(1, 3, first)
		w.put(last+1, w.top(), first)
		w.headers = run(10, w.top())
		w.record(func(m *state.Membership) { m.Custody.Lost = run(4, last) })
		s := w.store(first)
		for step, steps := newEvidence(s), 0; steps < 10; steps++ {
			step(w.Context(), s.watch())
		}
		w.want("evidence", w.gives(first, archive.EvidenceOnly), run(1, 3).Union(run(10, w.top())))
		if n := len(w.objects(first, archive.Evidence)); n != 4 {
			w.Errorf("there are %d objects of evidence, want two more than at first", n)
		}
	})
}

func TestSealedHeadersAreMendedFromTheOtherStore(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(2, both...)
		_, err := w.open(first).PutSealed(w.Context(), markers[first], w.sealed())
		w.must(err)
		w.record(func(m *state.Membership) { m.Custody.EvidenceFrom = 4 })
		w.start(0)
		w.await("the second store has them", func() bool { return len(w.objects(second, archive.Headers)) == 1 })
		w.flipBit(w.objects(first, archive.Headers)[0])
		w.await("the first has them again", func() bool { return len(w.objects(first, archive.Headers)) == 2 })
	})
}

// The test's clock cannot go back, so a short expiry stands in for a fast clock.
func TestAnExpiryIsNotDeclaredOnceTheClockIsSetRight(t *testing.T) {
	for _, looksAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("looks again ", looksAgain), func(t *testing.T) {
			simulate(t, func(w *world) {
				w.settings = "?expire=1s&lost=2-3"
				w.grow(3, both...)
				w.headers = nil // the stores date the blocks
				time.Sleep(time.Minute)
				v := w.verifier(0)
				v.findExpired(w.Context())
				if lost, below := v.Declared(); below != 10 || !slices.Equal(lost, ranges.Ranges{{Low: 2, High: 3}}) {
					w.Fatalf("with the fast clock it declares %v, and those below %d", lost, below)
				}
				v.config.Stores.Store(first).Expire = 720 * time.Hour
				if looksAgain {
					v.findExpired(w.Context())
				}
				if _, below := v.Declared(); below > 1 {
					w.Errorf("it still declares those below %d", below)
				}
			})
		})
	}
}

func TestOneSoundSnapshotIsStoredWhateverALiarPuts(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(1, both...)
		snapshot := w.checkpoint()
		w.snapshot = nil
		w.start(0, 1, 2)
		time.Sleep(2 * snapshotEvery)
		lie := &state.Snapshot{Height: snapshot.Height, Chunks: []state.Chunk{state.NewChunk([]byte("false"))}}
		w.must(w.open(first).PutSnapshot(w.Context(), markers[first], 0, lie))
		w.locked(func() { w.snapshot = snapshot })
		time.Sleep(time.Minute)
		reader, _ := w.alone(first)
		names, err := reader.Snapshots(w.Context())
		w.must(err)
		sound := slices.DeleteFunc(names, func(n archive.Name) bool { _, err := reader.Snapshot(w.Context(), n); return err != nil })
		if len(sound) != 1 {
			w.Errorf("the store has %d sound snapshots", len(sound))
		}
	})
}

// A node finds what may have expired by bisection. A header that it cannot read must not send that too high.
func TestABlockThatANodeCannotDateDoesNotPassForExpired(t *testing.T) {
	for _, stores := range [][]string{both, nil} {
		t.Run(fmt.Sprint("in the stores ", stores), func(t *testing.T) {
			simulate(t, func(w *world) {
				w.settings = "?expire=720h"
				w.grow(6, stores...)
				for _, lacked := range []ranges.Ranges{run(w.top()/2+1, w.top()/2+1), run(3, w.top()/2+1), run(1, w.top())} {
					w.headers = run(1, w.top()).Minus(lacked)
					v := w.verifier(0)
					v.findExpired(w.Context())
					if _, below := v.Declared(); below > 1 {
						w.Errorf("without the headers of %v, it declares the blocks below %d expired", lacked, below)
					}
				}
			})
		})
	}
}
