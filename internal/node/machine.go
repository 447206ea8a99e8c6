package node

import (
	"context"
	"net"
	"time"

	"example.com/kestrel/internal/cluster/peer"
	"example.com/kestrel/internal/storage/disk/vfs"
	"example.com/kestrel/internal/storage/index"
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
}

// RealMachine returns the one that this process is on.
func RealMachine() Machine {
	return Machine{FS: vfs.OS{}, Dial: peer.Dial, Listen: net.Listen, Now: time.Now, RecentPositions: index.RecentPositions}
}
