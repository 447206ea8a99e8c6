package verify

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// readAmongFalseObjects tries three times to read back blocks behind false segments that take ten seconds each to read.
// A liar stores seven of them before the first try, and more before each of the others.
func (w *world) readAmongFalseObjects(more int) error {
	w.grow(1, first)
	sound := w.objects(first, archive.Bodies)[0]
	lie := func(times int) {
		for range times {
			w.put(1, w.top()-1, first) // these are listed first
		}
		for _, path := range w.objects(first, archive.Bodies) {
			if path != sound {
				w.remove(path)
			}
		}
	}
	lie(7)
	w.adjust = func(c *Config) {
		proposal := c.Proposal
		c.Proposal = func(h ledger.Height) (*ledger.Proposal, error) {
			time.Sleep(10 * time.Second)
			return proposal(h)
		}
	}
	store := w.store(first)
	var err error
	for range 3 {
		var r Result
		if r, err = store.Read(w.Context(), markers[first], w.all()); len(r.Sound.Holes(w.all())) == 0 {
			return nil
		}
		time.Sleep(time.Second)
		lie(more)
	}
	return fmt.Errorf("the store is whole, and no reading ends: %w", err)
}

func TestFalseObjectsThatOutlastOneReadingDoNotHoldUpTheNext(t *testing.T) {
	simulate(t, func(w *world) { w.must(w.readAmongFalseObjects(0)) })
}

// A name does not say who wrote its object, so a reader tries each in turn.
func TestKnownBugASteadyFlowOfFalseObjectsHoldsUpReadings(t *testing.T) {
	simulate(t, func(w *world) { knownbug.Expect(w.T, w.readAmongFalseObjects(7), "no reading ends") })
}
