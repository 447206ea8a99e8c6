package recovery

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// A faultyFS fails every read, or every write, once so many have been made. It spares the disk all syncs.
type faultyFS struct {
	vfs.OS
	readsLeft, writesLeft atomic.Int64
	only                  string // writes fail only in files that have this in their names
}

type faultyFile struct {
	vfs.File
	fs   *faultyFS
	name string
}

const noFault = 1 << 40

func useFaultyDisks(t *testing.T) *faultyFS {
	f := new(faultyFS)
	f.mend()
	disks = f
	t.Cleanup(func() { disks = vfs.OS{} })
	return f
}

// mend reports whether anything has failed.
func (f *faultyFS) mend() bool { return min(f.readsLeft.Swap(noFault), f.writesLeft.Swap(noFault)) < 0 }

func (f *faultyFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	file, err := f.OS.Open(name, flags&^vfs.Direct)
	return faultyFile{file, f, name}, err
}

func (*faultyFS) MkdirAll(dir string) error { return os.MkdirAll(dir, 0o700) }
func (*faultyFS) SyncDir(string) error      { return nil }
func (faultyFile) Sync() error              { return nil }

func (f faultyFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fs.readsLeft.Add(-1) < 0 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func (f faultyFile) WriteAt(p []byte, offset int64) (int, error) {
	if strings.Contains(f.name, f.fs.only) && f.fs.writesLeft.Add(-1) < 0 {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, offset)
}

func contentsOf(t *testing.T, dir string) map[string]string {
	contents := map[string]string{}
	check(t, filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(name)
		contents[name] = string(data)
		return err
	}))
	return contents
}

func TestPlanningChangesNoSurvivorAndTakesNoFailedReadForALoss(t *testing.T) {
	faulty := useFaultyDisks(t)
	l, snapshot := sample()
	dir := survivor{top: 10}.write(t, l, snapshot)
	before := contentsOf(t, dir)
	for reads, failed := int64(0), true; failed; reads++ {
		faulty.readsLeft.Store(reads)
		var draft *Draft
		survivors, err := Open(t.Context(), l.Genesis, []string{dir}, nil)
		if err == nil {
			draft, err = survivors.Draft(t.Context(), true)
			err = errors.Join(err, survivors.Close())
		}
		failed = faulty.mend()
		if failed && !errors.Is(err, syscall.EIO) || !failed && (err != nil || draft.Base().Height != 10) {
			t.Fatalf("after %d reads, failed: %v; planning gave %v", reads, failed, err)
		}
		if !maps.Equal(contentsOf(t, dir), before) {
			t.Fatalf("with %d reads, planning changed the folder", reads)
		}
	}
}

// wantWhole requires that a folder is in era 1, and has every block up to top with all its bodies.
func wantWhole(t *testing.T, l *ledgertest.Log, dir string, top ledger.Height) {
	t.Helper()
	f, err := openExisting(dir, l.ID)
	check(t, err)
	defer f.Close()
	if f.era != 1 || f.found.Snapshot == nil {
		t.Fatalf("it is in era %d, and has a snapshot: %v", f.era, f.found.Snapshot != nil)
	}
	for h := ledger.Height(1); h <= top; h++ {
		if b, err := f.ReadBlock(h); err != nil || !withBodies(b, f).Whole() {
			t.Fatalf("block %d is not there whole: %v", h, err)
		}
	}
}

// markWhole has a folder count its whole blocks, as its node would have. A plan then leaves them to be copied from it.
func markWhole(t *testing.T, l *ledgertest.Log, dir string) {
	f, err := openFolder(dir, l.ID)
	check(t, err)
	for h := ledger.Height(1); h <= f.Inventory().Top.Height; h++ {
		f.packs.MarkWhole(l.Block(h).Outline())
	}
	check(t, f.Close())
}

func TestApplyingCanFailAtAnyWriteAndBeRepeated(t *testing.T) {
	faulty := useFaultyDisks(t)
	l, snapshot := sample()
	history := survivor{top: 10}.write(t, l, snapshot)
	markWhole(t, l, history)
	plan := planFrom(t, l, history)
	for _, full := range []string{"", packstore.Dir} { // the whole disk, or the bodies first
		faulty.only = full
		for writes, failed := int64(0), true; failed; writes++ {
			keys := keysWithTicket(t, plan, l.Seat(0).Node)
			dir := filepath.Join(keys, "data")
			faulty.writesLeft.Store(writes)
			outcome, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, keys, history)
			failed = faulty.mend()
			if err != nil {
				outcome, err = plan.Apply(l.Genesis, l.Seat(0).Node, dir, keys, history)
				check(t, err)
			}
			if !outcome.Seated && !outcome.Already {
				t.Fatalf("a failure after %d writes has cost the node its seat", writes)
			}
			wantWhole(t, l, dir, 10)
		}
	}
}

func TestEachHistoryGivesTheBodiesThatOnlyItHas(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	holder := survivor{top: 10}.write(t, l, snapshot)
	markWhole(t, l, holder)
	lacking := survivor{10, []ledger.Height{3}}.write(t, l, snapshot)
	dir := filepath.Join(t.TempDir(), "data")
	_, err := planFrom(t, l, holder).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir(), lacking, holder)
	check(t, err)
	wantWhole(t, l, dir, 10)
}

