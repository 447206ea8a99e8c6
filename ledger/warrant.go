package ledger

import (
	"crypto/ed25519"
	"fmt"
)

// A Warrant is an operator's word that a key is to be revoked. That cannot be
// undone, so no node is taken at its word for it.
type Warrant struct {
	Operator  Enrolment
	Key       Key
	Signature Signature
}

// Sign returns the warrant, signed with the operator's key.
func (w Warrant) Sign(log Hash, operator ed25519.PrivateKey) *Warrant {
	w.Signature = sign(operator, w.message(log))
	return &w
}

// CheckWarrant requires an enrolled operator's warrant for the given key.
func (l *Lineage) CheckWarrant(w *Warrant, key Key) error {
	if w == nil || w.Key != key {
		return fmt.Errorf("no operator has asked for key %v to be revoked", key)
	}
	if err := w.Operator.Verify(l.genesis.Root, RoleOperator); err != nil {
		return err
	}
	return verify(w.Operator.Key, w.message(l.id), w.Signature)
}

func (w *Warrant) message(log Hash) []byte {
	return message(kindWarrant, func(c *Codec) {
		log.Code(c)
		w.Key.Code(c)
	})
}

func (w *Warrant) Code(c *Codec) {
	w.Operator.Code(c)
	w.Key.Code(c)
	w.Signature.Code(c)
}
