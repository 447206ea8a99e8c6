//go:build !linux || race

package peer

import "net"

func rawReads(c net.Conn) net.Conn { return c }
