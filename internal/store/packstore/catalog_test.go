package packstore

import (
	"slices"
	"testing"

	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func (r *rig) highs() (highs []ledger.Height) {
	for _, e := range r.Extents() {
		highs = append(highs, e.High)
	}
	slices.Sort(highs)
	return highs
}

func TestRetentionOutlivesTheCatalog(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	r.commit(1, 30)
	want := r.highs()
	check(t, r.Close())
	spoil(t, r.fs, catalogFile, 200)
	r = openRig(t, r.fs).reopen()
	if got := r.highs(); !slices.Equal(got, want) {
		t.Errorf("the segments count at heights %v, want %v", got, want)
	}
	check(t, r.Drop(want[1]))
	if got := r.highs(); !slices.Equal(got, want[1:]) {
		t.Errorf("a drop leaves the segments at %v, want %v", got, want[1:])
	}
	check(t, r.Drop(want[1]+1))
	if got := r.highs(); !slices.Equal(got, want[2:]) {
		t.Errorf("a drop of one more block leaves the segments at %v, want %v", got, want[2:])
	}
}
