package enrol

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"sync"
)

// A renewal is the certificate in use, and where to look for a later one.
type renewal struct {
	mu      sync.Mutex
	path    string // empty if there is nowhere
	text    []byte // of the file, when it was last judged
	current *x509.Certificate
	refused error // why the file's is not in use
}

// RenewFrom makes the credentials use whatever sound certificate for the same
// holder is in a file, from the moment that it is put there. [Load] calls it.
func (c *Credentials) RenewFrom(path string) {
	c.renewal.mu.Lock()
	defer c.renewal.mu.Unlock()
	c.renewal.path = path
}

// Current returns the certificate for new connections. If the file holds another
// that cannot be used, it says why as well. Open connections are not disturbed.
func (c *Credentials) Current() (*x509.Certificate, error) {
	r := c.renewal
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.path == "" {
		return r.current, nil
	}
	text, err := os.ReadFile(r.path)
	if err != nil {
		return r.current, err
	}
	if bytes.Equal(text, r.text) && r.refused == nil { // one that is not yet valid may become so
		return r.current, nil
	}
	renewed, err := c.readRenewal(r.path)
	r.text = text
	r.refused = err
	if err == nil {
		r.current = renewed
	}
	return r.current, err
}

func (c *Credentials) readRenewal(path string) (*x509.Certificate, error) {
	certificate, err := ReadCertificate(path)
	if err != nil {
		return nil, err
	}
	id, err := c.Verify(certificate)
	if err == nil && (c.NeedsRestart(id) || certificate.PublicKeyAlgorithm != x509.Ed25519) {
		err = fmt.Errorf("%s differs in key, name, hospital or rights: that takes a restart", path)
	}
	return certificate, err
}

// NeedsRestart reports whether a running program cannot go on under a renewed identity.
// A client can take other rights, since the nodes judge those. A node's own rights, and any scope, decide how the program works.
func (id Identity) NeedsRestart(renewed Identity) bool {
	if !id.Node {
		id.Writer, id.Reader, id.Operator, id.Monitor, id.Auditor = renewed.Writer, renewed.Reader, renewed.Operator, renewed.Monitor, renewed.Auditor
	}
	return id != renewed
}

func (c *Credentials) presented() (*tls.Certificate, error) {
	certificate, _ := c.Current() // the old one serves until a good one comes
	return &tls.Certificate{Certificate: [][]byte{certificate.Raw}, PrivateKey: c.PrivateKey, Leaf: certificate}, nil
}
