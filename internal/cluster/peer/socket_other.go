//go:build !linux

package peer

import (
	"net"
	"syscall"
)

// limitRetransmission leaves dead connections to keep-alives and write deadlines.
func limitRetransmission(_, _ string, _ syscall.RawConn) error { return nil }

// unsentBytes cannot see into the kernel here, so a slow connection shows only when its buffer is full.
func unsentBytes(net.Conn) int { return 0 }
