package verify

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

func TestAReadingFindsEachDamagedObjectAndAListingEachLostOne(t *testing.T) {
	for _, kind := range segmentKinds {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(w *world) {
				w.grow(5, first)
				w.flipBit(w.objectAt(first, kind, 4))
				w.remove(w.objectAt(first, kind, 10))
				r, err := w.readBack(first)
				w.must(err)
				w.want("missing", r.Missing, run(4, 6).Union(run(10, 12)))
				w.want("sound", r.Sound, r.Missing.Holes(w.all()))

				r, err = w.store(first).List(w.Context(), markers[first], w.all())
				w.must(err)
				w.want("unlisted", r.Missing, run(10, 12))
				w.want("sound by the listing", r.Sound, nil)
			})
		})
	}
}

func TestAPlaceThatLosesItsMarkerDuringAReadingShowsNothing(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(12, first)
		var swap sync.Once
		w.adjust = func(c *Config) {
			proposal := c.Proposal
			c.Proposal = func(h ledger.Height) (*ledger.Proposal, error) {
				swap.Do(func() {
					w.unmount(first)
					w.must(w.open(first).Mark(w.Context(), ledger.Hash{9}))
				})
				return proposal(h)
			}
		}
		if r, err := w.readBack(first); err == nil || len(r.Sound)+len(r.Missing) > 0 {
			w.Errorf("it finds %+v, with %v", r, err)
		}
	})
}

func TestWhatExpiresDuringAReadingOrAListingIsNotMissing(t *testing.T) {
	for name, work := range map[string]func(*Store, context.Context, ledger.Hash, ranges.Range) (Result, error){"read": (*Store).Read, "list": (*Store).List} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.grow(3, first)
				w.remove(w.objectAt(first, archive.Bodies, 1))
				before := w.status(0)
				w.record(func(m *state.Membership) { m.Custody.ExpiredBelow = 4 })
				for stale := range int32(4) { // how many looks at the log come before the expiry
					var looks atomic.Int32
					w.adjust = func(c *Config) {
						status := c.Status
						c.Status = func() *paxos.Status {
							if looks.Add(1) <= 0 {
								return before
							}
							return status()
						}
					}
					store := w.store(first)
					looks.Store(-stale)
					r, err := work(store, w.Context(), markers[first], w.all())
					w.must(err)
					w.want("missing", r.Missing, nil)
				}
			})
		})
	}
}

func TestAStoreOwesOnlyTheEvidenceOfWhatHasWhollyExpired(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(3, first)
		w.record(func(m *state.Membership) { m.Custody.ExpiredBelow = 6 })
		w.remove(w.objectAt(first, archive.Bodies, 1))
		w.flipBit(w.objectAt(first, archive.Bodies, 4))
		r, err := w.readBack(first)
		w.must(err)
		w.want("missing", r.Missing, run(4, 6))
	})
}

// Only the log says what has expired.
func TestANodesOwnSettingsExcuseNoRot(t *testing.T) {
	simulate(t, func(w *world) {
		w.settings = "?expire=1ms&lost=1-9"
		w.grow(3, first)
		w.flipBit(w.objectAt(first, archive.Bodies, 4))
		r, err := w.readBack(first)
		w.must(err)
		w.want("missing", r.Missing, run(4, 6))
	})
}

func TestASegmentThatCannotBeLinkedIsNeitherSoundNorMissingAndHidesNoRot(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(4, first)
		w.headers = run(10, 12)
		w.flipBit(w.objectAt(first, archive.Bodies, 4))
		r, err := w.readBack(first)
		if !errors.Is(err, ErrNotLinked) {
			w.Errorf("it ends with %v", err)
		}
		w.want("sound", r.Sound, run(10, 12))
		w.want("missing", r.Missing, run(4, 6))
	})
}

