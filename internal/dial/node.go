package dial

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// A Pin says which node may answer, and knows which one did. The zero value takes any node. Do not change it once it is in use.
type Pin struct {
	Name string     // if set, only the node of this name
	Key  ledger.Key // if set, only the node with this key
	// OneHospital takes only nodes of the hospital that answered first, so that one node's word cannot pass for another's.
	OneHospital bool
	// Refuse, if set, is asked in the handshake and at each use of a connection. An error closes the connection. It must be cheap.
	Refuse func(ledger.Key) error

	peer  atomic.Pointer[enrol.Identity]
	lease enrol.Lease
}

// Peer returns the node that last answered, or nil if none has.
func (p *Pin) Peer() *enrol.Identity { return p.peer.Load() }

// TLS returns a copy of what [enrol.Credentials.ClientTLS] gave, whose handshakes also check the pin.
func (p *Pin) TLS(anyNode *tls.Config) *tls.Config {
	config := anyNode.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := anyNode.VerifyConnection(state); err != nil {
			return err
		}
		id, err := enrol.IdentityOf(state.PeerCertificates[0])
		if err == nil {
			err = p.admit(&id)
		}
		if err == nil {
			p.lease.Note(state.PeerCertificates[0])
		}
		return err
	}
	return config
}

func (p *Pin) admit(id *enrol.Identity) error {
	switch {
	case p.Name != "" && id.Name != p.Name:
		return fmt.Errorf("%s answered in place of %s", id.Name, p.Name)
	case p.Key != ledger.Key{} && id.Key != p.Key:
		return fmt.Errorf("%s answered in place of the node with the key %v", id.Name, p.Key)
	}
	if p.Refuse != nil {
		if err := p.Refuse(id.Key); err != nil {
			return err
		}
	}
	p.peer.CompareAndSwap(nil, id) // of two first handshakes at once, one decides the hospital
	if first := p.peer.Load(); p.OneHospital && first.Hospital != id.Hospital {
		return fmt.Errorf("%s of %s answered in place of %s of %s", id.Name, id.Hospital, first.Name, first.Hospital)
	}
	p.peer.Store(id)
	return nil
}

// Guard returns a dial whose sockets close at their first use after the node's certificate has expired, or its key is refused.
func (p *Pin) Guard(tcp Func) Func {
	return func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := tcp(ctx, address)
		if err != nil {
			return nil, err
		}
		before := p.peer.Load()
		return p.lease.Guard(socket, func() error {
			if p.Refuse == nil {
				return nil
			}
			if p.Key != (ledger.Key{}) {
				return p.Refuse(p.Key)
			}
			// Until a handshake has ended since the dial, the key is an earlier connection's, and this node may have replaced that one.
			if id := p.peer.Load(); id != before {
				return p.Refuse(id.Key)
			}
			return nil
		}), nil
	}
}

// Transport returns an HTTP/2 transport whose connections are made by tcp, checked and guarded. The caller may set other timeouts.
func (p *Pin) Transport(anyNode *tls.Config, tcp Func, http2 http.HTTP2Config) *http.Transport {
	transport := &http.Transport{
		DialContext:         p.Guard(tcp).WithNetwork,
		TLSClientConfig:     p.TLS(anyNode),
		TLSHandshakeTimeout: api.HandshakeTimeout,
		IdleConnTimeout:     api.IdleTimeout,
		Protocols:           new(http.Protocols),
		HTTP2:               &http2,
	}
	transport.Protocols.SetHTTP2(true)
	return transport
}
