package packstore

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
)

// A slowFS takes a fixed time for each sync, however much was written.
type slowFS struct{ vfs.FS }

type slowFile struct{ vfs.File }

const slowSync = 200 * time.Millisecond

func (fs slowFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	file, err := fs.FS.Open(name, flags)
	if err != nil {
		return nil, err
	}
	return slowFile{file}, nil
}

func (f slowFile) Sync() error {
	time.Sleep(slowSync)
	return f.File.Sync()
}

func TestASyncTakesAllThatWaitsHoweverSmallTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := func(retainBytes int64) time.Duration {
			s := must(Open(testDir, Options{FS: slowFS{vfs.NewMem()}, SegmentBytes: disk.SegmentBytesFor(retainBytes)}))
			defer s.Close()
			r, began := &rig{Store: s, t: t}, time.Now()
			var synced <-chan struct{}
			for n := 1; n <= 64; n++ {
				p := packOf(n)
				p.Body = make([]byte, 128<<10)
				synced = r.put(p)
			}
			<-synced
			return time.Since(began)
		}
		for _, retainBytes := range []int64{1 << 30, 1 << 20} {
			if took := store(retainBytes); took > 5*slowSync {
				t.Errorf("with a retention of %d bytes, 8 MiB took %v", retainBytes, took)
			}
		}
	})
}

func TestOnlyABusyStoreKeepsItsSyncsApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := must(Open(testDir, Options{FS: vfs.NewMem()}))
		defer s.Close()
		var synced, reported, syncs, longest atomic.Int64
		s.AfterSync(func() {
			syncs.Add(1)
			reported.Store(synced.Load())
		})
		put := 0
		offer := func(puts int, apart time.Duration) {
			syncs.Store(0)
			for range puts {
				put++
				began := time.Now()
				s.Put(packOf(put), func() {
					synced.Add(1)
					longest.Store(max(longest.Load(), int64(time.Since(began))))
				})
				time.Sleep(apart)
			}
			time.Sleep(time.Second)
			if reported.Load() != int64(put) {
				t.Fatalf("the last call after a sync came after %d of %d callbacks", reported.Load(), put)
			}
		}
		offer(20, 2*syncEvery)
		offer(syncBurst, time.Microsecond)
		if wait := time.Duration(longest.Load()); wait > 0 {
			t.Errorf("a put to a quiet store waited %v", wait)
		}
		offer(300, syncEvery/10)
		if wait := time.Duration(longest.Load()); syncs.Load() > 30+syncBurst+1 || wait > syncEvery {
			t.Errorf("300 puts took %d syncs, and waited up to %v", syncs.Load(), wait)
		}
	})
}

func TestShortTimersKeepSyncsLessFarApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := must(Open(testDir, Options{FS: vfs.NewMem(), ShortTimers: true}))
		defer s.Close()
		var syncs atomic.Int64
		s.AfterSync(func() { syncs.Add(1) })
		for n := 1; n <= 300; n++ {
			s.Put(packOf(n), func() {})
			time.Sleep(shortSyncEvery / 10)
		}
		time.Sleep(time.Second)
		if n := syncs.Load(); n < 30 || n > 30+syncBurst+1 {
			t.Errorf("300 puts took %d syncs", n)
		}
	})
}
