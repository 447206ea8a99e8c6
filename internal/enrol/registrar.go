package enrol

import (
	"crypto"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"

	"example.com/kestrel/ledger"
)

// endorsementPrefix differs from the start of every statement, request and certificate.
const endorsementPrefix = "kestrel registrar\x01"

// RegistrarKey returns the key with which the registrar answers in TLS, so that the root key signs nothing for a stranger.
// It is derived from the root key, so replacing the root key replaces it too.
func RegistrarKey(root ed25519.PrivateKey) ed25519.PrivateKey {
	seed, _ := hkdf.Key(sha256.New, root.Seed(), nil, "kestrel registrar key", ed25519.SeedSize) // it fails only on a greater length
	return ed25519.NewKeyFromSeed(seed)
}

// Endorse returns the root key's signature on the registrar's key.
func (a *Authority) Endorse(registrar ledger.Key) (ledger.Signature, error) {
	signature, err := a.Signer().Sign(nil, endorsementMessage(registrar), crypto.Hash(0))
	if err != nil {
		return ledger.Signature{}, err
	}
	return ledger.Signature(signature), nil
}

// Endorses reports whether a root key has signed for a registrar's key.
func Endorses(root, registrar ledger.Key, endorsement ledger.Signature) bool {
	return ed25519.Verify(root[:], endorsementMessage(registrar), endorsement[:])
}

func endorsementMessage(registrar ledger.Key) []byte {
	return append([]byte(endorsementPrefix), registrar[:]...)
}
