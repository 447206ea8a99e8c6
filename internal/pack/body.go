package pack

import (
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/s2"

	"example.com/kestrel/ledger"
)

// A body is one byte, 0 or 1, and then each entry with its length in four bytes before it.
// If the first byte is 1, all that follows is compressed with S2. A pack has one origin, so
// no hospital can test guesses at another's entries by how well its own compress beside them.

const (
	plain, compressed = 0, 1

	// Compressing must save one part in this many, or it is not worth every reader's time.
	leastSaving = 8
	// Entries are left as they are if this much of their beginning does not shrink.
	sampleBytes = 4 << 10

	lengthBytes = 4
)

var errBody = errors.New("its body is missing or malformed, or is not of the size that its header gives")

// PlainBytes returns what the entries take, with their lengths, when they are not compressed.
func PlainBytes(entries [][]byte) int {
	size := lengthBytes * len(entries)
	for _, e := range entries {
		size += len(e)
	}
	return size
}

func encodeBody(entries [][]byte) []byte {
	body := append(make([]byte, 0, 1+PlainBytes(entries)), plain)
	for _, e := range entries {
		body = append(binary.BigEndian.AppendUint32(body, uint32(len(e))), e...)
	}
	if data := body[1:]; len(data) < 2*sampleBytes || compress(data[:sampleBytes]) != nil {
		if shrunk := compress(data); shrunk != nil {
			return append([]byte{compressed}, shrunk...)
		}
	}
	return body
}

// compress returns nil if it would save too little.
func compress(data []byte) []byte {
	if shrunk := s2.Encode(nil, data); len(shrunk) < len(data)-len(data)/leastSaving {
		return shrunk
	}
	return nil
}

// Unpack is [Open] with no check against the root.
func Unpack(p *ledger.Pack) ([][]byte, error) { return decodeBody(p) }

// decodeBody checks the size that a body claims before it allocates for it.
func decodeBody(p *ledger.Pack) ([][]byte, error) {
	// A padded body would let a few entries take any room on a disk.
	tooLarge := p.Bytes > ledger.MaxPackBytes || p.Count > ledger.MaxPackEntries
	if tooLarge || len(p.Body) == 0 || p.Body[0] > compressed || uint64(len(p.Body)-1) > p.Bytes {
		return nil, errBody
	}
	data := p.Body[1:]
	if p.Body[0] == compressed {
		size, err := s2.DecodedLen(data)
		if err != nil || uint64(size) != p.Bytes {
			return nil, errBody
		}
		if data, err = s2.Decode(nil, data); err != nil {
			return nil, errBody
		}
	}
	if uint64(len(data)) != p.Bytes {
		return nil, errBody
	}
	entries := make([][]byte, p.Count)
	for i := range entries {
		if len(data) < lengthBytes || uint64(binary.BigEndian.Uint32(data)) > uint64(len(data)-lengthBytes) {
			return nil, errBody
		}
		end := lengthBytes + int(binary.BigEndian.Uint32(data))
		entries[i] = data[lengthBytes:end:end]
		data = data[end:]
	}
	if len(data) > 0 {
		return nil, errBody
	}
	return entries, nil
}
