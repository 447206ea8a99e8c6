// Package dev runs a whole cluster on one machine, one process a node, with TLS
// and syncs on. It is set up by the same code as a real one. Its folder holds:
//
//	profile.toml, genesis.json   and the credentials that the profile names
//	n1/, n2/, ...                each node's configuration, credentials and data/
//	run/                         each node's log and process id
//	hospitals/                   the scoped hospitals' profiles, and those that ProfileFor made
//	consortium/                  the root key
//	dev.json                     the settings that added nodes get
//
// All state is in those files, so several programs may act on one cluster, and its
// nodes may be killed, paused or erased without telling it.
package dev

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
)

// Options say what cluster to run.
type Options struct {
	Dir    string
	Binary string // a program that has `node run`; empty means this one

	// DieWithParent kills the nodes when this program ends, however it does (Linux only).
	DieWithParent bool

	// The lab uses these to give nodes links and disks of its own. Configure may change each first
	// node's configuration before it is written, and Prepare the command that starts a node.
	Configure func(name string, f *config.File) error
	Prepare   func(name string, cmd *exec.Cmd)
	Launched  func(Node) // is told of each process that Up starts

	// Created, if set, may change a new cluster's disks before any node has run.
	Created func(*Cluster) error

	// These count only when Dir holds no cluster yet. Nodes are named n1, n2, ...:
	// acceptors first, then spares, then replicas, then scoped nodes.
	Acceptors, Spares, Replicas int
	Scoped                      int               // each of a hospital of its own
	Light                       bool              // the scoped nodes are light ones
	OutlinesOff                 bool              // from the first block; scoped nodes then become light by themselves
	Retain                      int64             // bytes on each node; without Archive, the rest is discarded
	Archive                     string            // the main store; with no Stores and no Copies, the cluster adds [OwnStore]
	Stores                      map[string]string // the archive's others
	Copies                      int               // 0 is the default
	Sealed                      bool              // the archive is sealed from its first object
	ReplaceAfter                time.Duration     // 0 turns self-healing off
}

// A Cluster is a folder of nodes. It is safe for concurrent use.
type Cluster struct {
	dir           string
	binary        string
	dieWithParent bool
	prepare       func(name string, cmd *exec.Cmd) // may be nil
	settings      settings
	consortium    *setup.Consortium
}

// A Node says where one node's things are.
type Node struct {
	Name       string `json:"name"`
	PID        int    `json:"pid"` // 0 if it is not running
	Config     string `json:"config"`
	DataDir    string `json:"data_dir"`
	ClientURL  string `json:"client_url"`
	MetricsURL string `json:"metrics_url"`
	LogFile    string `json:"log_file"`
}

// Exists reports whether dir holds a cluster.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, settingsFile))
	return err == nil
}

// Up makes the cluster unless it exists, starts every node that is not running, and
// returns once the cluster is healthy. It appends nothing. If it fails, it stops
// the nodes that it started.
func Up(ctx context.Context, o Options) (*Cluster, error) {
	if !Exists(o.Dir) {
		if err := Create(o); err != nil {
			return nil, err
		}
	}
	c, err := Open(o.Dir)
	if err != nil {
		return nil, err
	}
	c.binary = cmp.Or(o.Binary, c.binary)
	c.dieWithParent = o.DieWithParent
	c.prepare = o.Prepare
	names, err := c.names()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(c.adoptCopy(names), c.followOwnStore(names)); err != nil {
		return nil, err
	}
	started, err := c.startInWaves(ctx, names, o.Launched)
	if err == nil {
		err = c.WaitHealthy(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.kill(started...))
	}
	return c, nil
}

// Open returns the cluster in dir, running or not. It starts nodes as copies of this program.
func Open(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{dir: dir}
	data, err := os.ReadFile(c.path(settingsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s holds no cluster: make one with `kestrel dev up`", setup.ErrInput, dir)
	}
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, &c.settings); err != nil {
		return nil, fmt.Errorf("%s: %w", c.path(settingsFile), err)
	}
	c.placeOwnStore()
	if c.consortium, err = setup.Open(c.path(consortiumDir)); err != nil {
		return nil, err
	}
	if c.binary, err = os.Executable(); err != nil {
		return nil, err
	}
	return c, nil
}

