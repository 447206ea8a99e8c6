package whole

import (
	"bytes"
	"crypto/sha256"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// recentBytes is how much of what a machine has synced can be searched.
const recentBytes = 16 << 20

// FS returns the machine's file system. A sync is one job for the disk, and reads cost nothing.
func (m *Machine) FS() vfs.FS { return timedFS{m.files, m} }

type timedFS struct {
	*vfs.Mem
	machine *Machine
}

func (fs timedFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	file, err := fs.Mem.Open(name, flags)
	if err != nil {
		return nil, err
	}
	segment, _ := disk.ParseSegmentName(filepath.Base(name)) // it is zero for any other file
	return &timedFile{File: file, machine: fs.machine, live: isLiveJournal(name), segment: segment}, nil
}

func isLiveJournal(name string) bool {
	id, ok := disk.ParseSegmentName(filepath.Base(name))
	return ok && id.Journal == disk.LiveJournal && filepath.Base(filepath.Dir(name)) == disk.SegmentsDir
}

// A timedFile takes the disk's time. Only the writer of a live journal waits for it, since other files are written under locks.
type timedFile struct {
	vfs.File
	machine *Machine
	live    bool
	segment disk.SegmentID

	mu       sync.Mutex
	unsynced [][]byte
}

func (f *timedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.machine.Disk.join(0, len(p))
	if f.machine.OnWrite != nil {
		f.machine.OnWrite(p)
	}
	if f.machine.Forgetful {
		return f.File.WriteAt(p, offset)
	}
	f.mu.Lock()
	f.unsynced = append(f.unsynced, slices.Clone(p))
	f.mu.Unlock()
	return f.File.WriteAt(p, offset)
}

// Sync does not pass the call on, since no machine here loses power.
func (f *timedFile) Sync() error {
	f.mu.Lock()
	writes := f.unsynced
	f.unsynced = nil
	f.mu.Unlock()
	doneAt := f.machine.Disk.join(1, 0)
	if f.live {
		time.Sleep(time.Until(doneAt))
	}
	f.machine.synced.add(writes)
	if f.segment != (disk.SegmentID{}) {
		f.noteBodies(slices.Concat(writes...))
	}
	return nil
}

// A Body is a pack's, by the pack's id and the hash of the bytes.
type Body struct{ Pack, Hash ledger.Hash }

// noteBodies takes every record for one of the pack store's: an id, a height, a length and a body. No other will match a receipt.
func (f *timedFile) noteBodies(synced []byte) {
	const bodyAt = len(ledger.Hash{}) + 8 + 4
	for _, r := range disk.Records(synced, f.segment.Salt) {
		if len(r.Body) > bodyAt {
			f.machine.bodies.Store(Body{ledger.Hash(r.Body), sha256.Sum256(r.Body[bodyAt:])}, true)
		}
	}
}

// HasSynced reports whether the machine has ever synced a whole record of the body.
func (m *Machine) HasSynced(body Body) bool {
	_, synced := m.bodies.Load(body)
	return synced
}

type recentSyncs struct {
	mu     sync.Mutex
	writes [][]byte // oldest first
	bytes  int
}

func (r *recentSyncs) add(writes [][]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range writes {
		r.writes = append(r.writes, w)
		r.bytes += len(w)
	}
	for r.bytes > recentBytes {
		r.bytes -= len(r.writes[0])
		r.writes[0] = nil
		r.writes = r.writes[1:]
	}
}

// LatelySynced reports whether any of the marks is in a write that the machine has lately synced.
func (m *Machine) LatelySynced(marks ...[]byte) bool {
	m.synced.mu.Lock()
	defer m.synced.mu.Unlock()
	for _, w := range slices.Backward(m.synced.writes) {
		for _, mark := range marks {
			if bytes.Contains(w, mark) {
				return true
			}
		}
	}
	return false
}
