package scope

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A run has every hospital's visits in some consecutive blocks. The newest runs are in memory, and the rest are files.
// Visits are only ever added, so following the log reads nothing from the disk. A run is safe for concurrent use.
type run interface {
	extent() extent
	hospitals() []string
	// visits returns a hospital's on one key, in order.
	visits(hospital string, key pack.KeyHash) ([]visit, error)
	// sift sets maybe[i] if the hospital may have a visit on keys[i]. It is far cheaper than visits, after its first call.
	sift(hospital string, keys []entryKey, maybe []bool) error
	// rows reads a hospital's rows, from the first whose key is not below the given one.
	rows(hospital string, from pack.KeyHash) rowReader
}

// An extent is the blocks that a run covers.
type extent struct {
	Low          ledger.Height
	Tip          ledger.Tip // the last block
	From, End    ledger.Position
	Since, Until uint64 // the times of the first block and the last
}

// through returns the extent from the start of e to the end of a later one.
func (e extent) through(later extent) extent {
	e.Tip, e.End, e.Until = later.Tip, later.End, later.Until
	return e
}

func extentOf(b *ledger.Header) extent {
	return extent{b.Height, b.Tip(), b.First, b.End(), b.Time, b.Time}
}

func (e *extent) Code(c *ledger.Codec) {
	ledger.Uint64(c, &e.Low)
	e.Tip.Code(c)
	ledger.Uint64(c, &e.From)
	ledger.Uint64(c, &e.End)
	ledger.Uint64(c, &e.Since)
	ledger.Uint64(c, &e.Until)
}

// A row is a visit with its key.
type row struct {
	key pack.KeyHash
	visit
}

const rowBytes = 40

func (r *row) Code(c *ledger.Codec) {
	c.Fixed(r.key[:])
	ledger.Uint64(c, &r.first)
	ledger.Uint64(c, &r.began)
	ledger.Uint64(c, &r.last)
}

// compareKeys orders keys by their bytes. Sorting a run is a third of the sets' cost, and words compare faster than bytes.
func compareKeys(a, b pack.KeyHash) int {
	if x, y := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:]); x != y {
		return cmp.Compare(x, y)
	}
	return cmp.Compare(binary.BigEndian.Uint64(a[8:]), binary.BigEndian.Uint64(b[8:]))
}

func compareRows(a, b row) int {
	if order := compareKeys(a.key, b.key); order != 0 {
		return order
	}
	return cmp.Compare(a.first, b.first)
}

// A rowReader returns some more rows, in order, or none at the end.
type rowReader func() ([]row, error)

// A memoryRun is a run that is being made. It lies within half a UTC day, so a hospital has one visit on each key.
type memoryRun struct {
	mu      sync.RWMutex
	covered extent // zero until it has a block
	sets    map[string]*visitTable
	size    int
}

// maxMemoryRows bounds a run in memory to some 25 MB.
const maxMemoryRows = 1 << 18

func newMemoryRun() *memoryRun { return &memoryRun{sets: map[string]*visitTable{}} }

// takes reports whether a block may go in next.
func (m *memoryRun) takes(b *ledger.Header) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.covered.Low == 0 || b.Height == m.covered.Tip.Height+1 && halfDayOf(b.Time) == halfDayOf(m.covered.Since) && m.size < maxMemoryRows
}

// add puts in the block after the run's last, given its keys.
func (m *memoryRun) add(b *ledger.Block, keys []entryKey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	first := b.First
	for i := range b.Packs {
		taken := b.Packs[i].Taken()
		m.addPack(b.Packs[i].Signer.Hospital, keys[first-b.First:][:taken], first, b.Time)
		first += ledger.Position(taken)
	}
	next := extentOf(&b.Header)
	m.covered = cmp.Or(m.covered, next).through(next)
}

func (m *memoryRun) addPack(origin string, keys []entryKey, first ledger.Position, time uint64) {
	set := m.sets[origin]
	if set == nil {
		set = new(visitTable)
		m.sets[origin] = set
	}
	m.size += set.add(keys, first, time)
}

func (m *memoryRun) extent() extent {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.covered
}

func (m *memoryRun) hospitals() []string {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Collect(maps.Keys(m.sets))
}

func (m *memoryRun) visits(hospital string, key pack.KeyHash) ([]visit, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if v := m.sets[hospital].find(&key); v != nil {
		return []visit{*v}, nil
	}
	return nil, nil
}

func (m *memoryRun) sift(hospital string, keys []entryKey, maybe []bool) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	set := m.sets[hospital]
	for i := range keys {
		maybe[i] = maybe[i] || set.find(&keys[i].hash) != nil
	}
	return nil
}

func (m *memoryRun) rows(hospital string, from pack.KeyHash) rowReader {
	m.mu.RLock()
	var rows []row
	if set := m.sets[hospital]; set != nil {
		rows = slices.Clone(set.rows)
	}
	m.mu.RUnlock()
	rows = slices.DeleteFunc(rows, func(r row) bool { return compareKeys(r.key, from) < 0 })
	slices.SortFunc(rows, compareRows)
	return func() (all []row, _ error) {
		all, rows = rows, nil
		return all, nil
	}
}
