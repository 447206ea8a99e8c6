package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// Pebble's cost is mostly by the record and not by the byte, so many rows share a record.
// Rows are saved in runs of consecutive positions, and the first two bytes of a key's hash are its bucket.
// A record has the rows of one run and one bucket, in order of position:
//
//	key:   stretch (5 bytes), bucket (2), 0, the last row's offset in the stretch (4)
//	value: for each row, the rest of its hash (14), and the steps in offset and in height from the row before (uvarints)
//
// A lookup reads its whole bucket. So that a busy key, or keys chosen to collide, cannot make that long,
// a bucket with more than recordRows rows in a run is saved as separate records for each key:
//
//	key:   stretch (5 bytes), bucket (2), 1, the rest of the hash (14), the last row's offset (4)
//	value: for each row, the two steps
const (
	stretchBytes = 5
	bucketBytes  = 2
	buckets      = 1 << (8 * bucketBytes)
	recordRows   = 64 // at the peak, a bucket has 18 rows in a run on average
	offsetBytes  = 4
	layoutAt     = stretchBytes + bucketBytes
)

// A layout is one of the two kinds of record.
type layout byte

const (
	byBucket layout = iota
	byKey
)

var errMalformed = errors.New("a record is malformed")

// A row says that an entry has a key.
type row struct {
	key pack.KeyHash
	Hit
}

func (r *row) committed() stretch.Row {
	return stretch.Row{Key: r.key, Position: r.Position, Height: r.Height}
}

func bucketOf(key *pack.KeyHash) uint16 { return binary.BigEndian.Uint16(key[:]) }

func stretchOf(p ledger.Position) uint64 { return uint64(p) >> stretchBits }

func startOf(number uint64) ledger.Position { return ledger.Position(number << stretchBits) }

func appendStretch(b []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint32(append(b, byte(number>>32)), uint32(number))
}

func (l layout) appendKey(b []byte, key *pack.KeyHash, last ledger.Position) []byte {
	b = appendStretch(b, stretchOf(last))
	b = append(b, key[:bucketBytes]...)
	b = append(b, byte(l))
	if l == byKey {
		b = append(b, key[bucketBytes:]...)
	}
	return binary.BigEndian.AppendUint32(b, uint32(last-startOf(stretchOf(last))))
}

func (l layout) appendValue(b []byte, rows []row) []byte {
	before := Hit{Position: startOf(stretchOf(rows[0].Position))}
	for i := range rows {
		if l == byBucket {
			b = append(b, rows[i].key[bucketBytes:]...)
		}
		b = binary.AppendUvarint(b, uint64(rows[i].Position-before.Position))
		b = binary.AppendUvarint(b, uint64(rows[i].Height-before.Height))
		before = rows[i].Hit
	}
	return b
}

// find returns the key's first hits in the records of this layout. It looks only in the stretch of from.
func (l layout) find(records *pebble.Iterator, key pack.KeyHash, from, until ledger.Position, limit int) (hits []Hit, _ error) {
	first, rest := l.appendKey(nil, &key, from), key[bucketBytes:]
	prefix := first[:len(first)-offsetBytes]
	for ok := records.SeekGE(first); ok && bytes.HasPrefix(records.Key(), prefix); ok = records.Next() {
		at := Hit{Position: startOf(stretchOf(from))}
		for value := records.Value(); len(value) > 0; {
			matches := l == byKey || bytes.HasPrefix(value, rest)
			var err error
			if value, err = l.step(value, &at); err != nil {
				return nil, err
			}
			if at.Position >= until || len(hits) == limit {
				return hits, nil
			}
			if matches && at.Position >= from {
				hits = append(hits, at)
			}
		}
	}
	return hits, records.Error()
}

// step moves a hit on to that of a value's first row, and returns the other rows.
func (l layout) step(value []byte, at *Hit) ([]byte, error) {
	if l == byBucket {
		value = value[min(len(pack.KeyHash{})-bucketBytes, len(value)):]
	}
	positions, n := binary.Uvarint(value)
	heights, m := binary.Uvarint(value[max(n, 0):])
	if n <= 0 || m <= 0 {
		return nil, errMalformed
	}
	at.Position += ledger.Position(positions)
	at.Height += ledger.Height(heights)
	return value[n+m:], nil
}

// skipOutside moves on to the next record that may have rows in a range, and reports whether there is one.
// The iterator must be bounded to the range's stretch.
func skipOutside(records *pebble.Iterator, from, until ledger.Position) bool {
	start := startOf(stretchOf(from))
	for records.Valid() {
		key := records.Key()
		if len(key) <= layoutAt+offsetBytes {
			return true // whoever reads the record reports it
		}
		prefix := key[:len(key)-offsetBytes]
		seek := func(offset ledger.Position) {
			records.SeekGE(binary.BigEndian.AppendUint32(bytes.Clone(prefix), uint32(offset)))
		}
		first := Hit{Position: start}
		_, err := layout(key[layoutAt]).step(records.Value(), &first)
		switch last := start + ledger.Position(binary.BigEndian.Uint32(key[len(prefix):])); {
		case last < from:
			seek(from - start)
		case err == nil && first.Position >= until && stretchOf(last) == stretchOf(from):
			seek(1 << stretchBits)
		default:
			return true
		}
	}
	return false
}

