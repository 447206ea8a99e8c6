package keytable

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"

	"example.com/kestrel/ledger"
)

func scalarOf(parts ...[]byte) *edwards25519.Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	s, _ := edwards25519.NewScalar().SetUniformBytes(hash[:])
	return s
}

func one() *edwards25519.Scalar {
	s, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	return s
}

// smallPoints returns the eight points of small order, the identity first.
var smallPoints = sync.OnceValue(func() (points []*edwards25519.Point) {
	identity := edwards25519.NewIdentityPoint()
	for y := byte(2); len(points) < 8; y++ {
		p, err := new(edwards25519.Point).SetBytes(append([]byte{y}, make([]byte, 31)...))
		if err != nil {
			continue
		}
		small := new(edwards25519.Point).ScalarMult(one().Negate(one()), p)
		small.Add(small, p) // p times the order of the base point
		points = []*edwards25519.Point{identity}
		for q := small; q.Equal(identity) == 0; q = new(edwards25519.Point).Add(q, small) {
			points = append(points, q)
		}
	}
	return points
})

// A forger chooses its own key and nonces, as a corrupt node can.
type forger struct {
	secret *edwards25519.Scalar
	key    ledger.Key
}

// newForger returns one whose key has a small point added.
func newForger(secret *edwards25519.Scalar, small uint8) forger {
	a := new(edwards25519.Point).ScalarBaseMult(secret)
	return forger{secret, ledger.Key(a.Add(a, smallPoints()[small%8]).Bytes())}
}

func (f forger) sign(message []byte, small uint8) ledger.Signature {
	nonce := scalarOf(message)
	r := new(edwards25519.Point).ScalarBaseMult(nonce)
	return f.signWith(message, nonce, r.Add(r, smallPoints()[small%8]).Bytes())
}

func (f forger) signWith(message []byte, nonce *edwards25519.Scalar, r []byte) ledger.Signature {
	s := scalarOf(r, f.key[:], message)
	return ledger.Signature(slices.Concat(r, s.MultiplyAdd(s, f.secret, nonce).Bytes()))
}

// smallEncodings returns every encoding of a point of small order, with those that are not canonical.
func smallEncodings() (encodings [][]byte) {
	for _, p := range smallPoints() {
		encodings = append(encodings, p.Bytes())
	}
	ones := bytes.Repeat([]byte{0xff}, 30)
	for _, ends := range [][2]byte{{0xec, 0xff}, {0xed, 0x7f}, {0xed, 0xff}, {0xee, 0x7f}, {0xee, 0xff}} {
		encodings = append(encodings, slices.Concat(ends[:1], ones, ends[1:]))
	}
	return append(encodings, slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80}))
}

// plusOrder returns the signature with the order of the base point added to S.
func plusOrder(sig ledger.Signature) ledger.Signature {
	sum := big.NewInt(1)
	for _, term := range [][]byte{slices.Clone(sig[32:]), one().Negate(one()).Bytes()} {
		slices.Reverse(term)
		sum.Add(sum, new(big.Int).SetBytes(term))
	}
	slices.Reverse(sum.FillBytes(sig[32:]))
	return sig
}

func wantSameVerdict(t *testing.T, table *table, key ledger.Key, message []byte, sig ledger.Signature) bool {
	t.Helper()
	want := ed25519.Verify(key[:], message, sig[:])
	if got := table != nil && table.verify(key, message, sig); got != want {
		t.Fatalf("key %x, message %x, signature %x: want %v", key[:], message, sig[:], want)
	}
	return want
}

// Were any signature of a corrupt node to pass here and fail an audit, the node could not be blamed.
func TestEveryVerdictIsThatOfTheStandardLibrary(t *testing.T) {
	var forgers []forger
	for small := range uint8(8) {
		forgers = append(forgers, newForger(scalarOf([]byte{small}), small))
	}
	for _, encoding := range smallEncodings() {
		forgers = append(forgers, forger{edwards25519.NewScalar(), ledger.Key(encoding)})
	}
	verdicts := map[bool]int{}
	for i, f := range forgers {
		table := negated(f.key)
		for j, r := range smallEncodings() {
			message := bytes.Repeat([]byte{byte(i)}, 50*j)
			flipped := f.sign(message, 0)
			flipped[(i+5*j)%64] ^= 1 << (i % 8)
			for _, sig := range []ledger.Signature{
				f.sign(message, 0), f.sign(message, uint8(j)), f.signWith(message, edwards25519.NewScalar(), r), plusOrder(f.sign(message, 0)), flipped,
			} {
				verdicts[wantSameVerdict(t, table, f.key, message, sig)]++
			}
		}
	}
	if min(verdicts[true], verdicts[false]) < 100 {
		t.Errorf("the verdicts are too alike: %v", verdicts)
	}
}

