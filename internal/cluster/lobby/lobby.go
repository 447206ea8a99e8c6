// Package lobby bounds the connections that have yet to say who they are.
package lobby

import (
	"net"
	"slices"
	"sync"
)

// A Lobby holds connections during their handshakes. When it is full it turns out
// the oldest, so that strangers who connect and wait cannot keep anyone else out.
// It is safe for concurrent use.
type Lobby struct {
	room   int
	hangUp func(net.Conn)

	mu    sync.Mutex
	conns []net.Conn // oldest first
}

// New returns a lobby with room for so many connections. hangUp must not block.
func New(room int, hangUp func(net.Conn)) *Lobby { return &Lobby{room: room, hangUp: hangUp} }

// Enter adds a connection, and hangs up on the oldest if there was no room.
func (l *Lobby) Enter(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.conns) == l.room {
		l.hangUp(l.conns[0])
		l.conns = slices.Delete(l.conns, 0, 1)
	}
	l.conns = append(l.conns, conn)
}

// Leave removes a connection, and reports whether it was still there.
func (l *Lobby) Leave(conn net.Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.conns, conn)
	if i >= 0 {
		l.conns = slices.Delete(l.conns, i, i+1)
	}
	return i >= 0
}

// Len returns how many connections are waiting.
func (l *Lobby) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.conns)
}
