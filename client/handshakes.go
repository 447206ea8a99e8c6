package client

import (
	"context"
	"slices"
	"time"
)

// A survey connects to many addresses at once, which costs little, finds the dead ones, and measures distances.
// A handshake costs far more, and two hospitals' lists are enough. So the connections take turns, nearest first.

const (
	firstHandshakes = 2
	// As many more get their turns after handshakePause, which then doubles.
	handshakePause = 150 * time.Millisecond
)

// A handshakeQueue gives a survey's connections their turns. Only the survey's goroutine uses it, apart from await.
type handshakeQueue struct {
	connected chan heldConn
	held      []heldConn
	begun     map[string]bool // the addresses that have used up a turn, and have yet to answer
	turns     int
	pause     time.Duration
	more      <-chan time.Time
}

// A heldConn is a connection that waits for its turn.
type heldConn struct {
	address string
	turn    chan struct{} // closed when it comes
}

func newHandshakeQueue(turns int) *handshakeQueue {
	return &handshakeQueue{connected: make(chan heldConn), begun: map[string]bool{}, turns: turns, pause: handshakePause, more: time.After(handshakePause)}
}

// await returns when a new connection may begin its handshake.
func (q *handshakeQueue) await(ctx context.Context, address string) error {
	c := heldConn{address, make(chan struct{})}
	select {
	case q.connected <- c:
	case <-ctx.Done():
	}
	select {
	case <-c.turn:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// widen follows each signal on more.
func (q *handshakeQueue) widen() {
	q.turns += firstHandshakes
	q.pause *= 2
	q.more = time.After(q.pause)
}

// admit gives out the turns that are free. Each useful answer keeps its turn, and an exempt address needs none.
func (q *handshakeQueue) admit(useful int, exempt func(address string) bool) {
	q.held = slices.DeleteFunc(q.held, func(c heldConn) bool {
		if !exempt(c.address) {
			if len(q.begun)+useful >= q.turns {
				return false
			}
			q.begun[c.address] = true
		}
		close(c.turn)
		return true
	})
}
