package consumer

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/client"
)

func TestAVariantChangesOnlyOnceNoOtherInstanceRuns(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		wide, narrow := pharmacy, pharmacy
		wide.Variant, narrow.Variant = "wide", "narrow"
		first, second := w.start(wide), w.start(narrow)
		w.load(10 * time.Second)
		if err := second.stop(); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("beside another variant it ends with %v", err)
		}
		first.fail(true, true)
		w.start(narrow)
		w.load(time.Second)
		w.settled()
	})
}
