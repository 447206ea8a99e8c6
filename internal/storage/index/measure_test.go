//go:build linux

package index

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

var (
	fedEntries = flag.Uint64("fed", 0, "measure cold lookups, after feeding this many entries as a node would")
	oldEntries = flag.Uint64("old", 0, "put this many entries before those, as files that are already compacted")
)

const (
	measuredKeys = 2_000_000
	peakRate     = 120_000
	coldRounds   = 40
	coldLookups  = 50 // in each round, which begins with every cache empty
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// nthKey returns hashes that ascend with n.
func nthKey(n uint64) (key pack.KeyHash) {
	binary.BigEndian.PutUint64(key[:], n*(math.MaxUint64/measuredKeys))
	binary.BigEndian.PutUint64(key[8:], n*0x9e3779b97f4a7c15)
	return key
}

func cpuTime() time.Duration {
	var use unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &use))
	return time.Duration(use.Utime.Nano() + use.Stime.Nano())
}

// ingest gives the positions of one stretch to the keys in turn.
func ingest(t *testing.T, table *table, dir string, from, end uint64) {
	const keysInFile = measuredKeys / 100
	for first := uint64(0); first < measuredKeys; first += keysInFile {
		path := filepath.Join(dir, "old.tmp")
		file := objstorageprovider.NewFileWritable(must(vfs.Default.Create(path, vfs.WriteCategoryUnspecified)))
		w := sstable.NewWriter(file, sstable.WriterOptions{TableFormat: table.db.TableFormat(), Compression: sstable.NoCompression})
		var key, value []byte
		for n := first; n < first+keysInFile; n++ {
			for p := from + n; p < end; p += measuredKeys {
				key, value = appendRowKey(key[:0], nthKey(n), ledger.Position(p)), binary.AppendUvarint(value[:0], p/500)
				must(0, w.Set(key, value))
			}
		}
		must(0, w.Close())
		must(0, table.db.Ingest(t.Context(), []string{path}))
	}
}

func evict(dir string) (bytes int64) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, "*.sst"))) {
		if file, err := os.Open(path); err == nil {
			bytes += must(file.Stat()).Size()
			must(0, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			file.Close()
		}
	}
	return bytes
}

func TestMeasureColdLookups(t *testing.T) {
	if *fedEntries == 0 {
		t.Skip("needs -fed")
	}
	dir, all := t.TempDir(), *oldEntries+*fedEntries
	table := must(openTable(vfs.Default, dir))
	for from := uint64(0); from < *oldEntries; from += 1 << stretchBits {
		ingest(t, table, dir, from, min(from+1<<stretchBits, *oldEntries))
	}
	began, rows := cpuTime(), make([]row, peakRate*followEvery/time.Second)
	for p := *oldEntries; p < all; {
		for i := range rows {
			rows[i], p = row{nthKey(rand.Uint64N(measuredKeys)), Hit{ledger.Position(p), ledger.Height(p / 500)}}, p+1
		}
		must(0, table.write(rows, coverage{}, coverage{End: ledger.Position(p)}))
	}
	table.close()
	cores := (cpuTime() - began).Seconds() / (float64(*fedEntries) / peakRate)

	var waits []time.Duration
	var found int
	for range coldRounds {
		table = must(openTable(vfs.Default, dir))
		evict(dir)
		for range coldLookups {
			began := time.Now()
			hits, _, err := table.find(nthKey(rand.Uint64N(measuredKeys)), 0, noEnd, math.MaxInt)
			waits, found = append(waits, time.Since(began)), found+len(must(hits, err))
		}
		table.close()
	}
	slices.Sort(waits)
	fmt.Printf("%d entries, %.1f bytes each, %.2f cores at the peak; a cold lookup finds %d: median %v, p99 %v, longest %v\n",
		all, float64(evict(dir))/float64(all), cores, found/len(waits), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
}
