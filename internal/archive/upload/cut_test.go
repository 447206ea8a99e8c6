package upload

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

func TestNodesThatBeginApartCutAlikeFromTheNextSeam(t *testing.T) {
	const blockMillis, blockBytes = 10, 1 << 20
	outline := func(h ledger.Height) (*ledger.Block, error) {
		b := &ledger.Block{Packs: []ledger.Listing{{Pack: ledger.Pack{PackHeader: ledger.PackHeader{Bytes: blockBytes + uint64(h%7)<<16}}}}}
		b.Height, b.Time = h, uint64(h)*blockMillis
		return b, nil
	}
	type cut struct {
		ranges.Range
		turn    uint64
		earlier int
	}
	const seam = segmentMillis / blockMillis
	cutsAfterSeam := func(from ledger.Height) (cuts []cut) {
		var c cutter
		for range 3 {
			c.advance(from, 2*seam, (&sizes{outline: outline}).of, time.Now())
		}
		for _, p := range c.segments {
			if p.Low >= seam {
				cuts = append(cuts, cut{p.Range, p.number, p.earlier})
			}
		}
		return cuts
	}
	want := cutsAfterSeam(1)
	if want[0].earlier != 0 || want[9].earlier != 9 {
		t.Fatalf("the segments are not counted from the seam: %v", want)
	}
	for from := ledger.Height(2); from <= seam; from += 11 {
		if got := cutsAfterSeam(from); len(want) < 10 || !slices.Equal(got, want) {
			t.Fatalf("from block %d the cuts are %v, and from block 1 %v", from, got, want)
		}
	}
}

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
	steady.advance(1, top, (&sizes{outline: outline}).of, now)
	for stopAt := ledger.Height(1); stopAt < top; stopAt++ {
		var flushing cutter
		flushing.advance(1, stopAt, (&sizes{outline: outline}).of, now)
		flushing.advance(1, stopAt, (&sizes{outline: outline}).of, now.Add(2*flushAfter))
		flushing.advance(1, top, (&sizes{outline: outline}).of, now.Add(2*flushAfter))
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
		c.advance(top, top, (&sizes{outline: outline}).of, now)
		c.advance(top, top, (&sizes{outline: outline}).of, now.Add(2*flushAfter))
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

// A segment is cut by the first block that fills it, and goes on from there to a certificate. Any of its blocks may have one of its own.
func TestTheLargestSegmentFitsAnObject(t *testing.T) {
	block := ledger.MaxOutlineBytes + ledger.MaxBlockBytes + ledger.MaxBlockPacks
	certificates := segmentBlocks * ledger.Size(&ledger.Span{Certificate: ledger.Certificate{Votes: make([]ledger.Vote, ledger.MaxGroupSeats)}})
	if most := segmentBytes + block + ledger.MaxSpanBytes + certificates; most > ledger.MaxObjectBytes {
		t.Errorf("a segment can take %d bytes", most)
	}
}

// A newcomer must see at once that a store is behind, or it would add its own reading to the store's load.
func TestANodeThatComesLateKnowsHowLongAnEntryHasWaited(t *testing.T) {
	const top = 12
	outline := func(h ledger.Height) (*ledger.Block, error) { //nolint:unparam // as sizes takes it
		b := &ledger.Block{Packs: []ledger.Listing{{}}}
		b.Height, b.Time = h, uint64(h)*1000
		return b, nil
	}
	var c cutter
	now, head := time.Now(), &ledger.Header{Height: top, Time: top * 1000}
	c.advance(3, top, (&sizes{outline: outline}).of, now)
	if first, later := c.lag(head, now), c.lag(head, now.Add(time.Second)); first != 9*time.Second || later != 10*time.Second {
		t.Errorf("the lag is %v, and a second later %v", first, later)
	}
}
