package server

import (
	"math"
	"sync/atomic"

	"example.com/kestrel/internal/container"
)

// A fileShare counts the sockets of callers who have said who they are.
//
// Callers get half of the files that the process may open: a quarter for these sockets, or more under a high limit, an
// eighth for handshakes here, a sixteenth for those at the peer port, and a sixteenth for the ports of probes and metrics.
// The other half is for the disk, the index, the stores and the node's own calls. Under a high limit those keep a quarter, and callers get the rest.
type fileShare struct {
	room int64
	used atomic.Int64
}

// How many eighths of the share may be in use when each kind of caller is let in. So clients cannot keep a node out.
const (
	eighthsForClients  = 6
	eighthsForRefusals = 7
	eighthsForNodes    = 8
)

func callersFiles() int64 {
	const mostUnknown = 2 * maxPendingHandshakes // on all ports
	const enoughOwn = 6144
	own := max(container.Files(2, enoughOwn), container.Files(4, math.MaxInt32))
	return int64(container.Files(1, math.MaxInt32) - own - container.Files(4, mostUnknown))
}

// take counts a socket until it is closed, unless so many eighths of the share are in use. One goroutine at a time calls it.
func (f *fileShare) take(s *socket, eighths int64) bool {
	if f.used.Load() >= f.room*eighths/8 {
		return false
	}
	s.change(func() {
		if !s.closed {
			s.files = f
			f.used.Add(1)
		}
	})
	return true
}
