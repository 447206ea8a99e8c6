package server

import (
	"context"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// A node that passes a call on shows its client's certificate, in this header, so it
// can make up no hospital and no right. But a certificate is no secret. To append for
// another hospital than its own, it must also show that client's delegation.
const clientHeader = "Kestrel-Client"

var (
	errUndelegated = errors.New("this node is another hospital's, and has no role: append at a node of your own hospital, at an acceptor, or with a delegation")
	errLapsed      = errors.New("the delegation has run out: make a new one, by a clock that is right")
)

// A call says whose a request is.
type call struct {
	caller enrol.Identity
	sender enrol.Identity // the caller, or the node that passed its call on

	certificate *x509.Certificate // the caller's
	delegation  string
}

type callKey struct{}

func callOf(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// caller returns who made the call that ctx belongs to.
func caller(ctx context.Context) enrol.Identity { return callOf(ctx).caller }

func (c *call) passedOn() bool { return c.caller != c.sender }

// passOn puts the caller's certificate and delegation in the header of a request to an acceptor.
func (c *call) passOn(header http.Header) {
	header.Set(clientHeader, base64.StdEncoding.EncodeToString(c.certificate.Raw))
	if c.delegation != "" {
		header.Set(api.DelegationHeader, c.delegation)
	}
}

func (s *server) identify(r *http.Request) (*call, error) {
	c := &call{certificate: r.TLS.PeerCertificates[0], delegation: r.Header.Get(api.DelegationHeader)}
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
	if self := membership.Member(s.node.Status().Seat.Node); self == nil || !self.Seated() || !membership.Member(c.sender.Key).SpeaksFor(c.sender.Hospital) {
		return nil, fmt.Errorf("%s does not take calls from %s: one of the two is behind", s.credentials.Name, c.sender.Name)
	}
	if c.certificate, err = s.vet(shown); err == nil {
		c.caller, err = enrol.IdentityOf(c.certificate)
	}
	if err != nil {
		return nil, invalid("the header %s names no client: %w", clientHeader, err)
	}
	return c, nil
}

// vet checks the root key's signature on each certificate once.
func (s *server) vet(shown string) (*x509.Certificate, error) {
	if known, ok := s.vetted.Load(shown); ok && time.Now().Before(known.(*x509.Certificate).NotAfter) {
		return known.(*x509.Certificate), nil
	}
	der, err := base64.StdEncoding.DecodeString(shown)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	if err == nil {
		_, err = s.credentials.Verify(certificate)
	}
	if err == nil {
		s.vetted.Store(base64.StdEncoding.EncodeToString(der), certificate) // not by shown: base64 has many spellings, which could fill the map
	}
	return certificate, err
}

// speaksFor reports whether the leader takes this node's word for the caller's entries.
func (s *server) speaksFor(ctx context.Context) bool {
	status, hospital := s.node.Status(), caller(ctx).Hospital
	return hospital == s.credentials.Hospital || status.Membership.Member(status.Seat.Node).SpeaksFor(hospital)
}

// lapse returns when an append's call must end, or the zero time if it rests on no delegation.
func (s *server) lapse(ctx context.Context) (until time.Time, _ error) {
	c, node := callOf(ctx), s.credentials.Key
	switch {
	case c.passedOn() && c.caller.Hospital != c.sender.Hospital:
		node = c.sender.Key
	case c.passedOn(), s.speaksFor(ctx), s.node.Status().Released(): // a released node refuses the call later, for that reason
		return until, nil
	}
	var d ledger.Delegation
	encoded, _ := base64.StdEncoding.DecodeString(c.delegation) // what is left of a bad one fails below
	if ledger.Unmarshal(encoded, &d) != nil || d.Verify(s.lineage.ID(), node, c.caller.Key) != nil {
		return until, errUndelegated
	}
	until = time.Unix(int64(min(d.Until, uint64(c.certificate.NotAfter.Unix()))), 0)
	if time.Now().After(until) {
		return until, errLapsed
	}
	return until, nil
}

// checkOrigin ends an open call once this node, or the one that passed it on, has lost its standing.
func (s *server) checkOrigin(ctx context.Context) error {
	if c := callOf(ctx); !s.speaksFor(ctx) || c.passedOn() && s.node.Status().Membership.Released(c.sender.Key) {
		return errReleased
	}
	return nil
}
