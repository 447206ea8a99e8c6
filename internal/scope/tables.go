package scope

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// Every key of the log goes through these tables, and their cost is nearly all cache misses. journal/design/scoped-processor.md has the figures.

// A visitTable is one hospital's part of a memoryRun: a hash table with linear probing, which is at most half full.
// Unlike a map's, its misses for a whole pack can be taken together, and it grows without touching a row.
type visitTable struct {
	rows   []row
	slots  []visitSlot
	warmed uint64 // keeps the loads of warm from being compiled away
}

type visitSlot struct {
	tag uint32
	row uint32 // an index plus one, or 0
}

// tagSeed keeps a hospital from choosing keys that collide.
var tagSeed = rand.Uint64() | 1 //nolint:gosec // seeded by the system, and never shown

func tagOf(key *pack.KeyHash) uint32 {
	return uint32(binary.LittleEndian.Uint64(key[:]) * tagSeed >> 32)
}

func (t *visitTable) home(tag uint32) int { return int(uint64(tag) * uint64(len(t.slots)) >> 32) }

// slot returns the slot that has the key's row, or else the empty one that would.
func (t *visitTable) slot(tag uint32, key *pack.KeyHash) *visitSlot {
	for at := t.home(tag); ; at++ {
		if s := &t.slots[at&(len(t.slots)-1)]; s.row == 0 || s.tag == tag && t.rows[s.row-1].key == *key {
			return s
		}
	}
}

// reserve makes room for some more rows.
func (t *visitTable) reserve(more int) {
	needed := len(t.rows) + more
	if 2*needed < len(t.slots) {
		return
	}
	old := t.slots
	t.slots = make([]visitSlot, 2<<bits.Len(uint(needed)))
	t.rows = append(make([]row, 0, len(t.slots)/2), t.rows...)
	for _, s := range old {
		if s.row != 0 {
			*t.slot(s.tag, &t.rows[s.row-1].key) = s
		}
	}
}

// warm loads the slots and rows that some keys are likely to have. No load waits for another key's, so their misses overlap.
func (t *visitTable) warm(keys []entryKey) {
	if len(t.rows) == 0 {
		return
	}
	var sum uint64
	for i := range keys {
		sum += t.rows[max(t.slots[t.home(tagOf(&keys[i].hash))].row, 1)-1].began
	}
	t.warmed = sum
}

// add notes the entries at consecutive positions of one block, and returns how many rows are new.
func (t *visitTable) add(keys []entryKey, first ledger.Position, time uint64) int {
	before := len(t.rows)
	t.reserve(len(keys))
	t.warm(keys)
	for i := range keys {
		key := &keys[i]
		if !key.present {
			continue
		}
		tag := tagOf(&key.hash)
		if s := t.slot(tag, &key.hash); s.row != 0 {
			t.rows[s.row-1].last = time
		} else {
			t.rows = append(t.rows, row{key.hash, visit{first + ledger.Position(i), time, time}})
			*s = visitSlot{tag, uint32(len(t.rows))} //nolint:gosec // a run is far smaller
		}
	}
	return len(t.rows) - before
}

// find returns the visit on a key, or nil. The table may be nil.
func (t *visitTable) find(key *pack.KeyHash) *visit {
	if t == nil {
		return nil
	} else if s := t.slot(tagOf(key), key); s.row != 0 {
		return &t.rows[s.row-1].visit
	}
	return nil
}

// A prefixSet has the first four bytes of some keys. A Bloom filter, with all of a key's bits in one word, rules out most others in one load.
type prefixSet struct {
	sorted []uint32
	filter []uint64
}

func prefixOf(key *pack.KeyHash) uint32 { return binary.BigEndian.Uint32(key[:]) }

func newPrefixSet(keys uint64) *prefixSet {
	const keysPerWord = 4 // lets one in a hundred through
	return &prefixSet{make([]uint32, 0, keys), make([]uint64, keys/keysPerWord+1)}
}

func (s *prefixSet) place(key *pack.KeyHash) (word *uint64, mask uint64) {
	return &s.filter[uint64(prefixOf(key))*uint64(len(s.filter))>>32], 1<<(key[4]%64) | 1<<(key[5]%64) | 1<<(key[6]%64)
}

// add takes keys in order.
func (s *prefixSet) add(key *pack.KeyHash) {
	word, mask := s.place(key)
	*word |= mask
	s.sorted = append(s.sorted, prefixOf(key))
}

func (s *prefixSet) mayHave(key *pack.KeyHash) bool {
	if word, mask := s.place(key); *word&mask != mask {
		return false
	}
	_, found := slices.BinarySearch(s.sorted, prefixOf(key))
	return found
}

// maxKnownVisits bounds a knownVisits to some 15 MB. Beyond it, it starts afresh.
const maxKnownVisits = 100_000

// knownVisits has the visits that have lately granted an entry. A patient's next entry is nearly always granted by the same, and then costs no read.
// A visit stays true for as long as its era. The zero value is empty, and it is safe for concurrent use.
type knownVisits struct {
	mu     sync.Mutex
	visits map[patient]visit
}

type patient struct {
	hospital string
	key      pack.KeyHash
}

func (k *knownVisits) get(p patient) (visit, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	v, ok := k.visits[p]
	return v, ok
}

func (k *knownVisits) put(p patient, v visit) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.visits == nil || len(k.visits) == maxKnownVisits {
		k.visits = map[patient]visit{}
	}
	k.visits[p] = v
}
