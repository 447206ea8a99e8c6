package ledger

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

// ErrSignature reports a signature that its claimed signer did not make.
var ErrSignature = errors.New("bad signature")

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

// A Kind says what a signed or hashed message is, so that none can pass for another.
type Kind uint8

// The statements of the protocol come first. The numbers are part of the format.
const (
	KindProposal Kind = 1
	KindVote     Kind = 2
	KindPromise  Kind = 3
	KindYield    Kind = 4
	KindMatch    Kind = 5
	KindStop     Kind = 6
	KindReady    Kind = 7

	kindEnrolment Kind = 16
	kindVouch     Kind = 17
	kindRecovery  Kind = 18
	kindWarrant   Kind = 19

	kindGenesis Kind = 32
	kindGroup   Kind = 33
	kindHeader  Kind = 34
	kindCharter Kind = 35
)

// prefix starts every message: the project's name and the format's version.
const prefix = "kestrel\x01"

// fields lets a function stand as a Coder.
type fields func(*Codec)

func (f fields) Code(c *Codec) { f(c) }

func message(kind Kind, body fields) []byte {
	return Marshal(fields(func(c *Codec) {
		c.Fixed([]byte(prefix))
		Byte(c, &kind)
		body(c)
	}))
}

// digesters spares an audit, which hashes millions of headers, from allocating for each.
var digesters = sync.Pool{New: func() any { return &Codec{mode: encoding} }}

func digest(kind Kind, v Coder) Hash {
	c := digesters.Get().(*Codec)
	defer digesters.Put(c)
	c.buf = append(append(c.buf[:0], prefix...), byte(kind))
	v.Code(c)
	return sha256.Sum256(c.buf)
}

// sound holds fingerprints of signatures lately made or found good. The parts
// of one process meet the same certificate many times, and a check costs a
// hundred times more than a fingerprint.
var sound [1 << 14]atomic.Pointer[Hash]

func fingerprint(key Key, msg []byte, sig Signature) (*atomic.Pointer[Hash], Hash) {
	var scratch [512]byte
	h := sha256.Sum256(append(append(append(scratch[:0], key[:]...), sig[:]...), msg...))
	return &sound[int(binary.BigEndian.Uint16(h[:]))%len(sound)], h
}

func sign(private ed25519.PrivateKey, msg []byte) Signature {
	sig := Signature(ed25519.Sign(private, msg))
	slot, h := fingerprint(KeyOf(private), msg, sig)
	slot.Store(&h)
	return sig
}

func verify(key Key, msg []byte, sig Signature) error {
	slot, h := fingerprint(key, msg, sig)
	if seen := slot.Load(); seen != nil && *seen == h {
		return nil
	}
	if !ed25519.Verify(key[:], msg, sig[:]) {
		return fmt.Errorf("%w of key %v", ErrSignature, key)
	}
	slot.Store(&h)
	return nil
}
