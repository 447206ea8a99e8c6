package disk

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
	formatVersion = 7

	// ChecksumBytes ends every label and record.
	ChecksumBytes = 4
	// LabelBytes is the length of a label.
	LabelBytes = len(magic) + 1 + len(ledger.Hash{}) + ChecksumBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Seal appends the checksum of buf[from:].
func Seal(buf []byte, from int, seed uint32) []byte {
	return binary.BigEndian.AppendUint32(buf, crc32.Update(seed, castagnoli, buf[from:]))
}

// Sealed reports whether data ends with the checksum of the rest.
func Sealed(data []byte, seed uint32) bool {
	end := len(data) - ChecksumBytes
	return end >= 0 && binary.BigEndian.Uint32(data[end:]) == crc32.Update(seed, castagnoli, data[:end])
}

// Label returns the bytes that begin every file.
func Label(log ledger.Hash) []byte {
	return Seal(append(append([]byte(magic), formatVersion), log[:]...), 0, 0)
}

// CheckLabel refuses a file whose label is whole and names another version or
// log. A damaged label proves nothing, and the records speak for themselves.
func CheckLabel(name string, data []byte, log ledger.Hash) error {
	if len(data) < LabelBytes || !bytes.HasPrefix(data, []byte(magic)) || !Sealed(data[:LabelBytes], 0) {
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

// A Salt begins every record of a file. A segment's is random and never leaves
// the node, so neither a payload nor what is left in a reused file can pass for a record.
type Salt [8]byte

// plainSalt serves the files that hold nothing that a client chose.
var plainSalt = Salt([]byte("\x00record\x00"))

// A Kind says what a record's body is. The numbers are part of the format.
type Kind uint8

// kindItem is the kind of every record outside segments. Each store numbers the kinds in its segments.
const kindItem Kind = 6

// A Tally counts what a journal held before a record. The tallies on the two
// sides of damage say what the damage took.
type Tally struct {
	Records, HardStates, Blocks uint64
	Highest                     ledger.Height // of any block
}

func (t *Tally) Code(c *ledger.Codec) {
	ledger.Uint64(c, &t.Records)
	ledger.Uint64(c, &t.HardStates)
	ledger.Uint64(c, &t.Blocks)
	ledger.Uint64(c, &t.Highest)
}

// A Head begins a record.
type Head struct {
	Salt   Salt
	Before Tally
	Synced uint64 // how many records were durable when this one was written
	Kind   Kind
	Length uint64 // of the body
}

// HeadBytes is the length of a head.
var HeadBytes = ledger.Size(&Head{})

func (h *Head) Code(c *ledger.Codec) {
	c.Fixed(h.Salt[:])
	h.Before.Code(c)
	ledger.Uint64(c, &h.Synced)
	ledger.Byte(c, &h.Kind)
	ledger.Uint64(c, &h.Length)
}

// Raw is a body that is already encoded.
type Raw []byte

func (r Raw) Code(c *ledger.Codec) { c.Fixed(r) }

// AppendRecord fills in the head's length.
func AppendRecord(buf []byte, h Head, body ledger.Coder) []byte {
	start := len(buf)
	buf = ledger.Append(ledger.Append(buf, &h), body)
	binary.BigEndian.PutUint64(buf[start+HeadBytes-8:], uint64(len(buf)-start-HeadBytes))
	return Seal(buf, start, 0)
}

// A Record is one that passed its checksum.
type Record struct {
	Head
	Body []byte
}

// Size is the length of the record in its file.
func (r *Record) Size() int { return HeadBytes + len(r.Body) + ChecksumBytes }

// ParseRecord reads the record at the start of data.
func ParseRecord(data []byte, s Salt) (r Record, ok bool) {
	room := len(data) - HeadBytes - ChecksumBytes
	if room < 0 || ledger.Unmarshal(data[:HeadBytes], &r.Head) != nil || r.Salt != s || r.Length > uint64(room) {
		return r, false
	}
	r.Body = data[HeadBytes:][:r.Length:r.Length]
	return r, Sealed(data[:r.Size()], 0)
}

// Records yields each whole record in data with its offset, passing over padding and damage.
func Records(data []byte, s Salt) iter.Seq2[int, Record] {
	return func(yield func(int, Record) bool) {
		for at := 0; ; {
			skip := bytes.Index(data[at:], s[:])
			if skip < 0 {
				return
			}
			at += skip
			if r, ok := ParseRecord(data[at:], s); !ok {
				at++
			} else if yield(at, r) {
				at += r.Size()
			} else {
				return
			}
		}
	}
}
