package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// Recent rows are merged into the settled ones once they are over leastRecent, and a settledShare'th as many.
	leastRecent  = 512
	settledShare = 8

	// A settled row is a writer's hash and date, and then its session, in big-endian order.
	idBytes  = 16 + 8
	rowBytes = idBytes + 8 + 8
)

type cohortID struct {
	origin, system string
	dated          bool
}

// A cohort is one system's dated writers, or its undated ones. Writers expire within their
// cohort, so that no system can expire another's.
//
// Most of an old log's writers are idle, and a checkpoint must not pay for them. So a cohort has two levels,
// as a log-structured merge tree does. The settled rows are sorted, hashed once, and shared by clones and snapshots.
type cohort struct {
	cohortID
	horizon uint64 // an unknown writer dated below this may have expired
	size    int    // how many writers it knows

	settled Chunk
	recent  []row // these take the place of settled rows with the same id
	index   map[pack.WriterID]int
}

type row struct {
	id pack.WriterID
	Session
}

func appendID(buf []byte, id pack.WriterID) []byte {
	return binary.BigEndian.AppendUint64(append(buf, id.Hash[:]...), id.Date)
}

func (r row) append(buf []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(appendID(buf, r.id), r.Next), uint64(r.Last))
}

func parseRow(b []byte) row {
	number := binary.BigEndian.Uint64
	return row{pack.WriterID{Hash: [16]byte(b), Date: number(b[16:])}, Session{number(b[idBytes:]), ledger.Height(number(b[idBytes+8:]))}}
}

// search returns the offset in rows at which a writer's row is, or would go.
func search(rows []byte, id pack.WriterID) (offset int, found bool) {
	key := appendID(make([]byte, 0, idBytes), id)
	i, found := sort.Find(len(rows)/rowBytes, func(i int) int { return bytes.Compare(key, rows[i*rowBytes:][:idBytes]) })
	return i * rowBytes, found
}

func (co *cohort) lookup(id pack.WriterID) (Session, bool) {
	if i, ok := co.index[id]; ok {
		return co.recent[i].Session, true
	}
	if at, ok := search(co.settled.Data, id); ok {
		return parseRow(co.settled.Data[at:]).Session, true
	}
	return Session{}, false
}

// put reports whether the writer is new.
func (co *cohort) put(r row) bool {
	if i, ok := co.index[r.id]; ok {
		co.recent[i] = r
		return false
	}
	_, known := search(co.settled.Data, r.id)
	if co.index[r.id], co.recent = len(co.recent), append(co.recent, r); !known {
		co.size++
	}
	if len(co.recent) > max(leastRecent, co.size/settledShare) {
		co.settle(co.merged())
	}
	return !known
}

// merged returns all the rows, sorted. It must be followed by settle.
func (co *cohort) merged() []byte {
	slices.SortFunc(co.recent, func(a, b row) int {
		return cmp.Or(bytes.Compare(a.id.Hash[:], b.id.Hash[:]), cmp.Compare(a.id.Date, b.id.Date))
	})
	rows, rest := make([]byte, 0, co.size*rowBytes), co.settled.Data
	for _, r := range co.recent {
		at, found := search(rest, r.id)
		if rows, rest = r.append(append(rows, rest[:at]...)), rest[at:]; found {
			rest = rest[rowBytes:]
		}
	}
	return append(rows, rest...)
}

func (co *cohort) settle(rows []byte) {
	co.settled, co.size, co.recent = Chunk{rows, sha256.Sum256(rows)}, len(rows)/rowBytes, co.recent[:0]
	clear(co.index)
}

// expire forgets the least recently used eighth of the writers, and returns how many they are.
func (co *cohort) expire() int {
	rows, n := co.merged(), (co.size+7)/8
	ages := make([]ledger.Height, 0, co.size)
	for b := range slices.Chunk(rows, rowBytes) {
		ages = append(ages, parseRow(b).Last)
	}
	slices.Sort(ages)
	last := ages[n-1]
	ties := n - sort.Search(n, func(i int) bool { return ages[i] == last })
	kept := rows[:0]
	for b := range slices.Chunk(rows, rowBytes) {
		switch r := parseRow(b); {
		case r.Last > last, r.Last == last && ties == 0:
			kept = append(kept, b...)
		case r.Last == last:
			ties--
			fallthrough
		default:
			co.horizon = max(co.horizon, r.id.Date+1)
		}
	}
	co.settle(kept)
	return n
}

func (co *cohort) Code(c *ledger.Codec) {
	size := uint64(co.size)
	c.String(&co.origin)
	c.String(&co.system)
	c.Bool(&co.dated)
	ledger.Uint64(c, &co.horizon)
	ledger.Varint(c, &size)
	co.settled.Hash.Code(c)
	ledger.Each(c, &co.recent, func(r *row) {
		r.id.Code(c)
		ledger.Varint(c, &r.Next)
		ledger.Varint(c, &r.Last)
	})
	if c.Decoding() {
		co.size, co.index = int(min(size, MaxSessions)), make(map[pack.WriterID]int, len(co.recent))
		for i, r := range co.recent {
			co.index[r.id] = i
		}
	}
}
