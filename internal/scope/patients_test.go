package scope

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

const day = 24 * time.Hour

func inWorld(t *testing.T, story func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) { story(t, newWorld(t, 1)) })
}

func TestTheSetsGiveTheRuleThroughPowerLossesAndChangesOfPeriod(t *testing.T) {
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed)
			n := w.add("north", "north", true).start()
			for _, days := range []uint64{1, 30, 2, 5} {
				w.setDays(days)
				w.grow(30)
				left := n.files.Crash(func() bool { return w.rng.IntN(2) == 0 })
				n.stop()
				w.grow(5)
				n.files = left
				n.start().wantRule()
			}
			time.Sleep(time.Minute)
			if files, _ := n.files.List("/scope/" + runsDir); len(files) > 16 {
				t.Errorf("the sets take %d files, so they are not merged", len(files))
			}
			w.add("late", "south", false).start().wantRule()
		})
	}
}

func TestAScopeBeginsAtItsEntryAndEndsAfterThePeriod(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		p := w.add("a", "east", false).start().patients.Load()
		w.setDays(10)
		wantOwed := func(want bool, after time.Duration) {
			t.Helper()
			b := w.commit(after, w.listing("south", "ann"))
			if owed, err := p.Owed(t.Context(), "north", b, positionsOf(b)); err != nil || (len(owed) == 1) != want {
				t.Fatalf("north is owed %v (%v) of block %d", owed, err, b.Height)
			}
			if treats, err := p.Treats(t.Context(), "north", pack.HashKey("ann")); err != nil || treats != want {
				t.Fatalf("at block %d, that north treats ann is %v (%v)", b.Height, treats, err)
			}
		}
		wantOwed(false, 0)
		skipped := w.listing("north", "ann")
		skipped.Skips = ledger.Skips{{Count: 1, Reason: ledger.Conflict}}
		w.commit(0, skipped)
		wantOwed(false, 0)
		first := w.commit(0, w.listing("north", "ann"))
		wantOwed(true, 10*day)
		wantOwed(false, time.Millisecond)
		again := w.commit(day, w.listing("north", "ann"))
		wantOwed(true, 0)

		scopes, err := p.Scopes(t.Context(), pack.HashKey("ann"))
		scopes = slices.DeleteFunc(scopes, func(s Scope) bool { return s.Hospital != "north" })
		if want := []Scope{{"north", first.First, first.Time, first.Time}, {"north", again.First, again.Time, again.Time}}; !slices.Equal(scopes, want) {
			t.Errorf("the scopes are %v (%v), want %v", scopes, err, want)
		}
	})
}

func TestALogWithNoScopedMemberKeepsNoSets(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		n := w.add("a", "east", false).start()
		w.grow(5)
		time.Sleep(time.Minute)
		if files, _ := n.files.List("/scope"); len(files) > 0 || n.patients.Load().view.Load().high > 0 {
			t.Fatalf("it has begun the sets, and has the files %v", files)
		}
		w.add("north", "north", true)
		time.Sleep(time.Minute)
		if n.patients.Load().view.Load().high != 5 {
			t.Fatal("it has not begun the sets for a scoped member")
		}
	})
}

func TestDamagedFilesAreMadeAgain(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		n := w.add("north", "north", true).start()
		w.grow(25)
		for _, place := range []func(size int64) int64{
			func(int64) int64 { return 0 },
			func(int64) int64 { return int64(pagesOffset) + 20 },
			func(size int64) int64 { return size - 20 },
			func(size int64) int64 { return size - 2 },
		} {
			n.stop()
			files, _ := n.files.List("/scope/" + runsDir)
			for name, size := range files {
				file, err := n.files.Open("/scope/"+runsDir+"/"+name, vfs.Write)
				w.must(err)
				_, err = file.WriteAt([]byte("xx"), place(size))
				w.must(err)
			}
			n.start().wantRule()
		}
	})
}

func TestARecoveryTakesBackThePatientsThatItsLostBlocksGave(t *testing.T) {
	for _, lost := range []int{1, 12} {
		for _, added := range []int{1, 20} {
			inWorld(t, func(_ *testing.T, w *world) {
				n := w.add("north", "north", true).start()
				w.grow(20)
				w.commit(0, w.listing("north", "lost"))
				n.wantRule()
				n.stop()
				w.blocks = slices.Clip(w.blocks[:len(w.blocks)-lost])
				w.changeMembership(func(m *state.Membership) { m.Generation = m.Generation.NextEra() })
				w.grow(added)
				w.commit(0, w.listing("south", "other", "lost"))
				n.start().wantRule()
			})
		}
	}
}

// keepers starts two acceptors, and discards a log that they have followed.
func (w *world) keepers() (east, west *node) {
	w.add("north", "north", true)
	east, west = w.add("a", "east", false).start(), w.add("b", "west", false).start()
	w.setDays(20)
	w.grow(40)
	time.Sleep(time.Minute)
	w.discard()
	return east, west
}

func TestTheSetsOutlastTheOutlinesAndEveryNodeThatReadThem(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		older, newer := w.keepers()
		for i := range 3 {
			next := w.add(fmt.Sprint("spare", i), fmt.Sprint("host", i), false).start()
			next.wantRule()
			older.stop()
			w.grow(5)
			time.Sleep(time.Second)
			w.discard()
			older, newer = newer, next
		}
	})
}

