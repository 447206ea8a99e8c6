package feed

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/pack"
)

const (
	// DefaultRowShare bounds one hospital's rows to about 500 MB. A hospital with more is judged from the disk, with the same result.
	DefaultRowShare = 1 << 24
	// Once the table has fullShares times that many, the bound is a crowdedShare-th of it.
	fullShares   = 6
	crowdedShare = 128

	// A shard grows when it is 80% full, and is then 60% full.
	mostFullPercent, grownPercent = 80, 60
	leastSlots                    = 16
)

// A day is a UTC day, counted from 1970.
type day uint16

func dayOf(number uint64) day { return day(min(number, math.MaxUint16)) }

// A row says on which day a hospital last wrote on a key. Hospital 0 marks an empty slot.
type row struct {
	key      pack.KeyHash
	hospital uint16
	day      day
}

// A table has a row for each hospital's patient, outside the collector's heap. It may have lapsed rows too.
// It is in shards so that growing stalls the pass only for milliseconds. Only load and member are safe for concurrent use.
type table struct {
	shards [256]shard // by a key's first byte
	seed   uint64     // keeps a hospital from choosing keys that collide
	share  int64
	total  atomic.Int64

	naming  sync.RWMutex
	members []*member // by number
	byName  map[string]*member
}

// A shard is a hash table with linear probing. All of a key's rows lie between the key's home and the next empty slot.
type shard struct {
	loading sync.Mutex
	slots   []row
	used    int
}

// A member is a hospital that has written.
type member struct {
	name    string
	number  uint16
	rows    atomic.Int64
	spilled atomic.Bool // the table lacks some of its rows
}

func newTable(share int64) *table {
	return &table{seed: rand.Uint64() | 1, share: share, members: []*member{nil}, byName: map[string]*member{}} //nolint:gosec // seeded by the system, and never shown
}

// free gives the table's memory back.
func (t *table) free() {
	for i := range t.shards {
		freeRows(t.shards[i].slots)
		t.shards[i].slots = nil
	}
}

func (t *table) member(name string) *member {
	t.naming.Lock()
	defer t.naming.Unlock()
	m := t.byName[name]
	if m == nil {
		m = &member{name: name, number: uint16(len(t.members))} //nolint:gosec // a log has far fewer hospitals
		t.members, t.byName[name] = append(t.members, m), m
	}
	return m
}

func (t *table) home(s *shard, key *pack.KeyHash) int {
	slot, _ := bits.Mul64(binary.LittleEndian.Uint64(key[8:])*t.seed, uint64(len(s.slots)))
	return int(slot) //nolint:gosec // below the length
}

// warm loads a key's home. No load waits for another key's, so the cache misses of many keys overlap.
func (t *table) warm(key *pack.KeyHash) day {
	if s := &t.shards[key[0]]; len(s.slots) > 0 {
		return s.slots[t.home(s, key)].day
	}
	return 0
}

// treating appends the numbers of the hospitals that have the key as a patient. It also returns the row of the given one, or nil.
func (t *table) treating(into []uint16, key *pack.KeyHash, hospital uint16, horizon day) (_ []uint16, own *row) {
	s := &t.shards[key[0]]
	if len(s.slots) == 0 {
		return into, nil
	}
	for at := t.home(s, key); ; at++ {
		if at == len(s.slots) {
			at = 0
		}
		switch r := &s.slots[at]; {
		case r.hospital == 0:
			return into, own
		case r.key != *key:
		case r.hospital == hospital:
			own = r
		case r.day >= horizon:
			into = append(into, r.hospital)
		}
	}
}

// insert adds a row that the table lacks, unless the hospital is beyond its share.
func (t *table) insert(m *member, key *pack.KeyHash, last, horizon day) bool {
	if m.spilled.Load() {
		return false
	}
	s := &t.shards[key[0]]
	if 100*(s.used+1) > mostFullPercent*len(s.slots) {
		t.resize(s, 0, horizon)
	}
	t.place(s, row{*key, m.number, last})
	return true
}

// count notes that some rows were inserted for a hospital.
func (t *table) count(m *member, added int64) {
	if added == 0 {
		return
	}
	if rows, total := m.rows.Add(added), t.total.Add(added); rows > t.share || total > fullShares*t.share && rows > t.share/crowdedShare {
		m.spilled.Store(true)
	}
}

func (t *table) place(s *shard, r row) {
	at := t.home(s, &r.key)
	for s.slots[at].hospital != 0 {
		at++
		if at == len(s.slots) {
			at = 0
		}
	}
	s.slots[at] = r
	s.used++
}

// resize drops a shard's lapsed rows, and makes room for at least so many.
func (t *table) resize(s *shard, rows int, horizon day) {
	t.naming.RLock()
	defer t.naming.RUnlock()
	old, live := s.slots, 0
	for i := range old {
		switch r := &old[i]; {
		case r.hospital == 0:
		case r.day >= horizon:
			live++
		default:
			t.members[r.hospital].rows.Add(-1)
			t.total.Add(-1)
		}
	}
	s.slots, s.used = allocateRows(leastSlots+100*max(rows, live)/grownPercent), 0
	for i := range old {
		if r := old[i]; r.hospital != 0 && r.day >= horizon {
			t.place(s, r)
		}
	}
	freeRows(old)
}

// reserve makes room in a new table.
func (t *table) reserve(rows int64) {
	for i := range t.shards {
		t.resize(&t.shards[i], int(min(rows, fullShares*t.share))/len(t.shards), 0)
	}
}

// load adds a hospital's rows, which are in order of key and as in a saved table. A row that is there keeps the later day.
func (t *table) load(m *member, rows []byte, horizon day) {
	const batchBytes = 64 * savedRowBytes
	var others []uint16
	for len(rows) > 0 && !m.spilled.Load() {
		end := savedRowBytes
		for end < min(len(rows), batchBytes) && rows[end] == rows[0] {
			end += savedRowBytes
		}
		s := &t.shards[rows[0]]
		s.loading.Lock()
		var warmed day
		for at := 0; at < end; at += savedRowBytes {
			warmed += t.warm((*pack.KeyHash)(rows[at:]))
		}
		keepAlive(warmed)
		var added int64
		for at := 0; at < end; at += savedRowBytes {
			key, last := savedRow(rows[at:])
			var own *row
			others, own = t.treating(others[:0], key, m.number, horizon)
			if own != nil {
				own.day = max(own.day, last)
			} else if last >= horizon && t.insert(m, key, last, horizon) {
				added++
			}
		}
		s.loading.Unlock()
		t.count(m, added)
		rows = rows[end:]
	}
}

// keepAlive keeps the loads of warm from being compiled away.
//
//go:noinline
func keepAlive(day) {}

// spilled counts the hospitals that are beyond their share. It is safe for concurrent use.
func (t *table) spilled() (count int) {
	t.naming.RLock()
	defer t.naming.RUnlock()
	for _, m := range t.members[1:] {
		if m.spilled.Load() {
			count++
		}
	}
	return count
}
