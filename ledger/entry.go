package ledger

import (
	"errors"
	"fmt"
	"unicode/utf8"
)

// MaxPayloadBytes bounds one entry's payload.
const MaxPayloadBytes = 1 << 20

// ErrEntry reports an entry that no log accepts.
var ErrEntry = errors.New("invalid entry")

// An Entry is one append.
type Entry struct {
	Origin   string `json:"origin"`   // the hospital, as its gateway authenticated it
	Writer   string `json:"writer"`   // unique within the origin
	Sequence uint64 `json:"sequence"` // counts the writer's entries, from 1
	Key      string `json:"key,omitempty"`
	Payload  []byte `json:"payload"`

	// Signature is room for a writer's own signature. Kestrel keeps it and does not read it.
	Signature []byte `json:"signature,omitempty"`
}

// Check requires an entry that can be encoded and appended.
func (e *Entry) Check() error {
	name := func(s string) bool { return len(s) <= MaxStringBytes && utf8.ValidString(s) }
	switch {
	case e.Origin == "" || e.Writer == "" || !name(e.Origin) || !name(e.Writer):
		return fmt.Errorf("%w: origin and writer must be 1 to %d bytes of UTF-8", ErrEntry, MaxStringBytes)
	case !name(e.Key) || len(e.Signature) > MaxStringBytes:
		return fmt.Errorf("%w: the key must be UTF-8, and key and signature at most %d bytes", ErrEntry, MaxStringBytes)
	case e.Sequence == 0:
		return fmt.Errorf("%w: sequence numbers start at 1", ErrEntry)
	case len(e.Payload) == 0 || len(e.Payload) > MaxPayloadBytes:
		return fmt.Errorf("%w: the payload has %d bytes, and must have 1 to %d", ErrEntry, len(e.Payload), MaxPayloadBytes)
	}
	return nil
}

// Decode is [Unmarshal] for an entry. Every node decodes every entry, and this way allocates less.
func (e *Entry) Decode(data []byte) error {
	*e = Entry{Origin: e.Origin, Writer: e.Writer} // which often stay the same
	c := Codec{mode: decoding, buf: data}
	e.Code(&c)
	return c.end()
}

func (e *Entry) Code(c *Codec) {
	c.String(&e.Origin)
	c.String(&e.Writer)
	Uint64(c, &e.Sequence)
	c.String(&e.Key)
	c.Bytes(&e.Signature)
	c.Bytes(&e.Payload)
}
