package ledger

import (
	"crypto"
	"crypto/ed25519"
	"fmt"
	"strconv"
	"strings"
)

// A Role is what an enrolled key may sign.
type Role string

// Nodes sign statements and packs. Operators sign vouches and admin requests. Writers sign packs.
const (
	RoleNode     Role = "node"
	RoleOperator Role = "operator"
	RoleWriter   Role = "writer"
)

const datedOperator = string(RoleOperator) + " until "

// OperatorUntil is the role of an operator whose requests are void after a time, given as in a header.
func OperatorUntil(time uint64) Role { return Role(datedOperator + strconv.FormatUint(time, 10)) }

// until returns the time that was given to OperatorUntil, if that made the role.
func (r Role) until() (time uint64, dated bool) {
	digits, dated := strings.CutPrefix(string(r), datedOperator)
	if !dated {
		return 0, false
	}
	time, _ = strconv.ParseUint(digits, 10, 64) // a number that does not parse fails the comparison below
	return time, r == OperatorUntil(time)
}

// Undated returns the role without an operator's date.
func (r Role) Undated() Role {
	if _, dated := r.until(); dated {
		return RoleOperator
	}
	return r
}

// ExpiredAt reports whether the role is an operator's whose date is before a time.
func (r Role) ExpiredAt(time uint64) bool {
	until, dated := r.until()
	return dated && time > until
}

// MayAskAt reports whether the role is an operator's whose date is not before a time. One with no date would never end, so it may not.
func (r Role) MayAskAt(time uint64) bool {
	until, dated := r.until()
	return dated && time <= until
}

// An Enrolment is the root key's word on whose a key is. It verifies for ever, so
// that old evidence stays valid, and has no log id, because genesis holds some.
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

// SignBy is Sign for a root key that may be in a token.
func (e Enrolment) SignBy(root crypto.Signer) (_ Enrolment, err error) {
	e.Signature, err = signBy(root, message(kindEnrolment, e.codeClaim))
	return e, err
}

// Verify checks that root enrolled the key in the given role.
func (e *Enrolment) Verify(root Key, role Role) error {
	if e.Role.Undated() != role || max(len(e.Name), len(e.Hospital)) > MaxStringBytes {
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
