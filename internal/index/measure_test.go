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

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

var (
	fedEntries = flag.Uint64("fed", 0, "measure cold lookups, after feeding this many entries as a node would")
)

const (
	measuredKeys  = 2_000_000
	peakRate      = 120_000
	reportSeconds = 280 // of the peak: an eighth of a stretch
	coldRounds    = 40
	coldLookups   = 50 // in each round, which begins with every cache empty
)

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

func busy(table *table) bool {
	m := table.db.Metrics()
	return m.Flush.NumInProgress+m.Compact.NumInProgress > 0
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
	dir, all := t.TempDir(), *fedEntries
	table := must(openTable(vfs.Default, dir))
	began, rows := cpuTime(), make([]row, peakRate*followEvery/time.Second)
	reported := began
	var burst time.Duration // the most CPU that one run and its compactions took
	for p := uint64(0); p < all; {
		for i := range rows {
			rows[i], p = row{nthKey(rand.Uint64N(measuredKeys)), Hit{ledger.Position(p), ledger.Height(p / 500)}}, p+1
		}
		before := cpuTime()
		must(0, table.write(rows, coverage{}, coverage{End: ledger.Position(p)}))
		// At the true rate, compaction is done long before the next run comes.
		for len(table.buffer.rows) == 0 && busy(table) {
			time.Sleep(10 * time.Millisecond)
		}
		burst = max(burst, cpuTime()-before)
		if p%(reportSeconds*peakRate) == 0 {
			used, total := cpuTime(), table.db.Metrics().Total()
			fmt.Printf("at %d million: %.3f cores lately, %v for one run; each byte written %.1f times so far\n", p/1e6, (used-reported).Seconds()/reportSeconds, burst.Round(time.Millisecond),
				1+float64(total.TableBytesCompacted)/float64(total.TablesSize))
			reported = used
			burst = 0
		}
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
	fmt.Printf("%d entries, %.1f bytes each, %.3f cores at the peak; a cold lookup finds %d: median %v, p99 %v, longest %v\n",
		all, float64(evict(dir))/float64(all), cores, found/len(waits), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
}
