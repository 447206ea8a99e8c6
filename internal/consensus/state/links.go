package state

import (
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// MaxLinks bounds the links that a log ever takes. Each can be undone once, so the table has at most twice as many records.
	MaxLinks = 4_000_000

	// A record is two keys' hashes, a position, and twice the height, plus one for an undo.
	linkBytes = 48
	pageLinks = 1 << 12

	// MaxLinkPages is the table's share of [MaxChunks].
	MaxLinkPages = 2 * MaxLinks / pageLinks
)

// A Link is one record of the table: a link between two keys, or its undo.
type Link struct {
	Keys     [2]pack.KeyHash // in the order of the two entries
	Position ledger.Position // of the first entry; the second has the next
	Height   ledger.Height
	Undo     bool
}

// Other returns the key at the other end.
func (l Link) Other(key pack.KeyHash) pack.KeyHash {
	if key == l.Keys[0] {
		return l.Keys[1]
	}
	return l.Keys[0]
}

// Links is the table of every link and undo, in the order of the log. The links that stand form trees.
//
// A table never changes, so states, snapshots and goroutines share it. A later table of the same era has every record of an earlier one.
// The zero value is empty.
type Links struct {
	full  []Chunk // of pageLinks records each
	open  []byte
	joins uint64 // how many records are links

	day   uint64            // the UTC day of the last link
	today map[string]uint64 // each linker's links on that day

	index [256]*[256][]linkRef // by the first two bytes of a key's hash; not encoded
}

// A linkRef is a record that has a key, with four more bytes of that key's hash.
type linkRef struct{ check, record uint32 }

func checkOf(key pack.KeyHash) uint32 { return binary.BigEndian.Uint32(key[2:]) }

// Len counts the records.
func (t *Links) Len() int { return len(t.full)*pageLinks + len(t.open)/linkBytes }

// At returns the record with a number below Len.
func (t *Links) At(record int) Link {
	page := t.open
	if n := record / pageLinks; n < len(t.full) {
		page = t.full[n].Data
	}
	r := page[record%pageLinks*linkBytes:]
	height := binary.BigEndian.Uint64(r[40:])
	return Link{
		Keys:     [2]pack.KeyHash{pack.KeyHash(r), pack.KeyHash(r[16:])},
		Position: ledger.Position(binary.BigEndian.Uint64(r[32:])), Height: ledger.Height(height >> 1), Undo: height&1 != 0,
	}
}

func (l Link) appendTo(page []byte) []byte {
	height := uint64(l.Height) << 1
	if l.Undo {
		height++
	}
	page = append(append(page, l.Keys[0][:]...), l.Keys[1][:]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(page, uint64(l.Position)), height)
}

func (t *Links) refs(key pack.KeyHash) []linkRef {
	if row := t.index[key[0]]; row != nil {
		return row[key[1]]
	}
	return nil
}

// Of returns the records that name the key, oldest first.
func (t *Links) Of(key pack.KeyHash) iter.Seq[Link] {
	return func(yield func(Link) bool) {
		for _, ref := range t.refs(key) {
			if ref.check != checkOf(key) {
				continue
			}
			if link := t.At(int(ref.record)); slices.Contains(link.Keys[:], key) && !yield(link) {
				return
			}
		}
	}
}

// Latest is the end of any log.
const Latest ledger.Position = math.MaxUint64

// Neighbours appends the keys that stand linked to just this one, by the records that begin before end.
// A pair's last record decides, since a recovery may have gone on past lost ones.
func (t *Links) Neighbours(into []pack.KeyHash, key pack.KeyHash, end ledger.Position) []pack.KeyHash {
	first := len(into)
	for link := range t.Of(key) {
		other := link.Other(key)
		switch at := slices.Index(into[first:], other); {
		case link.Position >= end:
			return into
		case link.Undo && at >= 0:
			into = slices.Delete(into, first+at, first+at+1)
		case !link.Undo && at < 0:
			into = append(into, other)
		}
	}
	return into
}

// Chart appends the key, and then the rest of its chart, by the records that begin before end.
func (t *Links) Chart(into []pack.KeyHash, key pack.KeyHash, end ledger.Position) []pack.KeyHash {
	first := len(into)
	into = append(into, key)
	for i := first; i < len(into); i++ {
		var room [ledger.MaxChartKeys]pack.KeyHash
		for _, next := range t.Neighbours(room[:0], into[i], end) {
			if !slices.Contains(into[first:], next) {
				into = append(into, next)
			}
		}
	}
	return into
}

// madeBy counts a linker's links on a day.
func (t *Links) madeBy(linker string, day uint64) uint64 {
	if day != t.day {
		return 0
	}
	return t.today[linker]
}

// with returns the table with one more record. It copies only the open page, and the paths to two buckets.
func (t *Links) with(link Link, linker string, day uint64) *Links {
	next := *t
	next.open = link.appendTo(slices.Clip(t.open))
	if len(next.open) == pageLinks*linkBytes {
		next.full, next.open = append(slices.Clip(t.full), NewChunk(next.open)), nil
	}
	if !link.Undo {
		next.joins++
		next.day, next.today = day, map[string]uint64{}
		if day == t.day {
			maps.Copy(next.today, t.today)
		}
		next.today[linker]++
	}
	for _, key := range link.Keys {
		if row := next.index[key[0]]; row != nil {
			next.index[key[0]] = new(*row)
			next.index[key[0]][key[1]] = slices.Clip(row[key[1]])
		}
		next.note(key, t.Len())
	}
	return &next
}

// note indexes a record in place.
func (t *Links) note(key pack.KeyHash, record int) {
	if t.index[key[0]] == nil {
		t.index[key[0]] = new([256][]linkRef)
	}
	// Two keys of one record may share a reference.
	ref, refs := linkRef{checkOf(key), uint32(record)}, &t.index[key[0]][key[1]] //nolint:gosec // at most 2*MaxLinks
	if len(*refs) == 0 || (*refs)[len(*refs)-1] != ref {
		*refs = append(*refs, ref)
	}
}

// restore takes the full pages from the front of a snapshot's chunks, and returns the others.
func (t *Links) restore(chunks []Chunk) ([]Chunk, error) {
	for i := range t.full {
		if i == len(chunks) || chunks[i].Hash != t.full[i].Hash || len(chunks[i].Data) != pageLinks*linkBytes {
			return nil, errors.New("a page of links is missing or malformed")
		}
		t.full[i] = chunks[i]
	}
	for record := range t.Len() {
		for _, key := range t.At(record).Keys {
			t.note(key, record)
		}
	}
	return chunks[len(t.full):], nil
}

// Code gives only the hashes of the full pages, which are chunks of a snapshot.
func (t *Links) Code(c *ledger.Codec) {
	ledger.Each(c, &t.full, func(page *Chunk) { page.Hash.Code(c) })
	c.Bytes(&t.open)
	ledger.Uint64(c, &t.joins)
	ledger.Uint64(c, &t.day)
	if c.Decoding() {
		t.today = map[string]uint64{}
	}
	linkers, last := slices.Sorted(maps.Keys(t.today)), ""
	ledger.Each(c, &linkers, func(linker *string) {
		c.String(linker)
		made := t.today[*linker]
		ledger.Uint64(c, &made)
		if *linker <= last {
			c.Reject("the linkers are out of order")
		} else if c.Decoding() {
			t.today[*linker] = made
		}
		last = *linker
	})
	if len(t.open)%linkBytes != 0 || len(t.open) >= pageLinks*linkBytes || len(t.full) > MaxLinkPages {
		c.Reject("the pages of links are malformed")
	}
}
