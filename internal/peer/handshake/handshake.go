// Package handshake bounds the connections that have yet to say who they are.
package handshake

import (
	"net"
	"slices"
	"sync"
)

// A Pending holds connections during their handshakes. When it is full it turns out
// the oldest, so that strangers who connect and wait cannot keep anyone else out.
// It is safe for concurrent use.
type Pending struct {
	room   int
	hangUp func(net.Conn)

	mu    sync.Mutex
	conns []net.Conn // oldest first
}

// New returns a set of pending handshakes with room for so many connections. hangUp must not block.
func New(room int, hangUp func(net.Conn)) *Pending { return &Pending{room: room, hangUp: hangUp} }

// Enter adds a connection, and hangs up on the oldest if there was no room.
func (l *Pending) Enter(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.conns) == l.room {
		l.hangUp(l.conns[0])
		l.conns = slices.Delete(l.conns, 0, 1)
	}
	l.conns = append(l.conns, conn)
}

// Leave removes a connection, and reports whether it was still there.
func (l *Pending) Leave(conn net.Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.conns, conn)
	if i >= 0 {
		l.conns = slices.Delete(l.conns, i, i+1)
	}
	return i >= 0
}

// Len returns how many connections are waiting.
func (l *Pending) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.conns)
}