// rot flips a bit in every copy of some bytes, in the files of a folder.
func rot(t *testing.T, dir string, needle []byte) {
	t.Helper()
	rotten := string(append([]byte{needle[0] ^ 1}, needle[1:]...))
	found := false
	for name, data := range contentsOf(t, dir) {
		found = found || strings.Contains(data, string(needle))
		check(t, os.WriteFile(name, []byte(strings.ReplaceAll(data, string(needle), rotten)), 0o600))
	}
	if !found {
		t.Fatal("nothing has rotted")
	}
}

// A folder's last proposal is in its evidence, and again in the block.
func TestRotAtTheEndOfASurvivorDoesNotMakeItPassForEmpty(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	stale := survivor{top: 7}.write(t, l, snapshot)
	for where, want := range map[string]ledger.Height{"evidence": 10, ".": 9} {
		better := survivor{top: 10}.write(t, l, snapshot)
		rot(t, filepath.Join(better, where), l.Block(10).Root[:])
		if base := planFrom(t, l, stale, better).Base().Height; base != want {
			t.Errorf("with rot in %q the base is block %d, and all up to %d survive", where, base, want)
		}
	}
}

// The node could be started, and so use the seat, with nothing to show it once the disk was lost.
func TestNoSeatIsGivenWithoutItsMark(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 10}.write(t, l, snapshot))
	keys := keysWithTicket(t, plan, l.Seat(0).Node)
	sound := disks
	disks = unsyncable{sound, keys}
	dir := filepath.Join(t.TempDir(), "data")
	if _, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, keys); err == nil {
		t.Fatal("it left no mark, and succeeded")
	}
	disks = sound
	outcome, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, keys)
	if err != nil || !outcome.Seated {
		t.Fatalf("once the mark can be written: %+v, %v", outcome, err)
	}
	check(t, os.RemoveAll(dir))
	if outcome, err = plan.Apply(l.Genesis, l.Seat(0).Node, dir, keys); err != nil || outcome.Seated {
		t.Errorf("on a new disk: %+v, %v", outcome, err)
	}
}

// A folder that an era gave up, such as one that it set aside, still has the history below that era's base.
func TestAFolderThatWasGivenUpStillGivesWhatWasKept(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	givenUp := survivor{top: 10}.write(t, l, snapshot)
	for where, needle := range map[string][]byte{packstore.Dir: l.Block(7).Packs[0].Body, disk.SegmentsDir: l.Block(7).Root[:]} {
		kept := survivor{top: 8}.write(t, l, snapshot)
		first := planFrom(t, l, kept)
		_, err := first.Apply(l.Genesis, l.Seat(0).Node, kept, t.TempDir())
		check(t, err)
		rot(t, filepath.Join(kept, where), needle)

		survivors, err := Open(t.Context(), l.Genesis, []string{givenUp, kept}, nil, &first.Recovery.Signed)
		check(t, err)
		draft, err := survivors.Draft(t.Context(), false)
		check(t, errors.Join(err, survivors.Close()))
		if base := draft.Base().Height; base != 8 {
			t.Errorf("with rot in %s the base is block %d, and the era kept 8, which all survive", where, base)
		}
	}
}

func TestAFolderThatWasGivenUpGivesNothingOfItsOwnBranch(t *testing.T) {
	useFaultyDisks(t)
	l, other, snapshot, _ := haunted(8)
	for range 4 {
		other.Append("given up")
	}
	givenUp := survivor{top: other.Head().Height}.write(t, other, snapshot)
	kept := survivor{top: 10}.write(t, l, snapshot)
	first := planFrom(t, l, kept)
	_, err := first.Apply(l.Genesis, l.Seat(0).Node, kept, t.TempDir())
	check(t, err)
	for _, h := range []ledger.Height{8, 9} {
		rot(t, kept, l.Block(h).Root[:])
	}
	survivors, err := Open(t.Context(), l.Genesis, []string{givenUp, kept}, nil, &first.Recovery.Signed)
	check(t, err)
	draft, err := survivors.Draft(t.Context(), false)
	check(t, errors.Join(err, survivors.Close()))
	if *draft.Base() != l.Block(7).Header {
		t.Errorf("the base is %v, and the branches share only 7 blocks", draft.Base().Tip())
	}
}

// An attempt fails, as on a full disk. The folder is copied to another disk, where the node takes its seat. Later it goes back to the first.
func TestACopyFromAFailedAttemptGivesNoSeatAgain(t *testing.T) {
	faulty := useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 10}.write(t, l, snapshot))
	for writes := int64(0); ; writes++ {
		keys := keysWithTicket(t, plan, l.Seat(0).Node)
		first, second := filepath.Join(keys, "first"), filepath.Join(keys, "second")
		faulty.writesLeft.Store(writes)
		_, err := plan.Apply(l.Genesis, l.Seat(0).Node, first, keys)
		if !faulty.mend() {
			return
		} else if err == nil {
			continue
		}
		check(t, os.CopyFS(second, os.DirFS(first)))
		_, err = plan.Apply(l.Genesis, l.Seat(0).Node, second, keys)
		check(t, err)
		if outcome, err := plan.Apply(l.Genesis, l.Seat(0).Node, first, keys); err != nil || outcome.Seated {
			t.Fatalf("after a failure at write %d, the first disk gives %+v, %v", writes, outcome, err)
		}
	}
}
