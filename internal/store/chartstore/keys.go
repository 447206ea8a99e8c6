package chartstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/derived"
	"example.com/kestrel/ledger"
)

// KeysFolder is where, in the folder of a store that a feed fills, its [Keys] are.
const KeysFolder = "by-key"

const keysCacheBytes = unflushedTables*memTableBytes + 8<<20

// Keys says which of a fed store's entries each key has. Keys arrive at random, so these short rows are kept apart from the entries,
// which are then never written twice.
//
//	key:   a key's hash (16 bytes), a kind (1), a position (8); the empty hash and kind 0 for the coverage
//	value: a height, and then a day or a note
type Keys struct{ db *derived.DB }

// A RowKind sorts one key's rows.
type RowKind byte

// The kinds of row. Each entry has one of the first two.
const (
	OwnEntry RowKind = 1 + iota
	OthersEntry
	Change    // an entry that may have changed which keys are in the chart, or who treats it
	Milestone // of a writer, under the key that package state gives it
	Note      // whatever the caller saves about the key, at position 0
)

// A Row is one record. Its height says when it may be dropped.
type Row struct {
	Key      pack.KeyHash
	Kind     RowKind
	Position ledger.Position
	Height   ledger.Height
	Day      uint64 // of the block
	Note     []byte
}

const rowKeyBytes = len(pack.KeyHash{}) + 1 + 8

func (r *Row) key() []byte {
	key := append(append(make([]byte, 0, rowKeyBytes), r.Key[:]...), byte(r.Kind))
	return binary.BigEndian.AppendUint64(key, uint64(r.Position))
}

// Code codes the row's value.
func (r *Row) Code(c *ledger.Codec) {
	ledger.Varint(c, &r.Height)
	if r.Kind == Note {
		c.Bytes(&r.Note)
	} else {
		ledger.Varint(c, &r.Day)
	}
}

// A KeysCoverage says that there is a row for each entry of the store's blocks above Base, up to Tip. It is written together with the rows.
type KeysCoverage struct {
	Log   ledger.Hash
	Era   uint64
	Base  ledger.Height
	Swept ledger.Height // no row is this low
	Tip   ledger.Header
}

func (v *KeysCoverage) Code(c *ledger.Codec) {
	v.Log.Code(c)
	ledger.Uint64(c, &v.Era)
	ledger.Uint64(c, &v.Base)
	ledger.Uint64(c, &v.Swept)
	v.Tip.Code(c)
}

// OpenKeys makes the table if there is none, and its coverage is then zero.
func OpenKeys(fs vfs.FS, dir string) (_ *Keys, c KeysCoverage, _ error) {
	options := &pebble.Options{CacheSize: keysCacheBytes, MemTableSize: memTableBytes, MemTableStopWritesThreshold: unflushedTables, MaxOpenFiles: maxOpenFiles}
	options.Levels[0].BlockSize = blockBytes
	db, err := derived.Open(fs, dir, options)
	if err != nil {
		return nil, c, err
	}
	k := &Keys{db}
	err = k.Read(func(r *KeysReader) error {
		if key := new(Row).key(); r.rows.SeekGE(key) && bytes.Equal(r.rows.Key(), key) {
			return ledger.Unmarshal(bytes.Clone(r.rows.Value()), &c)
		}
		return nil
	})
	if err != nil {
		_ = db.Close()
		return nil, c, err
	}
	return k, c, nil
}

// Failed ends, with its cause, at the first error or damage. The table should then be closed and deleted.
func (k *Keys) Failed() context.Context { return k.db.Failed }

func (k *Keys) check(err error) error {
	if err != nil {
		k.db.Fail(err)
	}
	return context.Cause(k.db.Failed)
}

// Flush starts to make every write so far durable. The channel is closed once they are, and is nil if the table has failed.
func (k *Keys) Flush() <-chan struct{} {
	if k.check(nil) != nil {
		return nil
	}
	flushed, err := k.db.AsyncFlush()
	_ = k.check(err) // the channel is then nil
	return flushed
}

