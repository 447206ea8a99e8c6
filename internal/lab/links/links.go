// Package links gives each node of a throwaway cluster a link of limited speed. The cap
// covers all that the node sends and receives: peers, clients and the archive.
//
// There are two ways to do it. Kernel shaping (kernel_linux.go) puts each node in a network
// namespace of its own, and is the one to quote. Simulated shaping (simulated.go) sends every
// connection through proxies in this process. It needs no privileges, but costs much processor
// time, and its queues are the sockets' buffers instead of a router's.
package links

import (
	"context"
	"net"
	"os/exec"

	"example.com/kestrel/internal/node/config"
)

// burstBytes is how much an idle link passes at once.
const burstBytes = 256 << 10

// A Network joins the nodes, and this process, whose own link has no cap. It is safe for concurrent use.
type Network interface {
	// Shaping is "kernel" or "simulated".
	Shaping() string
	// Host is the address on which a service of this machine, such as a bucket, must listen.
	Host() string
	// Attach gives a node its link, and changes the addresses in its configuration to suit.
	Attach(node string, f *config.File) error
	// Route returns the address at which a node reaches a service on Host.
	Route(node, service string) (string, error)
	// Prepare changes the command that starts a node, so that the node uses its link.
	Prepare(node string, cmd *exec.Cmd)
	// SetSpeed changes the cap on one node's link, each way.
	SetSpeed(node string, bytesPerSecond float64) error
	// Traffic returns what each node's link has carried so far.
	Traffic() (map[string]Traffic, error)
	// DialLocal connects to a node's own loopback address, as for its metrics. That does not use its link.
	DialLocal(ctx context.Context, node, address string) (net.Conn, error)
	Close() error
}

// Traffic is what a node has received and sent.
type Traffic struct {
	BytesIn  uint64 `json:"bytes_in"`
	BytesOut uint64 `json:"bytes_out"`
}

// New returns a network whose links start at the given speed. Its shaping is
// the kernel's if this process was started by [Isolate], and otherwise simulated.
func New(bytesPerSecond float64) (Network, error) {
	if Isolated() {
		return newKernel(bytesPerSecond)
	}
	return newSimulated(bytesPerSecond), nil
}
