// Package faults runs a throwaway cluster of real node processes and does harm
// to it. It is for the lab and for tests, and is never part of `kestrel`.
//
// The nodes run the production code on a machine whose disk, network and clock
// can be made to misbehave, so it needs no privileges. A program or a test that
// uses it must call [Divert] before anything else.
//
// The package decides nothing: it does what it is told, even if that is more than
// the cluster is promised to survive. A fault has taken effect when its method
// returns. Network and disk conditions outlast restarts, until they are healed.
package faults

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/machine"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli/noderun"
)

const startTimeout = time.Minute

// Divert runs a node and exits, if this process was started as one.
// It also does all that noderun.Divert does.
func Divert() { noderun.DivertOn(machine.For) }

// Options say what cluster to run. Nodes are named n1, n2, ...: acceptors first,
// then spares, then replicas. The first acceptors are the matchmakers too.
type Options struct {
	Acceptors, Spares, Replicas int

	// Retain is each node's retention in bytes; 0 keeps everything. Without Archive,
	// what falls out of it is discarded for good.
	Retain int64
	// Archive gives the cluster a folder to archive to.
	Archive bool
	// OneStore makes that folder the only store, so that its faults leave no other copy. Otherwise a second is out of their reach.
	OneStore bool
	// OnlyABackup makes it the only store too, and leaves the log's copies at two. So no entry leaves the nodes.
	OnlyABackup bool
	// ReplaceAfter is how long a member may be dead before a spare takes over; 0 is never.
	ReplaceAfter time.Duration
	// OneCopy sets [link] one_copy on every node.
	OneCopy bool

	// Plant names a bug, from plant.All, to build into the nodes. That takes the Go
	// toolchain, a working folder inside this module, and a few seconds.
	Plant string
}

// A Cluster lives in the system's temporary folder, which TMPDIR moves. Its nodes
// die with this process. It is safe for concurrent use, except that one node's
// process and files must be harmed by one goroutine at a time.
type Cluster struct {
	dir        string
	dev        *dev.Cluster
	conditions *machine.Control

	mu      sync.Mutex
	ended   map[string]bool // the nodes that were ended on purpose
	crashes []error         // of nodes that have since been restarted or ended
}

// Start returns a healthy cluster. The caller must Remove it.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	dir, err := os.MkdirTemp("", "kestrel-faults-")
	if err != nil {
		return nil, err
	}
	c := &Cluster{dir: dir, ended: map[string]bool{}}
	if err := c.found(ctx, o); err != nil {
		return nil, errors.Join(err, c.Remove())
	}
	return c, nil
}

