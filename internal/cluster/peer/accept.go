package peer

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// maxHandshakes bounds the connections that have yet to say who they are. The
	// others are bounded by enrolment: one for each node and lane.
	maxHandshakes = 512
	// acceptRetryWait lets a shortage of file descriptors pass.
	acceptRetryWait = 50 * time.Millisecond
)

func (n *Network) accept() {
	for {
		raw, err := n.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			n.warnOfStranger("cannot accept a peer's connection", "error", err)
			time.Sleep(acceptRetryWait)
		default:
			n.handshakes.Enter(raw)
			if !n.spawn(func() { n.serve(raw) }) {
				_ = raw.Close()
			}
		}
	}
}

func (n *Network) serve(raw net.Conn) {
	c := n.newConn(raw, false)
	defer c.close()
	defer context.AfterFunc(n.ctx, c.close)()

	theirs, err := c.shakeHands(n.hello(greeting))
	n.handshakes.Leave(raw)
	if err != nil {
		n.warnOfStranger("refused a connection to the peer port", "from", raw.RemoteAddr().String(), "error", err)
		return
	}
	r, lane := n.remote(c.peer.Key), theirs.lane
	r.setAddress(heard, theirs.address)
	if lane == greeting || n.config.Barred(r.key, c.peer.Hospital) {
		return
	}

	in := &r.inlets[lane]
	in.replace(c)
	in.receiving.Lock()
	defer in.receiving.Unlock()
	for in.holds(c) {
		frame, err := readFrame(c.tls, lane.MaxFrameBytes())
		if n.config.Barred(r.key, c.peer.Hospital) {
			r.warn("hung up on a peer whose key is revoked or convicted", "name", c.peer.Name)
			return
		}
		if err == nil {
			err = n.config.Receive(r.key, lane, frame)
		} else if !errors.Is(err, errFrameTooLarge) {
			return // the sender notices, and says so if it matters
		}
		if err != nil {
			r.warn("hung up on a peer that sent a bad frame", "name", c.peer.Name, "lane", lane, "error", err)
			return
		}
	}
}

func (n *Network) warnOfStranger(message string, args ...any) {
	if n.ctx.Err() == nil {
		n.strangers.Do(func() { n.config.Logger.Warn(message, args...) })
	}
}

// An inlet is where one peer's frames on one lane come in. A new connection
// replaces the last, which the peer has given up.
type inlet struct {
	receiving sync.Mutex // held for as long as a connection is read

	mu     sync.Mutex
	newest *conn
}

func (in *inlet) replace(c *conn) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.newest != nil {
		in.newest.close()
	}
	in.newest = c
}

func (in *inlet) holds(c *conn) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.newest == c
}
