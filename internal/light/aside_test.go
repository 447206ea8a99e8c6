package light

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

func TestACutIsKeptUntilTheStoreHasItsBlocksAgain(t *testing.T) {
	r := newRig(t)
	kept := r.add(ours, "ann", true)
	r.awaitBlock(kept)
	last := r.add(theirs, "ann", true)
	r.awaitBlock(last)
	r.stop()
	files := r.node.FS
	cuts := func() int { names, _ := files.List(chartstore.AsideFolder); return len(names) }
	store, err := chartstore.Open(files, r.node.Dir)
	if err != nil {
		t.Fatal(err)
	}
	cut := func() error { return store.Settle(0, func(*ledger.Header) bool { return true }) }

	// A cut that cannot be saved is not made.
	blocker, err := files.Create("a file", "")
	if err != nil || blocker.Close() != nil {
		t.Fatal(err)
	}
	store.SetAsideIn(files, "a file")
	if err := cut(); !errors.Is(err, chartstore.ErrNotSetAside) || chartstore.IsDamage(err) || store.Coverage().Tip != *last {
		t.Fatalf("with nowhere to save them, the cut gives %v, and leaves block %d", err, store.Coverage().Tip.Height)
	}

	store.SetAsideIn(files, chartstore.AsideFolder)
	err = cut()
	store.DropRegained()
	store.Close()
	if err != nil || cuts() != 1 {
		t.Fatalf("%d cuts are set aside: %v", cuts(), err)
	}
	r.start()
	r.awaitBlock(last)
	r.await("the cut to go", func() bool { return cuts() == 0 })
}
