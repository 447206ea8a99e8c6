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

func TestACrowdIsGivenAGapBeforeAnyBlockAndKeepsItThroughAStall(t *testing.T) {
	var asked askedGap
	now, urgent := time.Now(), 0
	for i := range 10_000 { // a thousand origins, for half a second
		var p ledger.Pack
		p.Signer.Hospital, p.Count = fmt.Sprint(i%1000), 4
		if now = now.Add(50 * time.Microsecond); asked.noteArrival(now, &p) {
			urgent++
		}
	}
	if asked.gap != 250*time.Millisecond || urgent != 1 {
		t.Fatalf("arrivals give %v, of which packers were told %d times", asked.gap, urgent)
	}
	b := &state.Block{Block: new(ledger.Block)}
	emptyBlocks := func(count int, millisApart uint64) {
		for range count {
			b.Time += millisApart
			asked.noteBlock(b)
		}
	}
	asked.noteArrival(now.Add(time.Minute), new(ledger.Pack))
	if emptyBlocks(3, 5000); asked.gap < 150*time.Millisecond {
		t.Errorf("a stall leaves %v", asked.gap)
	}
	if emptyBlocks(20, paceMillis); asked.gap != 0 {
		t.Errorf("ten seconds after the crowd has gone, it is %v", asked.gap)
	}
}
