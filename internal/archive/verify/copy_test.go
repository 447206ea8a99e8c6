package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestANewStoreIsFilledFromTheOtherAndThenStandsAlone(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(20, first)
		if r := w.fill(second, first); !r.Wrote || len(r.Missing) > 0 {
			w.Fatalf("the copy gives %+v", r)
		}
		w.unmount(first)
		w.wantWhole(second)
		if r := w.fill(second, first); r.Wrote || len(w.objects(second, archive.Bodies)) != 20 {
			w.Errorf("a second copy gives %+v, and leaves %d segments", r, len(w.objects(second, archive.Bodies)))
		}
	})
}

func TestTwoStoresThatRotInDifferentPlacesMendEachOther(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(6, first, second)
		for i, kind := range segmentKinds {
			w.flipBit(w.objectAt(first, kind, ledger.Height(1+3*i)))
			w.remove(w.objectAt(second, kind, ledger.Height(10+3*i)))
		}
		w.fill(first, second)
		w.fill(second, first)
		w.wantWhole(first)
		w.wantWhole(second)
	})
}

func TestACopyPassesOverWhatIsNowhereAndTellsOfItsRottenSource(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(5, first)
		w.flipBit(w.objectAt(first, archive.Bodies, 7))
		w.remove(w.objectAt(first, archive.Evidence, 10))
		w.want("missing", w.fill(second, first).Missing, run(7, 9))
		w.want("the new store gives", w.gives(second, archive.WithBodies), run(1, 6).Union(run(10, 15)))
		w.want("found of the source", w.findings(first).Missing, run(7, 12))
	})
}

func TestASourceThatIsAwayIsNoLossAndKeepsNoNodeFromBeingAsked(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(4, first)
		v := w.verifier(0)
		v.Store(first).Look(w.Context(), markers[first])
		w.unmount(first)
		w.entries = run(7, 12)
		r, err := v.Store(second).Copy(w.Context(), markers[second], w.all(), []string{first})
		if err == nil || archive.Unusable(err) {
			w.Errorf("it ends with %v", err)
		}
		w.want("sound", r.Sound, run(7, 12))
		w.want("found of the source", w.findings(first).Missing, nil)
	})
}

func TestANodeStoresWhatItHoldsInTheMiddleOfAGap(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(6)
		w.entries, w.outlines = run(5, 10), run(1, 18)
		w.want("missing", w.fill(first).Missing, run(1, 4).Union(run(11, 18)))
		w.want("the store gives", w.gives(first, archive.WithBodies), run(5, 10))
	})
}

// Block 9 is sound, but no certificate covers it without block 10, whose outline is lost too.
func TestTheCertifiedBlocksBeforeADeclaredLossAreTakenFromPeers(t *testing.T) {
	for lost, missing := range map[ledger.Height]int{9: 0, 10: 1} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			simulate(t, func(w *world) {
				w.grow(5)
				w.record(func(m *state.Membership) { m.Custody.Lost = run(lost, lost) })
				w.entries = run(1, 15).Minus(run(lost, lost))
				if r := w.fill(first); int(r.Missing.Count()) != missing || !r.Sound.Has(8) {
					w.Errorf("the copy gives %+v", r)
				}
				w.want("the store gives", w.gives(first, archive.WithBodies).Common(run(1, 8)), run(1, 8))
			})
		})
	}
}

func TestBlocksWhoseCertificateLiesBeyondADeclaredLossAreStoredAndCopied(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(5)
		w.record(func(m *state.Membership) { m.Custody.Lost = run(12, 12) })
		w.entries, w.outlines = run(1, 15).Minus(run(12, 12)), run(1, 15)
		w.want("missing", w.fill(first).Missing, nil)
		w.want("the store gives", w.gives(first, archive.WithBodies), w.entries)
		w.entries = nil
		w.want("missing from the copy", w.fill(second, first).Missing, nil)
		w.want("the copy gives", w.gives(second, archive.WithBodies), run(1, 15).Minus(run(12, 12)))
	})
}

