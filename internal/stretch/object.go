package stretch

import (
	"encoding/binary"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A part's object is its head, and then its rows by bucket and by [Compare]:
//
//	head: the sums of the stretch's 256 parts, and of this part's 256 buckets
//	row:  the key after its first two bytes (14), the position less From (4), the height (6)
//
// The root fixes every byte. So the object is the same whoever makes it, and the head says where each bucket is.
const (
	HeadBytes      = 2 * levelBytes
	MaxObjectBytes = HeadBytes + MaxPartRows*rowBytes

	keyBytes    = len(pack.KeyHash{}) - 2
	heightBytes = 6
	rowBytes    = 24
)

// Object returns that of a part, given its rows in any order. The tally must have had every part. It reorders the rows.
func (t *Tally) Object(part int, rows []Row) ([]byte, error) {
	buckets := bucketsOf(rows)
	if t.Check() != nil || buckets.sum() != *t.parts.at(part) {
		return nil, ErrFalse
	}
	object := append(append(make([]byte, 0, HeadBytes+len(rows)*rowBytes), t.parts[:]...), buckets[:]...)
	for i := range rows {
		var height [8]byte
		binary.BigEndian.PutUint64(height[:], uint64(rows[i].Height))
		object = append(object, rows[i].Key[2:]...)
		object = binary.BigEndian.AppendUint32(object, uint32(rows[i].Position-t.stretch.From)) //nolint:gosec // below 2^Bits
		object = append(object, height[len(height)-heightBytes:]...)
	}
	return object, nil
}

// A Head is that of a part's object, checked against the root.
type Head struct {
	from    ledger.Position
	part    int
	buckets *level
}

// CheckHead takes the first [HeadBytes] of a part's object, and keeps them.
func (s Stretch) CheckHead(part int, data []byte) (*Head, error) {
	if len(data) < HeadBytes {
		return nil, ErrFalse
	}
	parts, buckets := (*level)(data), (*level)(data[levelBytes:])
	if rootOf(s.From, s.End, parts) != s.Root || buckets.sum() != *parts.at(part) || parts.at(part).rows() > MaxPartRows {
		return nil, ErrFalse
	}
	return &Head{s.From, part, buckets}, nil
}

// Bucket returns where in the object the rows of the keys with a second byte are.
func (h *Head) Bucket(second byte) (offset, bytes uint64) {
	return HeadBytes + uint64(h.buckets.rowsBefore(int(second)))*rowBytes, uint64(h.buckets.at(int(second)).rows()) * rowBytes
}

// Find checks the bytes of a key's bucket, and returns the key's rows in order. The key must be of the head's part.
func (h *Head) Find(key pack.KeyHash, bucket []byte) (rows []Row, _ error) {
	var got sum
	r := Row{Key: pack.KeyHash{byte(h.part), key[1]}} //nolint:gosec // below Parts
	for ; len(bucket) >= rowBytes; bucket = bucket[rowBytes:] {
		copy(r.Key[2:], bucket)
		r.Position = h.from + ledger.Position(binary.BigEndian.Uint32(bucket[keyBytes:]))
		r.Height = ledger.Height(binary.BigEndian.Uint64(bucket[rowBytes-8:]) & (1<<(8*heightBytes) - 1))
		got.add(&r)
		if r.Key == key {
			rows = append(rows, r)
		}
	}
	if len(bucket) > 0 || got != *h.buckets.at(int(key[1])) {
		return nil, ErrFalse
	}
	return rows, nil
}

// CheckObject requires every byte of a part's object.
func (s Stretch) CheckObject(part int, object []byte) error {
	h, err := s.CheckHead(part, object)
	if err != nil {
		return err
	} else if len(object) != HeadBytes+int(h.buckets.rowsBefore(Parts))*rowBytes {
		return ErrFalse
	}
	for second := range Parts {
		offset, bytes := h.Bucket(byte(second))
		if _, err := h.Find(pack.KeyHash{1: byte(second)}, object[offset:][:bytes]); err != nil {
			return err
		}
	}
	return nil
}
