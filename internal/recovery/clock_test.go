package recovery

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

func TestAFastClockDoesNotHideHowOldTheBaseIs(t *testing.T) {
	at := func(hour int) time.Time { return time.UnixMilli(0).Add(time.Duration(hour) * time.Hour) }
	for name, c := range map[string]struct {
		hours         []int // of the blocks, of which the last but one is the base
		now, earliest int
	}{
		"sound clocks":              {[]int{1, 2, 6, 7}, 8, 6},
		"a base in the future":      {[]int{1, 2, 10, 11}, 8, 2},
		"a standstill after it":     {[]int{1, 2, 10, 10}, 12, 2},
		"a standstill that is over": {[]int{1, 2, 10, 10, 11}, 12, 2},
	} {
		blocks := []*ledger.Header{{}}
		for _, hour := range c.hours {
			height := ledger.Height(len(blocks))
			blocks = append(blocks, &ledger.Header{
				Height: height, Parent: blocks[height-1].Hash(), Skip: blocks[ledger.Jump(height)].Hash(), Time: uint64(at(hour).UnixMilli()),
			})
		}
		s := &Survivors{Top: *blocks[len(blocks)-1]}
		s.linker.Local = append(s.linker.Local, func(h ledger.Height) (*ledger.Header, error) { return blocks[h], nil })
		base := &ledger.Block{Proposal: ledger.Proposal{Header: *blocks[len(blocks)-2]}}
		d := &Draft{Plan: Plan{Spans: []ledger.Span{{Blocks: []*ledger.Block{base}}}}}
		if got := s.EarliestBaseTime(t.Context(), d, at(c.now)); !got.Equal(at(c.earliest)) {
			t.Errorf("with %s, the base is no older than %v", name, got)
		}
	}
}
