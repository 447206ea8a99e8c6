package scope

import (
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

func (n *node) lastDays(w Window) (map[string]uint64, error) {
	days := map[string]uint64{}
	return days, n.patients.Load().LastDays(n.t.Context(), w, func(hospital string, key pack.KeyHash, day uint64) error {
		days[fmt.Sprint(hospital, key)] = day
		return nil
	})
}

func TestANewNodeHasTodaysVisitsBeforeItHasCopiedAnOldLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.discards = true
		old := w.commit(0, w.listing("north", "ann"))
		old.Count += maxReadEntries // the hole is too large to read
		sources := []*node{w.add("a", "east", false), w.add("b", "west", false)}
		var slow atomic.Bool
		slow.Store(true)
		for _, source := range sources {
			source.bendPage = func(page *copyPage) {
				for page.covered.From == 0 && slow.Load() {
					time.Sleep(time.Second)
				}
			}
			source.start()
		}
		time.Sleep(time.Minute)
		w.grow(30)
		w.commit(0, w.listing("south", "bob"))
		w.commit(6*time.Hour, w.listing("south", "bob", "cy"))
		last := &w.commit(0, w.listing("north", "bob")).Header
		time.Sleep(time.Minute)

		newcomer := w.add("c", "north", false).start()
		agree := func(window Window) {
			t.Helper()
			want, err := sources[0].lastDays(window)
			w.must(err)
			got, err := newcomer.lastDays(window)
			for began := time.Now(); errors.Is(err, ErrIncomplete) && time.Since(began) < time.Minute; {
				got, err = newcomer.lastDays(window)
			}
			if err != nil || len(want) < 3 || !maps.Equal(got, want) {
				slow.Store(false)
				t.Fatalf("from day %d it has %d patients (%v), and its source %d", window.FromDay, len(got), err, len(want))
			}
		}
		agree(Window{(last.Time - recentMillis) / dayMillis, last.Time, last})
		if _, err := newcomer.lastDays(Window{0, last.Time, last}); !errors.Is(err, ErrIncomplete) {
			t.Errorf("it answers for days that it has yet to copy (%v)", err)
		}
		slow.Store(false)
		agree(Window{0, last.Time, last})
		var sums [2]ledger.Hash
		for i, n := range []*node{sources[0], newcomer} {
			p := n.patients.Load()
			var err error
			sums[i], err = p.sum(t.Context(), p.view.Load().signed, last)
			w.must(err)
		}
		if sums[0] != sums[1] {
			t.Error("a copy in two parts has another sum than its source's sets")
		}
	})
}
