package blockstore

import (
	"bytes"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestOnARealDisk(t *testing.T) {
	log, dir := newLog(4), t.TempDir()+"/a/b"
	check(t, Create(dir, []byte("set up")))
	if Create(dir, []byte("again")) == nil {
		t.Fatal("a second set-up overwrote the first")
	}
	s, durable, err := Open(dir, Options{Log: log.ID})
	if check(t, err); string(durable.HardState) != "set up" {
		t.Fatalf("the hard state is %q", durable.HardState)
	}
	if _, _, err := Open(dir, Options{Log: log.ID}); !errors.Is(err, vfs.ErrLocked) {
		t.Fatalf("a second open: %v", err)
	}
	s.Write(append(committed(log, 1, 3), blocks(log, 4, 4)...), nil)
	check(t, s.Close())

	s, durable, err = Open(dir, Options{Log: log.ID})
	check(t, err)
	defer s.Close()
	if got := viewOf(durable); got != (view{"set up", 0, log.Block(4).Tip(), 3}) {
		t.Fatalf("found %+v", got)
	}
}

func TestForeignFolderIsRefusedUntouched(t *testing.T) {
	r := openRig(t, newLog(2), vfs.NewMem())
	r.commit(1, 2)
	check(t, r.Close())
	refused := func(fs *vfs.Mem, log ledger.Hash, words string) {
		t.Helper()
		before := files(fs)
		if _, _, err := Open(testDir, Options{Log: log, FS: fs}); !errors.Is(err, ErrForeign) || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want a refusal that says %q", err, words)
		}
		if !maps.EqualFunc(before, files(fs), bytes.Equal) {
			t.Error("the refused folder was changed")
		}
	}
	refused(r.fs, ledger.Hash{1}, "belongs to log "+r.log.ID.String())

	newer, data := r.fs.Crash(keepAll), files(r.fs)[catalogFile]
	data[len("kestrel")]++
	disk.Seal(data[:disk.LabelBytes-disk.ChecksumBytes], 0, 0)
	setFile(t, newer, catalogFile, data)
	refused(newer, r.log.ID, "format version 8")

	check(t, r.fs.Remove(testDir+"/"+catalogFile))
	refused(r.fs, ledger.Hash{1}, "belongs to log")
}

func TestFormatIsPinned(t *testing.T) {
	got := disk.AppendRecord(disk.Label(ledger.Hash{0xaa}), disk.Head{
		Salt: disk.Salt{1, 2}, Before: disk.Tally{Records: 3, HardStates: 4, Blocks: 5, Highest: 6}, Synced: 7, Kind: kindHardState,
	}, disk.Raw("hi"))
	const want = "6b65737472656c07" + "aa00000000000000000000000000000000000000000000000000000000000000" + "98b3d987" +
		"0102000000000000" + "0000000000000003000000000000000400000000000000050000000000000006" +
		"0000000000000007" + "01" + "0000000000000002" + "6869" + "b5164f50"
	if hex.EncodeToString(got) != want {
		t.Errorf("a label and a record are now %x", got)
	}
	s := newStore(testDir, Options{})
	if places, proposals := s.index.slotBytes(), s.proposals.slotBytes(); places != 102 || proposals != 348 {
		t.Errorf("slots are now %d and %d bytes", places, proposals)
	}
}

// stall holds up the changes to files whose names contain part, until release is called.
func stall(t *testing.T, fs *vfs.Mem, part func(name string) bool) (release func()) {
	released := make(chan struct{})
	fs.Intercept(func(name string) error {
		if part(name) {
			<-released
		}
		return nil
	})
	release = func() {
		select {
		case <-released:
		default:
			close(released)
		}
	}
	t.Cleanup(release)
	return release
}

func TestQueuedWritesShareOneSyncAndCanBeReadBefore(t *testing.T) {
	r := openRig(t, newLog(6), vfs.NewMem())
	live := r.Cursors[disk.LiveJournal].Segment.Base()
	var changes atomic.Int64
	release := stall(t, r.fs, func(name string) bool { return strings.Contains(name, live) && changes.Add(1) > 0 })
	var order []ledger.Height
	for h := ledger.Height(1); h <= 6; h++ {
		r.Write(committed(r.log, h, h), func() { order = append(order, h) })
	}
	r.wantReadable(1, 6)
	if r.wantHeld(); r.Backlog() < 5000 || len(order) > 0 {
		t.Fatalf("with the disk stalled, the backlog is %d and %v are synced", r.Backlog(), order)
	}
	release()
	r.sync()
	if !slices.Equal(order, []ledger.Height{1, 2, 3, 4, 5, 6}) || r.Backlog() != 0 || changes.Load() > 4 {
		t.Fatalf("synced %v in %d writes and syncs, with a backlog of %d", order, changes.Load(), r.Backlog())
	}
}

func TestAStoreSaysHowLongItsSyncHasTaken(t *testing.T) {
	r := openRig(t, newLog(1), vfs.NewMem())
	live := r.Cursors[disk.LiveJournal].Segment.Base()
	release := stall(t, r.fs, func(name string) bool { return strings.Contains(name, live) })
	r.Write(committed(r.log, 1, 1), func() {})
	await := func(what string, done func() bool) {
		for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("it never says that %s", what)
			}
		}
	}
	await("the sync is old", func() bool { return r.Busy() > 20*time.Millisecond })
	release()
	await("the sync is over", func() bool { return r.Backlog() == 0 && r.Busy() == 0 })
}

