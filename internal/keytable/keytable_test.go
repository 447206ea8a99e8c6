package keytable

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"example.com/kestrel/ledger"
)

func randomScalar() *edwards25519.Scalar {
	var b [64]byte
	rand.Read(b[:])
	s, _ := edwards25519.NewScalar().SetUniformBytes(b[:])
	return s
}

// smallPoint returns a random one of the eight points of small order.
func smallPoint() *edwards25519.Point {
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	for {
		var b [32]byte
		rand.Read(b[:])
		if p, err := new(edwards25519.Point).SetBytes(b[:]); err == nil {
			q := new(edwards25519.Point).ScalarMult(edwards25519.NewScalar().Negate(one), p)
			return q.Add(q, p)
		}
	}
}

// A corrupt node chooses its own key and nonces. Were any of its signatures to pass here and fail an audit, it could not be blamed.
func TestEveryVerdictIsThatOfTheStandardLibrary(t *testing.T) {
	verdicts := map[bool]int{}
	for i := range 60 {
		secret := randomScalar()
		if i%4 == 3 {
			secret = edwards25519.NewScalar()
		}
		a := new(edwards25519.Point).ScalarBaseMult(secret)
		if i%2 == 1 {
			a.Add(a, smallPoint())
		}
		key := ledger.Key(a.Bytes())
		if i == 3 { // the identity, with an encoding that is not canonical
			key = ledger.Key{0: 1, 31: 0x80}
		}
		table := negated(key)
		for j := range 100 {
			message := []byte(rand.Text())
			nonce := randomScalar()
			r := new(edwards25519.Point).ScalarBaseMult(nonce)
			if j%3 == 1 {
				r.Add(r, smallPoint())
			}
			hash := sha512.Sum512(slices.Concat(r.Bytes(), key[:], message))
			k, _ := edwards25519.NewScalar().SetUniformBytes(hash[:])
			sig := ledger.Signature(append(r.Bytes(), k.MultiplyAdd(k, secret, nonce).Bytes()...))
			if j%3 == 2 {
				sig[63-j%64] ^= 1 << (i % 8)
			}
			want := ed25519.Verify(key[:], message, sig[:])
			if table.verify(key, message, sig) != want || shared.verify(key, message, sig) != want {
				t.Fatalf("key %x, message %s, signature %x: want %v", key[:], message, sig[:], want)
			}
			verdicts[want]++
		}
	}
	if min(verdicts[true], verdicts[false]) < 1000 {
		t.Errorf("the verdicts are too alike: %v", verdicts)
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
