package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// maxRecentRows bounds the rows of one hospital that a checkpoint must encode and hash.
	// It leaves room for all the active writers of the largest hospital.
	maxRecentRows = 8192
	// minLevelRows is the fewest recent rows that are worth settling.
	minLevelRows = 512
	// Each level of settled rows is more than levelRatio times the next, so a hospital has four at most.
	levelRatio = 8

	// A settled row is a writer's hash, date and cohort, and then its session, in big-endian order.
	idBytes  = 16 + 8 + 2
	rowBytes = idBytes + 8 + 8 + 8
)

// rows is one hospital's sessions.
//
// Most of an old log's writers are idle, and a checkpoint must not pay for them. So the rows have levels, as a
// log-structured merge tree does. Each settled level is sorted, hashed once, and shared by clones and snapshots.
// A row takes the place of any with the same ID in an older level.
type rows struct {
	settled []sorted // oldest first
	recent  []row
	index   rowIndex // of recent
}

type rowID struct {
	pack.WriterID
	cohort uint64 // below 2^16; a whole word, so that an ID has no padding and is hashed in one piece
}

type row struct {
	rowID
	Session
}

// A rowIndex is a hash table with linear probing, which is at most half full. A slot has a row's index plus one, or 0.
// Unlike a map it holds no copy of the IDs, so it is small enough to stay in the cache, and is cloned in one move.
type rowIndex []uint16

// rowSeed keeps a hospital from choosing IDs that collide. Nothing that is encoded depends on it.
var rowSeed = maphash.MakeSeed()

func newRowIndex(recent []row) rowIndex {
	index := make(rowIndex, 2<<bits.Len(uint(len(recent))))
	for i := range recent {
		*index.slot(recent, recent[i].rowID) = uint16(i + 1)
	}
	return index
}

func (x rowIndex) home(id rowID) uint64 { return maphash.Comparable(rowSeed, id) & uint64(len(x)-1) }

// slot returns the slot that has the ID's row, or else the empty one that would.
func (x rowIndex) slot(recent []row, id rowID) *uint16 {
	for at := x.home(id); ; at++ {
		slot := &x[at&uint64(len(x)-1)]
		if *slot == 0 || recent[*slot-1].rowID == id {
			return slot
		}
	}
}

func appendID(buf []byte, id rowID) []byte {
	buf = append(buf, id.Hash[:]...)
	buf = binary.BigEndian.AppendUint64(buf, id.Date)
	return binary.BigEndian.AppendUint16(buf, uint16(id.cohort))
}

func (r row) append(buf []byte) []byte {
	buf = appendID(buf, r.rowID)
	buf = binary.BigEndian.AppendUint64(buf, r.Next)
	buf = binary.BigEndian.AppendUint64(buf, uint64(r.Last))
	return binary.BigEndian.AppendUint64(buf, uint64(r.Link))
}

func parseRow(b []byte) (r row) {
	number := binary.BigEndian.Uint64
	r.Hash = [16]byte(b)
	r.Date = number(b[16:])
	r.cohort = uint64(binary.BigEndian.Uint16(b[24:]))
	r.Next = number(b[idBytes:])
	r.Last = ledger.Height(number(b[idBytes+8:]))
	r.Link = ledger.WriterLink(number(b[idBytes+16:]))
	return r
}

// findRecent returns the session in a recent row, or nil. The pointer is good until the rows next change.
func (t *rows) findRecent(id rowID) *Session {
	if len(t.recent) == 0 {
		return nil
	}
	slot := *t.index.slot(t.recent, id)
	if slot == 0 {
		return nil
	}
	return &t.recent[slot-1].Session
}

func (t *rows) findSettled(id rowID) (Session, bool) {
	key := appendID(make([]byte, 0, idBytes), id)
	for i := len(t.settled) - 1; i >= 0; i-- {
		if found := t.settled[i].find(key, rowBytes); found != nil {
			return parseRow(found).Session, true
		}
	}
	return Session{}, false
}

// add adds a row whose ID no recent row has.
func (t *rows) add(r row) {
	if len(t.recent) >= maxRecentRows {
		t.settleRecent(minLevelRows)
	}
	t.recent = append(t.recent, r)
	if 2*len(t.recent) > len(t.index) {
		t.index = newRowIndex(t.recent)
		return
	}
	*t.index.slot(t.recent, r.rowID) = uint16(len(t.recent))
}

