package blockstore

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func TestWhatRotSilences(t *testing.T) {
	log := newLog(8)
	for _, c := range []struct {
		name          string
		damaged       []byte
		wantHardState string
		wantTip       ledger.Height
	}{
		{"a block below a certified one", []byte(mark(3)), "second hard state", 8},
		{"the certified block, under later ones", []byte(mark(5)), "second hard state", 8},
		{"a hard state that was replaced", []byte("first hard state"), "second hard state", 8},
		{"a charter", log.Charters[0].Matches.Statements[0].Signature[:], "second hard state", 8},
		{"the hard state", []byte("second hard state"), "", 8},
		{"a synced block above the certificate", []byte(mark(7)), "", 8},
		{"the last write, which counts as torn", []byte(mark(8)), "second hard state", 7},
	} {
		story := func(t *testing.T, segmentBytes int) {
			live := vfs.NewMem()
			s, _, err := Open(testDir, Options{Log: log.ID, FS: live, SegmentBytes: segmentBytes})
			check(t, err)
			defer s.Close()
			r := &rig{s, t, log, live, nil}
			// A late spare would begin the next segment with the last write. That would then hold a copy of the hard state, and be torn by its rot.
			synctest.Wait()
			r.filing.Lock()
			r.sync(hardState("first hard state"), chain.Write{Charter: log.Charters[0]})
			r.sync(committed(log, 1, 5)...)
			r.sync(append(blocks(log, 6, 7), hardState("second hard state"))...)
			r.sync(blocks(log, 8, 8)...)
			fs := r.fs.Crash(keepNone)
			r.filing.Unlock()
			rot(t, fs, disk.SegmentsDir, c.damaged)

			r = openRig(t, log, fs)
			for range 2 { // the verdict must stand at the next start
				if got := viewOf(r.durable); got.hardState != c.wantHardState || got.tip.Height != c.wantTip {
					t.Fatalf("hard state %q and tip %d, want %q and %d", got.hardState, got.tip.Height, c.wantHardState, c.wantTip)
				}
				r = r.reopen()
			}
			r.sync(hardState("new seat"))
			if r = r.reopen(); string(r.durable.HardState) != "new seat" {
				t.Fatalf("a hard state written after the damage came back as %q", r.durable.HardState)
			}
		}
		for layout, segmentBytes := range map[string]int{"in two segments": testSegmentBytes, "in one": 4 * testSegmentBytes} {
			t.Run(c.name+", "+layout, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { story(t, segmentBytes) })
			})
		}
	}
}

// A badSectorFS cannot read one sector of any segment.
type badSectorFS struct {
	vfs.FS
	offset int64
}

type badSectorFile struct {
	vfs.File
	offset int64
}

func (b badSectorFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	f, err := b.FS.Open(name, flags)
	if flags&vfs.Direct == 0 {
		return f, err
	}
	return badSectorFile{f, b.offset}, err
}

func (b badSectorFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset <= b.offset && b.offset < offset+int64(len(p)) {
		return 0, syscall.EIO
	}
	return b.File.ReadAt(p, offset)
}

func TestUnreadableSectorIsRotAndNotTheEnd(t *testing.T) {
	r := openRig(t, newLog(3), vfs.NewMem())
	r.filing.Lock()
	r.sync(hardState("old"))
	r.sync(hardState("new"))
	r.commit(1, 1)
	fs := badSectorFS{r.fs.Crash(keepNone), disk.FirstOffset + vfs.Alignment}
	r.filing.Unlock()
	s, durable, err := Open(testDir, Options{Log: r.log.ID, FS: fs})
	check(t, err)
	if check(t, s.Close()); string(durable.HardState) != "new" {
		t.Fatalf("found %+v", viewOf(durable))
	}
}

func TestRottenTipSilencesEvenIfCertified(t *testing.T) {
	r := openRig(t, newLog(4), vfs.NewMem())
	r.sync(append(committed(r.log, 1, 4), hardState("seat"))...)
	check(t, r.Close())
	rotBlock(t, r.fs, 4)
	if r = r.reopen(); r.durable.HardState != nil {
		t.Fatal("the node would promise a tip below its vote")
	}
}

