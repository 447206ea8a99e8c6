package store

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/storage/store/vfs"
	"example.com/kestrel/ledger"
)

func TestCompressedBlocksAreSmallOnTheDiskAndReadByTheirFullSize(t *testing.T) {
	const height, entryBytes = 6, 100_000
	log := ledgertest.New(1, 3, 0)
	for len(log.Blocks) < height {
		log.Append(strings.Repeat(".", entryBytes))
	}
	r := openRig(t, log, vfs.NewMem())
	r.commit(1, height)
	for name, data := range files(r.fs) {
		if len(data) > entryBytes {
			t.Errorf("%s has %d bytes", name, len(data))
		}
	}
	for _, r := range []*rig{openRig(t, log, r.fs.Crash(keepAll)), r.reopen()} {
		r.wantReadable(1, height)
		if span := must(r.Read(2, 5*entryBytes/2)); len(span.Blocks) != 2 {
			t.Errorf("a read gave %d blocks, of %d bytes", len(span.Blocks), ledger.Size(span))
		}
		if chain := must(r.ReadChain(Range{Low: 1, High: height}, log.Block(height).Hash(), entryBytes)); len(chain.Blocks) != 1 {
			t.Errorf("a chain has %d blocks, of %d bytes", len(chain.Blocks), ledger.Size(chain))
		}
	}
}
