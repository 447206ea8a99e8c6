package archiver

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// A busy node may see the log stand still where another does not. Each must still know whose turn every block is.
func TestAFlushChangesNoBlocksPlaceInTheRota(t *testing.T) {
	const top = 40
	outline := func(h ledger.Height) (*ledger.Block, error) {
		b := new(ledger.Block)
		b.Header = ledger.Header{Round: ledger.Round{Number: 1}, Height: h, Time: uint64(h) * segmentMillis / 10}
		if h%4 == 1 {
			b.Packs = []ledger.Listing{{}}
		}
		return b, nil
	}
	now := time.Now()
	var steady cutter
	steady.advance(1, top, outline, now)
	for stopAt := ledger.Height(1); stopAt < top; stopAt++ {
		var flushing cutter
		flushing.advance(1, stopAt, outline, now)
		flushing.advance(1, stopAt, outline, now.Add(2*flushAfter))
		flushing.advance(1, top, outline, now.Add(2*flushAfter))
		for h := ledger.Height(1); h <= top; h++ {
			if got, want := flushing.at(h).number, steady.at(h).number; got != want {
				t.Fatalf("after a flush at %d, block %d has the number %d, and not %d", stopAt, h, got, want)
			}
		}
	}
}
