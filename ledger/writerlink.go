package ledger

import (
	"encoding/binary"
	"fmt"
	"strconv"
)

// A WriterLink stands for all the entries that a writer has sent so far, refused ones included. It is the sum,
// modulo 2^64, of the first eight bytes of their leaf hashes. A leaf covers its entry's sequence number, so the sum
// covers the order too. The log takes an entry that comes with a link only if that is the link of the entries that the log has.
//
// A sum, unlike a hash of hashes, can be kept up by nodes that hash nothing, even for a writer that keeps no link.
// It guards against accidents, such as two lives of one writer. It is no defence against the writer's own hospital.
//
// The zero WriterLink is that of a new writer. For any later entry, it means that the sender gives no link.
// Links stay out of evidence, since an entry can be guessed from one.
type WriterLink uint64

// Add returns the link after one more entry, which has the given leaf hash.
func (l WriterLink) Add(leaf Hash) WriterLink {
	return l + WriterLink(binary.BigEndian.Uint64(leaf[:]))
}

// String returns sixteen hexadecimal digits.
func (l WriterLink) String() string { return fmt.Sprintf("%016x", uint64(l)) }

// ParseWriterLink reads exactly what String writes.
func ParseWriterLink(text string) (WriterLink, error) {
	n, _ := strconv.ParseUint(text, 16, 64) // a number that does not parse fails the comparison below
	if WriterLink(n).String() != text {
		return 0, fmt.Errorf("%w: %.48q is not a link: want sixteen hexadecimal digits, in lower case", ErrMalformed, text)
	}
	return WriterLink(n), nil
}

func (l WriterLink) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

func (l *WriterLink) UnmarshalText(text []byte) (err error) {
	*l, err = ParseWriterLink(string(text))
	return err
}
