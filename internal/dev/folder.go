package dev

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
)

const (
	settingsFile  = "dev.json" // written last, so it marks a whole cluster
	consortiumDir = "consortium"
	hospitalsDir  = "hospitals"
	runDir        = "run"
)

func nodeName(index int) string { return fmt.Sprintf("n%d", index+1) }

func (c *Cluster) path(parts ...string) string { return filepath.Join(c.dir, filepath.Join(parts...)) }

func (c *Cluster) configPath(name string) string { return c.path(name, setup.ConfigFile) }
func (c *Cluster) logPath(name string) string    { return c.path(runDir, name+".log") }
func (c *Cluster) pidPath(name string) string    { return c.path(runDir, name+".pid") }

func exists(path string) (bool, error) {
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// everyName lists every node ever enrolled, so that no name is used twice.
func (c *Cluster) everyName() ([]string, error) {
	var names []string
	for {
		name := nodeName(len(names))
		if ok, err := exists(c.consortium.Issued(name)); !ok {
			return names, err
		}
		names = append(names, name)
	}
}

// names lists the nodes that still have a folder.
func (c *Cluster) names() ([]string, error) {
	names, err := c.everyName()
	return slices.DeleteFunc(names, func(name string) bool {
		ok, err := exists(c.configPath(name))
		return !ok && err == nil
	}), err
}

func (c *Cluster) checkName(name string) error {
	names, err := c.everyName()
	if err == nil && !slices.Contains(names, name) {
		return fmt.Errorf("%w: there is no node %q: the nodes are n1 to n%d", setup.ErrInput, name, len(names))
	}
	return err
}

func (c *Cluster) config(name string) (*config.File, error) {
	f, err := config.Read(c.configPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		if err := c.checkName(name); err != nil {
			return nil, err
		}
		return nil, fmt.Errorf("the folder of %s has been erased, and its key with it: add a new node instead", name)
	}
	return f, err
}

// lock keeps other goroutines and programs from changing the cluster.
func (c *Cluster) lock() (unlock func(), err error) { return lockDir(c.dir) }

func lockDir(dir string) (unlock func(), err error) {
	d, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := flock(d, syscall.LOCK_EX); err != nil {
		return nil, errors.Join(fmt.Errorf("locking %s: %w", dir, err), d.Close())
	}
	return func() { _ = d.Close() }, nil
}

func flock(f *os.File, how int) error {
	for {
		if err := syscall.Flock(int(f.Fd()), how); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}