// clipRecord returns a record of the stretch of from with only its rows in a range, or nil if it has none.
func clipRecord(key, value []byte, from, until ledger.Position) (_, _ []byte, err error) {
	l, rows, err := rowsOf(key, value, from, until)
	if len(rows) == 0 {
		return nil, nil, err
	}
	key, value = l.record(rows)
	return key, value, nil
}

func (l layout) record(rows []row) (key, value []byte) {
	last := &rows[len(rows)-1]
	return l.appendKey(nil, &last.key, last.Position), l.appendValue(nil, rows)
}

// rowsOf returns the rows in a range, of a record of the stretch of from.
func rowsOf(key, value []byte, from, until ledger.Position) (_ layout, _ []row, err error) {
	if len(key) <= layoutAt+offsetBytes || layout(key[layoutAt]) > byKey {
		return 0, nil, errMalformed
	}
	l := layout(key[layoutAt])
	r := row{Hit: Hit{Position: startOf(stretchOf(from))}}
	copy(r.key[:], key[stretchBytes:layoutAt])
	copy(r.key[bucketBytes:], key[layoutAt+1:])
	rows := make([]row, 0, recordRows)
	for len(value) > 0 {
		if l == byBucket {
			copy(r.key[bucketBytes:], value)
		}
		if value, err = l.step(value, &r.Hit); err != nil {
			return 0, nil, err
		} else if from <= r.Position && r.Position < until {
			rows = append(rows, r)
		}
	}
	return l, rows, nil
}

// A recordWriter adds records to a batch, and keeps the first error.
type recordWriter struct {
	batch      *pebble.Batch
	key, value []byte
	err        error
}

// addRun takes rows in order of position, and leaves them as they are.
func (w *recordWriter) addRun(rows []row) {
	for len(rows) > 0 {
		n, _ := slices.BinarySearchFunc(rows, startOf(stretchOf(rows[0].Position)+1), func(r row, p ledger.Position) int {
			return cmp.Compare(r.Position, p)
		})
		w.addStretch(rows[:n])
		rows = rows[n:]
	}
}

// addStretch groups rows by bucket with a counting sort, which keeps their order.
func (w *recordWriter) addStretch(rows []row) {
	next := make([]uint32, buckets+1)
	for i := range rows {
		next[int(bucketOf(&rows[i].key))+1]++
	}
	for b := range buckets {
		next[b+1] += next[b]
	}
	order := make([]uint32, len(rows))
	for i := range rows {
		b := bucketOf(&rows[i].key)
		order[next[b]] = uint32(i)
		next[b]++
	}
	var bucket []row
	var start uint32
	for _, end := range next[:buckets] {
		bucket = bucket[:0]
		for _, i := range order[start:end] {
			bucket = append(bucket, rows[i])
		}
		w.addBucket(bucket)
		start = end
	}
}

func (w *recordWriter) addBucket(rows []row) {
	if len(rows) == 0 {
		return
	}
	if len(rows) <= recordRows {
		w.add(byBucket, rows)
		return
	}
	slices.SortFunc(rows, func(a, b row) int {
		return cmp.Or(bytes.Compare(a.key[:], b.key[:]), cmp.Compare(a.Position, b.Position))
	})
	for len(rows) > 0 {
		n := 1
		for n < min(len(rows), recordRows) && rows[n].key == rows[0].key {
			n++
		}
		w.add(byKey, rows[:n])
		rows = rows[n:]
	}
}

func (w *recordWriter) add(l layout, rows []row) {
	last := &rows[len(rows)-1]
	w.key = l.appendKey(w.key[:0], &last.key, last.Position)
	w.value = l.appendValue(w.value[:0], rows)
	w.err = cmp.Or(w.err, w.batch.Set(w.key, w.value, nil))
}

// A buffer holds the latest rows, until they are saved as one run. The rows of each bucket form a chain.
// A link is a row's index plus one, and 0 ends the chain.
type buffer struct {
	rows    []row
	before  []uint32 // for each row
	latest  [buckets]uint32
	length  [buckets]uint32
	longest uint32
}

func (b *buffer) add(rows []row) {
	for i := range rows {
		bucket := bucketOf(&rows[i].key)
		b.before = append(b.before, b.latest[bucket])
		b.latest[bucket] = uint32(len(b.before))
		b.length[bucket]++
		b.longest = max(b.longest, b.length[bucket])
	}
	b.rows = append(b.rows, rows...)
}

func (b *buffer) reset() {
	b.rows = b.rows[:0]
	b.before = b.before[:0]
	clear(b.latest[:])
	clear(b.length[:])
	b.longest = 0
}

func (b *buffer) full() bool { return len(b.rows) >= runRows || b.longest >= chainRows }

// find returns the key's first hits in a range.
func (b *buffer) find(key pack.KeyHash, from, until ledger.Position, limit int) (hits []Hit) {
	for link := b.latest[bucketOf(&key)]; link > 0 && b.rows[link-1].Position >= from; link = b.before[link-1] {
		if r := &b.rows[link-1]; r.key == key && r.Position < until {
			hits = append(hits, r.Hit)
		}
	}
	slices.Reverse(hits)
	return hits[:min(len(hits), limit)]
}
