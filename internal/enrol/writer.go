package enrol

import (
	"cmp"
	"crypto/x509"
	"encoding/base64"
	"net/url"

	"example.com/kestrel/ledger"
)

// A writer's enrolment is in its certificate, as an alternative name: this scheme, a colon, and the
// enrolment's encoding in base64url. So a writer has no further file to install, and an operator
// that is a writer too has an enrolment for each role.
const writerScheme = "kestrel-writer"

// An operator's enrolment ends with its certificate. So it is in the certificate too, and renewing that file renews both.
const operatorScheme = "kestrel-operator"

func enrolmentURI(scheme string, e ledger.Enrolment) *url.URL {
	return &url.URL{Scheme: scheme, Opaque: base64.RawURLEncoding.EncodeToString(ledger.Marshal(&e))}
}

// enrolment returns the identity's enrolment in a role, unsigned.
func (id Identity) enrolment(role ledger.Role) ledger.Enrolment {
	return ledger.Enrolment{Role: role, Name: id.Name, Hospital: id.Hospital, Key: id.Key, Seatable: id.Seat}
}

// Signer returns the enrolment under which the credentials' key signs packs, or nil if it may sign none.
func (c *Credentials) Signer() *ledger.Enrolment {
	if c.Node {
		return c.Enrolment
	}
	return c.enrolmentIn(c.Certificate, writerScheme)
}

// OperatorEnrolment returns the enrolment that goes with an operator's present certificate, or else the one that it was given.
func (c *Credentials) OperatorEnrolment() *ledger.Enrolment {
	certificate, _ := c.Current() // the old one serves until a good one comes
	return cmp.Or(c.enrolmentIn(certificate, operatorScheme), c.Enrolment)
}

func (c *Credentials) enrolmentIn(certificate *x509.Certificate, scheme string) *ledger.Enrolment {
	e := new(ledger.Enrolment)
	encoded, err := base64.RawURLEncoding.DecodeString(uriOf(certificate, scheme))
	if err != nil || ledger.Unmarshal(encoded, e) != nil || e.Key != c.Key {
		return nil
	}
	return e
}
