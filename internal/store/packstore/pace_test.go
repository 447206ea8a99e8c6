package packstore

import (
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
