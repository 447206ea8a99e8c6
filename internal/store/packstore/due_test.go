package packstore

import (
	"testing"
	"time"

	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// Pack 1 is put, and the store hears of no listing. Pack 2 shares its segment.
func TestAPackThatExpiredUnlistedMakesNoBlockDue(t *testing.T) {
	forgetListings := func(r *rig) {
		for i := range 2*maxListings + 1 {
			r.listings.add(ledger.Hash{byte(i), byte(i >> 8), byte(i >> 16)}, heightOf(1))
		}
	}
	empty := func(h ledger.Height) *ledger.Block {
		b := new(ledger.Block)
		b.Height = h
		return b
	}
	for name, c := range map[string]struct {
		atItsHeight func(*rig)
		due         bool
	}{
		"every block was seen":    {func(r *rig) { r.Listed(empty(heightOf(1))) }, false},
		"a block was skipped":     {func(*rig) {}, true},
		"listings were forgotten": {func(r *rig) { r.Listed(empty(heightOf(1))); forgetListings(r) }, true},
		"it was listed":           {func(r *rig) { r.Listed(outlineOf(1)) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := openRig(t, vfs.NewMem())
			r.sync(1, 1)
			r.Listed(empty(heightOf(1) - 1))
			c.atItsHeight(r)
			for h := heightOf(1) + 1; h < heightOf(2); h++ {
				r.Listed(empty(h))
			}
			r.commit(2, 2)
			check(t, r.withFiles(r.file))
			r.mu.Lock()
			r.evict(time.Now().Add(time.Hour))
			clear(r.current[:]) // the segment in use is never due
			r.mu.Unlock()
			r.MarkDue(heightOf(3))
			if due := r.Due(); due.Has(heightOf(1)) != c.due || !due.Has(heightOf(2)) {
				t.Errorf("%v are due", due)
			}
		})
	}
}
