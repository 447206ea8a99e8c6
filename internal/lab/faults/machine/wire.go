package machine

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"time"

	"golang.org/x/time/rate"
)

const (
	pollEvery = 2 * time.Millisecond
	// resetCheckEvery is how soon an idle connection notices a reset. A busy one does at once.
	resetCheckEvery = 100 * time.Millisecond
	giveUpAfter     = 4 * time.Second // on a cut link, or on delivering what a closed connection left
	resendAfter     = 200 * time.Millisecond

	// A direction holds about as much as a socket's buffers do.
	chunkBytes  = 64 << 10
	maxChunks   = 64
	packetBytes = 4 << 10 // the unit in which connections share a thin link
)

// A wire carries bytes between a real socket and the pipe that the node takes for it.
type wire struct {
	*network
	ctx    context.Context
	end    context.CancelFunc
	out    Route
	resets int // of out, when the connection was made
}

// A socket is the node's end of a wire.
type socket struct {
	net.Conn
	raw net.Conn
	end context.CancelFunc
}

func (s socket) LocalAddr() net.Addr  { return s.raw.LocalAddr() }
func (s socket) RemoteAddr() net.Addr { return s.raw.RemoteAddr() }

func (s socket) Close() error {
	time.AfterFunc(giveUpAfter, s.end)
	return s.Conn.Close()
}

func (n *network) shape(raw net.Conn, out, in Route) net.Conn {
	near, far := net.Pipe()
	w := &wire{network: n, out: out, resets: n.conditions().Resets[out]}
	w.ctx, w.end = context.WithCancel(context.Background())
	go func() {
		w.carry(far, raw, out)
		w.end()
	}()
	go func() {
		w.carry(raw, far, in)
		_ = far.Close() // which ends the other direction, once it has delivered what it holds
	}()
	go func() {
		for w.wait(resetCheckEvery) {
		}
		if tcp, ok := raw.(*net.TCPConn); ok && w.wasReset() {
			_ = tcp.SetLinger(0)
		}
		w.end()
		_, _ = raw.Close(), far.Close()
	}()
	return socket{near, raw, w.end}
}

func (w *wire) wasReset() bool { return w.conditions().Resets[w.out] != w.resets }

// wait reports whether the connection outlasted the time.
func (w *wire) wait(d time.Duration) bool {
	if d > 0 {
		select {
		case <-w.ctx.Done():
		case <-time.After(d):
		}
	}
	return w.ctx.Err() == nil && !w.wasReset()
}

// A chunk is bytes on their way. An empty one is the end of the stream.
type chunk struct {
	data []byte
	due  time.Time
}

// carry moves one direction's bytes, until they end or the connection breaks.
func (w *wire) carry(from, to net.Conn, route Route) {
	chunks := make(chan chunk, maxChunks)
	go func() {
		for buf, n := make([]byte, chunkBytes), 1; n > 0; {
			n, _ = from.Read(buf)
			select {
			case chunks <- chunk{bytes.Clone(buf[:n]), time.Now().Add(w.conditions().Links[route].latency())}:
			case <-w.ctx.Done():
				return
			}
		}
	}()
	for {
		select {
		case c := <-chunks:
			if !w.wait(time.Until(c.due)) || !w.deliver(c.data, to, route) || len(c.data) == 0 {
				return
			}
		case <-w.ctx.Done():
			return
		}
	}
}

//nolint:gosec // no secret
func (l Link) latency() time.Duration {
	latency := l.Delay + rand.N(l.Jitter+1)
	if rand.Float64() < l.Loss {
		latency += resendAfter
	}
	return latency
}

func (w *wire) deliver(data []byte, to net.Conn, route Route) bool {
	for w.awaitLink(route) {
		if len(data) == 0 {
			return true
		}
		n := len(data)
		if speed := w.conditions().Links[route].BytesPerSecond; speed > 0 {
			n = min(n, packetBytes)
			limiter := w.limiter(route)
			limiter.SetLimit(rate.Limit(speed))
			if limiter.WaitN(w.ctx, n) != nil || !w.awaitLink(route) {
				return false
			}
		}
		if _, err := to.Write(data[:n]); err != nil || n == len(data) {
			return err == nil
		}
		data = data[n:]
	}
	return false
}

// awaitLink reports whether the route is open, or opened before TCP would have given up.
func (w *wire) awaitLink(route Route) bool {
	for deadline := time.Now().Add(giveUpAfter); w.conditions().Links[route].Cut; {
		if w.conditions().Links[route].Refuse || !w.wait(pollEvery) || time.Now().After(deadline) {
			w.end()
			return false
		}
	}
	return w.wait(0)
}
