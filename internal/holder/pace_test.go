package holder

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestAGapIsAskedOnlyOfVeryManyBusyOrigins(t *testing.T) {
	var pace packPace
	var now uint64
	for _, c := range []struct {
		origins, packs, entries int // packs of each origin in a second, and entries in each pack
		want                    time.Duration
	}{
		{60, 200, 10, 0},
		{1000, 30, 4, 250 * time.Millisecond},
		{1000, 4, 30, 250 * time.Millisecond}, // as it is once they heed that
		{500, 30, 4, 125 * time.Millisecond},
		{500, 2, 100, 0},
		{4000, 4, 10, 250 * time.Millisecond},
		{1000, 4, 1, 0},
		{1, 30_000, 1, 0},
	} {
		for range 3 {
			b := &state.Block{Block: new(ledger.Block)}
			now += paceMillis
			b.Time = now
			for i := range c.origins * c.packs * paceMillis / 1000 {
				var l ledger.Listing
				l.Signer.Hospital, l.Count = fmt.Sprint(i%c.origins), uint64(c.entries)
				b.Packs = append(b.Packs, l)
			}
			pace.note(b)
		}
		if pace.gap != c.want {
			t.Errorf("%+v gives %v", c, pace.gap)
		}
	}
}
