package enrol

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"fmt"
	"net"
	"net/url"
	"time"

	"example.com/kestrel/ledger"
)

const (
	day  = 24 * time.Hour
	year = 365 * day

	rootLifetime        = 30 * year
	certificateLifetime = 2 * year
	// backdating lets a machine whose clock is behind use a new certificate.
	backdating = day
)

// An Authority is the consortium's root key and its certificate.
type Authority struct {
	PrivateKey ed25519.PrivateKey // nil if an [ExternalSigner] has it
	Root       *x509.Certificate

	external RootKeys
}

// RootKeys are the two keys that certify: the root key, which is Ed25519, and the P-256 root's.
type RootKeys struct{ Root, P256 crypto.Signer }

// KeysFrom returns a root key with the P-256 key that is derived from it.
func KeysFrom(root ed25519.PrivateKey) RootKeys { return RootKeys{root, p256RootKey(root)} }

// Key returns the root key as genesis names it.
func (k RootKeys) Key() ledger.Key { return ledger.Key(k.Root.Public().(ed25519.PublicKey)) }

// A Grant is the authority's answer to a request. Nothing in it is secret.
type Grant struct {
	Root        *x509.Certificate
	Certificate *x509.Certificate
	Enrolment   *ledger.Enrolment // nodes and operators only; a writer's is in its certificate
}

// NewKey draws a private key.
func NewKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// NewIncarnation draws an incarnation for a node.
func NewIncarnation() ledger.Incarnation {
	var b [8]byte
	rand.Read(b[:])
	return ledger.Incarnation(binary.BigEndian.Uint64(b[:]))
}

// NewAuthority founds a consortium on a root key.
func NewAuthority(name string, key ed25519.PrivateKey) (*Authority, error) {
	return KeysFrom(key).NewAuthority(name)
}

// NewAuthority founds a consortium on the keys.
func (k RootKeys) NewAuthority(name string) (*Authority, error) { return k.newAuthority(name, nil) }

func (k RootKeys) newAuthority(name string, uris []*url.URL) (*Authority, error) {
	p256Root, err := newP256Root(name, k.P256)
	if err != nil {
		return nil, err
	}
	template := newRootTemplate(pkix.Name{CommonName: name})
	template.URIs = append(uris, p256Root)
	root, err := certify(template, k.Root.Public(), template, k.Root)
	if err != nil {
		return nil, err
	}
	if private, held := k.Root.(ed25519.PrivateKey); held {
		return &Authority{PrivateKey: private, Root: root}, nil
	}
	return &Authority{Root: root, external: k}, nil
}

// Signer returns the root key, wherever it is kept, or nil if it is lost.
func (a *Authority) Signer() crypto.Signer {
	if a.PrivateKey != nil {
		return a.PrivateKey
	}
	return a.external.Root
}

// Keys returns both root keys, wherever they are kept.
func (a *Authority) Keys() RootKeys {
	if a.PrivateKey != nil {
		return KeysFrom(a.PrivateKey)
	}
	return a.external
}

// Key returns the root key as genesis names it.
func (a *Authority) Key() ledger.Key { return RootKeys{Root: a.Signer()}.Key() }

// Issue certifies an identity. Hosts are the names and IP addresses of a node.
// Kestrel knows nodes by their keys; the hosts are for clients such as curl.
func (a *Authority) Issue(id Identity, hosts ...string) (*Grant, error) { return a.issue(id, hosts) }

// This name is in the certificate of each full node of a consortium that was founded sealed. A node can lack any other file unseen.
const archiveScheme, sealedMark = "kestrel-archive", "sealed"

// Likewise, this one is in that of each node with the right to a seat, if the consortium was founded with outlines off.
const outlinesScheme, offMark = "kestrel-outlines", "off"

// Marks say which of those names a certificate has.
type Marks struct{ Sealed, OutlinesOff bool }

// IssueMarked is [Authority.Issue] for such a node.
func (a *Authority) IssueMarked(id Identity, marks Marks, hosts ...string) (*Grant, error) {
	var uris []*url.URL
	if marks.Sealed {
		uris = append(uris, &url.URL{Scheme: archiveScheme, Opaque: sealedMark})
	}
	if marks.OutlinesOff {
		uris = append(uris, &url.URL{Scheme: outlinesScheme, Opaque: offMark})
	}
	return a.issue(id, hosts, uris...)
}

// BeginsWithOutlinesOff reports whether the holder is to turn outlines off, if it makes the log's first block.
func (g *Grant) BeginsWithOutlinesOff() bool { return uriOf(g.Certificate, outlinesScheme) == offMark }

// IsSealed reports whether the holder may store nothing in the clear.
func (g *Grant) IsSealed() bool { return uriOf(g.Certificate, archiveScheme) == sealedMark }

func (a *Authority) issue(id Identity, hosts []string, uris ...*url.URL) (*Grant, error) {
	if err := id.check(); err != nil {
		return nil, err
	}
	template := newLeafTemplate(id, hosts)
	template.URIs = uris
	grant := &Grant{Root: a.Root}
	if id.Writer {
		enrolment, err := id.enrolment(ledger.RoleWriter).SignBy(a.Signer())
		if err != nil {
			return nil, err
		}
		template.URIs = append(template.URIs, enrolmentURI(writerScheme, enrolment))
	}
	if id.Node || id.Operator {
		role := ledger.RoleNode
		if !id.Node {
			role = ledger.OperatorUntil(uint64(max(0, template.NotAfter.Truncate(time.Second).UnixMilli()))) // a certificate has whole seconds
		}
		enrolment, err := id.enrolment(role).SignBy(a.Signer())
		if err != nil {
			return nil, err
		}
		grant.Enrolment = &enrolment
		if !id.Node {
			template.URIs = append(template.URIs, enrolmentURI(operatorScheme, enrolment))
		}
	}
	certificate, err := certify(template, ed25519.PublicKey(id.Key[:]), a.Root, a.Signer())
	if err != nil {
		return nil, err
	}
	grant.Certificate = certificate
	return grant, nil
}

func newRootTemplate(subject pkix.Name) *x509.Certificate {
	template := newTemplate(subject, rootLifetime)
	template.IsCA = true
	template.MaxPathLenZero = true
	template.KeyUsage = x509.KeyUsageCertSign | x509.KeyUsageCRLSign
	return template
}

func newLeafTemplate(id Identity, hosts []string) *x509.Certificate {
	subject := pkix.Name{CommonName: id.Name, Organization: []string{id.Hospital}, OrganizationalUnit: id.Rights()}
	template := newTemplate(subject, certificateLifetime)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if id.Node {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

func newTemplate(subject pkix.Name, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               subject,
		NotBefore:             now.Add(-backdating),
		NotAfter:              now.Add(lifetime),
		BasicConstraintsValid: true,
	}
}

func certify(template *x509.Certificate, key crypto.PublicKey, parent *x509.Certificate, signer crypto.Signer) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key, signer)
	if err != nil {
		return nil, fmt.Errorf("certifying %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(der)
}
