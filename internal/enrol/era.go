package enrol

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"net/url"

	"example.com/kestrel/ledger"
)

// The certificate of a root key that genesis does not name holds the recovery that named it, as a URI of this scheme.
const recoveryScheme = "kestrel-recovery"

// NewEraAuthority is NewAuthority for the root key that a recovery names.
func NewEraAuthority(name string, key ed25519.PrivateKey, r *ledger.Recovery) (*Authority, error) {
	return newAuthority(name, key, []*url.URL{{Scheme: recoveryScheme, Opaque: base64.RawURLEncoding.EncodeToString(ledger.Marshal(r))}})
}

// Teach requires that the log has named the credentials' root key, in genesis or in a recovery. It adds that recovery to the lineage.
func (c *Credentials) Teach(lineage *ledger.Lineage) error {
	if c.RootKey == lineage.Genesis().Root {
		return nil
	}
	for _, uri := range c.Root.URIs {
		r := new(ledger.Recovery)
		encoded, err := base64.RawURLEncoding.DecodeString(uri.Opaque)
		if err == nil && uri.Scheme == recoveryScheme && ledger.Unmarshal(encoded, r) == nil && r.Root == c.RootKey && lineage.AddRecovery(r) == nil {
			return nil
		}
	}
	return errors.New("its root certificate and its genesis are of different consortiums")
}
