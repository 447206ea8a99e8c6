package blockstore

import (
	"errors"
	"path"
	"reflect"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A looseFS fails the reads that touch some part of some files, for as long as a test says.
type looseFS struct {
	vfs.FS
	fails func(name string, from, to int64) bool
}

type looseFile struct {
	vfs.File
	fs   looseFS
	name string
}

func (l looseFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	f, err := l.FS.Open(name, flags)
	return looseFile{f, l, name}, err
}

func (l looseFile) ReadAt(p []byte, offset int64) (int, error) {
	if l.fs.fails(l.name, offset, offset+int64(len(p))) {
		return 0, syscall.EIO
	}
	return l.File.ReadAt(p, offset)
}

// killed returns the disk of a node that was killed with block 9 voted for, and all since block 5 only in its journal.
func killed(t *testing.T) *rig {
	log := newLog(3)
	snapshot := log.Checkpoint()
	r := openRig(t, grow(log, 9), vfs.NewMem())
	r.sync(chain.Write{Charter: log.Charters[0]})
	r.commit(1, 4)
	r.sync(chain.Write{Snapshot: snapshot})
	r.settle()
	r.filing.Lock()
	defer r.filing.Unlock()
	r.commit(5, 8)
	r.sync(append(blocks(log, 9, 9), hardState("seat"))...)
	return &rig{t: t, log: log, fs: r.fs.Crash(keepAll)}
}

func TestAStartThatCannotReadGivesUpNothing(t *testing.T) {
	before := killed(t)
	want := viewOf(openRig(t, before.log, before.fs.Crash(keepAll)).durable)
	startWith := func(fails func(name string, from, to int64) bool) {
		t.Helper()
		fs := before.fs.Crash(keepAll)
		if s, _, err := Open(testDir, Options{Log: before.log.ID, FS: looseFS{fs, fails}, SegmentBytes: testSegmentBytes}); err == nil {
			check(t, s.Close())
		} else if !errors.Is(err, syscall.EIO) {
			t.Fatal(err)
		}
		r := openRig(t, before.log, fs)
		if got := viewOf(r.durable); got != want || len(r.durable.StoredCharters) != 1 {
			t.Fatalf("once the disk is sound it has %+v and %d charters, want %+v", got, len(r.durable.StoredCharters), want)
		}
		r.wantReadable(1, 8)
		r.wantProven(Range{Low: 1, High: 8})
		check(t, r.Close())
	}
	startWith(func(string, int64, int64) bool { return true })
	for file, data := range files(before.fs) {
		file = path.Join(testDir, file)
		startWith(func(name string, _, _ int64) bool { return name == file })
		for at := int64(0); at < int64(len(data)); at += vfs.Alignment {
			startWith(func(name string, from, to int64) bool { return name == file && from <= at && at < to })
		}
	}
}

func TestBlocksThatCouldNotBeReadComeBack(t *testing.T) {
	for name, after := range map[string]func(*rig) *rig{
		"by a check":   func(r *rig) *rig { check(t, r.Check()); return r },
		"at a restart": (*rig).reopen,
	} {
		t.Run(name, func(t *testing.T) {
			before := killed(t)
			check(t, openRig(t, before.log, before.fs).Close())
			var loose atomic.Bool
			s, _, err := Open(testDir, Options{Log: before.log.ID, FS: looseFS{before.fs, func(string, int64, int64) bool { return loose.Load() }}})
			check(t, err)
			defer s.Close()
			r := &rig{s, t, before.log, before.fs, nil}
			loose.Store(true)
			if _, err := r.Read(1, 1<<20); !errors.Is(err, ErrMissing) {
				t.Fatalf("reading from a failing disk: %v", err)
			}
			_, err = r.readDown(Range{Low: 2, High: 8}, 1<<20)
			check(t, err)
			_, err = r.readProposals(Range{Low: 1, High: 8})
			check(t, errors.Join(err, r.Check()))
			r.wantHeld() // so that they are fetched again, in case it lasts
			r.wantProven()
			loose.Store(false)
			r = after(r)
			r.wantReadable(1, 8)
			r.wantProven(Range{Low: 1, High: 8})
		})
	}
}

func TestAReadOnlyStoreChangesNothing(t *testing.T) {
	r := killed(t)
	before := files(r.fs)
	s, _, err := Open(testDir, Options{Log: r.log.ID, FS: r.fs, ReadOnly: true})
	check(t, err)
	r.Store = s
	r.wantReadable(1, 8)
	check(t, s.Close())
	if !reflect.DeepEqual(files(r.fs), before) {
		t.Error("the folder has changed")
	}
}

func TestEvidenceWhoseCertificatesCouldNotBeScrubbedComesBack(t *testing.T) {
	scrub := func(r *rig) {
		for from := ledger.Height(8); from > 0; {
			var err error
			from, _, err = r.Scrub(from, 1<<20)
			check(t, err)
		}
		check(t, r.Check())
	}
	for name, after := range map[string]func(*rig) *rig{
		"by a scrub":   func(r *rig) *rig { scrub(r); return r },
		"at a restart": (*rig).reopen,
	} {
		t.Run(name, func(t *testing.T) {
			before := killed(t)
			check(t, openRig(t, before.log, before.fs).Close())
			var loose atomic.Bool
			fails := func(name string, _, _ int64) bool {
				return loose.Load() && name == path.Join(testDir, certificatesFile(0))
			}
			s, _, err := Open(testDir, Options{Log: before.log.ID, FS: looseFS{before.fs, fails}})
			check(t, err)
			defer s.Close()
			r := &rig{s, t, before.log, before.fs, nil}
			loose.Store(true)
			scrub(r)
			r.wantProven() // so that it is fetched again, in case it lasts
			loose.Store(false)
			after(r).wantProven(Range{Low: 1, High: 8})
		})
	}
}
