package bucket

import (
	"context"
	"net"

	"golang.org/x/time/rate"
)

// linkSliceBytes is the most that one connection moves at a time, so that a large object shares the link with the others.
const linkSliceBytes = 64 << 10

// A cappedListener's connections share one link, for what they take in and send out together.
type cappedListener struct {
	net.Listener
	link *rate.Limiter
}

// capped leaves the listener as it is if the rate is 0.
func capped(listener net.Listener, bytesPerSecond float64) net.Listener {
	if bytesPerSecond == 0 {
		return listener
	}
	return cappedListener{listener, rate.NewLimiter(rate.Limit(bytesPerSecond), 4*linkSliceBytes)}
}

func (l cappedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return cappedConn{conn, l.link}, nil
}

type cappedConn struct {
	net.Conn
	link *rate.Limiter
}

func (c cappedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), linkSliceBytes)])
	_ = c.link.WaitN(context.Background(), n) // it fails only beyond the burst
	return n, err
}

func (c cappedConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		slice := p[written:min(len(p), written+linkSliceBytes)]
		_ = c.link.WaitN(context.Background(), len(slice)) // as above
		var n int
		n, err = c.Conn.Write(slice)
		written += n
	}
	return written, err
}
