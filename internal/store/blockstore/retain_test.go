package blockstore

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// advance commits n more blocks and then a checkpoint.
func (r *rig) advance(n int) {
	r.t.Helper()
	low := r.Inventory().Top.Height + 1
	snapshot := grow(r.log, len(r.log.Blocks)+n).Checkpoint()
	for h := low; h <= snapshot.Height; h++ {
		r.commit(h, h)
		synctest.Wait() // for the next segment, lest the scheduler decide how large this one gets
	}
	r.sync(chain.Write{Snapshot: snapshot})
	r.settle()
}

func segmentBytes(fs vfs.FS) (total int64) {
	for _, size := range must(fs.List(testDir + "/" + disk.SegmentsDir)) {
		total += size
	}
	return total
}

// The bound must hold however late the next segment is, so this does not wait for it.
func TestRetentionBoundsTheDiskAndKeepsTheEvidence(t *testing.T) {
	const retention = 16 * testSegmentBytes
	r := openRig(t, newLog(1), vfs.NewMem())
	r.sync(hardState("seat"), chain.Write{Charter: r.log.Charters[0]})
	for range 100 {
		low := r.Inventory().Top.Height + 1
		snapshot := grow(r.log, len(r.log.Blocks)+5).Checkpoint()
		r.commit(low, snapshot.Height)
		r.sync(chain.Write{Snapshot: snapshot})
		r.settle()
		check(t, r.Drop(r.RetainFrom(retention, time.Time{})))
	}
	top := r.Inventory().Top.Height
	if used := segmentBytes(r.fs); used > 2*retention {
		t.Errorf("segments take %d bytes for a retention of %d", used, retention)
	}
	if _, err := r.Read(top-1, 1); err != nil || r.Inventory().Held.Has(top/2) {
		t.Fatalf("holds %v: %v", r.Inventory().Held, err)
	}
	// With the catalog gone too, all must be found again from reused segments.
	check(t, r.Close())
	check(t, r.folder.Remove(catalogFile))
	r = r.reopen()
	if got := viewOf(r.durable); got != (view{"seat", 1, r.log.Block(top).Tip(), top}) {
		t.Fatalf("found %+v", got)
	}
	r.scrubAll()
	r.wantProven(Range{Low: 1, High: top})
	r.wantReadable(top-20, top)
}

func TestRetentionKeepsWhatTheStartNeeds(t *testing.T) {
	synctest.Test(t, testRetentionKeepsWhatTheStartNeeds)
}

func testRetentionKeepsWhatTheStartNeeds(t *testing.T) {
	r := openRig(t, newLog(1), vfs.NewMem())
	r.advance(20)
	start := r.Inventory().Top.Height
	grow(r.log, 60)
	r = r.reopen()
	r.commit(start+1, 60)
	r.settle()
	if got := r.RetainFrom(0, time.Now().Add(-time.Hour)); got != 1 {
		t.Errorf("a retention of an hour begins at block %d", got)
	}
	if bySize, byAge := r.RetainFrom(1, time.Time{}), r.RetainFrom(0, time.Now().Add(time.Hour)); bySize != start || byAge != start {
		t.Errorf("empty retentions begin at %d and %d, want the checkpoint %d", bySize, byAge, start)
	}
	check(t, r.Drop(60))
	if _, err := r.Read(2, 1); !errors.Is(err, ErrMissing) {
		t.Errorf("reading a dropped block: %v", err)
	}
	if r = r.reopen(); committedHeights(r.durable) != (Range{Low: start, High: 60}) {
		t.Errorf("starts with %v", committedHeights(r.durable))
	}
}

func TestACrashDuringADropLeavesNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openRig(t, newLog(1), vfs.NewMem())
		r.advance(60)
		crashes := r.fs.CrashesDuring(func() { check(t, r.Drop(55)) })
		if r.Inventory().Held.Has(1) {
			t.Fatal("nothing was dropped")
		}
		for i, fs := range crashes {
			var logged strings.Builder
			logger := slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{Level: slog.LevelWarn}))
			s, durable, err := Open(testDir, Options{Log: r.log.ID, FS: fs, SegmentBytes: testSegmentBytes, Logger: logger})
			check(t, err)
			after := &rig{s, t, r.log, fs, durable}
			after.scrubAll()
			after.wantReadable(55, r.Inventory().Top.Height)
			if check(t, after.Close()); logged.Len() > 0 {
				t.Fatalf("crash %d: %s", i, &logged)
			}
		}
	})
}

func TestSegmentThatOverranIsNotReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openRig(t, newLog(1), vfs.NewMem())
		synctest.Wait()
		release := stall(t, r.fs, func(name string) bool { return strings.HasSuffix(name, disk.SegmentsDir) })
		r.advance(50)
		release()
		for range 4 {
			r.advance(5)
			check(t, r.Drop(r.RetainFrom(1, time.Time{})))
		}
		for name, size := range must(r.fs.List(testDir + "/" + disk.SegmentsDir)) {
			if size > 2*testSegmentBytes {
				t.Errorf("%s still takes %d bytes", name, size)
			}
		}
	})
}

// A segment used to grow for as long as the next was late, and to take the disk past any retention.
func TestWritesWaitForTheNextSegmentBeforeOneOutgrowsTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks = 200
		r := openRig(t, newLog(blocks), vfs.NewMem())
		synctest.Wait()
		release := stall(t, r.fs, func(name string) bool { return strings.HasSuffix(name, disk.SegmentsDir) })
		for h := ledger.Height(1); h <= blocks; h++ {
			r.Write(committed(r.log, h, h), func() {})
			synctest.Wait()
		}
		if used := segmentBytes(r.fs); used > 16*testSegmentBytes || r.Backlog() == 0 {
			t.Errorf("segments take %d bytes, and %d wait", used, r.Backlog())
		}
		release()
		r.sync()
		r.wantHeld(Range{Low: 1, High: blocks})
	})
}

// A countingFS counts the bytes that are read.
type countingFS struct {
	vfs.FS
	bytes *atomic.Int64
}

type countingFile struct {
	vfs.File
	bytes *atomic.Int64
}

func (c countingFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	f, err := c.FS.Open(name, flags)
	return countingFile{f, c.bytes}, err
}

func (c countingFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := c.File.ReadAt(p, offset)
	c.bytes.Add(int64(n))
	return n, err
}

func TestStartReadsNoMoreOfALongerLog(t *testing.T) {
	synctest.Test(t, testStartReadsNoMoreOfALongerLog)
}

func testStartReadsNoMoreOfALongerLog(t *testing.T) {
	r := openRig(t, newLog(1), vfs.NewMem())
	readAtStart := func() int64 {
		fs := countingFS{r.fs.Crash(keepNone), new(atomic.Int64)}
		s, _, err := Open(testDir, Options{Log: r.log.ID, FS: fs, SegmentBytes: testSegmentBytes})
		check(t, err)
		check(t, s.Close())
		return fs.bytes.Load()
	}
	r.advance(50)
	short := readAtStart()
	r.advance(500)
	if long := readAtStart(); long > 2*short {
		t.Errorf("a start reads %d bytes of a short log and %d of one ten times as long", short, long)
	}
}

func TestEvidenceIsReadFromAFolderInUse(t *testing.T) {
	log, dir := ledgertest.New(1, 3, 0), t.TempDir()
	grow(log, 300)
	log.Open(log.ByYield(log.Seat(1), log.Group(0, 1, 2)))
	grow(log, 310)
	s, _, err := Open(dir, Options{Log: log.ID})
	check(t, err)
	defer s.Close()
	r := &rig{Store: s, t: t, log: log}
	writes := []chain.Write{{Charter: log.Charters[0]}, {Charter: log.Charters[1]}}
	for h := ledger.Height(1); h <= 300; h += 10 {
		writes = append(writes, committed(log, h, h+9)...)
	}
	r.sync(writes...)
	r.settle()
	r.sync(append(committed(log, 301, 309), blocks(log, 310, 310)...)...)

	var all Evidence
	check(t, ReadEvidence(dir, log.ID, func(e *Evidence) error {
		all = Evidence{append(all.Charters, e.Charters...), append(all.Proposals, e.Proposals...), append(all.Certificates, e.Certificates...)}
		return nil
	}))
	var certified []ledger.Height
	for _, c := range all.Certificates {
		certified = append(certified, c.Tip.Height)
	}
	if len(all.Charters) != 2 || !slices.Equal(all.Proposals, log.Commit(1, 310).Proposals) {
		t.Errorf("found %d charters and %d proposals", len(all.Charters), len(all.Proposals))
	}
	if want := []ledger.Height{250, 300, 309}; !slices.Equal(certified, want) {
		t.Errorf("found certificates of %v, want an interval's end, a round's end and the top: %v", certified, want)
	}
	if err := ReadEvidence(t.TempDir(), log.ID, nil); err == nil || !strings.Contains(err.Error(), "not a node's data folder") {
		t.Errorf("reading an empty folder: %v", err)
	}
}