func TestVotesWaitForNoOtherFile(t *testing.T) {
	log := newLog(30)
	snapshot := log.Checkpoint()
	r := openRig(t, grow(log, 40), vfs.NewMem())
	live := r.Cursors[disk.LiveJournal].Segment.Base()
	r.commit(1, 1)
	stall(t, r.fs, func(name string) bool { return !strings.Contains(name, live[:len("live-")]) })
	r.commit(2, 31)
	r.sync(chain.Write{Snapshot: snapshot}, hardState("promise"), chain.Write{Charter: log.Charters[0]})
	r.commit(32, 40)
	r.wantHeld(Range{Low: 1, High: 40})
}

func TestUnhurriedWriteIsSyncedAllTheSame(t *testing.T) {
	r := openRig(t, newLog(1), vfs.NewMem())
	r.Write(committed(r.log, 1, 1), nil)
	for !r.Inventory().Held.Has(1) {
		time.Sleep(time.Millisecond)
	}
}

func TestBlockIsWrittenOnceAndReadUpToACertificate(t *testing.T) {
	r := openRig(t, newLog(9), vfs.NewMem())
	r.sync(blocks(r.log, 1, 9)...)
	r = r.reopen()
	r.sync(chain.Write{Commit: r.log.Span(1, 4)}, chain.Write{Commit: r.log.Span(5, 6)}, chain.Write{Commit: r.log.Span(7, 8)})
	for range 2 { // from memory, then from the disk
		for _, c := range []struct {
			from, want ledger.Height
			maxBytes   int
		}{{2, 4, 1}, {4, 4, 1}, {5, 6, 4000}, {2, 8, 1 << 20}} {
			span := must(r.Read(c.from, c.maxBytes))
			if check(t, checkSpan(r.log, span, c.from)); span.Certificate.Tip.Height != c.want {
				t.Errorf("%d bytes from block %d end at %v, want %d", c.maxBytes, c.from, span.Certificate.Tip, c.want)
			}
		}
		if _, err := r.Read(9, 1); !errors.Is(err, ErrMissing) {
			t.Errorf("reading an uncommitted block: %v", err)
		}
		if h, err := r.Locate(r.log.Block(6).First); h != 6 {
			t.Errorf("located block %d, want 6: %v", h, err)
		}
		if _, err := r.Locate(r.log.Block(9).First); !errors.Is(err, ErrMissing) {
			t.Errorf("locating an uncommitted entry: %v", err)
		}
		r = r.reopen()
	}
	if n := bytes.Count(slices.Concat(slices.Collect(maps.Values(files(r.fs)))...), []byte(mark(5))); n != 1 {
		t.Errorf("the disk has %d copies of a block", n)
	}
}

func TestBlocksLeftUndecidedByASnapshotInstallAreKeptAndAdopted(t *testing.T) {
	log := newLog(9)
	snapshot := log.Checkpoint()
	r := openRig(t, log, vfs.NewMem())
	r.sync(slices.Concat(committed(log, 1, 2), blocks(log, 3, 5), installSnapshot(log, snapshot))...)
	r = r.reopen().reopen()
	if r.wantHeld(Range{Low: 1, High: 2}, Range{Low: 10, High: 10}); len(r.durable.Pending) > 0 {
		t.Fatalf("blocks %v, below the snapshot, are pending", pendingHeights(r.durable))
	}
	if chain, err := r.ReadChain(Range{Low: 1, High: 5}, log.Block(5).Hash(), 1<<20); err != nil || len(chain.Blocks) != 3 {
		t.Fatalf("a peer cannot get the undecided blocks: %v", err)
	}
	if _, err := r.ReadChain(Range{Low: 1, High: 5}, ledger.Hash{1}, 1<<20); !errors.Is(err, ErrMissing) {
		t.Fatalf("asking for another block at their height: %v", err)
	}
	check(t, r.Fill(chainOf(log, 6, 9)))
	r.wantProven(Range{Low: 1, High: 10})
	r.reopen().wantReadable(1, 10)
}

func TestTableSpansPages(t *testing.T) {
	tbl := newStore(testDir, Options{FS: vfs.NewMem()}).index
	values := map[ledger.Height]*place{}
	for _, h := range []ledger.Height{pageHeights - 1, pageHeights, pageHeights + 2} {
		values[h] = &place{Block: location{Offset: uint64(h)}}
	}
	check(t, tbl.write(values))
	for i, got := range must(tbl.read(Range{Low: pageHeights - 2, High: pageHeights + 3})) {
		h := pageHeights - 2 + ledger.Height(i)
		if want := values[h]; (got == nil) != (want == nil) || got != nil && *got != *want {
			t.Errorf("height %d has %v, want %v", h, got, want)
		}
	}
}

func TestRangesAgreeWithBits(t *testing.T) {
	const top = 5
	for bits := range 1 << top {
		var set Ranges
		for h := range ledger.Height(top) {
			if bits>>h&1 == 1 {
				set = set.With(Range{Low: h + 1, High: h + 1})
			}
		}
		holes, whole := set.Holes(Range{Low: 1, High: top}), set
		for _, hole := range holes {
			whole = whole.With(hole)
		}
		for h := range ledger.Height(top) {
			if want := bits>>h&1 == 1; set.Has(h+1) != want || holes.Has(h+1) == want || !slices.Equal(whole, Ranges{{Low: 1, High: top}}) {
				t.Fatalf("%05b became %v with holes %v", bits, set, holes)
			}
		}
	}
}
