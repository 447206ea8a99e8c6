package hl7

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// senders bounds the open connections. When it is full, the machine with the most connections gives up its longest idle one,
// so a sender that never closes any shuts no one out. A message that meets the closing has no answer, and is sent again.
type senders struct {
	room int

	mu     sync.Mutex
	open   map[*senderConn]bool
	counts map[string]int // by host
}

type senderConn struct {
	host      string
	hangUp    func()                    // does not block
	idleSince atomic.Pointer[time.Time] // nil from the start of a frame until its answer is written
}

func (c *senderConn) markIdle() { c.idleSince.Store(new(time.Now())) }
func (c *senderConn) markBusy() { c.idleSince.Store(nil) }

func newSenders(room int) *senders {
	return &senders{room: room, open: map[*senderConn]bool{}, counts: map[string]int{}}
}

// enter returns the place of a socket, or nil if there is none. It also returns the connection that it closed to make room, if any.
func (s *senders) enter(socket net.Conn) (entered, closed *senderConn) {
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) >= s.room {
		closed = s.spare(s.counts[host])
		if closed == nil {
			return nil, nil
		}
		s.remove(closed)
		closed.hangUp()
	}
	entered = &senderConn{host: host, hangUp: func() { _ = socket.Close() }}
	entered.markIdle()
	s.open[entered] = true
	s.counts[host]++
	return entered, closed
}

// spare returns the idle connection that is best closed, among those of hosts that have at least so many, or nil.
func (s *senders) spare(least int) (best *senderConn) {
	var oldest time.Time
	for c := range s.open {
		since, count := c.idleSince.Load(), s.counts[c.host]
		if since != nil && count >= least && (best == nil || count > least || since.Before(oldest)) {
			best, least, oldest = c, count, *since
		}
	}
	return best
}

func (s *senders) leave(c *senderConn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(c)
}

func (s *senders) remove(c *senderConn) {
	if !s.open[c] {
		return
	}
	delete(s.open, c)
	s.counts[c.host]--
	if s.counts[c.host] == 0 {
		delete(s.counts, c.host)
	}
}
