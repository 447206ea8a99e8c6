package ledger

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// A Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// A Key is an Ed25519 public key. A node is its key.
type Key [ed25519.PublicKeySize]byte

// A Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// KeyOf returns the public half of private.
func KeyOf(private ed25519.PrivateKey) Key { return Key(private[ed25519.SeedSize:]) }

// Compare orders keys by their bytes.
func (k Key) Compare(o Key) int { return bytes.Compare(k[:], o[:]) }

func (h *Hash) Code(c *Codec)      { c.Fixed(h[:]) }
func (k *Key) Code(c *Codec)       { c.Fixed(k[:]) }
func (s *Signature) Code(c *Codec) { c.Fixed(s[:]) }

// String abbreviates the hash for people.
func (h Hash) String() string { return hex.EncodeToString(h[:6]) }

// String abbreviates the key for people.
func (k Key) String() string { return hex.EncodeToString(k[:6]) }

func (h Hash) MarshalText() ([]byte, error)      { return hex.AppendEncode(nil, h[:]), nil }
func (k Key) MarshalText() ([]byte, error)       { return hex.AppendEncode(nil, k[:]), nil }
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

func (h *Hash) UnmarshalText(text []byte) error      { return unhex(h[:], text) }
func (k *Key) UnmarshalText(text []byte) error       { return unhex(k[:], text) }
func (s *Signature) UnmarshalText(text []byte) error { return unhex(s[:], text) }

func unhex(into, text []byte) error {
	if len(text) != 2*len(into) || bytes.ContainsAny(text, "ABCDEF") {
		return fmt.Errorf("%w: want %d lower-case hex digits", ErrMalformed, 2*len(into))
	}
	_, err := hex.Decode(into, text)
	return err
}
