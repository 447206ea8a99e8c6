package blockstore

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A feed writes unsigned blocks of 1 KB entries, which is all the same to a store.
type feed struct {
	*Store
	body   []byte
	height ledger.Height
}

const feedCheckpointBlocks, feedEntryBytes = 256, 1020

func newFeed(b *testing.B, dir string, o Options, entries int) *feed {
	s, _, err := Open(dir, o)
	check(b, err)
	b.Cleanup(func() { s.Close() })
	noise := make([]byte, entries*feedEntryBytes)
	rand.Read(noise)
	return &feed{Store: s, body: noise}
}

// next returns once one more block and its commit are durable.
func (f *feed) next() {
	f.height++
	block := &ledger.Block{Proposal: ledger.Proposal{Header: ledger.Header{Height: f.height}}, Packs: []ledger.Listing{{Pack: ledger.Pack{Body: f.body}}}}
	certificate := ledger.Certificate{Tip: ledger.Tip{Height: f.height}, Votes: make([]ledger.Vote, 4)}
	writes := []chain.Write{{Block: block}, {Commit: &ledger.Span{Blocks: []*ledger.Block{block}, Certificate: certificate}}}
	if f.height%feedCheckpointBlocks == 0 {
		writes = append(writes, chain.Write{Snapshot: &state.Snapshot{Height: f.height}})
	}
	synced := make(chan struct{})
	f.Write(writes, func() { close(synced) })
	<-synced
}

type bufferedFS struct{ vfs.OS }

func (b bufferedFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	return b.OS.Open(name, flags&^vfs.Direct)
}

// BenchmarkWrite has seven stores on one disk sync blocks of 240 KB, as at peak load.
func BenchmarkWrite(b *testing.B) {
	for _, c := range []struct {
		name  string
		fs    vfs.FS
		reuse bool
	}{
		{"append/buffered", bufferedFS{}, false}, {"append/direct", vfs.OS{}, false},
		{"reuse/buffered", bufferedFS{}, true}, {"reuse/direct", vfs.OS{}, true},
	} {
		b.Run(c.name, func(b *testing.B) { benchmarkWrite(b, c.fs, c.reuse) })
	}
}

func benchmarkWrite(b *testing.B, fs vfs.FS, reuse bool) {
	const stores, entries, warmUpBlocks = 7, 240, 4 * feedCheckpointBlocks
	var feeds []*feed
	for range stores {
		feeds = append(feeds, newFeed(b, b.TempDir(), Options{FS: fs, SegmentBytes: disk.SegmentBytesFor(0)}, entries))
	}
	run := func(blocks int) []time.Duration {
		waits := make([]time.Duration, stores*blocks)
		var wg sync.WaitGroup
		for i, f := range feeds {
			wg.Go(func() {
				for n := range blocks {
					began := time.Now()
					f.next()
					if waits[i*blocks+n] = time.Since(began); reuse && n%64 == 0 {
						wg.Go(func() { _ = f.Drop(f.RetainFrom(int64(disk.SegmentBytesFor(0)), time.Time{})) })
					}
				}
			})
		}
		wg.Wait()
		return waits
	}
	run(warmUpBlocks)
	b.SetBytes(stores * entries << 10)
	b.ResetTimer()
	waits := run(b.N)
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
}

// BenchmarkOpen starts from logs of several lengths, each with 128 blocks of 64 KB after its last checkpoint.
func BenchmarkOpen(b *testing.B) {
	for _, checkpoints := range []int{4, 40, 400} {
		b.Run(fmt.Sprint(checkpoints*feedCheckpointBlocks, "blocks"), func(b *testing.B) {
			dir := b.TempDir()
			f := newFeed(b, dir, Options{}, 64)
			for range checkpoints*feedCheckpointBlocks + 128 {
				f.next()
			}
			check(b, f.Close())
			for b.Loop() {
				s, _, err := Open(dir, Options{})
				check(b, err)
				check(b, s.Close())
			}
			before := liveHeapBytes()
			f = newFeed(b, dir, Options{}, 0)
			b.ReportMetric((liveHeapBytes()-before)/1e3, "heap-KB")
			runtime.KeepAlive(f)
		})
	}
}

func liveHeapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
