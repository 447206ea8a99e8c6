package enrol

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"

	"example.com/kestrel/ledger"
)

// Browsers and older runtimes have no Ed25519 in TLS. So each key has a twin: an ECDSA P-256 key, certified by a P-256 root.
// A twin only opens connections to client ports. It signs nothing in the log.
//
// A client's twin certificate names its Ed25519 key, and is treated as that key. So the two have one set of limits, and are revoked together.
// The P-256 root's key is derived from the root key, or is a second key of its signer. Its certificate is inside
// the root certificate, so every node has it.
const (
	twinOfScheme   = "kestrel-key"
	p256RootScheme = "kestrel-p256-root"
	p256RootUnit   = "P-256"

	// These files lie beside the key and the certificate whose twins they are.
	P256KeyFile         = "p256-key.pem"
	P256CertificateFile = "p256-certificate.pem"
	P256RootFile        = "p256-root.pem"
)

// NewP256Key draws a twin key.
func NewP256Key() *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		panic(err) // the system's random source does not fail
	}
	return key
}

func p256RootKey(root ed25519.PrivateKey) *ecdsa.PrivateKey {
	for try := 0; ; try++ { // one string in 2^32 is no scalar
		scalar, _ := hkdf.Key(sha256.New, root.Seed(), nil, fmt.Sprint("kestrel p256 root ", try), sha256.Size) // it fails only on a greater length
		key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
		if err == nil {
			return key
		}
	}
}

// newP256Root returns the P-256 root's certificate, as a name for the root certificate.
func newP256Root(name string, key crypto.Signer) (*url.URL, error) {
	template := newRootTemplate(pkix.Name{CommonName: name, OrganizationalUnit: []string{p256RootUnit}})
	certificate, err := certify(template, key.Public(), template, key)
	if err != nil {
		return nil, err
	}
	return &url.URL{Scheme: p256RootScheme, Opaque: base64.RawURLEncoding.EncodeToString(certificate.Raw)}, nil
}

// P256Root returns the certificate that is inside a root certificate.
func P256Root(root *x509.Certificate) (*x509.Certificate, error) {
	der, err := base64.RawURLEncoding.DecodeString(uriOf(root, p256RootScheme))
	if err != nil || len(der) == 0 {
		return nil, errors.New("the root certificate holds no P-256 root")
	}
	return x509.ParseCertificate(der)
}

// IsRoot reports whether a certificate has the form of a consortium's root, or of its twin.
func IsRoot(certificate *x509.Certificate) bool {
	twin := certificate.IsCA && slices.Equal(certificate.Subject.OrganizationalUnit, []string{p256RootUnit})
	return twin || uriOf(certificate, p256RootScheme) != ""
}

func uriOf(certificate *x509.Certificate, scheme string) string {
	for _, uri := range certificate.URIs {
		if uri.Scheme == scheme {
			return uri.Opaque
		}
	}
	return ""
}

// IssueP256 certifies an identity's twin key, which is an uncompressed point. A node's twin can only serve.
func (a *Authority) IssueP256(id Identity, twin []byte, hosts ...string) (*x509.Certificate, error) {
	if err := id.check(); err != nil {
		return nil, err
	}
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), twin)
	if err != nil {
		return nil, fmt.Errorf("the P-256 key of %s: %w", id.Name, err)
	}
	root, err := P256Root(a.Root)
	if err != nil {
		return nil, err
	}
	template := newLeafTemplate(id, hosts)
	if id.Node {
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	} else {
		template.URIs = []*url.URL{{Scheme: twinOfScheme, Opaque: hex.EncodeToString(id.Key[:])}}
	}
	return certify(template, key, root, a.Keys().P256)
}

// keyOf returns the Ed25519 key that a certificate certifies, or whose client twin it is.
func keyOf(certificate *x509.Certificate) (_ ledger.Key, ok bool) {
	if key, ok := certificate.PublicKey.(ed25519.PublicKey); ok {
		return ledger.Key(key), true
	}
	key, err := hex.DecodeString(uriOf(certificate, twinOfScheme))
	if err != nil || len(key) != ed25519.PublicKeySize {
		return ledger.Key{}, false
	}
	return ledger.Key(key), true
}

// presentedTo shows the twin only to a client that has no Ed25519. It reads the files each time, so they can be renewed in place.
func (c *Credentials) presentedTo(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if slices.Contains(hello.SignatureSchemes, tls.Ed25519) || c.files.Key == "" {
		return c.presented()
	}
	twin, err := tls.LoadX509KeyPair(
		filepath.Join(filepath.Dir(c.files.Certificate), P256CertificateFile),
		filepath.Join(filepath.Dir(c.files.Key), P256KeyFile))
	return &twin, err
}
