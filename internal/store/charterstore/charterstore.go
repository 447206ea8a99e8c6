// Package charterstore keeps verified charters on disk, so that a [ledger.Lineage] need neither hold them
// in memory nor verify them again. Opening a store reads about 140 bytes a charter.
//
// A store is two files that only grow. The first is an evidence bundle with a record for each
// charter, and a second record if the charter is anchored later. The other is its index:
//
//	hash (32) | parent (32) | round (56) | anchored (1) | offset (8) | size (8) | CRC-32C (4)
//
// The bundle is written and synced first, and whatever the index lacks is found again by reading
// the bundle. A charter is checked against its hash whenever it is loaded, so damage costs
// only the charters that it touches, and never yields a wrong one.
package charterstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// The names of a store's files.
const (
	BundleFile = "lineage" + audit.BundleSuffix
	IndexFile  = "lineage.index"
)

// maxReadBytes is several times the lineage of an old log. An auditor opens folders that anyone may have made.
const maxReadBytes = 2 << 30

const recordHeadBytes = len(audit.BundleMarker) + 4

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	slotBytes  = ledger.Size(&slot{}) + crc32.Size
)

// A slot says where a charter's record is in the bundle.
type slot struct {
	ledger.Link
	Offset, Size uint64
}

func (s *slot) Code(c *ledger.Codec) {
	s.Link.Code(c)
	ledger.Uint64(c, &s.Offset)
	ledger.Uint64(c, &s.Size)
}

// A Store is safe for concurrent use. Any number of processes may read one, but only one at a time may call Put.
type Store struct {
	fs  vfs.FS
	dir string
	log ledger.Hash

	writing   sync.Mutex // is held across I/O, and guards the next three
	end       uint64     // of the last record that is known
	indexed   int        // the bytes of the index that are sound
	unindexed []slot

	mu    sync.Mutex
	slots map[ledger.Hash]slot
	lost  map[ledger.Hash]slot
	found map[ledger.Hash]ledger.Link // see Regained
}

// Open reads the store in a folder, and changes nothing. Missing files are an empty store.
func Open(files vfs.FS, dir string, log ledger.Hash) (*Store, error) {
	s := &Store{fs: files, dir: dir, log: log, slots: map[ledger.Hash]slot{}, lost: map[ledger.Hash]slot{}, found: map[ledger.Hash]ledger.Link{}}
	return s, s.catchUp()
}

// Links returns the place of every charter, in order of round.
func (s *Store) Links() []ledger.Link {
	s.mu.Lock()
	links := make([]ledger.Link, 0, len(s.slots))
	for _, at := range s.slots {
		links = append(links, at.Link)
	}
	s.mu.Unlock()
	slices.SortFunc(links, func(a, b ledger.Link) int { return a.Round.Compare(b.Round) })
	return links
}

// Has reports whether the store has the charter, and has it anchored if the link is.
func (s *Store) Has(link ledger.Link) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, ok := s.slots[link.Hash]
	return ok && (at.Anchored || !link.Anchored)
}

// Lost returns the charters that have been found damaged, and not put back.
func (s *Store) Lost() []ledger.Hash {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.lost))
}

// Regained returns the charters that were lost, and that have been read after all since the last call. A lineage may have forgotten them.
func (s *Store) Regained() []ledger.Link {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer clear(s.found)
	return slices.Collect(maps.Values(s.found))
}

// Load returns a charter, or nil. One that is damaged, or that the disk will not read, is lost until it is put back or can be read.
func (s *Store) Load(hash ledger.Hash) *ledger.Charter {
	s.mu.Lock()
	at, ok := s.slots[hash]
	if !ok {
		at, ok = s.lost[hash]
	}
	s.mu.Unlock()
	if !ok {
		return nil
	}
	data, err := s.read(BundleFile, at.Offset, at.Size)
	if c, _ := parseRecord(data); c != nil && c.Link() == at.Link {
		s.regain(at)
		return c
	} else if err == nil || errors.Is(err, syscall.EIO) { // another failure, such as too many open files, loses nothing
		s.lose(func(o slot) bool { return o == at })
	}
	return nil
}

func (s *Store) regain(at slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lost[at.Hash] == at {
		delete(s.lost, at.Hash)
		s.slots[at.Hash] = at
		s.found[at.Hash] = at.Link
	}
}

func (s *Store) lose(gone func(slot) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for hash, at := range s.slots {
		if gone(at) {
			delete(s.slots, hash)
			s.lost[hash] = at
		}
	}
}