func TestALargeSetIsCopiedInPages(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.add("north", "north", true).start()
		var keys []string
		for i := range copyPageRows + 500 {
			keys = append(keys, fmt.Sprint(i))
		}
		for some := range slices.Chunk(keys, 1000) {
			w.commit(0, w.listing("north", some...))
		}
		w.commit(0)
		time.Sleep(time.Minute)
		w.discard()
		p := w.add("second", "north", true).start().patients.Load()
		time.Sleep(time.Minute)
		if copied, ok := p.view.Load().runs[0].(*fileRun); p.Whole() != nil || !ok || copied.size() != uint64(len(keys)) {
			t.Fatalf("it has not copied every patient: %v", p.Whole())
		}
	})
}

func TestOneHospitalCannotHideAPatientFromACopy(t *testing.T) {
	for name, lie := range map[string]func(*copyPage){
		"leaves one out": func(p *copyPage) { p.rows = p.rows[1:] },
		"ends one early": func(p *copyPage) { p.rows[0].last -= visitGapMillis + 1 },
		"begins it late": func(p *copyPage) { p.rows[0].first++ },
		"has no more":    func(p *copyPage) { p.hospital, p.rows = "", nil },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(_ *testing.T, w *world) {
				third := w.add("c", "south", false).start()
				liar, _ := w.keepers()
				liar.bendPage = func(p *copyPage) {
					if p.hospital == "north" {
						lie(p)
					}
				}
				third.stop()
				n := w.add("second", "north", true).start()
				n.wantIncomplete("north")
				third.start()
				n.wantRule()
			})
		})
	}
}

func TestAHospitalThatHasNeverWrittenNeedsNoOldOutlines(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow(10)
		w.discard()
		n := w.add("clinic", "clinic", true).start()
		n.wantIncomplete("north")
		w.commit(0, w.listing("clinic", "ann"))
		b := w.commit(0, w.listing("north", "bea", "ann"), w.listing("clinic", "bea"))
		n.stop()
		p := n.start().patients.Load()
		if owed, err := p.Owed(t.Context(), "clinic", b, positionsOf(b)); !slices.Equal(owed, positionsOf(b)[1:]) || p.Whole() != nil {
			t.Errorf("the new hospital is owed %v (%v, %v)", owed, err, p.Whole())
		}
		if owed, err := p.Owed(t.Context(), "north", b, positionsOf(b)[2:]); len(owed) != 1 {
			t.Errorf("a set that is not whole does not show that an entry is owed: %v", err)
		}
		b = w.commit(366*day, w.listing("clinic", "cy"))
		if _, err := p.Owed(t.Context(), "north", b, positionsOf(b)); err != nil {
			t.Errorf("a hole still counts after the period: %v", err)
		}
	})
}

func TestGainingPatientsIsDelayedAndNeverRefused(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		n := w.add("a", "east", false)
		n.perHour = 10
		var keys []string
		for i := range 25 {
			keys = append(keys, fmt.Sprint(i))
		}
		w.commit(0, w.listing("north", keys...), w.listing("west", keys[20:]...))
		b := w.commit(0, w.listing("south", keys...))
		wantAdmitted := func(hospital string, positions []ledger.Position, want int) {
			t.Helper()
			got, err := n.patients.Load().Admit(t.Context(), hospital, b, positions)
			if got != want || errors.Is(err, ErrTooFast) != (want < len(positions)) {
				t.Fatalf("%s is given %d entries (%v), want %d", hospital, got, err, want)
			}
		}
		n.start().wantRule()
		wantAdmitted("north", positionsOf(b), 10)
		wantAdmitted("north", positionsOf(b), 10)
		wantAdmitted("south", positionsOf(b), 25)
		wantAdmitted("west", positionsOf(b)[20:], 5)
		if gains, want := n.patients.Load().Gains(), []Gain{{"north", 10, 2}, {"west", 5, 0}}; !slices.Equal(gains, want) {
			t.Errorf("the gains are %v, want %v", gains, want)
		}
		n.stop()
		time.Sleep(time.Hour)
		n.start()
		wantAdmitted("north", positionsOf(b), 20)
		time.Sleep(time.Hour / 2)
		wantAdmitted("north", positionsOf(b), 25)
	})
}

// BenchmarkABlockOfThePeak times what a scoped node with one reader does for each entry of the log.
func BenchmarkABlockOfThePeak(b *testing.B) {
	const blocks, packs, entries = 300, 27, 45
	w := newWorld(b, 1)
	for range blocks {
		var listings []ledger.Listing
		for range packs {
			hospital, keys := w.rng.IntN(60), make([]string, entries)
			for i := range keys {
				keys[i] = fmt.Sprint(hospital/(1+w.rng.IntN(8)/7*3), "-", w.rng.IntN(1+w.rng.IntN(20_000)))
			}
			listings = append(listings, w.listing(fmt.Sprint("h", hospital), keys...))
		}
		w.commit(10*time.Minute, listings...)
	}
	all := w.blocks
	for b.Loop() {
		w.blocks = all[:2]
		n := w.add("h10", "h10", true).start()
		for height := 2; height < len(all); height++ {
			block := w.commit(10*time.Minute, all[height].Packs...)
			for range 2 {
				_, err := n.patients.Load().Owed(b.Context(), "h10", block, positionsOf(block))
				w.must(err)
			}
		}
		n.stop()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*blocks*packs*entries), "ns/entry")
}
