//go:build !linux

package peer

import (
	"syscall"
)

// limitRetransmission leaves dead connections to keep-alives and write deadlines.
func limitRetransmission(_, _ string, _ syscall.RawConn) error { return nil }
