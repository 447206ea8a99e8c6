package enrol

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"

	"example.com/kestrel/ledger"
)

// endorsementPrefix differs from the start of every statement, request and certificate.
const endorsementPrefix = "kestrel registrar\x01"

// RegistrarKey returns the key with which the registrar answers in TLS, so that the root key signs nothing for a stranger.
// It is derived from the root key, so replacing the root key replaces it too.
func (a *Authority) RegistrarKey() ed25519.PrivateKey {
	seed, _ := hkdf.Key(sha256.New, a.PrivateKey.Seed(), nil, "kestrel registrar key", ed25519.SeedSize) // it fails only on a greater length
	return ed25519.NewKeyFromSeed(seed)
}

// Endorsement returns the root key's signature on the registrar's key.
func (a *Authority) Endorsement() ledger.Signature {
	return ledger.Signature(ed25519.Sign(a.PrivateKey, endorsementMessage(ledger.KeyOf(a.RegistrarKey()))))
}

// Endorses reports whether a root key has signed for a registrar's key.
func Endorses(root, registrar ledger.Key, endorsement ledger.Signature) bool {
	return ed25519.Verify(root[:], endorsementMessage(registrar), endorsement[:])
}

func endorsementMessage(registrar ledger.Key) []byte {
	return append([]byte(endorsementPrefix), registrar[:]...)
}
