package packstore

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A looseFS cannot read any segment while it is loose.
type looseFS struct {
	vfs.FS
	loose atomic.Bool
}

type looseFile struct {
	vfs.File
	fs *looseFS
}

func (l *looseFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	f, err := l.FS.Open(name, flags)
	if !strings.Contains(name, disk.SegmentsDir) {
		return f, err
	}
	return looseFile{f, l}, err
}

func (l looseFile) ReadAt(p []byte, offset int64) (int, error) {
	if l.fs.loose.Load() {
		return 0, syscall.EIO
	}
	return l.File.ReadAt(p, offset)
}

func TestAStartThatCannotReadDeletesNothing(t *testing.T) {
	r := openRig(t, vfs.NewMem())
	r.sync(1, 3)
	killed := r.fs.Crash(keepAll)
	fs := &looseFS{FS: killed}
	fs.loose.Store(true)
	if s, err := Open(testDir, Options{Log: ledger.Hash{1}, FS: fs}); err == nil {
		check(t, s.Close())
	} else if !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	openRig(t, killed).want(3)
}

func TestBodiesThatCouldNotBeReadComeBack(t *testing.T) {
	for name, after := range map[string]func(*rig) *rig{
		"by a check":   func(r *rig) *rig { check(t, r.Check()); return r },
		"at a restart": (*rig).reopen,
	} {
		t.Run(name, func(t *testing.T) {
			mem := vfs.NewMem()
			fs := &looseFS{FS: mem}
			s, err := Open(testDir, Options{Log: ledger.Hash{1}, FS: fs, SegmentBytes: testSegmentBytes})
			check(t, err)
			defer s.Close()
			r := &rig{s, t, mem}
			r.commit(1, 9)
			fs.loose.Store(true)
			r.scrubAll()
			check(t, errors.Join(r.Check(), r.withFiles(r.file)))
			r.want(9, 1, 2, 3, 4, 5, 6, 7, 8, 9) // so that they are fetched again, in case it lasts
			fs.loose.Store(false)
			after(r).want(9)
		})
	}
}
