package client

import (
	"testing"
	"time"

	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
)

// A new feed begins at the last entry, and so brings again every empty block since. A liar must not be able to live on those.
func TestEmptyBlocksThatComeAgainAreProgressOnce(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	first := l.Append("a").Height
	l.Add(state.Controls{})
	last := l.Add(state.Controls{}).Height
	l.Append("b")
	v := newVerifier(l.Genesis)
	v.lineage, v.head = l.Lineage, l.Head().Header
	dog := &watchdog{timer: idleLimit(t), limit: time.Hour}
	r := &reader{client: &reading{core: &core{tempo: newTempo(0), verifier: v, credentials: new(enrol.Credentials)}}, dog: dog, stop: noStop, sources: newSources(), passed: func(Landmark) {}}

	for turn, want := range []int{3, 2, 0} {
		f, got := &feed{stop: noStop}, 0
		for height := first; height <= last; height++ {
			r.quiet = 1
			dog.rest()
			if err := r.take(t.Context(), f, &page{commit: *l.Commit(height, height)}); err != nil {
				t.Fatal(err)
			}
			if fed := dog.timer.Stop(); fed && r.quiet == 0 {
				got++
			}
		}
		if got != want {
			t.Errorf("of feed %d, %d pages count as progress, want %d", turn+1, got, want)
		}
	}
}

func idleLimit(t *testing.T) *ask.Limit {
	_, limit := ask.NewLimit(t.Context(), func() {})
	return limit
}