func FuzzVerdicts(f *testing.F) {
	f.Add([]byte("secret"), []byte("message"), uint8(0), uint8(0), []byte{}, []byte{})
	f.Add([]byte("secret"), []byte("message"), uint8(4), uint8(4), []byte{1}, []byte{1})
	f.Add([]byte{}, []byte{}, uint8(0), uint8(0), append(make([]byte, 31), 0x80), []byte{})
	f.Fuzz(func(t *testing.T, seed, message []byte, smallInKey, smallInR uint8, keyFlips, sigFlips []byte) {
		secret := edwards25519.NewScalar()
		if len(seed) > 0 {
			secret = scalarOf(seed)
		}
		signer := newForger(secret, smallInKey)
		for i, flips := range keyFlips {
			signer.key[i%len(signer.key)] ^= flips
		}
		table := negated(signer.key)
		sig := signer.sign(message, smallInR)
		wantSameVerdict(t, table, signer.key, message, sig)
		wantSameVerdict(t, table, signer.key, message, plusOrder(sig))
		for i, flips := range sigFlips {
			sig[i%len(sig)] ^= flips
		}
		wantSameVerdict(t, table, signer.key, message, sig)
	})
}

// A hash gives no say over its digits, so the runs of carries and each entry of a table are tried here.
func TestATableMultipliesByEveryShapeOfScalar(t *testing.T) {
	p := new(edwards25519.Point).ScalarBaseMult(scalarOf())
	p.Add(p, smallPoints()[1])
	for _, bits := range []int{keyBits, baseBits} {
		scalars := []*edwards25519.Scalar{one(), one().Negate(one())}
		for digit := range 1 << bits { // the same in every place
			var b [32]byte
			for at := range 252 {
				b[at/8] |= byte(digit>>(at%bits)&1) << (at % 8)
			}
			s, _ := edwards25519.NewScalar().SetCanonicalBytes(b[:])
			scalars = append(scalars, s)
		}
		table := newTable(p, bits)
		for _, s := range scalars {
			if !bytes.Equal(encodeSum(table.appendTerms(nil, s)), new(edwards25519.Point).ScalarMult(s, p).Bytes()) {
				t.Fatalf("with digits of %d bits, the multiple by %x is wrong", bits, s.Bytes())
			}
		}
	}
}

func TestOnlyGoodSignaturesEarnATable(t *testing.T) {
	var v verifier
	f := newForger(scalarOf(), 0)
	message := []byte("vote")
	sig := f.sign(message, 0)
	for i := range earnedAfter + 2 {
		if has := v.tableOf(f.key) != nil; has != (i >= earnedAfter) {
			t.Fatalf("after %d good signatures and as many bad ones, having a table is %v", i, has)
		}
		if v.verify(f.key, []byte("veto"), sig) || !v.verify(f.key, message, sig) {
			t.Fatalf("signature %d has the wrong verdict", i)
		}
	}
}

func TestKeysAndTablesAreBounded(t *testing.T) {
	for _, c := range []struct{ signatures, most int }{{1, maxKeys}, {earnedAfter, maxTables}} {
		var v verifier
		random := rand.NewChaCha8([32]byte{})
		for range 2 * c.most {
			var key ledger.Key
			_, _ = random.Read(key[:])
			for range c.signatures {
				v.credit(key)
			}
			if len(v.signers) > c.most {
				t.Fatalf("%d keys with %d signatures each are kept", len(v.signers), c.signatures)
			}
		}
	}
}

func BenchmarkSignatures(b *testing.B) {
	const keys = 67
	var private [keys]ed25519.PrivateKey
	var tables [keys]*table
	var sigs [64 * keys]ledger.Signature
	message := func(i int) []byte { return append(make([]byte, 200), byte(i), byte(i>>8)) }
	for i := range sigs {
		if i < keys {
			_, private[i], _ = ed25519.GenerateKey(nil)
			tables[i] = negated(ledger.KeyOf(private[i]))
		}
		sigs[i] = ledger.Signature(ed25519.Sign(private[i%keys], message(i)))
	}
	run := func(name string, do func(i int)) {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				do(i % len(sigs))
			}
		})
	}
	run("sign", func(i int) { ed25519.Sign(private[i%keys], message(i)) })
	run("standard", func(i int) { ed25519.Verify(ed25519.PublicKey(private[i%keys][32:]), message(i), sigs[i][:]) })
	run("tables", func(i int) { tables[i%keys].verify(ledger.KeyOf(private[i%keys]), message(i), sigs[i]) })
}
