package server

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"sync"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/peer/handshake"
)

const (
	// maxUncountedBytes is how far a stream may go past its client's limit on unread bytes. That much can be on its way through TLS and HTTP/2.
	maxUncountedBytes = 8 * maxFrameBytes
)

// A socket is a client's connection, beneath TLS.
//
// HTTP/2 takes in a whole window for a stream that is pushed back, and does not say how much it holds. So the socket
// counts what has arrived since each stream of entries last had nothing to read. Past the client's limit it stops reading.
type socket struct {
	net.Conn
	changed await.Signal // reading may be able to go on

	mu      sync.Mutex
	streams map[*countedBody]bool
	closed  bool
	files   *fileShare // that it counts against, or nil
}

func newSocket(conn net.Conn) *socket {
	return &socket{Conn: conn, changed: await.NewSignal(), streams: map[*countedBody]bool{}}
}

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newSocket(conn), nil
}

// socketOf takes a connection as the web server gives it.
func socketOf(conn net.Conn) *socket {
	return conn.(*tls.Conn).NetConn().(*handshake.Conn).Conn.(*socket)
}

func (s *socket) Read(p []byte) (int, error) {
	for s.paused() {
		<-s.changed
	}
	n, err := s.Conn.Read(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	for b := range s.streams {
		b.arrive(int64(n))
	}
	return n, err
}

// paused reports whether some stream is past the limit, and none is waiting for bytes.
func (s *socket) paused() (paused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for b := range s.streams {
		if b.reading {
			return false
		}
		paused = paused || b.unread > b.counted
	}
	return paused && !s.closed
}

func (s *socket) change(apply func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	apply()
	s.changed.Raise()
}

func (s *socket) Close() error {
	s.change(func() {
		if s.files != nil {
			s.files.used.Add(-1)
		}
		s.closed, s.files = true, nil
	})
	return s.Conn.Close()
}

// A countedBody is the request of a stream of entries.
type countedBody struct {
	body   io.Reader
	socket *socket
	limit  allowance
	refuse func(error)

	// These are guarded by the socket's lock.
	unread  int64 // at most this much waits in HTTP/2
	counted int64 // how much of that the limit had room for
	reading bool
}

// count returns a body whose unread bytes count against a limit, until done is called.
// If other streams keep the socket reading when this one is past the limit, refuse is called. It must not block.
func (s *socket) count(body io.Reader, limit allowance, refuse func(error)) (_ io.Reader, done func()) {
	b := &countedBody{body: body, socket: s, limit: limit, refuse: refuse}
	s.change(func() { s.streams[b] = true })
	// The buffer asks for more than a message's prefix, and so finds out when no more is waiting.
	return bufio.NewReader(b), func() {
		s.change(func() {
			delete(s.streams, b)
			b.reduceTo(0)
		})
	}
}

func (b *countedBody) Read(p []byte) (int, error) {
	b.socket.change(func() { b.reading = true })
	n, err := b.body.Read(p)
	b.socket.change(func() {
		b.reading = false
		if n < len(p) {
			b.reduceTo(0)
		} else {
			b.reduceTo(max(0, b.unread-int64(n)))
			b.arrive(0)
		}
	})
	return n, err
}

// arrive counts bytes that may be this stream's. Those of a stream that is waiting for bytes are charged only if it finds any.
func (b *countedBody) arrive(bytes int64) {
	b.unread = min(b.unread+bytes, streamWindowBytes)
	if b.reading || !b.socket.streams[b] {
		return
	}
	switch full := b.limit.take(b.unread - b.counted); {
	case full == nil:
		b.counted = b.unread
	case b.unread-b.counted > maxUncountedBytes:
		b.refuse(full)
	}
}

func (b *countedBody) reduceTo(unread int64) {
	b.unread = unread
	if b.counted > unread {
		b.limit.release(b.counted - unread)
		b.counted = unread
	}
}
