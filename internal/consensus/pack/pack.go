// Package pack compresses entries. A gateway packs each batch once, and its
// packs cross the network and reach every acceptor's disk as they are. Nothing
// that is hashed or signed depends on them.
//
// In the encoding of package ledger, a pack is a flag and a list of one or more
// entries. If the flag is set, the list's encoding is compressed with S2, and those
// bytes stand in its place.
package pack

import (
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"example.com/kestrel/ledger"
)

const (
	// Compressing must save one part in this many, or it is not worth every reader's time.
	leastSaving = 8
	// Entries are left as they are if this much of their beginning does not shrink.
	sampleBytes = 4 << 10

	lengthBytes = 4
)

// A Pack is consecutive entries, compressed if that pays.
type Pack struct {
	compressed bool
	shrunk     []byte // if compressed
	plain      list   // if not
}

type list [][]byte

func (l *list) Code(c *ledger.Codec) { ledger.Each(c, (*[][]byte)(l), c.Bytes) }

// Of packs one or more entries, which it may keep.
func Of(entries [][]byte) Pack {
	plain := list(entries)
	if PlainBytes(entries) < 2*sampleBytes || compress(plain.sample()) != nil {
		if shrunk := compress(ledger.Marshal(&plain)); shrunk != nil {
			return Pack{compressed: true, shrunk: shrunk}
		}
	}
	return Pack{plain: plain}
}

func (l list) sample() []byte {
	sample := make([]byte, 0, sampleBytes)
	for i := 0; i < len(l) && len(sample) < sampleBytes; i++ {
		sample = append(sample, l[i][:min(len(l[i]), sampleBytes-len(sample))]...)
	}
	return sample
}

// compress returns nil if it would save too little.
func compress(data []byte) []byte {
	if shrunk := s2.Encode(nil, data); len(shrunk) < len(data)-len(data)/leastSaving {
		return shrunk
	}
	return nil
}

// PlainBytes returns what the entries take, with their lengths, when they are not compressed.
func PlainBytes(entries [][]byte) int {
	size := lengthBytes * len(entries)
	for _, e := range entries {
		size += len(e)
	}
	return size
}

// Open returns the entries of all the packs, unless their PlainBytes would pass maxBytes.
func Open(packs []Pack, maxBytes int) ([][]byte, error) {
	var all [][]byte
	for _, p := range packs {
		entries, err := p.open(maxBytes)
		if err != nil {
			return nil, fmt.Errorf("opening a pack: %w", err)
		}
		maxBytes -= PlainBytes(entries)
		if len(entries) == 0 || maxBytes < 0 {
			return nil, errSize
		}
		all = append(all, entries...)
	}
	return all, nil
}

var errSize = errors.New("a pack is empty, holds too much, or has grown by being compressed")

// open checks the size that a pack claims before it allocates for it.
func (p Pack) open(maxBytes int) (entries list, err error) {
	if !p.compressed {
		return p.plain, nil
	}
	size, err := s2.DecodedLen(p.shrunk)
	if err != nil {
		return nil, err
	}
	// A padded pack would let a few entries take any room on a disk.
	if size-lengthBytes > maxBytes || size <= len(p.shrunk) {
		return nil, errSize
	}
	data, err := s2.Decode(nil, p.shrunk)
	if err != nil {
		return nil, err
	}
	err = ledger.Unmarshal(data, &entries)
	return entries, err
}

func (p *Pack) Code(c *ledger.Codec) {
	c.Bool(&p.compressed)
	if p.compressed {
		c.Bytes(&p.shrunk)
	} else {
		p.plain.Code(c)
	}
}
