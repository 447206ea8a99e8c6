// Package stretch is how the log commits to its index of keys, so that no copy of the index is taken on trust.
//
// A stretch is some consecutive positions, and the index's rows for them. The first two bytes of a row's key are
// its bucket, and the first byte is its part. A sum is a count of rows (4 bytes), and 28 bytes of a SHA-256:
//
//	a bucket's sum   zero at first. Each row, by position and then by key, hashes the sum ‖ key ‖ position (8) ‖ height (8)
//	a part's sum     hashes the sums of its 256 buckets
//	the root         SHA-256 of "kestrel stretch" ‖ From (8) ‖ End (8) ‖ the sums of the 256 parts
//
//	stretch.go     the sums, and checking a whole stretch against its root
//	commitment.go  what the replicated state keeps
//	object.go      one part as a store has it, and the proof of one bucket
package stretch

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// Bits says where stretches end: at each multiple of 2^Bits positions, which is 37 minutes of the peak.
	Bits = 28
	// Parts is how many parts a stretch has, and how many buckets a part has.
	Parts = 256

	// A stretch also ends after the position at which one part reaches crowdRows, which is twice its usual share.
	// So a busy key, or keys chosen to collide, cannot make a part too large to hold in memory.
	crowdRows = 1 << 21
	// MaxPartRows allows for the other rows at that last position.
	MaxPartRows = crowdRows + ledger.MaxBlockEntries + 1

	sumBytes   = 32
	countBytes = 4
	levelBytes = Parts * sumBytes
)

// ErrFalse reports rows that the log does not commit to.
var ErrFalse = errors.New("the rows of the index differ from the root that the log has for them")

// A Row says that a block has a key at a position.
type Row struct {
	Key      pack.KeyHash
	Position ledger.Position
	Height   ledger.Height
}

// Part returns the number of the row's part.
func (r *Row) Part() int { return int(r.Key[0]) }

// Compare is the order in which a bucket's rows are summed.
func Compare(a, b Row) int {
	if a.Position != b.Position {
		return cmp.Compare(a.Position, b.Position)
	}
	return bytes.Compare(a.Key[:], b.Key[:])
}

// A Stretch is the positions from one up to, but not, another, and the root of their rows.
type Stretch struct {
	From, End ledger.Position
	Since     uint64 // no block with one of its rows is dated earlier
	Root      ledger.Hash
}

// A sum stands for some rows.
type sum [sumBytes]byte

func newSum(rows uint32, of []byte) (s sum) {
	hash := sha256.Sum256(of)
	binary.BigEndian.PutUint32(s[:], rows)
	copy(s[countBytes:], hash[:])
	return s
}

func (s *sum) rows() uint32 { return binary.BigEndian.Uint32(s[:]) }

func (s *sum) add(r *Row) {
	var b [sumBytes + len(r.Key) + 16]byte
	copy(b[:], s[:])
	copy(b[sumBytes:], r.Key[:])
	binary.BigEndian.PutUint64(b[len(b)-16:], uint64(r.Position))
	binary.BigEndian.PutUint64(b[len(b)-8:], uint64(r.Height))
	*s = newSum(s.rows()+1, b[:])
}

// A level is the sums of a part's buckets, or of a stretch's parts.
type level [levelBytes]byte

func (l *level) at(i int) *sum { return (*sum)(l[i*sumBytes:]) }

// rowsBefore counts the rows of the first n sums.
func (l *level) rowsBefore(n int) (rows uint32) {
	for i := range n {
		rows += l.at(i).rows()
	}
	return rows
}

func (l *level) sum() sum { return newSum(l.rowsBefore(Parts), l[:]) }

func rootOf(from, end ledger.Position, parts *level) ledger.Hash {
	b := binary.BigEndian.AppendUint64([]byte("kestrel stretch"), uint64(from))
	b = binary.BigEndian.AppendUint64(b, uint64(end))
	return sha256.Sum256(append(b, parts[:]...))
}

// bucketsOf sorts one part's rows by bucket and then by [Compare], and returns the buckets' sums.
func bucketsOf(rows []Row) *level {
	slices.SortFunc(rows, func(a, b Row) int {
		if a.Key[1] != b.Key[1] {
			return cmp.Compare(a.Key[1], b.Key[1])
		}
		return Compare(a, b)
	})
	buckets := new(level)
	for i := range rows {
		buckets.at(int(rows[i].Key[1])).add(&rows[i])
	}
	return buckets
}

// A Tally works out a stretch's root from its rows, a part at a time.
type Tally struct {
	stretch Stretch
	parts   level
}

// NewTally returns a tally in which every part is empty.
func NewTally(s Stretch) *Tally {
	t := &Tally{stretch: s}
	empty := new(level).sum()
	for part := range Parts {
		*t.parts.at(part) = empty
	}
	return t
}

// Set takes all the rows of a part, in any order, and reorders them.
func (t *Tally) Set(part int, rows []Row) { *t.parts.at(part) = bucketsOf(rows).sum() }

// Check fails with [ErrFalse] unless the rows so far are exactly the stretch's.
func (t *Tally) Check() error {
	if rootOf(t.stretch.From, t.stretch.End, &t.parts) != t.stretch.Root {
		return ErrFalse
	}
	return nil
}
