package stretch

import (
	"encoding/binary"
	"slices"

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

// A Bucket is the first two bytes of its rows' keys.
type Bucket [2]byte

// ReadProof returns a bucket's proof, which is its part's head and then its own rows. It reads those from the object, and checks them.
func (s Stretch) ReadProof(b Bucket, read func(offset, bytes uint64) ([]byte, error)) ([]byte, error) {
	proof, err := read(0, HeadBytes)
	if err != nil {
		return nil, err
	}
	h, err := s.checkHead(int(b[0]), proof)
	if err != nil {
		return nil, err
	}
	var rows []byte
	if offset, bytes := h.bucket(b[1]); bytes > 0 {
		if rows, err = read(offset, bytes); err != nil {
			return nil, err
		}
	}
	if _, err := h.find(pack.KeyHash{b[0], b[1]}, rows); err != nil {
		return nil, err
	}
	return slices.Concat(proof, rows), nil
}

// Find checks the proof of a key's bucket, and returns the key's rows in order.
func (s Stretch) Find(key pack.KeyHash, proof []byte) ([]Row, error) {
	h, err := s.checkHead(int(key[0]), proof)
	if err != nil {
		return nil, err
	}
	return h.find(key, proof[HeadBytes:])
}

// CheckHead requires that some bytes begin with the head of a part.
func (s Stretch) CheckHead(part int, data []byte) error {
	_, err := s.checkHead(part, data)
	return err
}

// A head is that of a part's object, checked against the root.
type head struct {
	from    ledger.Position
	part    int
	buckets *level
}

func (s Stretch) checkHead(part int, data []byte) (*head, error) {
	if len(data) < HeadBytes {
		return nil, ErrFalse
	}
	parts, buckets := (*level)(data), (*level)(data[levelBytes:])
	if rootOf(s.From, s.End, parts) != s.Root || buckets.sum() != *parts.at(part) || parts.at(part).rows() > MaxPartRows {
		return nil, ErrFalse
	}
	return &head{s.From, part, buckets}, nil
}

// bucket returns where in the object the rows of the keys with a second byte are.
func (h *head) bucket(second byte) (offset, bytes uint64) {
	return HeadBytes + uint64(h.buckets.rowsBefore(int(second)))*rowBytes, uint64(h.buckets.at(int(second)).rows()) * rowBytes
}

// find checks the bytes of a key's bucket, and returns the key's rows in order. The key must be of the head's part.
func (h *head) find(key pack.KeyHash, bucket []byte) (rows []Row, _ error) {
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
	h, err := s.checkHead(part, object)
	if err != nil {
		return err
	} else if len(object) != HeadBytes+int(h.buckets.rowsBefore(Parts))*rowBytes {
		return ErrFalse
	}
	for second := range Parts {
		offset, bytes := h.bucket(byte(second))
		if _, err := h.find(pack.KeyHash{1: byte(second)}, object[offset:][:bytes]); err != nil {
			return err
		}
	}
	return nil
}
