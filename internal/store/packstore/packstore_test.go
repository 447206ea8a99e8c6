package packstore

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func TestBodiesAndWholeBlocksOutliveARestart(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	r.commit(1, 40)
	r.want(41, 41)
	r = r.reopen()
	if len(r.indexed) > 0 {
		t.Errorf("the start read %d indexes or segments", len(r.indexed))
	}
	r.wantWhole(41, 41)
	if r.Has(&packOf(20).PackHeader); len(r.indexed) != 1 {
		t.Errorf("one lookup read %d indexes", len(r.indexed))
	}
	r.want(41, 41)
	if r.MarkWhole(outlineOf(41)) {
		t.Error("a block is whole without its pack")
	}
	riding := outlineOf(41)
	if riding.Packs[0].Pack = *packOf(41); !r.MarkWhole(riding) {
		t.Error("a block that carries its body is not whole")
	}
	r.Listed(riding)
	r.reopen().want(41)
}

func TestBodiesComeInTheOrderAsked(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	r.sync(1, 20)
	r.Forget()
	asked := []int{19, 2, 30, 3, 2, 11}
	var keys []Key
	for _, n := range asked {
		keys = append(keys, KeyOf(&packOf(n).PackHeader))
	}
	if bodies := must(r.Read(keys, 2500)); len(bodies) != 4 {
		t.Errorf("%d bodies came, for room that the third of those here fills", len(bodies))
	}
	for i, body := range must(r.Read(keys, 1<<20)) {
		if n := asked[i]; n == 30 && body != nil || n != 30 && !slices.Equal(body, packOf(n).Body) {
			t.Errorf("pack %d came as %.12q", n, body)
		}
	}
}

func TestAPackIsWrittenOnce(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	r.commit(1, 20)
	r = r.reopen()
	before := r.Extents()
	if r.sync(1, 20); !slices.Equal(r.Extents(), before) || r.Backlog() != 0 {
		t.Errorf("the segments went from %v to %v, with %d bytes waiting", before, r.Extents(), r.Backlog())
	}
}

func TestAPutThatNobodyWaitsForIsSyncedInTheEnd(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	for r.Put(packOf(1), nil); !r.Has(&packOf(1).PackHeader); {
		time.Sleep(time.Millisecond)
	}
	r.Put(packOf(2), nil)
	r.reopen().want(2)
}

// The power fails before each change of a file in turn, in both journals and while files are reused.
func TestWhatWasReportedSyncedOutlivesAnyCrash(t *testing.T) { crashAtEveryWrite(t, vfs.NewMem()) }

func TestWhatWasSyncedInBlanksOutlivesAnyCrash(t *testing.T) {
	fs := vfs.NewMem()
	pool := disk.NewPool(disk.Folder{FS: fs, Dir: testDir + "/" + Dir}, testSegmentBytes)
	check(t, pool.MakeBlanks(4*testSegmentBytes))
	crashAtEveryWrite(t, fs)
}

func crashAtEveryWrite(t *testing.T, fs *vfs.Mem) {
	type crash struct {
		fs           *vfs.Mem
		kept, synced int64
	}
	var mu sync.Mutex
	var crashes []crash
	var kept, synced atomic.Int64
	random := rand.New(rand.NewPCG(1, 2))
	fs.Intercept(func(string) error {
		mu.Lock()
		defer mu.Unlock()
		for _, keep := range []func() bool{keepNone, func() bool { return random.IntN(2) == 0 }} {
			high := synced.Load()
			crashes = append(crashes, crash{fs.Crash(keep), max(1, kept.Load()), high})
		}
		return nil
	})
	r := openRig(t, fs)
	for n := 1; n <= 60; n++ {
		if n == 40 {
			r.Listed(outlineOf(100)) // the rest is history
		}
		r.commit(n, n)
		if synced.Store(int64(n)); n%15 == 0 {
			check(t, r.withFiles(r.file))
			kept.Store(int64(n - 5))
			check(t, r.Drop(heightOf(n-5)))
		}
	}
	check(t, r.Close())
	for i, c := range crashes {
		after := openRig(t, c.fs)
		for n := 1; n <= 60; n++ {
			p := packOf(n)
			body, _ := after.Body(&p.PackHeader)
			needed := c.kept <= int64(n) && int64(n) <= c.synced || after.Whole().Has(heightOf(n))
			if (needed || body != nil) && !slices.Equal(body, p.Body) {
				t.Fatalf("crash %d: pack %d came back as %.12q", i, n, body)
			}
		}
		check(t, after.Close())
	}
}

