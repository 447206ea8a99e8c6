package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"sort"

	"example.com/kestrel/ledger"
)

// A sorted is items of one size, in the order of their bytes. It never changes, and is kept as chunks.
type sorted struct {
	chunks []Chunk
	items  uint64
}

func newSorted(data []byte, itemBytes int) sorted {
	return sorted{cut(data, itemBytes), uint64(len(data) / itemBytes)}
}

// find returns the item that begins with key, or nil.
func (s *sorted) find(key []byte, itemBytes int) []byte {
	for _, c := range s.chunks {
		if at, found := search(c.Data, key, itemBytes); found {
			return c.Data[at:][:itemBytes]
		} else if at < len(c.Data) {
			return nil
		}
	}
	return nil
}

// search returns the offset in data at which the item that begins with key is, or would go.
func search(data, key []byte, itemBytes int) (offset int, found bool) {
	if len(data) == 0 || bytes.Compare(key, data[len(data)-itemBytes:][:len(key)]) > 0 {
		return len(data), false
	}
	prefix := binary.BigEndian.Uint64(key) // keys begin with a hash, so this nearly always decides
	i, found := sort.Find(len(data)/itemBytes, func(i int) int {
		item := data[i*itemBytes:][:len(key)]
		if other := binary.BigEndian.Uint64(item); other != prefix {
			return cmp.Compare(prefix, other)
		}
		return bytes.Compare(key, item)
	})
	return i * itemBytes, found
}

// restore takes its chunks from the front of a snapshot's, and returns the others.
func (s *sorted) restore(chunks []Chunk, itemBytes int) ([]Chunk, error) {
	for left := s.items; left > 0; chunks = chunks[1:] {
		items := min(left, uint64(ChunkBytes/itemBytes))
		if len(chunks) == 0 || len(chunks[0].Data) != int(items)*itemBytes {
			return nil, errors.New("a chunk of the snapshot is missing or malformed")
		}
		s.chunks = append(s.chunks, chunks[0])
		left -= items
	}
	return chunks, nil
}

// Code leaves out the chunks.
func (s *sorted) Code(c *ledger.Codec) { ledger.Varint(c, &s.items) }
