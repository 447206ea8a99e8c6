package archiver

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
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

// A restore from the archive alone would otherwise undo a revocation, however long ago it was made.
func TestAnIdleLogArchivesARevocationAndNoTrim(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("order")
	outline := func(h ledger.Height) (*ledger.Block, error) { return l.Block(h).Outline(), nil } //nolint:unparam // as the cutter takes it
	flushes := func() bool {
		var c cutter
		now, top := time.Now(), l.Head().Height
		c.advance(top, top, outline, now)
		c.advance(top, top, outline, now.Add(2*flushAfter))
		return c.waiting() && c.at(top).closed
	}
	l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 2, Archive: ledger.Hash{1}}))
	if flushes() {
		t.Error("a trim is archived, which makes another")
	}
	l.Revoke(l.Enrol(ledger.RoleOperator, "leaver").Enrolment.Key)
	if !flushes() {
		t.Error("the revocation is not archived")
	}
}