// Close saves what it can.
func (k *Keys) Close() {
	select {
	case <-k.Flush():
	case <-k.db.Failed.Done():
	case <-time.After(closeTimeout):
	}
	_ = k.db.Close() // whatever is wrong, the next open finds it
}

// Bytes returns how much of the disk the table takes.
func (k *Keys) Bytes() int64 { return int64(k.db.Metrics().DiskSpaceUsage()) } //nolint:gosec // the size of files

// Put writes some rows, and a coverage unless that is nil, at once.
func (k *Keys) Put(rows []Row, c *KeysCoverage) error {
	w := recordWriter{batch: k.db.NewBatch()}
	defer w.batch.Close()
	for i := range rows {
		w.set(rows[i].key(), ledger.Append(w.value[:0], &rows[i]))
	}
	if c != nil {
		w.set(new(Row).key(), ledger.Marshal(c))
	}
	if err := k.check(w.err); err != nil {
		return err
	}
	return k.check(w.batch.Commit(pebble.NoSync))
}

// Sweep looks at so many rows from a place on, and deletes those up to a height. It returns the next place, or nil at the end.
// A note that is written meanwhile may be deleted too.
func (k *Keys) Sweep(from []byte, count int, through ledger.Height) (next []byte, _ error) {
	batch := k.db.NewBatch()
	defer batch.Close()
	err := k.Read(func(r *KeysReader) (err error) {
		found := r.rows.SeekGE(from)
		for ; found && count > 0 && err == nil; found, count = r.rows.Next(), count-1 {
			if row := r.row(); row.Kind != 0 && row.Height <= through {
				err = batch.Delete(r.rows.Key(), nil)
			}
		}
		if found {
			next = bytes.Clone(r.rows.Key())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return next, k.check(batch.Commit(pebble.NoSync))
}

// A KeysReader reads one snapshot.
type KeysReader struct {
	rows *pebble.Iterator
	err  error
}

// Read calls use with a reader. Any error ends the table, and what was read must then not be used.
func (k *Keys) Read(use func(*KeysReader) error) error {
	if err := k.check(nil); err != nil {
		return err
	}
	rows, err := k.db.NewIter(nil)
	if err == nil {
		r := &KeysReader{rows: rows}
		err = use(r)
		err = cmp.Or(rows.Close(), r.err, err)
	}
	return k.check(err)
}

func (r *KeysReader) row() (row Row) {
	var key [rowKeyBytes]byte
	copy(key[:], r.rows.Key())
	n := copy(row.Key[:], key[:])
	row.Kind, row.Position = RowKind(key[n]), ledger.Position(binary.BigEndian.Uint64(key[n+1:]))
	if row.Kind != 0 {
		r.err = cmp.Or(r.err, ledger.Unmarshal(r.rows.Value(), &row))
		row.Note = bytes.Clone(row.Note)
	}
	return row
}

// Each visits a key's rows of one kind in order, from a position on, until visit returns false. Visit must not use the reader.
func (r *KeysReader) Each(key pack.KeyHash, kind RowKind, from ledger.Position, visit func(Row) bool) {
	for found := r.rows.SeekGE((&Row{Key: key, Kind: kind, Position: from}).key()); found; found = r.rows.Next() {
		if row := r.row(); row.Key != key || row.Kind != kind || !visit(row) {
			return
		}
	}
	r.err = cmp.Or(r.err, r.rows.Error())
}

// First returns a key's first row of one kind, from a position on.
func (r *KeysReader) First(key pack.KeyHash, kind RowKind, from ledger.Position) (first Row, ok bool) {
	r.Each(key, kind, from, func(row Row) bool {
		first, ok = row, true
		return false
	})
	return first, ok
}

// Last returns a key's last row of one kind, before a position.
func (r *KeysReader) Last(key pack.KeyHash, kind RowKind, before ledger.Position) (last Row, ok bool) {
	if !r.rows.SeekLT((&Row{Key: key, Kind: kind, Position: before}).key()) {
		r.err = cmp.Or(r.err, r.rows.Error())
		return last, false
	}
	last = r.row()
	return last, last.Key == key && last.Kind == kind
}
