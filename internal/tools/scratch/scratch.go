// Package scratch runs a throwaway cluster of real processes, for the demo,
// the lab and tests. It lives in the system's temporary folder, which TMPDIR moves.
package scratch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/bench"
)

const (
	startTimeout   = time.Minute
	replicaTimeout = 300 * time.Millisecond // more for each
	logTailBytes   = 2 << 10
)

// A Cluster is a dev cluster that leaves nothing behind.
type Cluster struct {
	*dev.Cluster
	Operator *client.Client

	dir string
	cpu map[int]time.Duration // of every node process that was ever sampled

	mu       sync.Mutex
	endLoads []func()
}

// Start returns a healthy cluster. Its nodes die with this process, however that ends.
func Start(ctx context.Context, options dev.Options) (*Cluster, error) {
	dir, err := os.MkdirTemp("", "kestrel-")
	if err != nil {
		return nil, err
	}
	return StartIn(ctx, dir, options)
}

// StartIn is Start in a folder that the caller has made. The cluster takes the folder over.
func StartIn(ctx context.Context, dir string, options dev.Options) (*Cluster, error) {
	options.Dir = dir
	options.DieWithParent = true
	c := &Cluster{dir: dir, cpu: map[int]time.Duration{}}
	if err := c.start(ctx, options); err != nil {
		return nil, errors.Join(err, c.Remove())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, options dev.Options) (err error) {
	if err := dev.Create(options); err != nil { // which can take long, but waits for nothing
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout+time.Duration(options.Replicas+options.Scoped)*replicaTimeout)
	defer cancel()
	if c.Cluster, err = dev.Up(ctx, options); err != nil {
		return fmt.Errorf("starting a throwaway cluster (`kestrel dev up` makes one whose logs stay): %w", err)
	}
	return c.dial(ctx)
}

// Adopt takes over the cluster that is running in dir. Remove deletes that folder.
func Adopt(ctx context.Context, dir string) (c *Cluster, err error) {
	c = &Cluster{dir: dir, cpu: map[int]time.Duration{}}
	if c.Cluster, err = dev.Open(dir); err != nil {
		return nil, err
	}
	return c, c.dial(ctx)
}

func (c *Cluster) dial(ctx context.Context) error {
	profile, err := client.LoadProfile(c.ProfilePath())
	if err != nil {
		return err
	}
	c.Operator, err = client.Dial(ctx, profile, client.Options{})
	return err
}

// Remove ends any load, kills the nodes and deletes all their files.
func (c *Cluster) Remove() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, end := range c.endLoads {
		end() // its clients write beside their profiles until they are closed
	}
	var errs []error
	if c.Operator != nil {
		if err := c.Operator.Close(); !errors.Is(err, client.ErrForked) { // which is no fault in cleaning up
			errs = append(errs, err)
		}
	}
	if c.Cluster != nil {
		nodes, err := c.Nodes()
		var names []string
		for _, node := range nodes {
			names = append(names, node.Name)
		}
		errs = append(errs, err, c.Kill(names...))
	}
	return errors.Join(append(errs, os.RemoveAll(c.dir))...)
}

// Profile returns the profile of one hospital's systems.
func (c *Cluster) Profile(hospital string) (*client.Profile, error) {
	path, err := c.ProfileFor(hospital)
	if err != nil {
		return nil, err
	}
	return client.LoadProfile(path)
}

// Load starts load in which each client has its own hospital's credentials.
func (c *Cluster) Load(ctx context.Context, config bench.Config) (*bench.Load, error) {
	config.Profile = c.Profile
	ctx, cancel := context.WithCancel(ctx)
	load, err := bench.Start(ctx, config)
	if err != nil {
		cancel()
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endLoads = append(c.endLoads, func() {
		cancel()
		load.Wait()
	})
	return load, nil
}

// LeaderAndAnother returns the swaps that give the leader's roles, and then another acceptor's, to spares.
func (c *Cluster) LeaderAndAnother(ctx context.Context) ([]client.Swap, error) {
	s, err := c.Operator.Status(ctx)
	if err != nil {
		return nil, err
	}
	other := slices.IndexFunc(s.Acceptors, func(name string) bool { return name != s.Leader })
	if s.Leader == "" || other < 0 || len(s.Spares) < 2 {
		return nil, fmt.Errorf("a swap needs a leader, another acceptor and two spares, and found %q, %v and %v",
			s.Leader, s.Acceptors, s.Spares)
	}
	return []client.Swap{{Old: s.Leader, New: s.Spares[0]}, {Old: s.Acceptors[other], New: s.Spares[1]}}, nil
}

// CheckSwapped requires that the swaps have really been made, whatever their request reported.
func (c *Cluster) CheckSwapped(ctx context.Context, swaps []client.Swap) error {
	s, err := c.Operator.Status(ctx)
	if err != nil {
		return err
	}
	for _, swap := range swaps {
		if slices.Contains(s.Acceptors, swap.Old) || slices.Contains(s.Matchmakers, swap.Old) || !slices.Contains(s.Acceptors, swap.New) {
			return fmt.Errorf("%s should have replaced %s, but the acceptors are %v and the matchmakers %v",
				swap.New, swap.Old, s.Acceptors, s.Matchmakers)
		}
	}
	return nil
}

// CheckRunning requires that no node has ended but those named. A majority would hide a crash.
func (c *Cluster) CheckRunning(except ...string) error {
	nodes, err := c.Nodes()
	for _, node := range nodes {
		if node.PID == 0 && !slices.Contains(except, node.Name) {
			err = errors.Join(err, fmt.Errorf("%s ended by itself. From its log:\n%s", node.Name, LastWords(node)))
		}
	}
	return err
}

// LastWords returns the start of a node's panic, or else the end of its log.
func LastWords(node dev.Node) []byte {
	log, _ := os.ReadFile(node.LogFile) // a node that never ran has none
	at := bytes.LastIndex(log, []byte("panic: "))
	if at < 0 {
		at = max(0, len(log)-logTailBytes)
	}
	return log[at:min(len(log), at+logTailBytes)]
}
