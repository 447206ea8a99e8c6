package packstore

import (
	"testing"
	"time"

	"example.com/kestrel/internal/store/disk"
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

// A node fetches a body again after it has dropped it, as when it mends the archive. That copy may be the last.
func TestASecondCopyOfAListedPackMakesItsBlockDue(t *testing.T) {
	for name, listedFirst := range map[string]bool{"it came before its block": false, "it came after": true} {
		t.Run(name, func(t *testing.T) {
			r := openRig(t, vfs.NewMem())
			dueAndDropped := func() disk.Ranges {
				r.mu.Lock()
				clear(r.current[:])
				r.mu.Unlock()
				r.MarkDue(heightOf(2))
				due := r.Due()
				if check(t, r.DropDue(heightOf(2))); r.Has(&packOf(1).PackHeader) {
					t.Fatal("the pack was not dropped")
				}
				return due
			}
			if !listedFirst {
				r.sync(1, 1)
			}
			r.Listed(outlineOf(1))
			r.sync(1, 1)
			for h := heightOf(1) + 1; h < heightOf(2); h++ {
				b := new(ledger.Block)
				b.Height = h
				r.Listed(b)
			}
			first := dueAndDropped()
			r.sync(1, 1)
			if second := dueAndDropped(); !first.Has(heightOf(1)) || !second.Has(heightOf(1)) {
				t.Errorf("block %d lists the pack, whose first copy made %v due, and its second %v", heightOf(1), first, second)
			}
		})
	}
}

// So it is on a leader, which is sent a pack only now and then. The first pack's last height is that of the block which lists the second.
func TestTheBlocksBetweenPacksThatLieFarApartAreNotDue(t *testing.T) {
	const apart = ledger.PackWindow / 2
	r := openRig(t, vfs.NewMem())
	for n, h := range []ledger.Height{1, 1 + apart} {
		p := packOf(n + 1)
		p.Last = h + apart
		<-r.put(p)
		b := &ledger.Block{Packs: []ledger.Listing{{Pack: *p}}}
		b.Height = h
		r.Listed(b.Outline())
	}
	r.mu.Lock()
	clear(r.current[:])
	r.mu.Unlock()
	r.MarkDue(2 + apart)
	if due := r.Due(); !due.Has(1) || !due.Has(1+apart) || due.Count() != 2 {
		t.Errorf("%v are due", due)
	}
}
