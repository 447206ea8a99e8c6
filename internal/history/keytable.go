package history

import (
	"bytes"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"example.com/kestrel/ledger"
)

// A leader signs thousands of headers in a row with one key. A table of that key's multiples spares each
// verification its doublings. Unlike batch verification, it accepts just the signatures that crypto/ed25519 does.
// journal/design/replacement-at-any-age.md has the figures.

// tableWorth is the number of signatures that repays a table several times over.
const tableWorth = 256

// multiples[i][d] is a point times d × 256^i.
type multiples [32][256]edwards25519.Point

func multiplesOf(point *edwards25519.Point) *multiples {
	m := new(multiples)
	unit := new(edwards25519.Point).Set(point)
	for i := range m {
		m[i][0].Set(edwards25519.NewIdentityPoint())
		for d := 1; d < len(m[i]); d++ {
			m[i][d].Add(&m[i][d-1], unit)
		}
		unit.Add(&m[i][255], unit)
	}
	return m
}

// addTo adds the point times a scalar to sum.
func (m *multiples) addTo(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	for i, digit := range scalar.Bytes() {
		sum.Add(sum, &m[i][digit])
	}
}

var baseMultiples = sync.OnceValue(func() *multiples { return multiplesOf(edwards25519.NewGeneratorPoint()) })

// A keyTable verifies one key's signatures. It takes 1.3 MB, and is safe for concurrent use.
type keyTable struct {
	key     ledger.Key
	negated *multiples
}

// newKeyTable returns nil if the key is not on the curve.
func newKeyTable(key ledger.Key) *keyTable {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return nil
	}
	return &keyTable{key, multiplesOf(point.Negate(point))}
}

// verifies reports whether R is the encoding of [S]B - [k]A (RFC 8032, section 5.1.7).
func (t *keyTable) verifies(message []byte, signature ledger.Signature) bool {
	r := signature[:32]
	s, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	digest := sha512.Sum512(slices.Concat(r, t.key[:], message))
	k, _ := edwards25519.NewScalar().SetUniformBytes(digest[:]) // it takes any 64 bytes
	sum := edwards25519.NewIdentityPoint()
	baseMultiples().addTo(sum, s)
	t.negated.addTo(sum, k)
	return bytes.Equal(sum.Bytes(), r)
}

// proposalChecker returns [ledger.Lineage.CheckProposal], made quicker for the leaders that have signed many of the proposals.
func proposalChecker(lineage *ledger.Lineage, proposals []ledger.Proposal) func(*ledger.Proposal) error {
	signed := map[ledger.Key]int{}
	tables := map[ledger.Key]*keyTable{}
	for i := range proposals {
		leader := proposals[i].Round.Leader.Node
		signed[leader]++
		if signed[leader] == tableWorth {
			tables[leader] = newKeyTable(leader)
		}
	}
	return func(p *ledger.Proposal) error {
		s := p.Statement()
		if table := tables[s.By.Node]; table != nil && table.verifies(s.Message(lineage.ID()), s.Signature) {
			return lineage.CheckPlace(&p.Header)
		}
		return lineage.CheckProposal(p)
	}
}
