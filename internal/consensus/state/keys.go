package state

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// The window holds the latest 1.2 million entries that have keys, which is ten seconds of the peak.
	pageKeys    = 1 << 15
	windowPages = 37

	// A record is the first 96 bits of a key's hash, and a position.
	prefixBytes = 12
	recordBytes = prefixBytes + 8
)

// Keys is the window of recent keys against which conditions are judged, as in FoundationDB's resolver.
//
// It is a list of pages in the order of the log. A full page never changes, so clones and snapshots
// share it, and it is hashed and written once. A page is indexed only when a condition asks about its positions,
// so a log that has no conditions pays one append for each key.
type Keys struct {
	start ledger.Position // every key from this position on is in the window
	full  []*keyPage
	open  keyPage
}

type keyPage struct {
	records []byte
	hash    ledger.Hash // once it is full

	latest  map[[prefixBytes]byte]uint16 // the last record of each key
	indexed int                          // how many records latest covers
}

func (p *keyPage) len() int { return len(p.records) / recordBytes }

func (p *keyPage) position(record int) ledger.Position {
	return ledger.Position(binary.BigEndian.Uint64(p.records[record*recordBytes+prefixBytes:]))
}

func (p *keyPage) end() ledger.Position { return p.position(p.len()-1) + 1 }

// find returns the key's last position in the page.
func (p *keyPage) find(key pack.KeyHash) (ledger.Position, bool) {
	if p.latest == nil {
		p.latest = make(map[[prefixBytes]byte]uint16, p.len())
	}
	for ; p.indexed < p.len(); p.indexed++ {
		p.latest[[prefixBytes]byte(p.records[p.indexed*recordBytes:])] = uint16(p.indexed)
	}
	if record, ok := p.latest[[prefixBytes]byte(key[:])]; ok {
		return p.position(int(record)), true
	}
	return 0, false
}

// find returns the position of the key's latest entry, if that is at or after since.
func (k *Keys) find(key pack.KeyHash, since ledger.Position) (ledger.Position, bool) {
	if position, ok := k.open.find(key); ok {
		return position, position >= since
	}
	for i := len(k.full) - 1; i >= 0 && k.full[i].end() > since; i-- {
		if position, ok := k.full[i].find(key); ok {
			return position, position >= since
		}
	}
	return 0, false
}

func (k *Keys) add(key pack.KeyHash, position ledger.Position) {
	k.open.records = binary.BigEndian.AppendUint64(append(k.open.records, key[:prefixBytes]...), uint64(position))
	if k.open.len() < pageKeys {
		return
	}
	page := k.open
	page.hash = sha256.Sum256(page.records)
	k.full = append(k.full, &page)
	k.open = keyPage{records: make([]byte, 0, pageKeys*recordBytes)}
	if len(k.full) > windowPages {
		k.start = k.full[0].end()
		k.full = slices.Delete(k.full, 0, 1)
	}
}

func (k *Keys) clone() *Keys {
	return &Keys{k.start, slices.Clone(k.full), keyPage{records: slices.Clip(k.open.records)}}
}

// Pages returns the full pages, oldest first.
func (k *Keys) Pages() []Chunk {
	pages := make([]Chunk, len(k.full))
	for i, page := range k.full {
		pages[i] = Chunk{page.hash, page.records}
	}
	return pages
}

// LastPage returns the hash of the newest full page, or zero.
func (k *Keys) LastPage() ledger.Hash {
	if len(k.full) == 0 {
		return ledger.Hash{}
	}
	return k.full[len(k.full)-1].hash
}

// restore takes the full pages from a snapshot.
func (k *Keys) restore(pages []Chunk) error {
	for _, page := range pages {
		if len(page.Data) != pageKeys*recordBytes {
			return errors.New("a page of keys is not full")
		}
		k.full = append(k.full, &keyPage{records: page.Data, hash: page.Hash})
	}
	return nil
}

// Code leaves out the full pages, which are chunks of a snapshot.
func (k *Keys) Code(c *ledger.Codec) {
	ledger.Uint64(c, &k.start)
	c.Bytes(&k.open.records)
	if len(k.open.records)%recordBytes != 0 || k.open.len() >= pageKeys {
		c.Reject("the open page of keys is malformed")
	}
}
