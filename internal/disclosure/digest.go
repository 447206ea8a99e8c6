package disclosure

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A digest stands in a search for the batches of one file or archived object, unless they may tell of the patient.
//
// Invariant: a digest is made only of genuine batches of one series, no two with the same number. It shows every gap that they would,
// and it may match a patient whom they do not, but never the reverse.
type digest struct {
	series  seriesID
	history history // of which only the names, the spans and unscoped are set

	size uint64      // of a file: how many of its first bytes were digested
	sum  ledger.Hash // of those bytes, or the object's

	carries   bool // an imported batch
	reaches   []reach
	keyBlocks uint64 // of its filter, which stays on the disk
}

// A reader is what decides which entries a read or a receipt gave, besides its positions.
type reader struct {
	scopedTo string // the hospital of a scoped read
	scoped   bool
	origin   string
}

// A reach covers some of one reader's events that name no key.
type reach struct {
	reader
	from, next ledger.Position
}

const (
	// maxReaches bounds those of one reader in a digest.
	maxReaches = 8

	// The keys are in a blocked Bloom filter, so a search reads one block. About one probe in 20,000 is a false match.
	keyBlockBytes = 128
	keysPerBlock  = 40
	bitsPerKey    = 12
)

// newDigest returns the digest of some genuine batches and its filter's blocks, or nil if they can have none.
func newDigest(batches []hashed, size int, sum ledger.Hash) (_ *digest, filter []byte) {
	if len(batches) == 0 {
		return nil, nil
	}
	d := &digest{series: batches[0].series(), size: uint64(size), sum: sum} //nolint:gosec // a size
	keys, reaches := map[pack.KeyHash]struct{}{}, map[reader][]reach{}
	for _, b := range batches {
		if b.series() != d.series {
			return nil, nil
		}
		d.history.add(b)
		d.carries = d.carries || b.Late != nil
		for i := range b.Events {
			e := &b.Events[i]
			for _, key := range e.Keys {
				keys[key] = struct{}{}
			}
			if len(e.Keys) == 0 && e.From < e.Next {
				by := readerOf(e)
				reaches[by] = append(reaches[by], reach{by, e.From, e.Next})
			}
		}
	}
	if !d.history.joinSpans() {
		return nil, nil
	}
	for all := range maps.Values(reaches) {
		d.reaches = append(d.reaches, joinReaches(all)...)
	}
	d.keyBlocks = uint64(len(keys)+keysPerBlock-1) / keysPerBlock
	return d, d.filterOf(keys)
}

func readerOf(e *Event) reader {
	if e.Kind == Read && e.Scoped {
		return reader{e.Hospital, true, e.Origin}
	}
	return reader{origin: e.Origin}
}

// joinReaches covers one reader's reaches with at most maxReaches, which leave out the widest gaps.
func joinReaches(all []reach) []reach {
	slices.SortFunc(all, func(a, b reach) int { return cmp.Compare(a.from, b.from) })
	join := func(within ledger.Position) (widths []ledger.Position) {
		joined := all[:1]
		for _, r := range all[1:] {
			if last := &joined[len(joined)-1]; r.from <= last.next || r.from-last.next <= within {
				last.next = max(last.next, r.next)
			} else {
				widths, joined = append(widths, r.from-last.next), append(joined, r)
			}
		}
		all = joined
		return widths
	}
	if widths := join(0); len(widths) >= maxReaches {
		slices.Sort(widths)
		join(widths[len(widths)-maxReaches])
	}
	return all
}

// mayGive reports whether any event that names no key may match.
func (d *digest) mayGive(matches func(*batch, *Event) bool) bool {
	var e Event
	return d.carries || slices.ContainsFunc(d.reaches, func(r reach) bool {
		e = Event{Request: Request{Kind: Read, Hospital: r.scopedTo, Scoped: r.scoped, Origin: r.origin}, From: r.from, Next: r.next}
		return matches(ofLastEra, &e)
	})
}

// ofLastEra is a batch that may have given an entry of any era.
var ofLastEra = &batch{Events: []Event{{Request: Request{Kind: Receipt}, From: ^ledger.Position(0), Next: ^ledger.Position(0)}}}

// A probe is where a key is in a filter.
type probe [sha256.Size]byte

func probeOf(key pack.KeyHash) probe { return sha256.Sum256(key[:]) }

func (p *probe) block(of uint64) uint64 { return binary.BigEndian.Uint64(p[2*bitsPerKey:]) % of }

func (p *probe) bit(i int) (at int, mask byte) {
	bit := int(binary.BigEndian.Uint16(p[2*i:])) % (8 * keyBlockBytes)
	return bit / 8, 1 << (bit % 8)
}

func (p *probe) isIn(block []byte) bool {
	for i := range bitsPerKey {
		if at, mask := p.bit(i); block[at]&mask == 0 {
			return false
		}
	}
	return true
}

// seed ties a block's checksum to its place in this digest's filter.
func (d *digest) seed(block uint64) uint32 {
	return binary.BigEndian.Uint32(d.sum[:]) + uint32(block) //nolint:gosec // it may wrap
}

func (d *digest) filterOf(keys map[pack.KeyHash]struct{}) (filter []byte) {
	blocks := make([][keyBlockBytes]byte, d.keyBlocks)
	for key := range keys {
		p := probeOf(key)
		block := &blocks[p.block(d.keyBlocks)]
		for i := range bitsPerKey {
			at, mask := p.bit(i)
			block[at] |= mask
		}
	}
	for i := range d.keyBlocks {
		filter = disk.Seal(append(filter, blocks[i][:]...), len(filter), d.seed(i))
	}
	return filter
}

// held returns the numbers of the digest's batches.
func (d *digest) held() held {
	have := held{}
	for _, s := range d.history.spans {
		have.add(s.first.Run, ranges.Range{Low: s.first.Number, High: s.last.Number})
	}
	return have
}

func (d *digest) Code(c *ledger.Codec) {
	codeVersion(c)
	c.Fixed(d.series.node[:])
	c.Bool(&d.series.outOfScope)
	c.String(&d.history.node)
	c.String(&d.history.hospital)
	d.history.namedAt.Code(c)
	c.Bool(&d.history.unscoped)
	ledger.Each(c, &d.history.spans, func(s *span) {
		s.first.Code(c)
		s.last.Code(c)
		s.previous.Code(c)
		s.sum.Code(c)
		c.Bool(&s.overflow)
		c.Bool(&s.final)
	})
	ledger.Uint64(c, &d.size)
	d.sum.Code(c)
	c.Bool(&d.carries)
	ledger.Each(c, &d.reaches, func(r *reach) {
		c.String(&r.scopedTo)
		c.Bool(&r.scoped)
		c.String(&r.origin)
		ledger.Uint64(c, &r.from)
		ledger.Uint64(c, &r.next)
	})
	ledger.Uint64(c, &d.keyBlocks)
}
