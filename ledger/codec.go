package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"reflect"
	"slices"
)

// ErrMalformed reports bytes that are not the encoding of the wanted type.
var ErrMalformed = errors.New("malformed encoding")

// MaxStringBytes bounds every name, because a string's length is one byte.
const MaxStringBytes = 255

// MaxSwellBytes bounds what decoding may allocate, beyond twice the size of the encoding.
const MaxSwellBytes = 256 << 20

// trustedLength is how many elements are given room on the strength of a list's length alone.
const trustedLength = 64

// A Coder lists its fields to a Codec. The one list serves to encode and to
// decode, so the two cannot drift apart.
type Coder interface{ Code(*Codec) }

// A Codec moves fields to or from Kestrel's one binary encoding: integers are
// big-endian and of fixed width, a string has a one-byte length, and byte
// slices and lists have a four-byte length. Each value has exactly one encoding.
type Codec struct {
	mode codecMode
	size int    // measured so far, or left to allocate
	buf  []byte // written so far, or to be read
	read int    // how much of buf has been decoded; moving a number costs less than moving a slice
	err  error
}

type codecMode int

const (
	measuring codecMode = iota
	encoding
	decoding
)

// Size returns the length of v's encoding.
func Size(v Coder) int {
	c := Codec{mode: measuring}
	v.Code(&c)
	return c.size
}

// Marshal returns v's encoding.
func Marshal(v Coder) []byte { return Append(nil, v) }

// Append adds v's encoding to buf.
func Append(buf []byte, v Coder) []byte {
	c := Codec{mode: measuring}
	v.Code(&c)
	c.mode = encoding
	c.buf = slices.Grow(buf, c.size)
	v.Code(&c)
	return c.buf
}

// Unmarshal fills v, which must be zero, from all of data. Byte slices in v point into data.
func Unmarshal(data []byte, v Coder) error {
	c := Codec{mode: decoding, buf: data, size: MaxSwellBytes + 2*len(data)}
	v.Code(&c)
	return c.end()
}

func (c *Codec) end() error {
	if c.Left() > 0 {
		c.Reject("bytes left over")
	}
	return c.err
}

// Decoding reports whether fields are being filled rather than read.
func (c *Codec) Decoding() bool { return c.mode == decoding }

// Left returns how many bytes have yet to be decoded.
func (c *Codec) Left() int { return len(c.buf) - c.read }

// Reject ends decoding with an error. Encoding such a value is the caller's bug.
func (c *Codec) Reject(why string) {
	if c.mode != decoding {
		panic("ledger: cannot encode: " + why)
	}
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, why)
	}
	c.read = len(c.buf)
}

// Reserve is called before a decoder allocates count values of a size. It rejects
// an encoding that would swell beyond MaxSwellBytes, and reports whether decoding may go on.
func (c *Codec) Reserve(count uint64, size uintptr) bool {
	if high, bytes := bits.Mul64(count, uint64(size)); high > 0 || bytes > uint64(c.size) {
		c.Reject("it would take too much memory")
	} else {
		c.size -= int(bytes)
	}
	return c.err == nil
}

func (c *Codec) take(n int) []byte {
	if n < 0 || n > c.Left() {
		c.Reject("cut short")
		return nil
	}
	start := c.read
	c.read += n
	return c.buf[start:c.read:c.read]
}

// Fixed codes bytes whose length the format fixes.
func (c *Codec) Fixed(b []byte) {
	switch c.mode {
	case measuring:
		c.size += len(b)
	case encoding:
		c.buf = append(c.buf, b...)
	case decoding:
		copy(b, c.take(len(b)))
	}
}

// Uint64 codes eight bytes.
func Uint64[T ~uint64](c *Codec, v *T) {
	switch c.mode {
	case measuring:
		c.size += 8
	case encoding:
		c.buf = binary.BigEndian.AppendUint64(c.buf, uint64(*v))
	case decoding:
		if b := c.take(8); b != nil {
			*v = T(binary.BigEndian.Uint64(b))
		}
	}
}

