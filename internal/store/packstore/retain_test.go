package packstore

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/kestrel/internal/store/disk/vfs"
)

func TestACrashDuringADropLeavesNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const firstKept, high = 55, 60
		r := openRig(t, vfs.NewMem())
		for n := 1; n <= high; n++ {
			r.commit(n, n)
			synctest.Wait() // for the next segment
		}
		check(t, r.withFiles(r.file))
		crashes := r.fs.CrashesDuring(func() { check(t, r.Drop(heightOf(firstKept))) })
		if r.Has(&packOf(1).PackHeader) {
			t.Fatal("nothing was dropped")
		}
		for i, fs := range crashes {
			var logged strings.Builder
			logger := slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{Level: slog.LevelWarn}))
			after := &rig{must(Open(testDir, Options{Log: r.folder.Log, FS: fs, SegmentBytes: testSegmentBytes, Logger: logger})), t, fs}
			after.scrubAll()
			for n := firstKept; n <= high; n++ {
				if _, err := after.Body(&packOf(n).PackHeader); err != nil || !after.Whole().Has(heightOf(n)) {
					t.Errorf("crash %d: pack %d is not whole: %v", i, n, err)
				}
			}
			if check(t, after.Close()); logged.Len() > 0 {
				t.Fatalf("crash %d: %s", i, &logged)
			}
		}
	})
}
