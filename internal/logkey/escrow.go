package logkey

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"slices"

	"example.com/kestrel/ledger"
)

// PublicFile is the name of a [ledger.ArchiveKey] as JSON. A sealed consortium issues one to each node.
const PublicFile = "archive-public.json"

// An ArchiveKey is the private half of the pair to which log keys are wrapped.
type ArchiveKey struct{ private *ecdh.PrivateKey }

// NewArchiveKey draws a pair.
func NewArchiveKey() ArchiveKey { return ArchiveKey{must(ecdh.X25519().GenerateKey(rand.Reader))} }

// ArchiveKeyOf is the inverse of [ArchiveKey.Secret].
func ArchiveKeyOf(secret []byte) (ArchiveKey, error) {
	private, err := ecdh.X25519().NewPrivateKey(secret)
	return ArchiveKey{private}, err
}

// Secret returns the bytes to split into shares.
func (k ArchiveKey) Secret() []byte { return k.private.Bytes() }

// Public returns the half that the log records.
func (k ArchiveKey) Public() ledger.Hash { return ledger.Hash(k.private.PublicKey().Bytes()) }

// Encode returns the key's file, which is PKCS #8 in PEM.
func (k ArchiveKey) Encode() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(k.private))})
}

// ParseArchiveKey reads a key's file. It reports false for any other file.
func ParseArchiveKey(text []byte) (ArchiveKey, bool) {
	block, _ := pem.Decode(text)
	if block == nil {
		return ArchiveKey{}, false
	}
	parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // what does not parse has no type
	private, ok := parsed.(*ecdh.PrivateKey)
	return ArchiveKey{private}, ok
}

// Wrap encrypts some keys of a log to the public half of an archive key, by RFC 9180. Only the private half can check the result.
func Wrap(to, log ledger.Hash, keys []Key) ([]byte, error) {
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(to[:])
	if err != nil {
		return nil, err
	}
	var joined []byte
	for _, key := range keys {
		joined = append(joined, key[:]...)
	}
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), wrapInfo(log), joined)
}

// Unwrap is the inverse of [Wrap].
func (k ArchiveKey) Unwrap(log ledger.Hash, wrap []byte) (keys []Key, _ error) {
	joined, err := hpke.Open(must(hpke.NewDHKEMPrivateKey(k.private)), hpke.HKDFSHA256(), hpke.AES256GCM(), wrapInfo(log), wrap)
	if err != nil {
		return nil, err
	} else if len(joined)%len(Key{}) != 0 {
		return nil, errors.New("a wrap holds part of a key")
	}
	for key := range slices.Chunk(joined, len(Key{})) {
		keys = append(keys, Key(key))
	}
	return keys, nil
}

func wrapInfo(log ledger.Hash) []byte { return append([]byte("kestrel log keys "), log[:]...) }

// must is for calls that fail only on arguments of the wrong type or size.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
