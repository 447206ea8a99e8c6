package recovery

import (
	"context"
	"sort"
	"time"

	"example.com/kestrel/ledger"
)

// A leader's fast clock dates a block too late. The log's time never goes back, so it then stands still until the
// true time has caught up, and the blocks' times hide how long the log ran meanwhile.

// EarliestBaseTime returns the earliest that the base can have been proposed. That is its own time, unless it is
// dated in the future, or the log's time stood still before it, or from it to a later block.
func (s *Survivors) EarliestBaseTime(ctx context.Context, d *Draft, now time.Time) time.Time {
	base := d.Base()
	ancestor := func(h ledger.Height) *ledger.Header {
		way, err := s.linker.Descend(ctx, base, max(h, 1))
		if err != nil {
			return nil
		}
		return way[len(way)-1]
	}
	still := func(other *ledger.Header) bool {
		return other != nil && other.Height != base.Height && other.Time == base.Time
	}
	if !TimeOf(base).After(now) && !still(&s.Top) && !still(&d.Proved) && !still(ancestor(base.Height-1)) {
		return TimeOf(base)
	}
	sound := ledger.Height(sort.Search(int(base.Height), func(i int) bool { //nolint:gosec // a height
		block := ancestor(ledger.Height(i + 1)) //nolint:gosec // not negative
		return block != nil && (block.Time == base.Time || TimeOf(block).After(now))
	}))
	if block := ancestor(sound); block != nil {
		return TimeOf(block)
	}
	return time.UnixMilli(0) // nothing that survives dates it
}

// TimeOf returns the time that a block's leader gave it.
func TimeOf(block *ledger.Header) time.Time { return time.UnixMilli(int64(block.Time)).UTC() } //nolint:gosec // a time
