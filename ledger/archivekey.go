package ledger

import (
	"crypto"
	"fmt"
)

// An ArchiveKey is the root key's word that a log's keys may be wrapped to an X25519 public key.
// Without that word, two operators could have every key of the archive wrapped to themselves.
type ArchiveKey struct {
	Public    Hash      `json:"public"`
	Signature Signature `json:"signature"`
}

// SignArchiveKey returns the root key's word for a public key.
func SignArchiveKey(log, public Hash, root crypto.Signer) (ArchiveKey, error) {
	signature, err := signBy(root, archiveKeyMessage(log, public))
	return ArchiveKey{public, signature}, err
}

// Verify requires the signature of a root key, for the given log.
func (k *ArchiveKey) Verify(log Hash, root Key) error {
	if err := verify(root, archiveKeyMessage(log, k.Public), k.Signature); err != nil {
		return fmt.Errorf("the root key of this log has not signed the archive key: %w", err)
	}
	return nil
}

func archiveKeyMessage(log, public Hash) []byte {
	return message(kindArchiveKey, func(c *Codec) {
		log.Code(c)
		public.Code(c)
	})
}

// SealingTo is the command of sealing all later objects of the archive, and of wrapping every log key to an archive key.
func SealingTo(key ArchiveKey) Command {
	return VerbSeal.command(fmt.Sprintf("%x", key.Public[:]), fmt.Sprintf("%x", key.Signature[:]))
}

// DrawingLogKey is the command of sealing later objects under a new log key, which is to have the given number. The first has 1.
func DrawingLogKey(number int) Command { return VerbRotate.command(fmt.Sprint(number)) }
