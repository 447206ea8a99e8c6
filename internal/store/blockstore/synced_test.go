package blockstore

import (
	"testing"
	"testing/synctest"

	"example.com/kestrel/internal/store/disk/vfs"
)

func TestACertificateThatIsAwaitedOutlivesAPowerCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openRig(t, newLog(3), vfs.NewMem())
		r.sync(committed(r.log, 1, 2)...)
		r.Write(committed(r.log, 3, 3), nil)
		for _, want := range []Range{{Low: 1, High: 2}, {Low: 1, High: 3}} {
			check(t, r.AwaitSynced(t.Context(), want.High))
			if got := committedHeights(openRig(t, r.log, r.fs.Crash(keepNone)).durable); got != want {
				t.Errorf("a power cut leaves %v committed, want %v", got, want)
			}
		}
	})
}