func TestABodyIsNotClaimedBeforeItsSync(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	r.sync(1, 1)
	id, _ := locate(t, r.fs, 1)
	reached, release := stall(t, r.fs, id.Base(), 2) // the write passes, and the sync waits
	first, second := r.put(packOf(2)), r.put(packOf(2))
	select {
	case <-reached:
	case <-first:
		t.Fatal("reported before the sync")
	}
	if h := &packOf(2).PackHeader; r.Has(h) || !r.Holds(KeyOf(h)) || r.MarkWhole(outlineOf(2)) || len(must(r.Body(h))) != r.Backlog() {
		t.Error("the body is claimed, or cannot be read, or is not the backlog")
	}
	release()
	<-first
	<-second
	r.want(2)
}

// A killed process leaves its last write in the page cache. The next start claims it, so must sync it.
func TestAStartSyncsWhatItFinds(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	r.sync(1, 1)
	id, _ := locate(t, r.fs, 1)
	changes := 0
	r.fs.Intercept(func(name string) error {
		if name != r.folder.Path(id.File()) {
			return nil
		} else if changes++; changes > 1 {
			return syscall.EIO
		}
		return nil
	})
	r.Put(packOf(2), func() { t.Error("reported after a failed sync") })
	if err := <-r.Failed(); !errors.Is(err, syscall.EIO) || r.Has(&packOf(2).PackHeader) {
		t.Fatalf("failed with %v, or claims the pack", err)
	}
	r.fs.Intercept(nil)
	r.reopen().want(2)
	openRig(t, r.fs.Crash(keepNone)).want(2)
}

func TestRotIsNotClaimedAndCanBeMended(t *testing.T) {
	finders := map[string]func(*rig){
		"a read":  func(r *rig) { r.Forget(); _, _ = r.Body(&packOf(9).PackHeader) },
		"a scrub": (*rig).scrubAll,
	}
	for name, find := range finders {
		t.Run(name, func(t *testing.T) {
			r := openRig(t, vfs.NewMem())
			r.commit(1, 20)
			r = r.reopen()
			rot(t, r.fs, 9)
			find(r)
			r.wantWhole(20, 9)
			r = r.reopen()
			r.wantWhole(20, 9)
			r.want(20, 9)
			r.commit(9, 9)
			r.reopen().want(20)
		})
	}
}

func TestRotInTheLastSegmentIsFoundAtTheStart(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	r.commit(1, 3)
	check(t, r.withFiles(r.file))
	fs := r.fs.Crash(keepAll)
	rot(t, fs, 2)
	r = openRig(t, fs)
	r.wantWhole(3, 1, 2, 3)
	r.want(3, 2)
}

func TestALostSegmentIsNotClaimed(t *testing.T) {
	for _, running := range []bool{false, true} {
		r := openRig(t, vfs.NewMem())
		r.commit(1, 40)
		r = r.reopen()
		lost := neighbours(t, r.fs, 1, 40)
		id, _ := locate(t, r.fs, 1)
		if check(t, r.folder.Remove(id.File())); running {
			check(t, r.Check())
		} else {
			r = r.reopen()
		}
		r.wantWhole(40, lost...)
		r.want(40, lost...)
	}
}

func TestLosingTheSegmentInUseStopsTheStore(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	r.sync(1, 1)
	id, _ := locate(t, r.fs, 1)
	if check(t, r.folder.Remove(id.File())); r.Check() == nil || <-r.Failed() == nil {
		t.Error("the store goes on")
	}
}

func TestTheCatalogAndTheIndexesCanBeRebuilt(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	r.commit(1, 30)
	r = r.reopen()
	id, _ := locate(t, r.fs, 1)
	spoil(t, r.fs, indexName(id), 200)
	r.want(30)
	r.wantWhole(30)
	check(t, r.Close())
	spoil(t, r.fs, catalogFile, 200)
	openRig(t, r.fs).want(30)
}

func TestAnotherLogsPacksAreRefused(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	r.sync(1, 1)
	check(t, r.Close())
	if _, err := Open(testDir, Options{Log: ledger.Hash{2}, FS: r.fs}); !errors.Is(err, disk.ErrForeign) {
		t.Errorf("opened with %v", err)
	}
	openRig(t, r.fs).want(1)
}

func TestAPackIsKeptUntilItsBlockOrItsLastHeightIsDropped(t *testing.T) {
	p, b := packOf(1), outlineOf(1)
	cases := map[string]struct {
		put  func(*rig)
		keep ledger.Height
	}{
		"never listed":          {func(r *rig) { r.sync(1, 1) }, p.Last},
		"listed after its put":  {func(r *rig) { r.commit(1, 1) }, b.Height},
		"listed before its put": {func(r *rig) { r.Listed(b); r.sync(1, 1); r.MarkWhole(b) }, b.Height},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			r := openRig(t, vfs.NewMem())
			c.put(r)
			check(t, r.Drop(2*p.Last))
			r = r.reopen() // the segment in use is never dropped
			check(t, r.Drop(c.keep))
			r.want(1)
			check(t, r.Drop(c.keep+1))
			r.want(1, 1)
			r.wantWhole(1, 1)
			r.reopen().want(1, 1)
		})
	}
}

