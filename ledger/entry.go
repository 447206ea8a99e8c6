package ledger

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// ErrEntry reports an entry that no log accepts.
var ErrEntry = errors.New("invalid entry")

// An Entry is one append.
type Entry struct {
	Origin   string `json:"origin"`   // the hospital that signed the entry's pack
	System   string `json:"system"`   // the name in the certificate of the hospital's system that sent the entry
	Writer   string `json:"writer"`   // unique within the system
	Sequence uint64 `json:"sequence"` // counts the writer's entries, from 1
	Key      string `json:"key,omitempty"`

	// Condition, if set, gives the entry a position only if no entry with its key is at or after the mark.
	Condition *Mark `json:"unchanged_since,omitempty"`

	Payload []byte `json:"payload"`
}

// Check requires an entry that can be encoded and appended.
func (e *Entry) Check() error {
	text := func(s string) bool { return len(s) <= MaxStringBytes && utf8.ValidString(s) }
	name := func(s string) bool { return s != "" && text(s) }
	switch {
	case !name(e.Origin) || !name(e.System) || !name(e.Writer):
		return fmt.Errorf("%w: origin, system and writer must be 1 to %d bytes of UTF-8", ErrEntry, MaxStringBytes)
	case !text(e.Key):
		return fmt.Errorf("%w: the key must be at most %d bytes of UTF-8", ErrEntry, MaxStringBytes)
	case e.Condition != nil && e.Key == "":
		return fmt.Errorf("%w: a condition needs a key", ErrEntry)
	case e.Sequence == 0:
		return fmt.Errorf("%w: sequence numbers start at 1", ErrEntry)
	case len(e.Payload) == 0 || len(e.Payload) > MaxPayloadBytes:
		return fmt.Errorf("%w: the payload has %d bytes, and must have 1 to %d", ErrEntry, len(e.Payload), MaxPayloadBytes)
	}
	return nil
}

// Decode is [Unmarshal] for an entry. Holders and readers decode every entry, and this way allocates less.
func (e *Entry) Decode(data []byte) error {
	*e = Entry{Origin: e.Origin, System: e.System, Writer: e.Writer} // which often stay the same
	c := Codec{mode: decoding, buf: data, size: MaxSwellBytes}
	e.Code(&c)
	return c.end()
}

func (e *Entry) Code(c *Codec) {
	c.String(&e.Origin)
	c.String(&e.System)
	c.String(&e.Writer)
	Uint64(c, &e.Sequence)
	c.String(&e.Key)
	e.codeCondition(c)
	c.Bytes(&e.Payload)
}

// codeCondition does what [Optional] does. That calls through a type parameter, which would put each entry's Codec on the heap.
func (e *Entry) codeCondition(c *Codec) {
	present := e.Condition != nil
	c.Bool(&present)
	if !present {
		return
	}
	if c.Decoding() {
		e.Condition = new(Mark)
	}
	e.Condition.Code(c)
}

// A Mark is the log's length at some moment. It names its era, because a
// recovery may give the same positions to other entries. Era also holds the [MarkFlags].
type Mark struct {
	Era      uint64
	Position Position
}

// String returns "POSITION" in the first era, and "ERA:POSITION" after it. An "L" before either stands for [WholeChart].
func (m Mark) String() string {
	if m.Flags() == WholeChart {
		return "L" + m.Plain().numbers()
	}
	return m.numbers()
}

// numbers leaves the flags in the era, where programs that know of none can read them.
func (m Mark) numbers() string {
	if m.Era == 0 {
		return strconv.FormatUint(uint64(m.Position), 10)
	}
	return fmt.Sprintf("%d:%d", m.Era, m.Position)
}

// ParseMark reads exactly what String or MarshalText writes.
func ParseMark(text string) (Mark, error) {
	numbers, linked := strings.CutPrefix(text, "L")
	era, position, found := strings.Cut(numbers, ":")
	if !found {
		era = "0"
		position = numbers
	}
	// A number that does not parse fails the comparison below.
	e, _ := strconv.ParseUint(era, 10, 64)
	p, _ := strconv.ParseUint(position, 10, 64)
	m := Mark{e, Position(p)}
	if linked {
		m = m.With(WholeChart)
	}
	if m.String() == text || m.numbers() == text {
		return m, nil
	}
	return Mark{}, fmt.Errorf("%w: %.48q is not a mark: want POSITION or ERA:POSITION, as a lookup gives it", ErrMalformed, text)
}

// MarshalText writes the form that every release parses.
func (m Mark) MarshalText() ([]byte, error) { return []byte(m.numbers()), nil }

func (m *Mark) UnmarshalText(text []byte) (err error) {
	*m, err = ParseMark(string(text))
	return err
}

func (m *Mark) Code(c *Codec) {
	Uint64(c, &m.Era)
	Uint64(c, &m.Position)
}