// Byte codes one byte.
func Byte[T ~uint8](c *Codec, v *T) {
	switch c.mode {
	case measuring:
		c.size++
	case encoding:
		c.buf = append(c.buf, uint8(*v))
	case decoding:
		if b := c.take(1); b != nil {
			*v = T(b[0])
		} else {
			*v = 0
		}
	}
}

// Bool codes one byte, 0 or 1.
func (c *Codec) Bool(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	Byte(c, &b)
	if b > 1 {
		c.Reject("flag is neither 0 nor 1")
	} else if c.Decoding() {
		*v = b == 1
	}
}

// String codes at most MaxStringBytes.
func (c *Codec) String(s *string) {
	if len(*s) > MaxStringBytes {
		c.Reject("string too long")
	}
	n := uint8(len(*s))
	Byte(c, &n)
	switch c.mode {
	case measuring:
		c.size += len(*s)
	case encoding:
		c.buf = append(c.buf, *s...)
	case decoding:
		if b := c.take(int(n)); string(b) != *s { // a caller that knows what to expect saves the allocation
			*s = string(b)
		}
	}
}

func (c *Codec) length(n int) int {
	switch c.mode {
	case measuring:
		c.size += 4
	case encoding:
		c.buf = binary.BigEndian.AppendUint32(c.buf, uint32(n))
	case decoding:
		if b := c.take(4); b != nil {
			return int(binary.BigEndian.Uint32(b))
		}
	}
	return 0
}

// Bytes codes a byte slice. An empty one decodes as nil.
func (c *Codec) Bytes(b *[]byte) {
	if n := c.length(len(*b)); !c.Decoding() {
		c.Fixed(*b)
	} else if n != 0 {
		*b = c.take(n)
	}
}

// Each codes a list, calling code for each element.
func Each[T any](c *Codec, list *[]T, code func(*T)) {
	n := c.length(len(*list))
	if !c.Decoding() {
		for i := range *list {
			code(&(*list)[i])
		}
		return
	}
	if !c.Reserve(uint64(n), reflect.TypeFor[T]().Size()) {
		return
	}
	// Beyond a few, the list grows as elements are read, so a false length allocates little.
	*list = slices.Grow(*list, min(max(n, 0), trustedLength))
	for i := 0; i != n && c.err == nil; i++ {
		var zero T
		*list = append(*list, zero)
		code(&(*list)[i])
	}
}

// A CoderOf is a pointer to T that is a Coder.
type CoderOf[T any] interface {
	*T
	Coder
}

// List codes a list of values.
func List[T any, P CoderOf[T]](c *Codec, list *[]T) {
	Each(c, list, func(v *T) { P(v).Code(c) })
}

// Pointer codes a value held by a pointer that is never nil.
func Pointer[T any, P CoderOf[T]](c *Codec, v **T) {
	if c.Decoding() {
		c.Reserve(1, reflect.TypeFor[T]().Size())
		*v = new(T)
	}
	P(*v).Code(c)
}

// Pointers codes a list of values held by pointers.
func Pointers[T any, P CoderOf[T]](c *Codec, list *[]*T) {
	Each(c, list, func(v **T) { Pointer[T, P](c, v) })
}

// Optional codes a flag, and then the value if there is one.
func Optional[T any, P CoderOf[T]](c *Codec, v **T) {
	present := *v != nil
	c.Bool(&present)
	if present {
		Pointer[T, P](c, v)
	}
}

// Varint codes a number in as few bytes as it needs. It serves summaries and control
// records, which are sent to every node. Nothing that a verifier reads has one.
func Varint[T ~uint64](c *Codec, v *T) {
	switch c.mode {
	case measuring:
		c.size += (bits.Len64(uint64(*v)|1) + 6) / 7
	case encoding:
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
	case decoding:
		rest := c.buf[c.read:]
		if len(rest) > 0 && rest[0] < 0x80 { // as most are
			*v = T(rest[0])
			c.read++
			return
		}
		x, n := binary.Uvarint(rest)
		if n <= 0 || n > 1 && rest[n-1] == 0 {
			c.Reject("a number is cut short, too large or padded")
			return
		}
		*v = T(x)
		c.read += n
	}
}
