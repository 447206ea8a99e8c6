package chartstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

var errMalformed = errors.New("a record is missing or malformed")

// A storedEntry is a receipt, less what it shares with others.
type storedEntry struct {
	*ledger.Receipt
	offset uint64 // from its pack's first position
}

func (e *storedEntry) Code(c *ledger.Codec) {
	ledger.Varint(c, &e.offset)
	ledger.Varint(c, &e.Index)
	ledger.List(c, &e.Path)
	e.Entry.Code(c)
}

// A recordWriter adds records to a batch, and keeps the first error.
type recordWriter struct {
	batch *pebble.Batch
	value []byte
	err   error
}

func (w *recordWriter) set(key, value []byte) {
	w.value = value
	w.err = cmp.Or(w.err, w.batch.Set(key, value, nil))
}

func (w *recordWriter) addBlock(b *Block) {
	height := b.Header.Height
	w.set(keyOf(height, 0, headerRecord), ledger.Append(w.value[:0], &b.Header))
	for i := range b.Receipts {
		r := &b.Receipts[i]
		offset, _ := r.Pack.Skips.Find(r.Index)
		if i == 0 {
			w.set(keyOf(height, 0, commitRecord), ledger.Append(w.value[:0], &r.Commit))
		}
		if i == 0 || r.Pack != b.Receipts[i-1].Pack {
			w.set(keyOf(height, r.Position-ledger.Position(offset), placementRecord), ledger.Append(w.value[:0], r.Pack))
		}
		w.set(keyOf(height, r.Position, entryRecord), ledger.Append(w.value[:0], &storedEntry{r, offset}))
	}
}

// A reader decodes records from one snapshot. Receipts that it reads in a row share their commit and their placement.
type reader struct {
	records   *pebble.Iterator
	commit    ledger.Commit
	placement *ledger.Placement
	packFirst ledger.Position
}

// read calls use with a reader. Any error ends the store, and read then returns false.
func (s *Store) read(use func(*reader) error) bool {
	if s.db.Failed.Err() != nil {
		return false
	}
	records, err := s.db.NewIter(nil)
	if err == nil {
		err = use(&reader{records: records})
		err = cmp.Or(records.Close(), err)
	}
	return s.check(err) == nil
}

// seek returns a copy of a record's value, or nil.
func (r *reader) seek(key []byte) []byte {
	if !r.records.SeekGE(key) || !bytes.Equal(r.records.Key(), key) {
		return nil
	}
	return bytes.Clone(r.records.Value())
}

// at returns the key of the present record.
func (r *reader) at() (ledger.Height, ledger.Position, recordKind) {
	var key [keyBytes]byte
	copy(key[:], r.records.Key())
	return ledger.Height(binary.BigEndian.Uint64(key[:])), ledger.Position(binary.BigEndian.Uint64(key[8:])), recordKind(key[keyBytes-1])
}

// lastCoverage decodes the store's last record, if it has any, and returns that record's height.
func (r *reader) lastCoverage(c *Coverage) (ledger.Height, error) {
	if !r.records.Last() {
		return 0, nil
	}
	height, _, kind := r.at()
	if kind != coverageRecord {
		return 0, errMalformed
	}
	return height, ledger.Unmarshal(bytes.Clone(r.records.Value()), c)
}

// receipt completes an entry's record.
func (r *reader) receipt(height ledger.Height, position ledger.Position, value []byte) (ledger.Receipt, error) {
	e := storedEntry{Receipt: &ledger.Receipt{Position: position}}
	err := ledger.Unmarshal(value, &e)
	if first := position - ledger.Position(e.offset); r.placement == nil || first != r.packFirst {
		r.placement, r.packFirst = new(ledger.Placement), first
		err = cmp.Or(err, ledger.Unmarshal(r.seek(keyOf(height, first, placementRecord)), r.placement))
	}
	if len(r.commit.Proposals) == 0 || r.commit.Proposals[0].Height != height {
		r.commit = ledger.Commit{}
		err = cmp.Or(err, ledger.Unmarshal(r.seek(keyOf(height, 0, commitRecord)), &r.commit))
	}
	if err != nil || len(r.commit.Proposals) == 0 {
		return ledger.Receipt{}, errMalformed
	}
	e.Pack, e.Commit = r.placement, r.commit
	return *e.Receipt, nil
}

// Get returns the receipts of some positions of a block, or nil unless it has them all.
func (s *Store) Get(height ledger.Height, positions []ledger.Position) (receipts []ledger.Receipt) {
	ok := s.read(func(r *reader) error {
		for _, position := range positions {
			value := r.seek(keyOf(height, position, entryRecord))
			if value == nil {
				return nil
			}
			receipt, err := r.receipt(height, position, value)
			if err != nil {
				return err
			}
			receipts = append(receipts, receipt)
		}
		return nil
	})
	if !ok || len(receipts) < len(positions) {
		return nil
	}
	return receipts
}

// Header returns that of a block, or nil.
func (s *Store) Header(height ledger.Height) *ledger.Header {
	if header := s.headerFrom(height); header != nil && header.Height == height {
		return header
	}
	return nil
}

// First returns the lowest header, or nil.
func (s *Store) First() *ledger.Header { return s.headerFrom(0) }

// headerFrom returns the lowest header at or above a height, or nil. Every block in the store begins with its header.
func (s *Store) headerFrom(height ledger.Height) (header *ledger.Header) {
	ok := s.read(func(r *reader) error {
		for found := r.records.SeekGE(keyOf(height, 0, headerRecord)); found; found = r.records.Next() {
			if _, _, kind := r.at(); kind == headerRecord {
				header = new(ledger.Header)
				return ledger.Unmarshal(r.records.Value(), header)
			}
		}
		return nil
	})
	if !ok {
		return nil
	}
	return header
}

// Scan returns the receipts in some blocks, from a position on, for each block that has any. It stops once it has so many bytes.
func (s *Store) Scan(heights disk.Range, from ledger.Position, maxBytes int) (blocks [][]ledger.Receipt, more bool, _ error) {
	s.read(func(r *reader) error {
		for next := keyOf(heights.Low, from, headerRecord); r.records.SeekGE(next); {
			height, position, kind := r.at()
			next = keyOf(height, position, kind+1)
			if height > heights.High {
				break
			} else if kind != entryRecord {
				continue
			} else if maxBytes <= 0 {
				more = true
				break
			}
			maxBytes -= len(r.records.Value())
			before := r.placement
			receipt, err := r.receipt(height, position, bytes.Clone(r.records.Value()))
			if err != nil {
				return err
			} else if r.placement != before {
				maxBytes -= ledger.Size(r.placement) + ledger.Size(&r.commit)
			}
			if last := len(blocks) - 1; last < 0 || blocks[last][0].Commit.Proposals[0].Height != height {
				blocks = append(blocks, nil)
			}
			blocks[len(blocks)-1] = append(blocks[len(blocks)-1], receipt)
		}
		return nil
	})
	return blocks, more, s.cause(nil)
}
