package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"

	"example.com/kestrel/ledger"
)

// ErrForeign reports a file of another log, or in a format that this program does not know.
var ErrForeign = errors.New("foreign data")

const (
	magic         = "kestrel"
	formatVersion = 2
	checksumBytes = 4
	labelBytes    = len(magic) + 1 + len(ledger.Hash{}) + checksumBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// seal appends the checksum of buf[from:].
func seal(buf []byte, from int, seed uint32) []byte {
	return binary.BigEndian.AppendUint32(buf, crc32.Update(seed, castagnoli, buf[from:]))
}

// sealed reports whether data ends with the checksum of the rest.
func sealed(data []byte, seed uint32) bool {
	end := len(data) - checksumBytes
	return end >= 0 && binary.BigEndian.Uint32(data[end:]) == crc32.Update(seed, castagnoli, data[:end])
}

// label returns the bytes that begin every file.
func label(log ledger.Hash) []byte {
	return seal(append(append([]byte(magic), formatVersion), log[:]...), 0, 0)
}

// checkLabel refuses a file whose label is whole and names another version or
// log. A damaged label proves nothing, and the records speak for themselves.
func checkLabel(name string, data []byte, log ledger.Hash) error {
	if len(data) < labelBytes || !bytes.HasPrefix(data, []byte(magic)) || !sealed(data[:labelBytes], 0) {
		return nil
	}
	switch version, id := data[len(magic)], ledger.Hash(data[len(magic)+1:]); {
	case version != formatVersion:
		return fmt.Errorf("%w: %s has format version %d and this program reads %d: run the release that wrote it",
			ErrForeign, name, version, formatVersion)
	case id != log && id != ledger.Hash{}:
		return fmt.Errorf("%w: %s belongs to log %v, not %v: check the genesis, or use another data folder",
			ErrForeign, name, id, log)
	}
	return nil
}

// A salt begins every record of a file. A segment's is random and never leaves
// the node, so neither a payload nor what is left in a reused file can pass for a record.
type salt [8]byte

// plainSalt serves the files that hold nothing that a client chose.
var plainSalt = salt([]byte("\x00record\x00"))

// A kind says what a record's body is. The numbers are part of the format.
type kind uint8

const (
	kindHardState kind = 1 // the core's hard state
	kindReminder  kind = 2 // the same again, at the head of a segment; empty if it was lost
	kindCharter   kind = 3
	kindBlock     kind = 4 // a packedBlock
	kindCommit    kind = 5 // a ledger.Commit; in the fill journal its certificate may be empty
	kindItem      kind = 6 // outside segments: whatever its file holds
)

// A tally counts what a journal held before a record. The tallies on the two
// sides of damage say what the damage took.
type tally struct {
	Records, HardStates, Blocks uint64
	Highest                     ledger.Height // of any block
}

func (t *tally) Code(c *ledger.Codec) {
	ledger.Uint64(c, &t.Records)
	ledger.Uint64(c, &t.HardStates)
	ledger.Uint64(c, &t.Blocks)
	ledger.Uint64(c, &t.Highest)
}

// A head begins a record.
type head struct {
	Salt   salt
	Before tally
	Synced uint64 // how many records were durable when this one was written
	Kind   kind
	Length uint64 // of the body
}

var headBytes = ledger.Size(&head{})

func (h *head) Code(c *ledger.Codec) {
	c.Fixed(h.Salt[:])
	h.Before.Code(c)
	ledger.Uint64(c, &h.Synced)
	ledger.Byte(c, &h.Kind)
	ledger.Uint64(c, &h.Length)
}

// raw is a body that is already encoded.
type raw []byte

func (r raw) Code(c *ledger.Codec) { c.Fixed(r) }

// appendRecord fills in the head's length.
func appendRecord(buf []byte, h head, body ledger.Coder) []byte {
	start := len(buf)
	buf = ledger.Append(ledger.Append(buf, &h), body)
	binary.BigEndian.PutUint64(buf[start+headBytes-8:], uint64(len(buf)-start-headBytes))
	return seal(buf, start, 0)
}

// A record is one that passed its checksum.
type record struct {
	head
	body []byte
}

func (r *record) size() int { return headBytes + len(r.body) + checksumBytes }

// parseRecord reads the record at the start of data.
func parseRecord(data []byte, s salt) (r record, ok bool) {
	room := len(data) - headBytes - checksumBytes
	if room < 0 || ledger.Unmarshal(data[:headBytes], &r.head) != nil || r.Salt != s || r.Length > uint64(room) {
		return r, false
	}
	r.body = data[headBytes:][:r.Length:r.Length]
	return r, sealed(data[:r.size()], 0)
}

// records yields each whole record in data with its offset, passing over padding and damage.
func records(data []byte, s salt) iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		for at := 0; ; {
			skip := bytes.Index(data[at:], s[:])
			if skip < 0 {
				return
			}
			at += skip
			if r, ok := parseRecord(data[at:], s); !ok {
				at++
			} else if yield(at, r) {
				at += r.size()
			} else {
				return
			}
		}
	}
}
