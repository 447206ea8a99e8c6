package node

import (
	"context"
	"net"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/dial"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A Machine is what a node runs on. Fault runs supply one that misbehaves.
type Machine struct {
	FS     vfs.FS
	Dial   func(ctx context.Context, address string) (net.Conn, error) // to peers, and to an upstream
	Listen func(network, address string) (net.Listener, error)         // for clients
	Now    func() time.Time                                            // for the core's timers

	// RecentPositions is index.Config.Recent. Fault runs leave it at 0, so that their short logs use the index for every mark.
	RecentPositions ledger.Position
	// Digest is index.Config.Digest. The command supplies it, since a node knows nothing of HL7.
	Digest index.Digest

	// The simulator runs many nodes in one process, and sets these too.
	ListenPeers func(address string) (net.Listener, error) // nil means TCP
	DialArchive archive.Dial                               // nil means TCP
	Simulated   bool                                       // leave out what goes past FS: the index and kept commits

	Version string // of the program, for the metrics
}

// RealMachine returns the one that this process is on.
func RealMachine() Machine {
	return Machine{FS: vfs.OS{}, Dial: dial.TCP, Listen: net.Listen, Now: time.Now, RecentPositions: index.RecentPositions}
}
