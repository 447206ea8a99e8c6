package ledger

import (
	"crypto/ed25519"
	"fmt"
	"strings"
)

// A Command is what an operator asks for, in words. It gives members by their names, which
// are under the root key's signature, so that no node's word says whom it means.
type Command string

// Replacing is the command of making swaps, each given as OLD=NEW.
func Replacing(swaps ...string) Command { return Command("replace " + strings.Join(swaps, " ")) }

// Cancelling is the command of giving a leaver its roles back.
func Cancelling(name string) Command { return Command("cancel the replacement of " + name) }

// Revoking is the command of revoking a key.
func Revoking(key Key) Command { return Command(fmt.Sprintf("revoke the key %x", key[:])) }

// An AdminRequest is an operator's signature on a command. Every node checks it, so none can
// merely claim that an operator asked.
type AdminRequest struct {
	Operator Enrolment
	// Unseen is the number of the first action that the operator had not seen. An action from
	// there on that concerns the same nodes voids the admin request, unless the command is a revocation.
	Unseen    uint64
	Signature Signature
}

// Sign returns the admin request, signed for a command with the operator's key.
func (w AdminRequest) Sign(log Hash, command Command, operator ed25519.PrivateKey) *AdminRequest {
	w.Signature = sign(operator, w.message(log, command))
	return &w
}

// CheckAdminRequest requires an enrolled operator's admin request for the command.
func (l *Lineage) CheckAdminRequest(w *AdminRequest, command Command) error {
	if w == nil {
		return fmt.Errorf("no operator has asked to %s", command)
	}
	if err := w.Operator.Verify(l.genesis.Root, RoleOperator); err != nil {
		return err
	}
	return verify(w.Operator.Key, w.message(l.id, command), w.Signature)
}

func (w *AdminRequest) message(log Hash, command Command) []byte {
	return message(kindAdminRequest, func(c *Codec) {
		log.Code(c)
		Uint64(c, &w.Unseen)
		c.Fixed([]byte(command))
	})
}

func (w *AdminRequest) Code(c *Codec) {
	w.Operator.Code(c)
	Uint64(c, &w.Unseen)
	w.Signature.Code(c)
}
