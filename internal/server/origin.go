package server

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/enrol"
)

// A node that passes a call on shows its client's certificate, in this header, so it
// can make up no hospital and no right. But a certificate is no secret, so no
// node signs entries for a call that was passed on.
const clientHeader = "Kestrel-Client"

// A call says whose a request is.
type call struct {
	sayWorking func() // only before the answer begins

	caller  enrol.Identity
	sender  enrol.Identity // the caller, or the node that passed its call on
	path    string         // what it calls
	address string         // the sender's IP address

	certificate *x509.Certificate // the caller's; nil in a call that this node makes for itself
}

type callKey struct{}

func callOf(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// caller returns who made the call that ctx belongs to.
func caller(ctx context.Context) enrol.Identity { return callOf(ctx).caller }

func (c *call) passedOn() bool { return c.caller != c.sender }

// passOn puts the caller's certificate in the header of a request to an acceptor.
func (c *call) passOn(header http.Header) {
	if c.certificate != nil {
		header.Set(clientHeader, base64.StdEncoding.EncodeToString(c.certificate.Raw))
	}
}

func (s *rights) identify(r *http.Request) (*call, error) {
	c := &call{certificate: r.TLS.PeerCertificates[0], path: r.URL.Path}
	c.address, _, _ = net.SplitHostPort(r.RemoteAddr)
	var err error
	if c.sender, err = enrol.IdentityOf(c.certificate); err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	shown := r.Header.Get(clientHeader)
	c.caller = c.sender
	if !c.sender.Node || shown == "" {
		return c, nil
	}
	membership := s.node.Status().Membership
	self := membership.Member(s.node.Status().Seat.Node)
	sender := membership.Member(c.sender.Key)
	if self == nil || !self.Seated() || sender == nil || membership.Released(c.sender.Key) {
		return nil, fmt.Errorf("%s does not take calls from %s: one of the two is behind", s.credentials.Name, c.sender.Name)
	}
	if c.certificate, err = s.vet(shown); err == nil {
		c.caller, err = enrol.IdentityOf(c.certificate)
	}
	if bad, ok := errors.AsType[x509.CertificateInvalidError](err); ok && bad.Reason == x509.Expired {
		return nil, fmt.Errorf("by the clock of %s, which may be wrong: %w", s.credentials.Name, err) // so the refusal is not final
	}
	if err != nil {
		return nil, invalid("the header %s names no client: %w", clientHeader, err)
	}
	return c, nil
}

// vet checks the root key's signature on each certificate once. It remembers only the signed part,
// since anyone can spell the rest in endless ways.
func (s *rights) vet(shown string) (*x509.Certificate, error) {
	der, err := base64.StdEncoding.DecodeString(shown)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	signed := sha256.Sum256(certificate.RawTBSCertificate)
	if _, known := s.vetted.Load(signed); known && time.Now().Before(certificate.NotAfter) {
		return certificate, nil
	}
	if _, err := s.credentials.Verify(certificate); err != nil {
		return nil, err
	}
	s.vetted.Store(signed, true)
	return certificate, nil
}

// checkOrigin ends an open call once the node that passed it on, or whose packs it carries, is released.
func (s *rights) checkOrigin(ctx context.Context) error {
	if c := callOf(ctx); c.sender.Node && s.node.Status().Membership.Released(c.sender.Key) {
		return errReleased
	}
	return nil
}
