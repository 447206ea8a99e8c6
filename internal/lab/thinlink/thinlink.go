// Package thinlink slows down what a test's connections receive.
package thinlink

import (
	"context"
	"net"
	"time"

	"golang.org/x/time/rate"
)

const packetBytes = 4 << 10

// A Link is shared by the connections that it dials.
type Link struct{ limiter *rate.Limiter }

// New returns a link with no limit.
func New() Link { return Link{rate.NewLimiter(rate.Inf, packetBytes)} }

// Narrow sets the link's rate.
func (l Link) Narrow(bytesPerSecond int) { l.limiter.SetLimit(rate.Limit(bytesPerSecond)) }

// Dial connects through the link.
func (l Link) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return conn{c, l.limiter}, nil
}

type conn struct {
	net.Conn
	limiter *rate.Limiter
}

func (c conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), packetBytes)])
	time.Sleep(c.limiter.ReserveN(time.Now(), n).Delay())
	return n, err
}