func TestRotBecomesAHoleThatFillMends(t *testing.T) {
	log := newLog(10)
	snapshot := log.Checkpoint()
	r := openRig(t, log, vfs.NewMem())
	r.commit(1, 11)
	r.sync(chain.Write{Snapshot: snapshot})
	r = r.reopen()
	rotBlock(t, r.fs, 4)
	rot(t, r.fs, disk.SegmentsDir, log.Certificate(6).Votes[0].Signature[:])
	rot(t, r.fs, evidenceDir, log.Block(8).Signature[:])

	if _, err := r.Read(4, 1<<20); !errors.Is(err, ErrMissing) {
		t.Fatalf("reading a rotten block: %v", err)
	}
	r.scrubAll()
	r.wantHeld(Range{Low: 1, High: 3}, Range{Low: 5, High: 5}, Range{Low: 7, High: 11})
	r.wantProven(Range{Low: 1, High: 7}, Range{Low: 9, High: 11})

	check(t, r.Fill(&Chain{Blocks: log.Span(4, 4).Blocks}))
	check(t, r.Fill(chainOf(log, 6, 6)))
	check(t, r.FillEvidence(&Evidence{Proposals: log.Commit(8, 8).Proposals}))
	r = r.reopen()
	r.scrubAll()
	r.wantProven(Range{Low: 1, High: 11})
	r.wantReadable(1, 11)
}

// The peer that mends it has the block, and never learnt that it was committed.
func TestATopBlockThatIsMendedWithoutItsCertificateCanBeRead(t *testing.T) {
	log := newLog(6)
	r := openRig(t, log, vfs.NewMem())
	r.commit(1, 6)
	r = r.reopen()
	rotBlock(t, r.fs, 6)
	if _, err := r.Read(6, 1<<20); !errors.Is(err, ErrMissing) {
		t.Fatalf("reading a rotten block: %v", err)
	}
	r.scrubAll()
	check(t, r.Fill(&Chain{Blocks: log.Span(6, 6).Blocks}))
	r.wantReadable(1, 6)
	r.reopen().wantReadable(1, 6)
}

func TestLostSnapshotLeavesTheTipPending(t *testing.T) {
	log := newLog(5)
	snapshot := log.Checkpoint()
	grow(log, 8)
	r := openRig(t, log, vfs.NewMem())
	r.sync(slices.Concat(committed(log, 1, 2), installSnapshot(log, snapshot), committed(log, 7, 8), []chain.Write{hardState("seat")})...)
	check(t, r.Close())
	flipBit(t, r.fs, snapshotFile, disk.LabelBytes+disk.HeadBytes)

	r = r.reopen()
	if d := r.durable; d.Snapshot != nil || d.HardState == nil || committedHeights(d) != (Range{Low: 1, High: 2}) ||
		!slices.Equal(pendingHeights(d), []ledger.Height{6, 7, 8}) {
		t.Fatalf("found %+v and pending %v", viewOf(d), pendingHeights(d))
	}
	r.sync(chain.Write{Commit: log.Span(6, 8)}, chain.Write{Snapshot: snapshot})
	if r = openRig(t, log, r.fs.Crash(keepNone)); committedHeights(r.durable) != (Range{Low: 6, High: 8}) {
		t.Fatalf("after committing again, it starts with %v", committedHeights(r.durable))
	}
}

func TestScrubRewritesSmallFiles(t *testing.T) {
	log := newLog(2)
	snapshot := log.Checkpoint()
	r := openRig(t, log, vfs.NewMem())
	r.sync(slices.Concat([]chain.Write{{Charter: log.Charters[0]}}, installSnapshot(log, snapshot))...)
	r.settle()
	for _, name := range []string{catalogFile, snapshotFile, evidenceDir + "/" + charterstore.BundleFile} {
		flipBit(t, r.fs, name, disk.LabelBytes+disk.HeadBytes)
	}
	r.scrubAll()
	if must(disk.ReadItem[catalog](r.folder, catalogFile)) == nil {
		t.Error("the catalog is still damaged")
	}
	if !slices.Equal(r.CharterStore().Lost(), []ledger.Hash{log.Charters[0].Hash()}) {
		t.Error("the damaged charter is not known to be lost")
	}
	check(t, r.FillCharters(log.Charters[0])) // as package history does
	if r = r.reopen(); r.durable.Snapshot == nil || r.durable.CharterStore.Load(log.Charters[0].Hash()) == nil {
		t.Errorf("found snapshot %v and %d charters", r.durable.Snapshot != nil, len(r.durable.StoredCharters))
	}
}

