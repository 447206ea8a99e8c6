// Package keytable verifies the Ed25519 signatures of busy keys with tables of their multiples.
//
// A node meets the same few dozen keys thousands of times a second. With a table for the key, the equation
// that crypto/ed25519 checks takes 75 additions of points, and no doublings. It is the same equation, with no
// cofactor, on the same integers. So a signature passes here exactly when an auditor would pass it.
package keytable

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"

	"example.com/kestrel/ledger"
)

const (
	// A key's table takes 220 KB, and as long to make as a dozen signatures take to verify. The base point's takes 655 KB.
	keyBits, baseBits = 6, 8
	// earnedAfter is how many good signatures earn a key its table.
	earnedAfter = 64
	// When either bound is reached, all keys start again.
	maxTables, maxKeys = 192, 4096
)

// A table has, for each digit of a scalar, the point's multiples by that digit's place and each positive value.
type table struct {
	bits      uint
	multiples []edwards25519.Point
}

func newTable(p *edwards25519.Point, bits uint) *table {
	half, digits := 1<<(bits-1), (255+int(bits))/int(bits)
	t := &table{bits, make([]edwards25519.Point, digits*half)}
	place := new(edwards25519.Point).Set(p)
	for row := t.multiples; len(row) > 0; row = row[half:] {
		row[0].Set(place)
		for i := 1; i < half; i++ {
			row[i].Add(&row[i-1], place)
		}
		place.Add(&row[half-1], &row[half-1])
	}
	return t
}

// addMultiple adds the scalar's multiple of the table's point to sum. A scalar is below 2^253, so no carry is left over.
func (t *table) addMultiple(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	var b [34]byte
	copy(b[:], scalar.Bytes())
	half, carry := 1<<(t.bits-1), 0
	for at, row := uint(0), t.multiples; len(row) > 0; at, row = at+t.bits, row[half:] {
		digit := (int(b[at/8])|int(b[at/8+1])<<8)>>(at%8)&(2*half-1) + carry
		carry = 0
		if digit > half {
			digit, carry = digit-2*half, 1
		}
		if digit > 0 {
			sum.Add(sum, &row[digit-1])
		} else if digit < 0 {
			sum.Subtract(sum, &row[-digit-1])
		}
	}
}

var baseTable = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint(), baseBits) })

// negated returns the table of the negative of a key, or nil if the key is no point.
func negated(key ledger.Key) *table {
	p, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return nil
	}
	return newTable(p.Negate(p), keyBits)
}

// verify requires that R is the encoding of [S]B - [k]A, where t is the table of -A.
func (t *table) verify(key ledger.Key, message []byte, sig ledger.Signature) bool {
	s, err := edwards25519.NewScalar().SetCanonicalBytes(sig[32:])
	if err != nil {
		return false
	}
	var scratch [512]byte
	hash := sha512.Sum512(append(append(append(scratch[:0], sig[:32]...), key[:]...), message...))
	k, _ := edwards25519.NewScalar().SetUniformBytes(hash[:]) // the length is right
	r := edwards25519.NewIdentityPoint()
	baseTable().addMultiple(r, s)
	t.addMultiple(r, k)
	return bytes.Equal(r.Bytes(), sig[:32])
}

type signer struct {
	good  int // under mu
	table atomic.Pointer[table]
}

var (
	mu      sync.RWMutex
	signers = map[ledger.Key]*signer{}
	tables  int
)

// Use has package ledger verify with tables, for the rest of the process.
func Use() { ledger.SetVerifier(Verify) }

// Verify gives the same answer as [ed25519.Verify].
func Verify(key ledger.Key, message []byte, sig ledger.Signature) bool {
	mu.RLock()
	s := signers[key]
	mu.RUnlock()
	if s != nil && s.table.Load() != nil {
		return s.table.Load().verify(key, message, sig)
	}
	if !ed25519.Verify(key[:], message, sig[:]) {
		return false
	}
	if s := earns(key); s != nil {
		s.table.Store(negated(key))
	}
	return true
}

// earns counts a good signature, and returns its signer if that one earns the table.
func earns(key ledger.Key) *signer {
	mu.Lock()
	defer mu.Unlock()
	if tables == maxTables || len(signers) == maxKeys {
		clear(signers)
		tables = 0
	}
	s := signers[key]
	if s == nil {
		s = new(signer)
		signers[key] = s
	}
	s.good++
	if s.good != earnedAfter {
		return nil
	}
	tables++
	return s
}
