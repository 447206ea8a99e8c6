package enrol

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"net/url"

	"example.com/kestrel/ledger"
)

// The certificate of a root key that genesis does not name holds the recovery that named it, as a URI of this scheme.
const recoveryScheme = "kestrel-recovery"

// NewEraAuthority is NewAuthority for the root key that a recovery names.
func (k RootKeys) NewEraAuthority(name string, r *ledger.Recovery) (*Authority, error) {
	return k.newAuthority(name, []*url.URL{{Scheme: recoveryScheme, Opaque: base64.RawURLEncoding.EncodeToString(ledger.Marshal(r))}})
}

// Teach requires that the log has named the credentials' root key, in genesis or in a recovery. It adds that recovery to the lineage.
func (c *Credentials) Teach(lineage *ledger.Lineage) error {
	_, _, err := NamedRoot(c.Root, lineage)
	return err
}

// NamedRoot returns a root certificate's key, and the era in which the log named that key. It adds that era's recovery to the lineage.
func NamedRoot(root *x509.Certificate, lineage *ledger.Lineage) (key ledger.Key, era uint64, _ error) {
	public, ok := root.PublicKey.(ed25519.PublicKey)
	if !ok {
		return key, 0, errors.New("its root certificate has no Ed25519 key")
	}
	key = ledger.Key(public)
	if key == lineage.Genesis().Root {
		return key, 0, nil
	}
	for _, uri := range root.URIs {
		r := new(ledger.Recovery)
		encoded, err := base64.RawURLEncoding.DecodeString(uri.Opaque)
		isRecovery := err == nil && uri.Scheme == recoveryScheme && ledger.Unmarshal(encoded, r) == nil
		if isRecovery && r.Root == key && lineage.AddRecovery(r) == nil {
			return key, r.Era(), nil
		}
	}
	return key, 0, errors.New("its root certificate and its genesis are of different consortiums")
}
