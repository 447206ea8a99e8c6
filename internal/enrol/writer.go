package enrol

import (
	"encoding/base64"
	"net/url"

	"example.com/kestrel/ledger"
)

// A writer's enrolment is in its certificate, as an alternative name: this scheme, a colon, and the
// enrolment's encoding in base64url. So a writer has no further file to install, and an operator
// that is a writer too has an enrolment for each role.
const writerScheme = "kestrel-writer"

func writerURI(e ledger.Enrolment) *url.URL {
	return &url.URL{Scheme: writerScheme, Opaque: base64.RawURLEncoding.EncodeToString(ledger.Marshal(&e))}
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
	for _, uri := range c.Certificate.URIs {
		e := new(ledger.Enrolment)
		encoded, err := base64.RawURLEncoding.DecodeString(uri.Opaque)
		if uri.Scheme == writerScheme && err == nil && ledger.Unmarshal(encoded, e) == nil && e.Key == c.Key {
			return e
		}
	}
	return nil
}
