package keytable

import (
	"bytes"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"example.com/kestrel/ledger"
)

// Nothing here is secret, so nothing needs to take constant time.

const (
	// A scalar is cut into signed digits of so many bits. A key's table then takes 165 KB, and the base point's 490 KB.
	keyBits, baseBits = 6, 8
	// A scalar is below 2^253, so digits that cover scalarBits leave no carry over.
	scalarBits = 256
	maxDigits  = (scalarBits + keyBits - 1) / keyBits
)

// An addend is a point (x, y) in the form that is quickest to add: y+x, y-x and 2dxy.
type addend struct{ sum, difference, product field.Element }

// A table has a row for each digit of a scalar. Row i holds the point times 2^(i*bits), times 1, 2, ... 2^(bits-1).
type table struct {
	bits      int
	multiples []addend
}

var baseTable = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint(), baseBits) })

// twoD is twice the curve's constant d, which is -121665/121666 (RFC 8032, section 5.1).
var twoD = sync.OnceValue(func() *field.Element {
	one := new(field.Element).One()
	d := new(field.Element).Mult32(one, 121666)
	return d.Negate(d.Mult32(d.Invert(d), 2*121665))
})

// negated returns the table of the negative of a key, or nil if the key is no point.
func negated(key ledger.Key) *table {
	p, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return nil
	}
	return newTable(p.Negate(p), keyBits)
}

func newTable(p *edwards25519.Point, bits int) *table {
	width := 1 << (bits - 1)
	points := make([]edwards25519.Point, (scalarBits+bits-1)/bits*width)
	place := new(edwards25519.Point).Set(p)
	for row := points; len(row) > 0; row = row[width:] {
		row[0].Set(place)
		for i := 1; i < width; i++ {
			row[i].Add(&row[i-1], place)
		}
		place.Add(&row[width-1], &row[width-1])
	}
	return &table{bits, addendsOf(points)}
}

// addendsOf divides each point by its Z, which is never zero. They share one inversion (Montgomery's trick).
func addendsOf(points []edwards25519.Point) []addend {
	before := make([]field.Element, len(points)) // the product of the earlier points' Zs
	all := new(field.Element).One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		before[i].Set(all)
		all.Multiply(all, z)
	}
	all.Invert(all)
	addends := make([]addend, len(points))
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z, _ := points[i].ExtendedCoordinates()
		inverse := before[i].Multiply(&before[i], all)
		all.Multiply(all, z)
		x.Multiply(x, inverse)
		y.Multiply(y, inverse)
		a := &addends[i]
		a.sum.Add(y, x)
		a.difference.Subtract(y, x)
		a.product.Multiply(a.product.Multiply(x, y), twoD())
	}
	return addends
}

// appendTerms appends the points whose sum is the scalar times the table's point.
// They are all fetched before any is added, so that the cache misses overlap.
func (t *table) appendTerms(terms []addend, scalar *edwards25519.Scalar) []addend {
	var b [scalarBits/8 + 2]byte
	copy(b[:], scalar.Bytes())
	width := 1 << (t.bits - 1)
	negative := make([]int, 0, maxDigits)
	carry := 0
	for at, row := 0, t.multiples; len(row) > 0; at, row = at+t.bits, row[width:] {
		pair := int(b[at/8]) | int(b[at/8+1])<<8
		digit := pair>>(at%8)&(2*width-1) + carry
		carry = 0
		if digit > width {
			digit -= 2 * width
			carry = 1
		}
		if digit < 0 {
			negative = append(negative, len(terms))
			digit = -digit
		}
		if digit > 0 {
			terms = append(terms, row[digit-1])
		}
	}
	for _, i := range negative {
		a := &terms[i]
		a.sum, a.difference = a.difference, a.sum
		a.product.Negate(&a.product)
	}
	return terms
}

// encodeSum returns the encoding of the sum of points. It adds by RFC 8032, section 5.1.4, with that section's
// names and Z2 = 1. The formulas are complete: they hold for all points of the curve, whatever their order.
func encodeSum(terms []addend) []byte {
	var x, y, z, t, a, b, c, d, e, f, g, h field.Element
	y.One()
	z.One()
	for i := range terms {
		a.Multiply(a.Subtract(&y, &x), &terms[i].difference)
		b.Multiply(b.Add(&y, &x), &terms[i].sum)
		c.Multiply(&t, &terms[i].product)
		d.Add(&z, &z)
		e.Subtract(&b, &a)
		f.Subtract(&d, &c)
		g.Add(&d, &c)
		h.Add(&b, &a)
		x.Multiply(&e, &f)
		y.Multiply(&g, &h)
		t.Multiply(&e, &h)
		z.Multiply(&f, &g)
	}
	z.Invert(&z)
	encoded := y.Multiply(&y, &z).Bytes()
	if x.Multiply(&x, &z).IsNegative() == 1 {
		encoded[len(encoded)-1] |= 0x80
	}
	return encoded
}

// verify requires that S is below the group's order, and that R is the encoding of [S]B - [k]A. The table is that of -A.
func (t *table) verify(key ledger.Key, message []byte, sig ledger.Signature) bool {
	r := sig[:len(sig)/2]
	s, err := edwards25519.NewScalar().SetCanonicalBytes(sig[len(sig)/2:])
	if err != nil {
		return false
	}
	var scratch [512]byte
	hash := sha512.Sum512(append(append(append(scratch[:0], r...), key[:]...), message...))
	k, _ := edwards25519.NewScalar().SetUniformBytes(hash[:]) // the length is right
	terms := baseTable().appendTerms(make([]addend, 0, 2*maxDigits), s)
	return bytes.Equal(encodeSum(t.appendTerms(terms, k)), r)
}
