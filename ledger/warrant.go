package ledger

import (
	"crypto/ed25519"
	"fmt"
	"strings"
)

// A Deed is what an operator asks for, in words. It gives members by their names, which
// are under the root key's signature, so that no node's word says whom it means.
type Deed string

// Replacing is the deed of making swaps, each given as OLD=NEW.
func Replacing(swaps ...string) Deed { return Deed("replace " + strings.Join(swaps, " ")) }

// Cancelling is the deed of giving a leaver its parts back.
func Cancelling(name string) Deed { return Deed("cancel the replacement of " + name) }

// Revoking is the deed of revoking a key.
func Revoking(key Key) Deed { return Deed(fmt.Sprintf("revoke the key %x", key[:])) }

// A Warrant is an operator's signature on a deed. Every node checks it, so none can
// merely claim that an operator asked.
type Warrant struct {
	Operator Enrolment
	// Unseen is the number of the first action that the operator had not seen. An action from
	// there on that concerns the same nodes voids the warrant, unless the deed is a revocation.
	Unseen    uint64
	Signature Signature
}

// Sign returns the warrant, signed for a deed with the operator's key.
func (w Warrant) Sign(log Hash, deed Deed, operator ed25519.PrivateKey) *Warrant {
	w.Signature = sign(operator, w.message(log, deed))
	return &w
}

// CheckWarrant requires an enrolled operator's warrant for the deed.
func (l *Lineage) CheckWarrant(w *Warrant, deed Deed) error {
	if w == nil {
		return fmt.Errorf("no operator has asked to %s", deed)
	}
	if err := w.Operator.Verify(l.genesis.Root, RoleOperator); err != nil {
		return err
	}
	return verify(w.Operator.Key, w.message(l.id, deed), w.Signature)
}

func (w *Warrant) message(log Hash, deed Deed) []byte {
	return message(kindWarrant, func(c *Codec) {
		log.Code(c)
		Uint64(c, &w.Unseen)
		c.Fixed([]byte(deed))
	})
}

func (w *Warrant) Code(c *Codec) {
	w.Operator.Code(c)
	Uint64(c, &w.Unseen)
	w.Signature.Code(c)
}
