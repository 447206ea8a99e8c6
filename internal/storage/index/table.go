package index

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// Rows are grouped by stretches of positions, of some 6 GB each. Retention drops a whole stretch, and
	// compaction never rewrites an old one. A lookup seeks once in each.
	stretchBits = 28

	memTableBytes = 16 << 20
	cacheBytes    = 4*memTableBytes + 16<<20 // Pebble counts memtables against its cache
	maxOpenFiles  = 256
	closeTimeout  = 2 * time.Second // for the last flush

	noEnd = ledger.Position(math.MaxUint64)
)

// coverageKey sorts before every row.
var coverageKey = []byte{0}

// A coverage says which entries a table has: every one that has a key, from From up to End.
type coverage struct {
	Log       ledger.Hash
	Era       uint64
	From, End ledger.Position
	Height    ledger.Height // of the block that ends at End
	Tip       ledger.Hash   // of that block
}

func (v *coverage) Code(c *ledger.Codec) {
	v.Log.Code(c)
	ledger.Uint64(c, &v.Era)
	ledger.Uint64(c, &v.From)
	ledger.Uint64(c, &v.End)
	ledger.Uint64(c, &v.Height)
	v.Tip.Code(c)
}

// A row is stored under its stretch (5 bytes), its key's hash (16) and its offset in the stretch (4). The value is the height.
type row struct {
	key pack.KeyHash
	Hit
}

const prefixBytes = 5 + len(pack.KeyHash{})

func stretchOf(p ledger.Position) uint64 { return uint64(p) >> stretchBits }

func appendStretch(b []byte, stretch uint64) []byte {
	return binary.BigEndian.AppendUint32(append(b, byte(stretch>>32)), uint32(stretch))
}

func appendRowKey(b []byte, key pack.KeyHash, p ledger.Position) []byte {
	return binary.BigEndian.AppendUint32(append(appendStretch(b, stretchOf(p)), key[:]...), uint32(p%(1<<stretchBits)))
}

// A table is the index's Pebble database. It has no write-ahead log: the Kestrel log is one.
// A power loss takes it back to its last flush, which ends between two writes.
type table struct {
	db     *pebble.DB
	failed context.Context // ends, with its cause, at the first error
	fail   context.CancelCauseFunc
}

// Pebble would end the process on a disk error. Here that ends only the table.
func (t *table) Fatalf(format string, args ...any) { t.fail(fmt.Errorf(format, args...)) }
func (t *table) Errorf(string, ...any)             {}
func (t *table) Infof(string, ...any)              {}

func openTable(fs vfs.FS, dir string) (_ *table, err error) {
	t := new(table)
	t.failed, t.fail = context.WithCancelCause(context.Background())
	options := &pebble.Options{
		FS: fs, Logger: t, DisableWAL: true, FormatMajorVersion: pebble.FormatFlushableIngestExcises,
		CacheSize: cacheBytes, MemTableSize: memTableBytes, MemTableStopWritesThreshold: 4, MaxOpenFiles: maxOpenFiles,
		L0CompactionThreshold: 8, L0StopWritesThreshold: 24, LBaseMaxBytes: 128 << 20, DisableTableStats: true,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { t.fail(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { t.fail(info.Details) },
		},
	}
	options.TargetFileSizes[0] = 8 << 20
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone }) // hashes do not compress
	if t.db, err = pebble.Open(dir, options); err != nil {
		return nil, err
	}
	return t, nil
}

// close saves what it can.
func (t *table) close() {
	if flushed, err := t.db.AsyncFlush(); err == nil {
		select {
		case <-flushed:
		case <-t.failed.Done():
		case <-time.After(closeTimeout):
		}
	}
	_ = t.db.Close() // whatever is wrong, the next open finds it
}

// write adds rows, and replaces one coverage with another, all at once. It drops the stretches that From has left.
func (t *table) write(rows []row, old, c coverage) error {
	if t.failed.Err() != nil { // a write might now wait for ever for a flush
		return context.Cause(t.failed)
	}
	// Rows that are in order enter the memtable several times faster.
	slices.SortFunc(rows, func(a, b row) int {
		return cmp.Compare(binary.BigEndian.Uint64(a.key[:]), binary.BigEndian.Uint64(b.key[:]))
	})
	batch := t.db.NewBatch()
	defer batch.Close()
	var key, value []byte
	err := batch.Set(coverageKey, ledger.Marshal(&c), nil)
	for i := 0; i < len(rows) && err == nil; i++ {
		key, value = appendRowKey(key[:0], rows[i].key, rows[i].Position), binary.AppendUvarint(value[:0], uint64(rows[i].Height))
		err = batch.Set(key, value, nil)
	}
	if stretchOf(c.From) > stretchOf(old.From) {
		err = cmp.Or(err, batch.DeleteRange(appendStretch(nil, 0), appendStretch(nil, stretchOf(c.From)), nil))
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil {
		t.fail(err)
	}
	return err
}

// find returns the key's first entries in a range, as far as the table covers it, and the coverage, from one snapshot.
// The coverage of a new table is zero.
func (t *table) find(key pack.KeyHash, from, until ledger.Position, limit int) (hits []Hit, c coverage, err error) {
	rows, err := t.db.NewIter(nil)
	if err != nil {
		return nil, c, err
	}
	defer func() { err = cmp.Or(err, rows.Close(), context.Cause(t.failed)) }()
	if !rows.SeekPrefixGE(coverageKey) {
		return nil, c, rows.Error()
	} else if err := ledger.Unmarshal(rows.Value(), &c); err != nil {
		return nil, c, err
	}
	for from, until = max(from, c.From), min(until, c.End); from < until && len(hits) < limit; {
		first, base := appendRowKey(nil, key, from), ledger.Position(stretchOf(from)<<stretchBits)
		for ok := rows.SeekGE(first); ok && bytes.HasPrefix(rows.Key(), first[:prefixBytes]) && len(hits) < limit; ok = rows.Next() {
			height, n := binary.Uvarint(rows.Value())
			if n <= 0 || len(rows.Key()) != len(first) {
				return nil, c, errors.New("a row is malformed")
			}
			position := base + ledger.Position(binary.BigEndian.Uint32(rows.Key()[prefixBytes:]))
			if position >= until {
				break
			}
			hits = append(hits, Hit{position, ledger.Height(height)})
		}
		if err := rows.Error(); err != nil { // the next seek would forget it
			return nil, c, err
		}
		from = base + 1<<stretchBits
	}
	return hits, c, nil
}
