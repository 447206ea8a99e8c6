package server

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// maxLobby bounds the connections that have yet to say who they are.
const maxLobby = 1 << 11

// A door counts each connection against its client, from its first request.
// Until then it waits in a lobby that drops its oldest when full, so that
// strangers who connect and wait cannot keep anyone out.
type door struct {
	usages *usages
	barred func(ledger.Key) bool

	mu     sync.Mutex
	lobby  []net.Conn
	inside map[net.Conn]func() // what to do when each has closed
}

// onState is an http.Server's ConnState.
func (d *door) onState(conn net.Conn, state http.ConnState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if leave, ok := d.inside[conn]; ok {
		if state == http.StateClosed {
			delete(d.inside, conn)
			leave()
		}
		return
	}
	if state == http.StateNew {
		if d.lobby = append(d.lobby, conn); len(d.lobby) > maxLobby {
			hangUp(d.lobby[0])
			d.lobby = slices.Delete(d.lobby, 0, 1)
		}
	} else if i := slices.Index(d.lobby, conn); i >= 0 {
		d.lobby = slices.Delete(d.lobby, i, i+1)
		if state != http.StateClosed && !d.admit(conn) {
			hangUp(conn)
		}
	}
}

// admit takes a connection whose handshake is done. It lasts no longer than its certificate.
func (d *door) admit(conn net.Conn) bool {
	certificate := conn.(*tls.Conn).ConnectionState().PeerCertificates[0]
	id, err := enrol.IdentityOf(certificate)
	if err != nil {
		return false
	}
	if d.barred(id.Key) { // it is let in to be told so, but not at its hospital's cost
		id = enrol.Identity{}
	}
	allowed := d.usages.allowance(id, connections)
	if !allowed.try(1) {
		return false
	}
	expiry := time.AfterFunc(time.Until(certificate.NotAfter), func() { hangUp(conn) })
	d.inside[conn] = func() {
		expiry.Stop()
		allowed.release(1)
	}
	return true
}

// admitted reports whether a request's connection got in. One that did not may have been read already.
func (d *door) admitted(conn net.Conn) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.inside[conn] != nil
}

// hangUp skips the TLS farewell, which could block.
func hangUp(conn net.Conn) { _ = conn.(*tls.Conn).NetConn().Close() }