func TestASegmentIsStoredAgainFromWhatIsLeftOfIt(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"evidence":              func(w *world) { w.removeAll(first, archive.Evidence) },
		"outlines":              func(w *world) { w.removeAll(first, archive.Outlines) },
		"rotten outlines":       func(w *world) { w.flipBit(w.objectAt(first, archive.Outlines, 4)) },
		"evidence and outlines": func(w *world) { w.removeAll(first, archive.Evidence, archive.Outlines) },
		"with false evidence": func(w *world) { // a liar can store true evidence again, and have it name other bodies
			w.removeSegment(first, 4)
			w.put(4, 5, first)
			w.remove(w.objectAt(first, archive.Bodies, 4))
			w.put(4, 6, first)
			w.removeAll(first, archive.Outlines)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.grow(3, first)
				lose(w)
				w.fill(first)
				w.wantWhole(first)
			})
		})
	}
}

// After a restore, no node has the headers of the old blocks.
func TestASegmentThatHasOnlyItsBodiesIsJudgedByTheBlockAbove(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(1, first)
		w.grow(1)
		w.removeAll(first, archive.Evidence, archive.Outlines)
		above := w.log.Block(4).Header
		w.headers = nil
		w.adjust = func(c *Config) {
			c.Ancestor = func(_ context.Context, h ledger.Height) (*ledger.Header, error) {
				if h != above.Height {
					return nil, errMissing
				}
				return &above, nil
			}
		}
		above.Parent[0]++
		w.want("stored of another branch", w.fill(first).Sound, nil)
		above.Parent[0]--
		w.want("stored", w.fill(first).Sound, run(1, 3))
	})
}

func TestBlocksThatAGapCutsOffAreCopiedToo(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(3, first)
		w.cutOff(first)
		w.want("missing", w.fill(second, first).Missing, nil)
		w.want("the new store gives", w.gives(second, archive.WithBodies), run(1, 3).Union(run(7, 9)))
	})
}

func TestEntriesThatMayHaveExpiredAreNotCopiedAndDiscardedOnesAre(t *testing.T) {
	for settings, entriesFrom := range map[string]ledger.Height{"?expire=1m": 7, "": 1} {
		t.Run(fmt.Sprint("from ", entriesFrom), func(t *testing.T) {
			simulate(t, func(w *world) {
				w.settings = settings
				w.grow(3, first)
				time.Sleep(time.Hour)
				w.record(func(m *state.Membership) { m.Custody.ExpiredBelow = 8 })
				w.want("missing", w.fill(second, first).Missing, nil)
				w.want("entries", w.gives(second, archive.WithBodies), run(entriesFrom, 9))
				w.want("evidence", w.gives(second, archive.EvidenceOnly), run(1, 9))
			})
		})
	}
}

func TestTheEvidenceOfExpiredBlocksIsTakenFromTheNode(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(2)
		w.grow(1, first)
		w.record(func(m *state.Membership) { m.Custody.ExpiredBelow = 7 })
		w.want("missing", w.fill(first).Missing, nil)
		w.want("evidence", w.gives(first, archive.EvidenceOnly), run(1, 9))
	})
}

func TestAStoreThatTakesNoUploadIsNotTakenForALoss(t *testing.T) {
	for name, sources := range map[string][]string{"from nodes": nil, "from a store": {first}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.grow(3, first)
				if sources == nil {
					w.entries = run(1, 9)
				}
				obstacle := filepath.Join(w.dir, second, fmt.Sprintf("%x", w.log.ID[:]), string(archive.Bodies), "000000")
				w.must(errors.Join(os.MkdirAll(filepath.Dir(obstacle), 0o700), os.WriteFile(obstacle, nil, 0o600)))
				if r, err := w.store(second).Copy(w.Context(), markers[second], w.all(), sources); !errors.Is(err, ErrNotTaken) || len(r.Sound) > 0 {
					w.Errorf("the copy gives %+v, with %v", r, err)
				}
				w.remove(obstacle)
				w.fill(second, sources...)
				w.wantWhole(second)
			})
		})
	}
}

func TestNothingIsCopiedToAnotherPlace(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(2, first)
		if _, err := w.store(second).Copy(w.Context(), ledger.Hash{9}, w.all(), []string{first}); err == nil || len(w.objects(second, archive.Bodies)) > 0 {
			w.Errorf("it ends with %v", err)
		}
	})
}
