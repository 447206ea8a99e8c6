// Package machine is the inside of a node under faults: a disk, a network and a
// clock that obey conditions which another process sets.
package machine

import (
	"context"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"example.com/kestrel/internal/cli/noderun"
	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/node"
)

// Divert runs a node and exits, if a dev cluster started this process as one.
// The node is under faults if its cluster has a Control.
func Divert() {
	if len(os.Args) == 5 && slices.Equal(os.Args[1:4], []string{"node", "run", "--config"}) {
		path := os.Args[4]
		clusterDir := filepath.Dir(filepath.Dir(path))
		if _, err := os.Stat(filepath.Join(clusterDir, versionFile)); err == nil {
			if err := run(clusterDir, path); err != nil {
				log.Fatal(err)
			}
			os.Exit(0)
		}
	}
	noderun.Divert()
}

func run(clusterDir, configPath string) error {
	c, err := config.Load(configPath)
	if err != nil {
		return err
	}
	conditions, err := watch(clusterDir)
	if err != nil {
		return err
	}
	disk, err := newDisk(c.DataDir, func() Disk { return conditions().Disks[c.Name] })
	if err != nil {
		return err
	}
	network := &network{self: c.Name, clusterDir: clusterDir, conditions: conditions}
	now := func() time.Time { return time.Now().Add(conditions().Clocks[c.Name]) }

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	m := node.Machine{FS: disk, Dial: network.dial, Listen: network.listen, Now: now}
	return node.RunOn(ctx, m, c, slog.New(slog.NewTextHandler(os.Stderr, nil)))
}
