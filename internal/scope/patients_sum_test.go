package scope

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// withFiles returns sets of one block's visits, in so many files of so many keys.
func (w *world) withFiles(files, keys int) (*Patients, *ledger.Header) {
	folder := disk.Folder{FS: vfs.NewMem(), Dir: "/scope"}
	w.must(folder.FS.MkdirAll(folder.Path(runsDir)))
	p := NewPatients(Config{Folder: folder, Membership: w.currentMembership})
	last := &ledger.Header{Time: uint64(time.Now().UnixMilli()), Count: uint64(keys)}
	for i := range files {
		last.Height, last.First = ledger.Height(i+1), ledger.Position(i*keys)
		hashes := make([]entryKey, keys)
		for k := range hashes {
			hashes[k] = entryKey{pack.HashKey(fmt.Sprint(i, " ", k)), true}
		}
		m := newMemoryRun()
		m.addPack("north", hashes, last.First, last.Time)
		m.covered = extentOf(last)
		w.must(p.save(w.t.Context(), m))
	}
	p.change(func(v *view) { v.high = last.Height })
	return p, last
}

func TestASumGoesOnAfterAMergeHasReplacedItsFiles(t *testing.T) {
	w := newWorld(t, 0)
	p, last := w.withFiles(4, 3*readPages*pageRows)
	want, err := p.sumSince(t.Context(), 0, last)
	w.must(err)
	rows := 0
	merging := asking{t.Context(), func() {
		if rows++; rows == 1000 {
			w.must(p.save(t.Context(), p.view.Load().runs...))
		}
	}}
	if got, err := p.sumSince(merging, 0, last); err != nil || totalOf(got) != totalOf(want) || len(p.view.Load().runs) != 1 {
		t.Errorf("it sums %d runs to %v (%v), and not to %v", len(p.view.Load().runs), got, err, want)
	}
}

// An asking is a context that calls a function whenever it is asked for its error.
type asking struct {
	context.Context
	call func()
}

func (a asking) Err() error {
	a.call()
	return a.Context.Err()
}

func BenchmarkASumOfTheSets(b *testing.B) {
	const files, keys = 10, 100_000
	w := newWorld(b, 0)
	p, last := w.withFiles(files, keys)
	for b.Loop() {
		_, err := p.sumSince(b.Context(), 0, last)
		w.must(err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*files*keys), "ns/visit")
}
