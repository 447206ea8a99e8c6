package ledger

import (
	"crypto/ed25519"
	"fmt"
)

// A Role is what an enrolled key may sign.
type Role string

// Nodes sign statements and packs. Operators sign vouches and admin requests. Writers sign packs.
const (
	RoleNode     Role = "node"
	RoleOperator Role = "operator"
	RoleWriter   Role = "writer"
)

// An Enrolment is the root key's word on whose a key is. It has no dates, so
// that old evidence stays valid, and no log id, because genesis holds some.
type Enrolment struct {
	Role      Role      `json:"role"`
	Name      string    `json:"name"`
	Hospital  string    `json:"hospital"`
	Key       Key       `json:"key"`
	Seatable  bool      `json:"seatable"` // the node may be an acceptor or a matchmaker
	Signature Signature `json:"signature"`
}

// Sign returns the enrolment, signed with the root key.
func (e Enrolment) Sign(root ed25519.PrivateKey) Enrolment {
	e.Signature = sign(root, message(kindEnrolment, e.codeClaim))
	return e
}

// Verify checks that root enrolled the key in the given role.
func (e *Enrolment) Verify(root Key, role Role) error {
	if e.Role != role || max(len(e.Name), len(e.Hospital)) > MaxStringBytes {
		return fmt.Errorf("key %v is not enrolled as a %s", e.Key, role)
	}
	if err := verify(root, message(kindEnrolment, e.codeClaim), e.Signature); err != nil {
		return fmt.Errorf("enrolment of %q: %w", e.Name, err)
	}
	return nil
}

func (e *Enrolment) codeClaim(c *Codec) {
	c.String((*string)(&e.Role))
	c.String(&e.Name)
	c.String(&e.Hospital)
	e.Key.Code(c)
	c.Bool(&e.Seatable)
}

func (e *Enrolment) Code(c *Codec) {
	e.codeClaim(c)
	e.Signature.Code(c)
}
