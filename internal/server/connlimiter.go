package server

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/peer/handshake"
)

// maxPendingHandshakes bounds the connections that have yet to say who they are.
const maxPendingHandshakes = 1 << 11

// A connLimiter counts each connection against its client, from its first request.
// Until then it waits among the pending handshakes.
type connLimiter struct {
	usages     *usages
	barred     func(enrol.Identity) bool
	noisy      *budget.Noisy
	handshakes *handshake.Pending

	mu     sync.Mutex
	inside map[net.Conn]entrant
}

// An entrant is whom a connection counts against.
type entrant struct {
	id    enrol.Identity
	leave func() // when it has closed
}

// onState is an http.Server's ConnState.
func (d *connLimiter) onState(conn net.Conn, state http.ConnState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if e, ok := d.inside[conn]; ok {
		if state == http.StateClosed {
			delete(d.inside, conn)
			e.leave()
		}
		return
	}
	if state == http.StateNew {
		d.handshakes.Enter(conn)
	} else if d.handshakes.Leave(conn) && state != http.StateClosed && !d.admit(conn) {
		hangUp(conn)
	}
}

// admit takes a connection whose handshake is done. It lasts no longer than its certificate.
func (d *connLimiter) admit(conn net.Conn) bool {
	certificate := conn.(*tls.Conn).ConnectionState().PeerCertificates[0]
	id, err := enrol.IdentityOf(certificate)
	if err != nil {
		return false
	}
	if d.barred(id) { // it is let in to be told so, but not at its hospital's cost
		id = enrol.Identity{}
	}
	allowed := d.usages.allowance(id, connections)
	if !allowed.try(1) {
		if allowed.ownLacks(1) {
			noteNoise(d.noisy, id, "connections")
		}
		return false
	}
	conn.(*tls.Conn).NetConn().(*handshake.Conn).Known()
	expiry := time.AfterFunc(time.Until(certificate.NotAfter), func() { hangUp(conn) })
	d.inside[conn] = entrant{id, func() {
		expiry.Stop()
		allowed.release(1)
	}}
	return true
}

// admitted reports whether a request's connection got in, and as whom. One that did not may have been read already.
func (d *connLimiter) admitted(conn net.Conn) (enrol.Identity, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	e, ok := d.inside[conn]
	return e.id, ok
}

// hangUp skips the TLS farewell, which could block.
func hangUp(conn net.Conn) { _ = conn.(*tls.Conn).NetConn().Close() }
