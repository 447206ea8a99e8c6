package packstore

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

const (
	testDir          = "/data"
	testSegmentBytes = 32 << 10 // six packs that are synced one by one
	heightStep       = 2 * ledger.PackWindow
)

func keepAll() bool  { return true }
func keepNone() bool { return false }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The store checks neither signatures nor hashes, so these packs have none. Pack n is
// listed at heightOf(n), and no two of them could have been listed at one height.
func packOf(n int) *ledger.Pack {
	header := ledger.PackHeader{Number: uint64(n), Last: heightOf(n) + ledger.PackWindow}
	return &ledger.Pack{PackHeader: header, Body: fmt.Appendf(nil, "%s%1000d", mark(n), n)}
}

func mark(n int) string { return fmt.Sprintf("<pack %d>", n) }

func heightOf(n int) ledger.Height { return ledger.Height(n) * heightStep }

func outlineOf(n int) *ledger.Block {
	b := &ledger.Block{Packs: []ledger.Listing{{Pack: *packOf(n)}}}
	b.Height = heightOf(n)
	return b.Outline()
}

type rig struct {
	*Store
	t  testing.TB
	fs *vfs.Mem
}

func openRig(t testing.TB, fs *vfs.Mem) *rig {
	t.Helper()
	s, err := Open(testDir, Options{Log: ledger.Hash{1}, FS: fs, SegmentBytes: testSegmentBytes})
	check(t, err)
	t.Cleanup(func() { s.Close() })
	return &rig{s, t, fs}
}

func (r *rig) reopen() *rig {
	r.t.Helper()
	check(r.t, r.Close())
	return openRig(r.t, r.fs)
}

func (r *rig) put(p *ledger.Pack) <-chan struct{} {
	synced := make(chan struct{})
	r.Put(p, func() { close(synced) })
	return synced
}

// sync puts the packs one by one, and waits until each is durable.
func (r *rig) sync(low, high int) {
	r.t.Helper()
	for n := low; n <= high; n++ {
		select {
		case <-r.put(packOf(n)):
		case err := <-r.Failed():
			r.t.Fatal(err)
		}
	}
}

// commit also lists the packs, and marks their blocks whole.
func (r *rig) commit(low, high int) {
	r.t.Helper()
	for n := low; n <= high; n++ {
		r.sync(n, n)
		if r.Listed(outlineOf(n)); !r.MarkWhole(outlineOf(n)) {
			r.t.Fatalf("the block of pack %d is not whole", n)
		}
	}
}

// want requires that, of the packs up to high, exactly those that are not lost are claimed and can be read from the disk.
func (r *rig) want(high int, lost ...int) {
	r.t.Helper()
	r.Forget()
	for n := 1; n <= high; n++ {
		p, kept := packOf(n), !slices.Contains(lost, n)
		has := r.Has(&p.PackHeader)
		if body, err := r.Body(&p.PackHeader); has != kept || (err == nil) != kept || kept && !bytes.Equal(body, p.Body) {
			r.t.Fatalf("pack %d: claimed %v, read %d bytes and %v; want it kept: %v", n, has, len(body), err, kept)
		}
	}
}

func (r *rig) wantWhole(high int, lost ...int) {
	r.t.Helper()
	for n := 1; n <= high; n++ {
		if whole := r.Whole().Has(heightOf(n)); whole == slices.Contains(lost, n) {
			r.t.Fatalf("the block of pack %d is whole: %v", n, whole)
		}
	}
}

func (r *rig) scrubAll() {
	r.t.Helper()
	for done := false; !done; {
		var err error
		_, done, err = r.Scrub(2000)
		check(r.t, err)
	}
}

func folderOf(fs vfs.FS) disk.Folder { return disk.Folder{FS: fs, Dir: path.Join(testDir, Dir)} }

// locate returns the segment that holds a pack, and the offset of its body.
func locate(t testing.TB, fs vfs.FS, n int) (disk.SegmentID, int) {
	t.Helper()
	f := folderOf(fs)
	for base := range must(f.List(disk.SegmentsDir)) {
		id, _ := disk.ParseSegmentName(base)
		if at := bytes.Index(must(f.Read(id.File(), 0, 0, disk.ToEnd)), []byte(mark(n))); at >= 0 {
			return id, at
		}
	}
	t.Fatalf("no segment holds pack %d", n)
	return disk.SegmentID{}, 0
}

// neighbours returns the packs up to high that share a segment with pack n.
func neighbours(t testing.TB, fs vfs.FS, n, high int) (packs []int) {
	t.Helper()
	id, _ := locate(t, fs, n)
	for other := 1; other <= high; other++ {
		if found, _ := locate(t, fs, other); found == id {
			packs = append(packs, other)
		}
	}
	return packs
}

func spoil(t testing.TB, fs vfs.FS, name string, offset int) {
	t.Helper()
	file := must(fs.Open(folderOf(fs).Path(name), vfs.Write))
	must(file.WriteAt([]byte("rot"), int64(offset)))
	check(t, file.Sync())
}

func rot(t testing.TB, fs vfs.FS, n int) {
	t.Helper()
	id, at := locate(t, fs, n)
	spoil(t, fs, id.File(), at)
}

// stall holds up every change to files with the given text in their names, from the nth on, until release is called.
func stall(t testing.TB, fs *vfs.Mem, part string, nth int) (reached <-chan struct{}, release func()) {
	var mu sync.Mutex
	arrived, released := make(chan struct{}), make(chan struct{})
	fs.Intercept(func(name string) error {
		if !strings.Contains(name, part) {
			return nil
		}
		mu.Lock()
		if nth--; nth == 0 {
			close(arrived)
		}
		held := nth <= 0
		mu.Unlock()
		if held {
			<-released
		}
		return nil
	})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return arrived, release
}

// Forget empties the caches, so that what follows is read from the disk.
func (r *rig) Forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent = recent{}
	r.evict(time.Now())
}