// ProfilePath returns the profile of a writer, reader and operator of the first hospital.
func (c *Cluster) ProfilePath() string { return c.path(setup.ProfileFile) }

// GenesisPath returns the log's genesis file.
func (c *Cluster) GenesisPath() string { return c.path(setup.GenesisFile) }

// ProfileFor returns the path of a profile for a writer and reader of any hospital.
func (c *Cluster) ProfileFor(hospital string) (string, error) {
	return c.profileFor(hospital, hospital, hospital+".system")
}

// SystemProfileFor is ProfileFor for a further system of the hospital, which has the given name.
func (c *Cluster) SystemProfileFor(hospital, system string) (string, error) {
	return c.profileFor(hospital+"."+system, hospital, system)
}

func (c *Cluster) profileFor(folder, hospital, system string) (string, error) {
	unlock, err := c.lock()
	if err != nil {
		return "", err
	}
	defer unlock()
	dir := c.path(hospitalsDir, folder)
	return filepath.Join(dir, setup.ProfileFile), c.enrolClient(dir, system, hospital, "writer", "reader")
}

// OperatorFor returns the path of a profile for an operator of any hospital.
func (c *Cluster) OperatorFor(hospital string) (string, error) {
	return c.operatorNamed(hospital+".operator", hospital)
}

func (c *Cluster) operatorNamed(name, hospital string) (string, error) {
	unlock, err := c.lock()
	if err != nil {
		return "", err
	}
	defer unlock()
	dir := c.path(hospitalsDir, name)
	return filepath.Join(dir, setup.ProfileFile), c.enrolClient(dir, name, hospital, "operator")
}

// Nodes lists the nodes in order, running or not, except any whose whole folder has been erased.
func (c *Cluster) Nodes() ([]Node, error) {
	names, err := c.names()
	if err != nil {
		return nil, err
	}
	nodes := make([]Node, len(names))
	for i, name := range names {
		if nodes[i], err = c.Node(name); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// Node describes the named node.
func (c *Cluster) Node(name string) (Node, error) {
	f, err := c.config(name)
	if err != nil {
		return Node{}, err
	}
	pid, err := c.pid(name)
	return Node{
		Name: name, PID: pid, Config: c.configPath(name), DataDir: config.Resolve(c.path(name), f.DataDir),
		ClientURL: "https://" + f.Client.Advertise, MetricsURL: "http://" + f.Metrics.Listen + "/metrics", LogFile: c.logPath(name),
	}, err
}

// Start starts a node unless it is running, and returns once it serves.
func (c *Cluster) Start(ctx context.Context, name string) error {
	_, err := c.start(ctx, name)
	return err
}

// Stop asks a node to end, kills it if it does not, and returns once it is gone.
func (c *Cluster) Stop(name string) error {
	if err := c.checkName(name); err != nil {
		return err
	}
	return c.stop(name)
}

// Kill ends nodes as a crash would, and returns once they are gone.
func (c *Cluster) Kill(names ...string) error {
	for _, name := range names {
		if err := c.checkName(name); err != nil {
			return err
		}
	}
	return c.kill(names...)
}

// Down stops every node. The folder stays, for Up to start again.
func (c *Cluster) Down() error {
	names, err := c.everyName()
	if err != nil {
		return err
	}
	return c.stop(names...)
}

// Add enrols and starts a new, empty node, and returns once the cluster shows it as a spare.
func (c *Cluster) Add(ctx context.Context) (Node, error) { return c.add(ctx, spare) }

// AddGateway is Add for a node that is a gateway only.
func (c *Cluster) AddGateway(ctx context.Context) (Node, error) { return c.add(ctx, gatewayOnly) }

// A kind is what an added node is for.
type kind int

const (
	spare kind = iota
	gatewayOnly
)

func (c *Cluster) add(ctx context.Context, k kind) (Node, error) {
	name, err := c.addNode(k)
	if err != nil {
		return Node{}, err
	}
	if err := c.Start(ctx, name); err != nil {
		return Node{}, err
	}
	if k == spare {
		err = c.waitListed(ctx, name)
	} else {
		err = c.waitAdmitted(ctx, name)
	}
	if err != nil {
		return Node{}, err
	}
	return c.Node(name)
}
