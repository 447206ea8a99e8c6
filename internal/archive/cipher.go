package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/ledger"
)

// This file is the one seam at which objects are sealed and opened. cipher_range.go opens part of one. All other code sees only content.
//
// A sealed object has format version 4:
//
//	"kestrel" 4 | the log's id | the log key's id | 16 random bytes | the content's size, in 8 bytes | the content, sealed
//
// Its name hashes those bytes, so rot is found, and the object is copied, with no key.
//
// Invariant: the lack of a key is never damage. It is [ErrNoKey], which says nothing of the object, unless [Keys] knows the key for a stray's.

// ErrNoKey reports a sealed object whose key the reader lacks, or an object that cannot be stored until the writer has the log's present key.
var ErrNoKey = errors.New("a log key is lacking")

const (
	sealedVersion   = 4
	labelBytes      = headBytes - saltBytes
	sealedHeadBytes = labelBytes + len(ledger.Hash{}) + saltBytes + 8
)

// Keys gives an archive its log keys. A node has its own, and a command has a [Keychain].
type Keys interface {
	// Sealing returns the key for a new object, or nil if the archive is in the clear.
	Sealing(ctx context.Context) (*logkey.Key, error)
	// Opening returns the key with an id. It fails with ErrNoKey, or with ErrWithheld if no sound object has that key.
	Opening(ctx context.Context, from *Archive, id ledger.Hash) (logkey.Key, error)
	// Expected reports whether the archive is known to be sealed.
	Expected() bool
}

// UseKeys gives every store a node's keys. No store may be in use yet.
func (s *Set) UseKeys(keys Keys) {
	for _, a := range s.stores {
		a.keys = keys
	}
}

// keysIn returns the archive's own keys, or else those of the command.
func (a *Archive) keysIn(ctx context.Context) Keys {
	if a.keys != nil {
		return a.keys
	}
	return KeychainOf(ctx)
}

// isConfidential reports whether objects of the kind may say something of a patient, and so are sealed.
func (k Kind) isConfidential() bool {
	return slices.Contains([]Kind{Bodies, Outlines, replay, snapshots, chunks, Records, OldRecords, Index}, k)
}

// sealedSize returns that of an object with some content.
func sealedSize(content uint64) uint64 { return uint64(sealedHeadBytes) + logkey.SealedBytes(content) }

// onceSealed returns the size of an object in the clear, once it is sealed.
func onceSealed(clearBytes uint64) uint64 {
	return sealedSize(clearBytes - min(clearBytes, uint64(headBytes)))
}

// mayBeTwins reports whether objects of two sizes may have the same content.
func mayBeTwins(a, b uint64) bool { return a == b || onceSealed(a) == b || onceSealed(b) == a }

// maxStoredBytes is maxBytes for an object that may be sealed.
func (k Kind) maxStoredBytes() uint64 {
	if k.isConfidential() {
		return onceSealed(maxBytes[k])
	}
	return maxBytes[k]
}

// isSealed reports whether an object, or its first bytes, has a sealed head of this log.
func (a *Archive) isSealed(kind Kind, object []byte) bool {
	return kind.isConfidential() && len(object) >= sealedHeadBytes && bytes.HasPrefix(object, a.labelOf(sealedVersion))
}

// roomBytes is enough before any content for all that its object adds to it.
func (k Kind) roomBytes() int {
	if !k.isConfidential() {
		return headBytes
	}
	return int(sealedSize(maxBytes[k]) - maxBytes[k]) //nolint:gosec // under a megabyte
}

// room returns a buffer to which the content of an object is to be appended.
func (k Kind) room() []byte { return make([]byte, k.roomBytes()) }

// frame turns a buffer from [Kind.room] into the object to store, in place. The content must be within maxBytes.
func (a *Archive) frame(ctx context.Context, kind Kind, buffer []byte) (_ []byte, err error) {
	var key *logkey.Key
	if kind.isConfidential() {
		if key, err = a.keysIn(ctx).Sealing(ctx); err != nil {
			return nil, err
		}
	}
	var head []byte
	rest := len(buffer) - kind.roomBytes()
	if key != nil {
		id := key.ID()
		head = binary.BigEndian.AppendUint64(slices.Concat(a.labelOf(sealedVersion), id[:], newSalt()), uint64(rest)) //nolint:gosec // not negative
		rest = len(key.For(head, string(kind)).Seal(buffer, rest))
	} else if kind != Index {
		head = append(a.label(), newSalt()...)
	}
	object := buffer[len(buffer)-rest-len(head):]
	copy(object, head)
	return object, nil
}

// clearHeadBytes is how far into an object in the clear its content begins.
func (k Kind) clearHeadBytes() uint64 {
	if k == Index {
		return 0
	}
	return uint64(headBytes)
}

// A sealedHead is what it takes to open any part of an object.
type sealedHead struct {
	key          logkey.ObjectKey
	contentBytes uint64
}

// openHead needs the first bytes of a sealed object.
func (a *Archive) openHead(ctx context.Context, kind Kind, object []byte) (*sealedHead, error) {
	head := object[:sealedHeadBytes]
	key, err := a.keysIn(ctx).Opening(ctx, a, ledger.Hash(head[labelBytes:]))
	if err != nil {
		return nil, err
	}
	return &sealedHead{key.For(head, string(kind)), binary.BigEndian.Uint64(head[sealedHeadBytes-8:])}, nil
}

// content returns what an object holds, whether it is sealed or not. It overwrites a sealed one.
func (a *Archive) content(ctx context.Context, kind Kind, object []byte) ([]byte, error) {
	if !a.isSealed(kind, object) {
		if kind.isConfidential() && ctx.Value(refusesClearKey{}) != nil {
			return nil, errInTheClear
		}
		return a.clearContent(kind, object)
	}
	head, err := a.openHead(ctx, kind, object)
	if err != nil {
		return nil, err
	}
	content, err := head.key.Open(object[sealedHeadBytes:])
	if err != nil || uint64(len(content)) != head.contentBytes {
		return nil, errUnopened
	}
	return content, nil
}

var errUnopened = fmt.Errorf("%w: it does not open under the key that it names", ErrDamaged)

var errInTheClear = fmt.Errorf("%w: it is in the clear, and was stored after the archive was sealed", ErrDamaged)

type refusesClearKey struct{}

// refusingClear returns a context under which a confidential object that is not sealed counts as damaged.
func refusingClear(ctx context.Context) context.Context {
	return context.WithValue(ctx, refusesClearKey{}, true)
}

func (a *Archive) clearContent(kind Kind, object []byte) ([]byte, error) {
	label := a.label()
	switch at := len("kestrel"); {
	case kind == Index:
	case len(object) > at && bytes.Equal(object[:at], label[:at]) && object[at] != label[at]:
		return nil, fmt.Errorf("%w: it has format version %d and this program reads %d: run the release that wrote it", ErrDamaged, object[at], label[at])
	case len(object) < headBytes || !bytes.HasPrefix(object, label):
		return nil, errDiffers
	}
	return object[kind.clearHeadBytes():], nil
}