func TestCheckNoticesVanishedFiles(t *testing.T) {
	r := openRig(t, newLog(5), vfs.NewMem())
	r.commit(1, 3)
	first := r.Cursors[disk.LiveJournal].Segment
	r = r.reopen()
	r.commit(4, 5)
	r.settle()

	check(t, r.folder.Remove(first.File()))
	if check(t, r.Check()); r.Inventory().Held.Has(3) || !r.Inventory().Held.Has(4) {
		t.Fatalf("holds %v without the segment of block 3", r.Inventory().Held)
	}
	check(t, r.folder.Remove(certificatesFile(0)))
	check(t, r.folder.Remove(r.index.file(0)))
	check(t, r.Check())
	r.wantProven()
	r.wantHeld()

	check(t, r.folder.Remove(r.Cursors[disk.LiveJournal].Segment.File()))
	if r.Check() == nil || <-r.Failed() == nil {
		t.Fatal("the store goes on writing to a file that has no name")
	}
}

func TestFullDiskFailsTheStoreUntilThereIsRoom(t *testing.T) {
	synctest.Test(t, testFullDiskFailsTheStoreUntilThereIsRoom)
}

func testFullDiskFailsTheStoreUntilThereIsRoom(t *testing.T) {
	r := openRig(t, newLog(3), vfs.NewMem())
	r.sync(append(committed(r.log, 1, 2), hardState("seat"))...)
	synctest.Wait() // so that it is the next write that meets the full disk
	var full atomic.Bool
	full.Store(true)
	r.fs.Intercept(func(string) error {
		if full.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	r.Write(blocks(r.log, 3, 3), func() { t.Error("a write that failed was reported as synced") })
	if err := <-r.Failed(); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), testDir) {
		t.Fatalf("failed with %v", err)
	}
	full.Store(false)
	r.Write(nil, func() { t.Error("a failed store reported a sync") })
	check(t, r.Close())

	full.Store(true)
	if _, _, err := Open(testDir, Options{Log: r.log.ID, FS: r.fs}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("opening a full disk: %v", err)
	}
	full.Store(false)
	if r = r.reopen(); viewOf(r.durable) != (view{"seat", 0, r.log.Block(2).Tip(), 2}) {
		t.Fatalf("found %+v", viewOf(r.durable))
	}
}

// Repair looks at the proposal above a hole. A run of damage used to be found one height at each attempt.
func TestARunOfDamagedProposalsIsFoundAtOnce(t *testing.T) {
	r := openRig(t, newLog(20), vfs.NewMem())
	r.commit(1, 20)
	r.settle()
	for h := ledger.Height(5); h <= 15; h++ {
		rot(t, r.fs, evidenceDir, r.log.Block(h).Signature[:])
	}
	if _, err := r.Proposal(5); !errors.Is(err, ErrMissing) {
		t.Fatalf("reading a damaged proposal: %v", err)
	}
	r.wantProven(Range{Low: 1, High: 4}, Range{Low: 16, High: 20})
}

func FuzzOpen(f *testing.F) {
	log := newLog(3)
	r := openRig(f, log, vfs.NewMem())
	r.sync(append(committed(log, 1, 2), hardState("seat"), chain.Write{Charter: log.Charters[0]})...)
	check(f, r.Close())
	var names []string
	for name, data := range files(r.fs) {
		f.Add(len(names), data)
		names = append(names, name)
	}
	f.Fuzz(func(t *testing.T, file int, data []byte) {
		fs := r.fs.Crash(keepAll)
		setFile(t, fs, names[uint(file)%uint(len(names))], data)
		if s, _, err := Open(testDir, Options{Log: log.ID, FS: fs, SegmentBytes: testSegmentBytes}); err == nil {
			check(t, s.Close())
		} else if !errors.Is(err, ErrForeign) {
			t.Fatal(err)
		}
	})
}
