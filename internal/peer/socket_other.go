//go:build !linux

package peer

import (
	"syscall"
)

// limitRetransmission leaves dead connections to keep-alives and write deadlines.
func limitRetransmission(*net.TCPConn, time.Duration) {}
