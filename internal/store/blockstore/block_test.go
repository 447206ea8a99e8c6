package blockstore

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func TestAnOutlineIsReadByItsOwnSizeOrByItsWholeBlocks(t *testing.T) {
	const height, entryBytes = 6, 100_000
	log := ledgertest.New(1, 3, 0)
	for len(log.Blocks) < height {
		log.Append(strings.Repeat(".", entryBytes))
	}
	r := openRig(t, log, vfs.NewMem())
	for h := ledger.Height(1); h <= height; h++ {
		span := log.Span(h, h)
		span.Blocks[0] = span.Blocks[0].Outline()
		r.sync(chain.Write{Block: span.Blocks[0]}, chain.Write{Commit: span})
	}
	measure := func(r *rig) {
		t.Helper()
		outlines, whole := must(r.Read(2, 5*entryBytes/2)), must(r.ReadBy(AsWhole, 2, 5*entryBytes/2))
		if len(outlines.Blocks) != height-1 || len(whole.Blocks) != 2 || outlines.Blocks[0].Whole() {
			t.Errorf("one read gave %d blocks, and the other %d", len(outlines.Blocks), len(whole.Blocks))
		}
		check(t, log.Lineage.CheckSpan(outlines))
	}
	measure(r)
	measure(openRig(t, log, r.fs.Crash(keepAll)))
	measure(r.reopen())
}

func TestAnOutlineDoesNotReplaceACopyWithBodies(t *testing.T) {
	r := openRig(t, newLog(2), vfs.NewMem())
	r.commit(1, 1)
	r.sync(blocks(r.log, 2, 2)...)
	r.sync(chain.Write{Block: r.log.Block(2).Outline()})
	if r = r.reopen(); !r.durable.Pending[0].Whole() {
		t.Fatal("the body that a vote rested on is lost")
	}
	check(t, r.Fill(&Chain{[]*ledger.Block{r.log.Block(2).Outline()}, []ledger.Certificate{r.log.Certificate(2)}}))
	r.wantReadable(1, 2)
}
