package enrol

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"example.com/kestrel/ledger"
)

// Credentials are a private key and the grant that says whose it is.
type Credentials struct {
	Identity
	Grant
	PrivateKey ed25519.PrivateKey
	RootKey    ledger.Key // see Teach

	roots   *x509.CertPool
	renewal *renewal
	files   Files // empty unless they were loaded
}

// ErrOutOfDate reports a certificate that has ended or not yet begun, by a clock that may be wrong.
var ErrOutOfDate = errors.New("set this machine's clock, or if that is right, have the request enrolled again")

// NewCredentials checks that a grant is sound, in date, and for this key.
func NewCredentials(key ed25519.PrivateKey, grant Grant) (*Credentials, error) {
	rootKey, ok := grant.Root.PublicKey.(ed25519.PublicKey)
	if !ok {
		return nil, errors.New("the root certificate has no Ed25519 key, so it is not a consortium's")
	}
	c := &Credentials{Grant: grant, PrivateKey: key, RootKey: ledger.Key(rootKey), roots: x509.NewCertPool()}
	c.roots.AddCert(grant.Root)
	p256Root, err := P256Root(grant.Root)
	if err == nil {
		c.roots.AddCert(p256Root)
	}
	c.renewal = &renewal{current: grant.Certificate}
	c.Identity, err = c.Verify(grant.Certificate)
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		return nil, fmt.Errorf("%w: %w", err, ErrOutOfDate)
	} else if err != nil {
		return nil, fmt.Errorf("%w: have the request enrolled again", err)
	}
	if c.Key != ledger.KeyOf(key) || grant.Certificate.PublicKeyAlgorithm != x509.Ed25519 {
		return nil, fmt.Errorf("the certificate of %s is for another key: use the files issued for this key's request", c.Name)
	}
	if e := c.Enrolment; e != nil {
		if e.Key != c.Key || e.Name != c.Name || e.Hospital != c.Hospital || e.Seatable != c.Seat {
			return nil, fmt.Errorf("the enrolment of %s does not go with the certificate of %s: use files issued together", e.Name, c.Name)
		}
		if err := e.Verify(c.RootKey, c.role()); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// ServerTLS admits any holder of a certificate under the root. Its rights are
// for the caller to check, with [IdentityOf].
func (c *Credentials) ServerTLS() *tls.Config {
	config := c.baseTLS()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = c.roots
	return config
}

// ClientTLS accepts any node under the root. A node is its key, not its host
// name, so it may be reached through a proxy or at a new address.
func (c *Credentials) ClientTLS() *tls.Config {
	config := c.baseTLS()
	config.InsecureSkipVerify = true //nolint:gosec // VerifyConnection checks all but the host name
	config.VerifyConnection = func(state tls.ConnectionState) error {
		id, err := c.Verify(state.PeerCertificates[0])
		if err == nil && !id.Node {
			return fmt.Errorf("%s answered, and is not enrolled as a node", id.Name)
		}
		return err
	}
	return config
}

func (c *Credentials) baseTLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		GetCertificate:         c.presentedTo,
		GetClientCertificate:   func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.presented() },
		SessionTicketsDisabled: true,
	}
}

// Verify checks that a certificate is under the root and in date, and reads it.
func (c *Credentials) Verify(certificate *x509.Certificate) (Identity, error) {
	options := x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := certificate.Verify(options); err != nil {
		return Identity{}, fmt.Errorf("the certificate of %q is not valid in consortium %q: %w",
			certificate.Subject.CommonName, c.Root.Subject.CommonName, err)
	}
	return IdentityOf(certificate)
}
