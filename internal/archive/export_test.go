package archive

import (
	"os"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// RemoteReader archives a log in segments of so many blocks, and returns a reader whose every request takes the delay.
func RemoteReader(t *testing.T, dir string, log *ledgertest.Log, blocks ledger.Height, delay time.Duration) *Reader {
	a, err := Open("file://"+dir, log.ID)
	check(t, err)
	a.bucket.(*folder).sync = func(*os.File) error { return nil }
	check(t, a.Mark(t.Context(), marker))
	s := &sample{T: t, Archive: a}
	for h := ledger.Height(1); h <= log.Head().Height; h += blocks {
		s.store(log, h, min(h+blocks-1, log.Head().Height))
	}
	s.remote(delay)
	return NewReader(a, log.Lineage.Branch())
}