// ghost makes a branch of three blocks that the log leaves out, and returns the way to store it. The log must be new.
func (w *world) ghost() (put func(store string)) {
	ghost := w.log.Fork()
	for ghost.Head().Height < 3 {
		ghost.Append("left out")
	}
	return func(store string) {
		_, err := w.open(store).Put(w.Context(), markers[store], ghost.Lineage, archive.Spans{*ghost.Span(1, 3)})
		w.must(err)
	}
}

// cutOff writes off blocks 4 to 6, with their headers, so that nothing links the first three.
func (w *world) cutOff(stores ...string) {
	for _, name := range stores {
		w.removeSegment(name, 4)
	}
	w.headers = run(7, 1<<40)
	w.record(func(m *state.Membership) { m.Custody.Lost = run(4, 6) })
}

func TestASegmentOfAnotherBranchIsNoCopy(t *testing.T) {
	simulate(t, func(w *world) {
		putGhost := w.ghost()
		w.grow(2, first)
		w.removeSegment(first, 1)
		putGhost(first)
		r, err := w.readBack(first)
		w.must(err)
		w.want("missing", r.Missing, run(1, 3))
		w.want("missing after a copy from that store", w.fill(second, first).Missing, run(1, 3))
	})
}

func TestAnotherBranchsSegmentHidesNoRotBelowAGap(t *testing.T) {
	for _, kind := range segmentKinds {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(w *world) {
				putGhost := w.ghost()
				w.grow(3, first)
				w.cutOff(first)
				path := w.objectAt(first, kind, 1)
				backup, err := os.ReadFile(path)
				w.must(err)
				w.flipBit(path)
				putGhost(first)
				r, err := w.readBack(first)
				w.must(err)
				w.want("missing", r.Missing, run(1, 3))

				w.must(os.WriteFile(path, backup, 0o600))
				r, err = w.readBack(first)
				w.must(err)
				w.want("sound with the backup put back", r.Sound, run(1, 9))
			})
		})
	}
}

func TestASegmentThatAGapCutsOffDoesNotStandInForOtherBlocksThatTheNodeHolds(t *testing.T) {
	simulate(t, func(w *world) {
		putGhost := w.ghost()
		w.grow(3, first, second)
		w.cutOff(first, second)
		w.outlines = run(1, 2)
		w.removeSegment(first, 1)
		putGhost(first)
		if r, err := w.readBack(first); !errors.Is(err, ErrNotLinked) || r.Sound.Has(1) {
			w.Errorf("of the other branch it finds %+v, with %v", r, err)
		}
		r, err := w.readBack(second)
		w.must(err)
		w.want("sound, where the store agrees with the node", r.Sound, run(1, 9))
	})
}

func TestRequestsShareOnlyADownloadThatIsNewEnoughAndUrgentEnough(t *testing.T) {
	for name, c := range map[string]struct {
		since     ledger.Height
		class     archive.Class
		failure   error
		downloads int64
	}{
		"shared":               {since: 5, downloads: 1},
		"begun too early":      {since: 6, downloads: 2},
		"of less urgent class": {since: 5, class: archive.Check, downloads: 2},
		"failed":               {since: 5, failure: context.Canceled, downloads: 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var q queue
				var downloads atomic.Int64
				var requests sync.WaitGroup
				n, arrived := archive.Name{Range: ranges.Range{Low: 1, High: 3}}, make(chan struct{})
				request := func(ctx context.Context, since ledger.Height, outcome error) {
					requests.Go(func() {
						err := q.do(ctx, n, since, func() ledger.Height { return 5 }, func() error {
							downloads.Add(1)
							<-arrived
							return outcome
						})
						if !errors.Is(err, outcome) {
							t.Errorf("a request ends with %v", err)
						}
					})
					synctest.Wait()
				}
				request(t.Context(), 5, c.failure)
				request(c.class.Apply(t.Context()), c.since, nil)
				close(arrived)
				if requests.Wait(); downloads.Load() != c.downloads {
					t.Errorf("%d downloads, want %d", downloads.Load(), c.downloads)
				}
			})
		})
	}
}
