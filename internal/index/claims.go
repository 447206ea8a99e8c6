package index

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"example.com/kestrel/ledger"
)

// A claim stands for some positions that were copied, and have yet to be compared with the log (check.go).
// It enters the table together with the copy, and sorts after every stretch:
//
//	key:   0xff, Until (8 bytes)
//	value: the claim
type claim struct {
	From, Until ledger.Position
	Salt        [16]byte // which the source never sees, so that it cannot make up rows with the same sum
	Sum         uint64   // of the hashes of the copied rows. Those are spread over the whole stretch, so they are not read again
}

const (
	claimPrefix    = 0xff
	claimPositions = 1 << 14
)

func (v *claim) Code(c *ledger.Codec) {
	ledger.Uint64(c, &v.From)
	ledger.Uint64(c, &v.Until)
	c.Fixed(v.Salt[:])
	ledger.Uint64(c, &v.Sum)
}

func claimKey(until ledger.Position) []byte {
	return binary.BigEndian.AppendUint64([]byte{claimPrefix}, uint64(until))
}

func (v *claim) hash(r *row) uint64 {
	b := append(append(make([]byte, 0, sha256.BlockSize), v.Salt[:]...), r.key[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(r.Position))
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(b, uint64(r.Height)))
	return binary.BigEndian.Uint64(sum[:])
}

// An intake makes the claims of one copy. It refuses a record that could mislead a lookup though the claims were true.
type intake struct {
	from, until ledger.Position
	digests     bool
	claims      []claim
	lastKey     []byte
}

func newIntake(from, until ledger.Position, digests bool) *intake {
	in := &intake{from: from, until: until, digests: digests}
	for ; from < until; from += claimPositions {
		c := claim{From: from, Until: min(from+claimPositions, until)}
		rand.Read(c.Salt[:])
		in.claims = append(in.claims, c)
	}
	return in
}

func (in *intake) add(key, value []byte) error {
	if in.digests {
		return in.addDigests(key, value)
	}
	l, rows, err := rowsOf(key, value, in.from, in.until)
	if err != nil || len(rows) == 0 {
		return errMalformed
	}
	if canonicalKey, canonicalValue := l.record(rows); !bytes.Equal(key, canonicalKey) || !bytes.Equal(value, canonicalValue) {
		return errMalformed
	}
	// A lookup stops at the first row beyond its range, so the rows must be in order, from one record to the next too.
	position := in.from
	if offset, follows := bytes.CutPrefix(in.lastKey, key[:len(key)-offsetBytes]); follows {
		position = startOf(stretchOf(in.from)) + ledger.Position(binary.BigEndian.Uint32(offset))
	}
	for i := range rows {
		if rows[i].Position < position {
			return errMalformed
		}
		position = rows[i].Position
		c := &in.claims[(position-in.from)/claimPositions]
		c.Sum += c.hash(&rows[i])
	}
	in.lastKey = key
	return nil
}

func (in *intake) addDigests(key, value []byte) error {
	var r digestRecord
	if err := ledger.Unmarshal(value, &r); err != nil {
		return errMalformed
	}
	if last := r.First + r.Count - 1; last < max(r.First, in.from) || last >= in.until || !bytes.Equal(key, digestKey(last)) {
		return errMalformed
	}
	return nil
}
