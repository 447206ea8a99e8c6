//go:build !linux

package peer

import (
	"net"
	"time"
)

// limitRetransmission leaves dead connections to keep-alives and write deadlines.
func limitRetransmission(*net.TCPConn, time.Duration) {}