func (c *Cluster) found(ctx context.Context, o Options) (err error) {
	options := dev.Options{
		Dir: c.dir, DieWithParent: true,
		Acceptors: o.Acceptors, Spares: o.Spares, Replicas: o.Replicas, Retain: o.Retain, ReplaceAfter: o.ReplaceAfter,
	}
	options.Configure = func(_ string, f *config.File) error {
		f.Link.OneCopy = o.OneCopy
		return nil
	}
	if c.conditions, err = machine.NewControl(c.dir); err != nil {
		return err
	}
	if o.Archive {
		options.Archive = "file://" + c.path(archiveLink)
		if o.OneStore {
			options.Copies = 1
		} else if o.OnlyABackup {
			options.Copies = 2
		}
		if err := errors.Join(os.Mkdir(c.ArchiveDir(), 0o700), c.SetArchiveDown(false)); err != nil {
			return err
		}
	}
	if o.Plant != "" {
		options.Binary = c.path(plantedBinary)
		if err := plant.Build(ctx, o.Plant, options.Binary); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	c.dev, err = dev.Up(ctx, options)
	return err
}

// What a cluster's folder holds beside a dev cluster's files.
const (
	archiveDir    = "archive"
	archiveLink   = "archive-link"
	backupsDir    = "backups"
	plantedBinary = "planted"
)

func (c *Cluster) path(parts ...string) string { return filepath.Join(c.dir, filepath.Join(parts...)) }

// Remove kills the nodes and deletes all their files. It may be repeated.
func (c *Cluster) Remove() error {
	var errs []error
	if c.dev != nil {
		errs = append(errs, c.Kill(c.Names()...))
	}
	if c.conditions != nil {
		errs = append(errs, c.conditions.Close())
	}
	return errors.Join(append(errs, os.RemoveAll(c.dir))...)
}

// Keep kills the nodes and moves the cluster's folder to dir, which must not exist
// and must be on the same file system. The logs are in dir/run, the data in dir/NAME/data.
// Backups are not kept.
func (c *Cluster) Keep(dir string) error {
	return errors.Join(c.Kill(c.Names()...), os.RemoveAll(c.path(backupsDir)), os.RemoveAll(c.path(plantedBinary)), os.Rename(c.dir, dir))
}

// Names lists every node, running or not, in the order that they were enrolled.
func (c *Cluster) Names() []string {
	var names []string
	for _, node := range c.nodes() {
		names = append(names, node.Name)
	}
	return names
}

func (c *Cluster) nodes() []dev.Node {
	nodes, _ := c.dev.Nodes() // a cluster that has been removed has none
	return nodes
}

// Node says where a node's log, data folder and ports are. Its PID is 0 unless it is running or paused.
func (c *Cluster) Node(name string) (dev.Node, error) { return c.dev.Node(name) }

// Dir returns the cluster's folder, which is also that of a dev cluster.
func (c *Cluster) Dir() string { return c.dir }

// GenesisPath returns the log's genesis file.
func (c *Cluster) GenesisPath() string { return c.dev.GenesisPath() }

// Consortium returns the registrar's folder.
func (c *Cluster) Consortium() *setup.Consortium { return c.dev.Consortium() }

// ArchiveDir returns the folder that holds the archive, even during an outage.
func (c *Cluster) ArchiveDir() string { return c.path(archiveDir) }

// OperatorPath returns the profile of a writer, reader and operator of hospital-01.
func (c *Cluster) OperatorPath() string { return c.dev.ProfilePath() }

// Operator loads the profile at OperatorPath.
func (c *Cluster) Operator() (*client.Profile, error) { return client.LoadProfile(c.OperatorPath()) }

// Profile returns the profile of a writer and reader of any hospital. Node nK is at
// hospital-0K, and a client prefers its own hospital's node. It suits bench.Config.Profile.
func (c *Cluster) Profile(hospital string) (*client.Profile, error) {
	path, err := c.dev.ProfileFor(hospital)
	if err != nil {
		return nil, err
	}
	return client.LoadProfile(path)
}

// WaitHealthy returns once the cluster's status says that it is healthy. Just after
// a fault, that may be because the cluster has not yet noticed.
func (c *Cluster) WaitHealthy(ctx context.Context) error { return c.dev.WaitHealthy(ctx) }

// AddSpare enrols and starts an empty node, and returns its name once it has been
// admitted, which takes a quorum. If ctx ends first, the node is in Names all the same.
func (c *Cluster) AddSpare(ctx context.Context) (string, error) {
	node, err := c.dev.Add(ctx)
	return node.Name, err
}

// DiskUse returns the bytes in the data folders of the named nodes.
func (c *Cluster) DiskUse(names ...string) (bytes int64) {
	for _, node := range c.nodes() {
		if slices.Contains(names, node.Name) {
			for _, size := range filesUnder(node.DataDir) {
				bytes += size
			}
		}
	}
	return bytes
}

// filesUnder returns the size of each file, by path. It passes over those that vanish meanwhile.
func filesUnder(dir string) map[string]int64 {
	sizes := map[string]int64{}
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				sizes[path] = info.Size()
			}
		}
		return nil
	})
	return sizes
}
