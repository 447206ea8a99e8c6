package ledger

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

// ErrSignature reports a signature that its claimed signer did not make.
var ErrSignature = errors.New("bad signature")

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

	kindHead Kind = 9

	kindEnrolment    Kind = 16
	kindVouch        Kind = 17
	kindRecovery     Kind = 18
	kindAdminRequest Kind = 19
	kindPack         Kind = 20
	kindAnchor       Kind = 22
	kindNodeInfo     Kind = 21
	kindAccess       Kind = 24
	kindSets         Kind = 25
	kindFeedRoot     Kind = 26
	kindEndorsement  Kind = 28
	kindArchiveKey   Kind = 27
	kindPositions    Kind = 29

	kindGenesis Kind = 32
	kindGroup   Kind = 33
	kindHeader  Kind = 34
	kindCharter Kind = 35
	kindPackID  Kind = 36

	kindFeedPositions Kind = 37
	kindFeedTally     Kind = 38
)

// prefix starts every message: the project's name and the format's version.
const prefix = "kestrel\x02"

// fields lets a function stand as a Coder.
type fields func(*Codec)

func (f fields) Code(c *Codec) { f(c) }

// message returns the bytes to sign for a body of the given kind.
func message(kind Kind, body fields) []byte {
	return Marshal(fields(func(c *Codec) {
		c.Fixed([]byte(prefix))
		Byte(c, &kind)
		body(c)
	}))
}

// digesters spares an audit, which hashes millions of headers, from allocating for each.
var digesters = sync.Pool{New: func() any { return &Codec{mode: encoding} }}

// digest returns the hash that names v. It is the hash of the message of that kind.
func digest(kind Kind, v Coder) Hash {
	c := digesters.Get().(*Codec)
	defer digesters.Put(c)
	c.buf = append(append(c.buf[:0], prefix...), byte(kind))
	v.Code(c)
	return sha256.Sum256(c.buf)
}

// knownGood caches fingerprints of signatures that were lately made or verified. The
// parts of one process meet the same certificate many times, and verifying costs a
// hundred times more than a fingerprint.
var knownGood [1 << 14]atomic.Pointer[Hash]

// fingerprint hashes a signature with all that it covers, and returns its slot in the cache too.
func fingerprint(key Key, msg []byte, sig Signature) (*atomic.Pointer[Hash], Hash) {
	var scratch [512]byte
	h := sha256.Sum256(append(append(append(scratch[:0], key[:]...), sig[:]...), msg...))
	return &knownGood[int(binary.BigEndian.Uint16(h[:]))%len(knownGood)], h
}

var signaturesMade, signaturesChecked atomic.Uint64

// Signatures counts those that this process has made through this package, and those that it has checked. One that it remembered as good is not checked again.
func Signatures() (made, checked uint64) { return signaturesMade.Load(), signaturesChecked.Load() }

func sign(private ed25519.PrivateKey, msg []byte) Signature {
	signaturesMade.Add(1)
	sig := Signature(ed25519.Sign(private, msg))
	slot, h := fingerprint(KeyOf(private), msg, sig)
	slot.Store(&h)
	return sig
}

// signBy is sign for an Ed25519 key that may be kept elsewhere, and so may fail.
func signBy(signer crypto.Signer, msg []byte) (Signature, error) {
	sig, err := signer.Sign(nil, msg, crypto.Hash(0))
	if err != nil {
		return Signature{}, err
	} else if len(sig) != ed25519.SignatureSize {
		return Signature{}, fmt.Errorf("%w: it has %d bytes", ErrSignature, len(sig))
	}
	signaturesMade.Add(1)
	return Signature(sig), nil
}

func verify(key Key, msg []byte, sig Signature) error {
	slot, h := fingerprint(key, msg, sig)
	if seen := slot.Load(); seen != nil && *seen == h {
		return nil
	}
	signaturesChecked.Add(1)
	if !ed25519.Verify(key[:], msg, sig[:]) {
		return fmt.Errorf("%w of key %v", ErrSignature, key)
	}
	slot.Store(&h)
	return nil
}