// Put makes durable those of the charters that the store lacks. The caller has verified them.
func (s *Store) Put(charters ...*ledger.Charter) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.catchUp(); err != nil {
		return err
	}
	var records []byte
	var added []slot
	for _, c := range charters {
		if link, start := c.Link(), len(records); !s.Has(link) {
			records = audit.AppendRecord(records, audit.Record{Charter: c})
			added = append(added, slot{link, s.end + uint64(start), uint64(len(records) - start)})
		}
	}
	if len(added)+len(s.unindexed) == 0 {
		return nil
	}
	// Even with nothing to add this syncs the bundle, whose tail a killed process may have left in the page cache.
	if err := s.write(BundleFile, records, s.end); err != nil {
		return err
	}
	s.note(added...)
	s.unindexed = append(s.unindexed, added...)
	var index []byte
	for i := range s.unindexed {
		start := len(index)
		index = ledger.Append(index, &s.unindexed[i])
		index = binary.BigEndian.AppendUint32(index, s.checksum(index[start:]))
	}
	if err := s.write(IndexFile, index, uint64(s.indexed)); err != nil {
		return err
	}
	s.indexed += len(index)
	s.unindexed = nil
	return nil
}

func (s *Store) checksum(slot []byte) uint32 {
	return crc32.Update(binary.BigEndian.Uint32(s.log[:]), castagnoli, slot)
}

func (s *Store) note(slots ...slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, at := range slots {
		if known, ok := s.slots[at.Hash]; !ok || at.Anchored || !known.Anchored {
			s.slots[at.Hash] = at
		}
		delete(s.lost, at.Hash)
		s.end = at.Offset + at.Size
	}
}

// catchUp takes in what the files hold beyond what is known: all of it at first, and later what another process has added.
func (s *Store) catchUp() error {
	sizes, err := s.fs.List(s.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	bundleBytes := uint64(sizes[BundleFile])
	indexBytes := int(sizes[IndexFile])
	if bundleBytes < s.end || indexBytes < s.indexed { // a file has shrunk
		s.lose(func(slot) bool { return true })
		s.end = 0
		s.indexed = 0
		s.unindexed = nil
	}
	if len(s.unindexed) == 0 {
		index, err := s.read(IndexFile, uint64(s.indexed), uint64(indexBytes-s.indexed))
		if err != nil && !errors.Is(err, syscall.EIO) { // the bundle has all that the index does
			return err
		}
		s.readIndex(index, bundleBytes)
	}
	start := s.end
	tail, err := s.read(BundleFile, start, bundleBytes-start)
	if err != nil { // the next Put would write over what was not read
		return err
	}
	for at := 0; at < len(tail); {
		c, size := parseRecord(tail[at:])
		if c != nil {
			s.unindexed = append(s.unindexed, slot{c.Link(), start + uint64(at), uint64(size)})
			s.note(s.unindexed[len(s.unindexed)-1])
		}
		at += max(size, 1)
	}
	return nil
}

// readIndex takes slots for as long as they are sound, in order, and within the bundle.
func (s *Store) readIndex(index []byte, bundleBytes uint64) {
	for ; len(index) >= slotBytes; index = index[slotBytes:] {
		var at slot
		body := index[:slotBytes-crc32.Size]
		if s.checksum(body) != binary.BigEndian.Uint32(index[len(body):]) || ledger.Unmarshal(body, &at) != nil ||
			at.Offset < s.end || at.Offset+at.Size > bundleBytes {
			return
		}
		s.note(at)
		s.indexed += slotBytes
	}
}

// parseRecord returns the charter whose record begins data, and that record's size, or else nothing.
func parseRecord(data []byte) (*ledger.Charter, int) {
	if len(data) < recordHeadBytes || !bytes.HasPrefix(data, []byte(audit.BundleMarker)) {
		return nil, 0
	}
	end := recordHeadBytes + int(binary.BigEndian.Uint32(data[len(audit.BundleMarker):]))
	if end < recordHeadBytes || end > len(data)-crc32.Size {
		return nil, 0
	}
	var r audit.Record
	body := data[recordHeadBytes:end]
	if crc32.Checksum(body, castagnoli) != binary.BigEndian.Uint32(data[end:]) || ledger.Unmarshal(slices.Clone(body), &r) != nil {
		return nil, 0
	}
	return r.Charter, end + crc32.Size
}

// read returns as much of a part of a file as is there, up to any failure.
func (s *Store) read(name string, offset, size uint64) ([]byte, error) {
	if size == 0 {
		return nil, nil
	} else if size > maxReadBytes {
		return nil, fmt.Errorf("%s claims %d bytes at once, which is more than any lineage has", filepath.Join(s.dir, name), size)
	}
	file, err := s.fs.Open(filepath.Join(s.dir, name), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, size)
	n, err := file.ReadAt(data, int64(offset))
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:n], err
}

func (s *Store) write(name string, data []byte, offset uint64) error {
	if err := s.fs.MkdirAll(s.dir); err != nil {
		return err
	}
	file, err := s.fs.Open(filepath.Join(s.dir, name), vfs.Write)
	if err != nil {
		return err
	}
	defer file.Close()
	if offset == 0 {
		if err := s.fs.SyncDir(s.dir); err != nil {
			return err
		}
	}
	if _, err := file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	return file.Sync()
}