func TestDroppingBoundsTheDiskAndTheMemory(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	for n := 1; n <= 600; n++ {
		r.commit(n, n)
		check(t, r.withFiles(r.file))
		check(t, r.Drop(heightOf(max(n-10, 1))))
	}
	segments, indexes := must(r.folder.List(disk.SegmentsDir)), must(r.folder.List(indexDir))
	if most := 5 + disk.MaxFreeSegments; len(segments) > most || len(indexes) > most || len(r.buckets) > 10+testSegmentBytes*disk.MaxOverrun/vfs.Alignment {
		t.Errorf("%d segments, %d indexes and %d buckets are left", len(segments), len(indexes), len(r.buckets))
	}
}

func TestHistoryDelaysNoLiveSync(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	r.commit(10, 10)
	reached, release := stall(t, r.fs, "fill-", 1)
	old := r.put(packOf(1))
	<-reached
	r.sync(11, 30)
	release()
	<-old
}

// BenchmarkPut offers 13,000 packs of 11,500 bytes a second, which is 150 MB/s, and keeps the
// newest second of them. With history, as much old data as the store takes is put beside them.
func BenchmarkPut(b *testing.B) {
	const interval, bodyBytes, packsPerBlock = time.Second / 13000, 11500, 26
	body := make([]byte, bodyBytes)
	for _, name := range []string{"live", "with history"} {
		b.Run(name, func(b *testing.B) {
			s := must(Open(b.TempDir(), Options{SegmentBytes: 16 << 20}))
			defer s.Close()
			var waiting sync.WaitGroup
			var copied, inFlight atomic.Int64
			block := &ledger.Block{Proposal: ledger.Proposal{Header: ledger.Header{Height: 1 << 20}}}
			waits, began := make([]time.Duration, b.N), time.Now()
			for n := range b.N {
				due := began.Add(time.Duration(n) * interval)
				time.Sleep(time.Until(due))
				p := ledger.Pack{PackHeader: ledger.PackHeader{Number: uint64(n), Last: block.Height + 2000}, Body: body}
				waiting.Add(1)
				s.Put(&p, func() { waits[n] = time.Since(due); waiting.Done() })
				if block.Packs = append(block.Packs, ledger.Listing{Pack: p}); n%packsPerBlock == 0 {
					s.Listed(block.Outline())
					block.Packs, block.Height = nil, block.Height+1
				}
				for name != "live" && inFlight.Load() < 8<<20 {
					inFlight.Add(bodyBytes)
					old := ledger.PackHeader{Run: 1, Number: uint64(copied.Add(1)), Last: 1}
					s.Put(&ledger.Pack{PackHeader: old, Body: body}, func() { inFlight.Add(-bodyBytes) })
				}
				if below := block.Height - 500; n%1300 == 0 {
					waiting.Go(func() { _ = s.Drop(below) })
				}
			}
			waiting.Wait()
			slices.Sort(waits)
			b.ReportMetric(waits[b.N/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(waits[b.N*99/100].Seconds()*1e3, "p99-ms")
			b.ReportMetric(float64(copied.Load()*bodyBytes)/1e6/time.Since(began).Seconds(), "history-MB/s")
		})
	}
}

// BenchmarkOpen starts a store whose catalog has six hours of the peak: 44,000 segments, of 260 million packs.
// The files are empty, since a start reads none of them.
func BenchmarkOpen(b *testing.B) {
	const segments, blocksPerSegment = 44_000, 250
	dir := b.TempDir()
	f, c := disk.Folder{FS: vfs.OS{}, Dir: filepath.Join(dir, Dir)}, &catalog{Numbers: [disk.Journals]uint64{segments}}
	check(b, f.FS.MkdirAll(f.Path(disk.SegmentsDir)))
	for n := range uint64(segments) {
		first := bucketOf(ledger.Height(n * blocksPerSegment))
		e := entry{ID: disk.SegmentID{Number: n + 1}, Packs: 6000, Buckets: []bucket{first, first + 1}, Filed: true}
		c.Entries = append(c.Entries, e)
		check(b, os.WriteFile(f.Path(e.ID.File()), nil, 0o600))
	}
	check(b, disk.ReplaceItems(f, catalogFile, c))
	var before, after runtime.MemStats
	for b.Loop() {
		b.StopTimer()
		runtime.GC()
		runtime.ReadMemStats(&before)
		b.StartTimer()
		s := must(Open(dir, Options{}))
		b.StopTimer()
		runtime.GC()
		runtime.ReadMemStats(&after)
		check(b, s.Close())
		b.StartTimer()
	}
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/1e6, "heap-MB")
}
