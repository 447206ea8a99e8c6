package index

import (
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// Each change that Pebble makes to its files fails in turn: once, or from then on. The table must end, and hold nothing wrong.
func TestATableSurvivesAFailureOfAnyWrite(t *testing.T) {
	for _, lasts := range []bool{false, true} {
		for changes, failed := int64(0), true; failed; changes++ {
			var left atomic.Int64
			left.Store(changes)
			mem := vfs.NewMem()
			faulty := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					if n := left.Add(-1); n == -1 || n < 0 && lasts {
						return syscall.ENOSPC
					}
				}
				return nil
			}))
			extendTable(faulty) // a new table
			extendTable(faulty) // an old one
			failed = left.Load() < 0

			table, err := openTable(mem, "index")
			if err != nil {
				continue // it would be built again
			}
			hits, c, err := table.find(pack.HashKey("a"), 0, noEnd, 99)
			table.close()
			if err == nil && len(hits) != int(c.End) {
				t.Fatalf("after %d changes, it covers %d entries and finds %v", changes, c.End, hits)
			}
		}
	}
}

// extendTable opens a table, and adds one entry with the key "a", as far as the disk allows.
func extendTable(fs vfs.FS) {
	table, err := openTable(fs, "index")
	if err != nil {
		return
	}
	defer table.close()
	next := table.coverage
	next.End++
	_ = table.write([]row{{pack.HashKey("a"), Hit{next.End - 1, ledger.Height(next.End)}}}, table.coverage, next)
}

func TestAnIndexWithAnotherFormatInAFooterIsBuiltAgain(t *testing.T) {
	l, fs := newLog(1).grow(3), vfs.NewMem()
	for len(tablesIn(t, fs)) == 0 { // a close waits only so long for its flush
		x := start(t, l, Config{fs: fs})
		x.knows("a", 0)
		x.stop()
	}
	for _, name := range tablesIn(t, fs) {
		file, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		data, _ := io.ReadAll(file)
		data[len(data)-12] ^= 1
		if _, err := file.WriteAt(data, 0); err != nil || file.Close() != nil {
			t.Fatal(err)
		}
	}
	start(t, l, Config{fs: fs}).knows("a", 0)
}

func tablesIn(t *testing.T, fs vfs.FS) (tables []string) {
	t.Helper()
	names, _ := fs.List("index")
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			tables = append(tables, "index/"+name)
		}
	}
	return tables
}

func TestTheNodeDoesNotWaitForEverForItsIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := make(chan struct{})
		defer close(hung)
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			<-hung
			return nil
		}))
		start(t, newLog(1).grow(1), Config{fs: fs}).stop()
	})
}