// settleRecent moves the recent rows to the newest level, unless they are fewer than least.
func (t *rows) settleRecent(least int) {
	if len(t.recent) < least {
		return
	}
	data := t.takeRecent()
	for len(t.settled) > 0 && t.settled[len(t.settled)-1].items <= uint64(levelRatio*len(data)/rowBytes) {
		data = t.takeLevel(data)
	}
	t.settle(data)
}

// drain takes out all the rows, and returns them sorted.
func (t *rows) drain() []byte {
	data := t.takeRecent()
	for len(t.settled) > 0 {
		data = t.takeLevel(data)
	}
	return data
}

// takeRecent takes out the recent rows, and returns them sorted.
func (t *rows) takeRecent() []byte {
	// The consensus loop waits for this, and plain numbers sort several times faster than rows. So each key is
	// the first six bytes of a row's hash, and then its index. That nearly always leaves the second sort nothing to move.
	keys := make([]uint64, len(t.recent))
	for i := range t.recent {
		keys[i] = binary.BigEndian.Uint64(t.recent[i].Hash[:])&^math.MaxUint16 | uint64(i)
	}
	slices.Sort(keys)
	slices.SortFunc(keys, func(x, y uint64) int {
		a, b := &t.recent[uint16(x)], &t.recent[uint16(y)]
		return cmp.Or(bytes.Compare(a.Hash[:], b.Hash[:]), cmp.Compare(a.Date, b.Date), cmp.Compare(a.cohort, b.cohort))
	})
	data := make([]byte, 0, len(t.recent)*rowBytes)
	for _, key := range keys {
		data = t.recent[uint16(key)].append(data)
	}
	t.recent = nil
	t.index = nil
	return data
}

// takeLevel takes out the newest settled level, and returns it merged with newer rows.
func (t *rows) takeLevel(newer []byte) []byte {
	level := t.settled[len(t.settled)-1]
	t.settled = t.settled[:len(t.settled)-1]
	merged := make([]byte, 0, int(level.items)*rowBytes+len(newer))
	for _, chunk := range level.chunks {
		for older := chunk.Data; len(older) > 0; {
			order := -1
			if len(newer) > 0 {
				order = bytes.Compare(older[:idBytes], newer[:idBytes])
			}
			if order < 0 {
				merged = append(merged, older[:rowBytes]...)
			} else {
				merged = append(merged, newer[:rowBytes]...)
				newer = newer[rowBytes:]
			}
			if order <= 0 {
				older = older[rowBytes:]
			}
		}
	}
	return append(merged, newer...)
}

// settle adds sorted rows as the newest level.
func (t *rows) settle(data []byte) { t.settled = append(t.settled, newSorted(data, rowBytes)) }

// newestFirst returns the indexes of heights, from the highest height down, and the later of two equal ones first.
// It is a radix sort, since every node's consensus loop waits for it.
func newestFirst(heights []ledger.Height) []int32 {
	order := make([]int32, len(heights))
	for i := range order {
		order[i] = int32(i)
	}
	next := make([]int32, len(heights))
	lowest := slices.Min(heights)
	for place := range (bits.Len64(uint64(slices.Max(heights)-lowest)) + 7) / 8 {
		digit := func(i int32) int { return int(byte((heights[i] - lowest) >> (8 * place))) }
		var starts [256 + 1]int
		for _, i := range order {
			starts[digit(i)+1]++
		}
		for d := range 256 {
			starts[d+1] += starts[d]
		}
		for _, i := range order {
			next[starts[digit(i)]] = i
			starts[digit(i)]++
		}
		order, next = next, order
	}
	slices.Reverse(order)
	return order
}

func (t *rows) clone() rows {
	return rows{slices.Clone(t.settled), slices.Clone(t.recent), slices.Clone(t.index)}
}

// Code leaves out the settled rows, which are chunks of a snapshot.
func (t *rows) Code(c *ledger.Codec) {
	ledger.List(c, &t.settled)
	ledger.Each(c, &t.recent, func(r *row) {
		r.WriterID.Code(c) //nolint:staticcheck // r.Code would seem to cover the whole row
		ledger.Varint(c, &r.cohort)
		ledger.Varint(c, &r.Next)
		ledger.Varint(c, &r.Last)
		ledger.Uint64(c, &r.Link)
	})
	switch {
	case len(t.recent) > maxRecentRows:
		c.Reject("a hospital has too many recent rows")
	case c.Decoding():
		t.index = newRowIndex(t.recent)
	}
}
