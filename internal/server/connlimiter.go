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

const (
	// maxPendingHandshakes bounds the connections that have yet to say who they are.
	maxPendingHandshakes = 1 << 11
	// turnedAwayFor is how long a connection that has no place is kept, so that it can be told why.
	turnedAwayFor = 5 * time.Second
)

// A connLimiter counts each connection against its client, from its first request.
// Until then it waits among the pending handshakes.
type connLimiter struct {
	usages     *usages
	places     *places
	barred     func(enrol.Identity) bool
	noisy      *budget.Noisy
	handshakes *handshake.Pending
	files      *fileShare
	duplexes   sync.WaitGroup // append streams that the web server would not wait for when it stops

	mu     sync.Mutex
	inside map[net.Conn]entrant
}

// An entrant is whom a connection counts against.
type entrant struct {
	id      enrol.Identity
	place   *place // nil if it is turned away
	refusal error  // why it is
	leave   func() // when it has closed
}

// onState is an http.Server's ConnState.
func (d *connLimiter) onState(conn net.Conn, state http.ConnState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	e, inside := d.inside[conn]
	switch {
	case state == http.StateNew:
		d.handshakes.Enter(conn)
	case !inside:
		if d.handshakes.Leave(conn) && state != http.StateClosed && !d.admit(conn) {
			hangUp(conn)
		}
	case state == http.StateClosed:
		delete(d.inside, conn)
		e.leave()
	case e.place == nil:
	case state == http.StateHijacked: // it is now a stream of packs or entries, which has a place of its own
		d.places.leave(e.place)
	case state == http.StateIdle:
		e.place.markIdle()
	default:
		e.place.markUsed()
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
	lasts := time.Until(certificate.NotAfter)
	place, refusal := d.findPlace(conn, id)
	release := func() { d.places.leave(place) }
	if refusal != nil {
		noteRefusal(d.noisy, id, refusal)
		brief := d.usages.allowance(id, turnedAway)
		if !d.files.take(socketOf(conn), eighthsForRefusals) || !brief.try(1) {
			return false
		}
		lasts = min(lasts, turnedAwayFor)
		release = func() { brief.release(1) }
	}
	conn.(*tls.Conn).NetConn().(*handshake.Conn).Known()
	expiry := time.AfterFunc(lasts, func() { hangUp(conn) })
	d.inside[conn] = entrant{id, place, refusal, func() {
		expiry.Stop()
		release()
	}}
	return true
}

// findPlace takes a place and a file for a connection, if need be from idle ones. Its error names the limit.
func (d *connLimiter) findPlace(conn net.Conn, id enrol.Identity) (*place, error) {
	limit := d.usages.allowance(id, connections)
	p, err := d.places.enter(limit, func() { hangUp(conn) })
	if err != nil {
		return nil, err
	}
	eighths := int64(eighthsForClients)
	if id.Node {
		eighths = eighthsForNodes
	}
	for yields := 0; !d.files.take(socketOf(conn), eighths); yields++ {
		idle := d.places.longestIdle(limit, ofNode)
		if idle == nil || yields == maxYields {
			d.places.leave(p)
			return nil, &limitError{connections, ofFiles}
		}
		d.places.leave(idle)
		idle.end()
	}
	return p, nil
}

// admitted reports whether a request's connection got in, and as whom. One that did not may have been read already.
func (d *connLimiter) admitted(conn net.Conn) (entrant, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	e, ok := d.inside[conn]
	return e, ok
}

// hangUp skips the TLS farewell, which could block.
func hangUp(conn net.Conn) { _ = conn.(*tls.Conn).NetConn().Close() }
