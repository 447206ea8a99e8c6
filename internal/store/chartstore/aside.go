package chartstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// AsideFolder is where in a data folder a light node keeps what it has cut from its store. Each cut is a small store of its own in there.
const AsideFolder = "cut-entries"

// ErrNotSetAside refuses a cut whose entries could not be saved first. The store is sound, and unchanged.
var ErrNotSetAside = errors.New("the entries to be cut could not be set aside")

// OpenToRead opens a store that is there, and changes nothing in its folder. The caller holds the lock of the data folder.
func OpenToRead(dir string) (*Store, error) { return openStore(unlocked{vfs.Default}, dir, true) }

type unlocked struct{ vfs.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// HeaderBelow returns the highest header below a height, or nil.
func (s *Store) HeaderBelow(height ledger.Height) (header *ledger.Header, _ error) {
	s.read(func(r *reader) error {
		for r.records.SeekLT(keyOf(height, 0, headerRecord)) {
			height, _, _ = r.at()
			if value := r.seek(keyOf(height, 0, headerRecord)); value != nil {
				header = new(ledger.Header)
				return ledger.Unmarshal(value, header)
			}
		}
		return nil
	})
	return header, s.cause(nil)
}

// AllOf returns the receipts of all the entries that the store has of a block, whether or not that is complete.
func (s *Store) AllOf(height ledger.Height) (receipts []ledger.Receipt, _ error) {
	s.read(func(r *reader) (err error) {
		positions := r.positionsAt(height)
		if len(positions) > 0 {
			r.commit, err = r.commitFrom(height)
		}
		for i := 0; i < len(positions) && err == nil; i++ {
			var receipt ledger.Receipt
			receipt, err = r.receipt(height, positions[i], r.seek(keyOf(height, positions[i], entryRecord)))
			receipts = append(receipts, receipt)
		}
		return err
	})
	return receipts, s.cause(nil)
}

// commitFrom returns the blocks from one to the end of its write, and then that write's commit.
func (r *reader) commitFrom(height ledger.Height) (ledger.Commit, error) {
	for blocks := []ledger.Proposal(nil); ; height++ {
		if commit, err := r.commitAt(height); err != nil {
			return ledger.Commit{}, err
		} else if commit != nil {
			return ledger.Commit{Proposals: append(blocks, commit.Proposals...), Certificate: commit.Certificate}, nil
		}
		f, err := r.fed(height)
		block := ledger.Proposal{Signature: f.signature}
		if err = cmp.Or(err, ledger.Unmarshal(r.seek(keyOf(height, 0, headerRecord)), &block.Header)); err != nil {
			return ledger.Commit{}, err
		}
		blocks = append(blocks, block)
	}
}

// entriesAbove returns the heights from the one after a block to the last that has an entry. They are empty if none has.
func (s *Store) entriesAbove(height ledger.Height) (heights disk.Range) {
	heights.Low = height + 1
	s.read(func(r *reader) error {
		for found := r.records.Last(); found && bytes.Compare(r.records.Key(), keyOf(heights.Low, 0, headerRecord)) >= 0; found = r.records.Prev() {
			if at, _, kind := r.at(); kind == entryRecord {
				heights.High = at
				break
			}
		}
		return nil
	})
	return heights
}

// SetAsideIn has every later cut of a store that a feed fills first copy the entries that it drops to a folder, durably.
func (s *Store) SetAsideIn(fs vfs.FS, dir string) { s.asideFS, s.asideDir = fs, dir }

const asideName = "%d-%d-%x" // the heights, and the last block's hash

// setAside copies the blocks above a height, if they have entries. It may be repeated.
func (s *Store) setAside(above ledger.Height) error {
	if s.asideFS == nil {
		return nil
	}
	heights := s.entriesAbove(above)
	if heights.High < heights.Low {
		return s.cause(nil)
	}
	last := s.Header(heights.High)
	if last == nil {
		return s.check(errMalformed)
	}
	hash := last.Hash()
	if err := s.copyTo(s.asideFS.PathJoin(s.asideDir, fmt.Sprintf(asideName, heights.Low, heights.High, hash[:])), heights); err != nil {
		return s.cause(fmt.Errorf("%w in %s: %w", ErrNotSetAside, s.asideDir, err))
	}
	return nil
}

func (s *Store) copyTo(dir string, heights disk.Range) error {
	aside, err := Open(s.asideFS, dir)
	if err != nil {
		return err
	}
	defer aside.Close()
	for h := s.headerFrom(heights.Low); h != nil && h.Height <= heights.High; h = s.headerFrom(h.Height + 1) {
		receipts, err := s.AllOf(h.Height)
		if err == nil {
			err = aside.Put([]Block{{Header: *h, Receipts: receipts}}, disk.Range{Low: h.Height, High: h.Height})
		}
		if err != nil {
			return err
		}
	}
	select {
	case <-aside.Flush():
	case <-aside.Failed().Done():
	}
	err = s.cause(aside.cause(nil))
	for _, parent := range []string{s.asideDir, s.asideFS.PathDir(s.asideDir)} {
		err = cmp.Or(err, syncDir(s.asideFS, parent))
	}
	return err
}

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// DropRegained deletes each cut whose very blocks the run has again, as after most restarts. The caller must not cut the store meanwhile.
func (s *Store) DropRegained() {
	names, _ := s.asideFS.List(s.asideDir) // there is usually no such folder
	for _, name := range names {
		var heights disk.Range
		var hash []byte
		if _, err := fmt.Sscanf(name, asideName, &heights.Low, &heights.High, &hash); err != nil || heights.Low <= s.Coverage().Floor {
			continue
		}
		if last := s.Header(heights.High); last != nil && len(hash) == len(ledger.Hash{}) && last.Hash() == ledger.Hash(hash) {
			select {
			case <-s.Flush():
				_ = s.asideFS.RemoveAll(s.asideFS.PathJoin(s.asideDir, name)) // the next call tries again
			case <-s.Failed().Done():
			}
		}
	}
}
