package history

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// agree requires the table's verdict to be the standard library's, and returns it.
func agree(t *testing.T, table *keyTable, message, signature []byte) bool {
	t.Helper()
	want := ed25519.Verify(table.key[:], message, signature)
	if got := table.verifies(message, ledger.Signature(signature)); got != want {
		t.Errorf("key %x, message %x, signature %x: got %v, want %v", table.key[:], message, signature, got, want)
	}
	return want
}

func TestAKeyTableRefusesEveryFlippedBitAndAnUnreducedScalar(t *testing.T) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	table := newKeyTable(ledger.KeyOf(private))
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	for bit := range 8 * ed25519.SignatureSize {
		message := []byte{byte(bit), byte(bit >> 8)}
		signature := ed25519.Sign(private, message)
		flipped, unreduced := slices.Clone(signature), slices.Clone(signature)
		flipped[bit/8] ^= 1 << (bit % 8)
		scalar := unreduced[32:]
		slices.Reverse(scalar)
		new(big.Int).Add(new(big.Int).SetBytes(scalar), order).FillBytes(scalar)
		slices.Reverse(scalar)
		if !agree(t, table, message, signature) || agree(t, table, message, flipped) || agree(t, table, message, unreduced) || agree(t, table, nil, signature) {
			t.Fatalf("bit %d: only the true signature should pass", bit)
		}
	}
}

// These are the signatures on which verifiers are known to differ. A leader could otherwise leave evidence that convicts nobody.
func TestAKeyTableJudgesPointsOfSmallOrderAsTheStandardLibraryDoes(t *testing.T) {
	encoded, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	torsion, err := new(edwards25519.Point).SetBytes(encoded)
	if err != nil {
		t.Fatal(err)
	}
	hashed := func(parts ...[]byte) *edwards25519.Scalar {
		digest := sha512.Sum512(slices.Concat(parts...))
		s, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
		return s
	}
	mixed := func(s *edwards25519.Scalar) []byte {
		p := new(edwards25519.Point).ScalarBaseMult(s)
		return p.Add(p, torsion).Bytes()
	}
	secret := hashed(nil)
	table, valid := newKeyTable(ledger.Key(mixed(secret))), 0
	for i := range byte(128) {
		message := []byte{i}
		nonce := hashed(message)
		r := mixed(nonce)
		s := edwards25519.NewScalar().MultiplyAdd(hashed(r, table.key[:], message), secret, nonce)
		if agree(t, table, message, append(r, s.Bytes()...)) {
			valid++
		}
	}
	if valid == 0 || valid > 64 {
		t.Errorf("%d of 128 are valid, want about one in eight", valid)
	}
}

func TestALongRunOfProposalsHidesNoForgery(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	var proposals []ledger.Proposal
	for range tableWorth {
		l.Append("order")
		proposals = append(proposals, l.Span(l.Head().Height, l.Head().Height).Blocks[0].Proposal)
	}
	checkProposal := proposalChecker(l.Lineage, proposals)
	p := proposals[7]
	if err := checkProposal(&p); err != nil {
		t.Error(err)
	}
	if err := proposalChecker(ledger.NewLineage(l.Genesis), proposals)(&p); !errors.Is(err, ledger.ErrUnknownCharter) {
		t.Errorf("with no charter, got %v", err)
	}
	p.Signature = proposals[8].Signature
	if err := checkProposal(&p); !errors.Is(err, ledger.ErrSignature) {
		t.Errorf("with another block's signature, got %v", err)
	}
}

func BenchmarkVerifying(b *testing.B) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key := ledger.KeyOf(private)
	var messages, signatures [2048][]byte
	for i := range messages {
		messages[i] = append(make([]byte, 300), byte(i), byte(i>>8))
		signatures[i] = ed25519.Sign(private, messages[i])
	}
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			for i := range messages {
				ed25519.Verify(key[:], messages[i], signatures[i])
			}
		}
	})
	b.Run("table", func(b *testing.B) {
		for b.Loop() {
			table := newKeyTable(key)
			for i := range messages {
				table.verifies(messages[i], ledger.Signature(signatures[i]))
			}
		}
	})
}
