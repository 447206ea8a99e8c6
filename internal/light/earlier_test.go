package light

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

func TestAStoreThatTheSystemRefusesIsKept(t *testing.T) {
	r := newRig(t)
	last := r.add(ours, "ann", true)
	r.awaitBlock(last)
	r.stop()
	r.serve(nil)
	var refusals atomic.Int64
	r.node.FS = errorfs.Wrap(r.node.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && refusals.Add(1) == 1 {
			return syscall.ENOSPC
		}
		return nil
	}))
	r.start()
	r.awaitBlock(last)
	if r.wantStore(r.branch, 0); refusals.Load() == 0 {
		t.Fatal("nothing was refused")
	}
}

// The run's tally then comes from the first list, and must be right for the lists that the node gives.
func TestTheFeedGoesOnFromImportedBlocks(t *testing.T) {
	r := newRig(t)
	r.stop()
	r.add(ours, "ann", true)
	base := r.add(theirs, "bob", false)
	store, err := chartstore.Open(r.node.FS, r.node.Dir)
	if err != nil {
		t.Fatal(err)
	}
	page := &chartstore.Page{Commit: *r.log.Commit(1, base.Height), Blocks: int(base.Height), Receipts: []ledger.Receipt{*r.log.Receipt(0)}}
	if store.Import(r.log.ID, page, true) != nil || store.EndImport() != nil {
		t.Fatal(store.Failed().Err())
	}
	store.Close()
	r.start()
	r.add(theirs, "ann", true)
	r.awaitBlock(r.add(ours, "cy", true))
	r.wantStore(r.branch, base.End())

	v := r.node.View()
	height, err := v.Locate(0)
	if err != nil || v.Lists(height) {
		t.Fatalf("block %d is lacking, or has a list: %v", height, err)
	} else if page, _, err := v.Read(height, 0, 9, 1<<20); err != nil || page.Last().Height != base.Height || len(page.Receipts) != 1 || r.node.Lineage.CheckReceipt(&page.Receipts[0]) != nil {
		t.Fatalf("the imported blocks cannot be read: %v", err)
	}
}
