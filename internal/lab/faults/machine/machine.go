// Package machine is the inside of a node under faults: a disk, a network and a
// clock that obey conditions which another process sets.
package machine

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.com/kestrel/internal/node"
	"example.com/kestrel/internal/node/config"
)

// For returns the machine of a dev cluster's node: the real one, unless the cluster has a Control.
func For(c *config.Node) (node.Machine, error) {
	clusterDir := filepath.Dir(filepath.Dir(c.DataDir))
	if _, err := os.Stat(filepath.Join(clusterDir, versionFile)); errors.Is(err, fs.ErrNotExist) {
		return realMachine(), nil
	}
	conditions, err := watch(clusterDir)
	if err != nil {
		return node.Machine{}, err
	}
	disk, err := newDisk(c.DataDir, func() Disk { return conditions().Disks[c.Name] })
	network := &network{self: c.Name, clusterDir: clusterDir, conditions: conditions}
	now := func() time.Time {
		present := conditions()
		return Below(present.Ceiling).Add(present.Clocks[c.Name])
	}
	return node.Machine{FS: disk, Dial: network.dial, Listen: network.listen, Now: now}, err
}
