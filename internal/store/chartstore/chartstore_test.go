package chartstore

import (
	"errors"
	"reflect"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

func open(t testing.TB, fs vfs.FS, dir string) *Store {
	s, err := Open(fs, dir)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// follow adds a block with some entries of 1 KB, below a tip that is a little ahead, as a node does.
func follow(t testing.TB, s *Store, height ledger.Height, entries int) {
	b := Block{Header: ledger.Header{Height: height}}
	commit, placement := ledger.Commit{Proposals: []ledger.Proposal{{Header: b.Header}}}, new(ledger.Placement)
	entry := ledger.Entry{Origin: "north", System: "s", Writer: "w", Sequence: 1, Key: "ann", Payload: make([]byte, 1000)}
	for i := range uint64(entries) {
		b.Receipts = append(b.Receipts, ledger.Receipt{Position: ledger.Position(uint64(height)<<16 + i), Index: i, Entry: entry, Pack: placement, Commit: commit})
	}
	if err := errors.Join(s.Attach(ledger.Hash{1}, &ledger.Header{Height: height + 3}, height+2), s.Put([]Block{b}, disk.Range{Low: height, High: height})); err != nil {
		t.Fatal(err)
	}
}

// rewritten returns how many bytes compactions have written, for each that was flushed.
func rewritten(s *Store) float64 {
	<-s.Flush()
	for s.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(time.Millisecond)
	}
	var flushed, compacted uint64
	for _, level := range s.db.Metrics().Levels {
		flushed, compacted = flushed+level.TableBytesFlushed, compacted+level.TableBytesCompacted
	}
	return float64(compacted) / float64(flushed)
}

func BenchmarkFollowingTheLog(b *testing.B) {
	s := open(b, vfs.Default, b.TempDir())
	defer s.Close()
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	for i := range b.N {
		follow(b, s, ledger.Height(i+1), 1000)
	}
	b.ReportMetric(rewritten(s), "rewritten/byte")
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N*1000), "cpu-ns/entry")
}

func TestABusyStoreWritesEachRecordOnce(t *testing.T) {
	s := open(t, vfs.NewMem(), "charts")
	defer s.Close()
	for height := range ledger.Height(200) {
		follow(t, s, height+1, 400)
		if height%10 == 0 { // so that no two files wait together, however slow the machine is
			for s.db.Metrics().Compact.NumInProgress+s.db.Metrics().Flush.NumInProgress > 0 {
				time.Sleep(time.Millisecond)
			}
		}
	}
	if got := rewritten(s); got > 0.5 {
		t.Errorf("compactions wrote %.1f bytes for each that was flushed", got)
	}
}

func TestAQuietStoreJoinsItsSmallFiles(t *testing.T) {
	s := open(t, vfs.NewMem(), "charts")
	defer s.Close()
	for height := range ledger.Height(100) {
		follow(t, s, height+1, 1)
		rewritten(s)
	}
	if files := s.db.Metrics().Total().TablesCount; files > 10 {
		t.Errorf("100 small flushes left %d files", files)
	}
}

func TestTheLastCoverageIsFoundAfterEachChange(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, "charts")
	defer func() { s.Close() }()
	reopen := func(after string, err error, first ledger.Height) {
		t.Helper()
		want := *s.Coverage()
		s.Close()
		s = open(t, fs, "charts")
		got, header := *s.Coverage(), s.First()
		if len(got.Whole)+len(want.Whole) == 0 {
			got.Whole = want.Whole
		}
		if err != nil || !reflect.DeepEqual(got, want) || (header == nil) != (first == 0) || header != nil && header.Height != first {
			t.Fatalf("after %s (%v) the coverage is %v and the first header %v, want %v and block %d", after, err, got, header, want, first)
		}
	}
	for height := ledger.Height(10); height < 20; height++ {
		follow(t, s, height, 2)
	}
	reopen("new blocks", nil, 10)
	reopen("an old block", s.Put([]Block{{Header: ledger.Header{Height: 5}}}, disk.Range{Low: 5, High: 5}), 5)
	reopen("a cut", s.Attach(ledger.Hash{1}, &ledger.Header{Height: 30}, 15), 5)
	reopen("making room", s.Shed(12), 12)
	reopen("a drop of all", s.DropBelow(25), 0)
	follow(t, s, 28, 2)
	reopen("a block after that", nil, 28)
}
