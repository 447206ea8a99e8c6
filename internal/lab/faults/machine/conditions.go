package machine

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// Conditions are all that is wrong with a cluster's machines.
type Conditions struct {
	Links  map[Route]Link
	Resets map[Route]int // a connection breaks when this changes
	Disks  map[string]Disk
	Clocks map[string]time.Duration

	Ceiling time.Time // every clock stands still there, unless it is zero
}

// Below returns the time, or the ceiling if that is earlier and is not zero.
func Below(ceiling time.Time) time.Time {
	now := time.Now()
	if !ceiling.IsZero() && ceiling.Before(now) {
		return ceiling
	}
	return now
}

// The other end of a client's connection is named Clients, or Strangers if it comes from StrangerIP.
const (
	Clients    = "clients"
	Strangers  = "strangers"
	StrangerIP = "127.0.0.2"
)

// A Route is one direction between two names.
type Route string

// RouteOf returns the route of what from sends to to.
func RouteOf(from, to string) Route { return Route(from + ">" + to) }

// A Link is as in package faults.
type Link struct {
	Cut, Refuse    bool
	Delay, Jitter  time.Duration
	Loss           float64
	BytesPerSecond int
}

// A Disk is as in package faults.
type Disk struct {
	SyncDelay       time.Duration
	Full, FailSyncs bool
}

// Serves reports whether the named node can start and be reached by clients.
func (c *Conditions) Serves(name string) bool {
	return !c.Disks[name].Full && !c.Disks[name].FailSyncs && !c.Links[RouteOf(name, Clients)].Cut && !c.Links[RouteOf(Clients, name)].Cut
}

// The conditions are in a file, and a count of their changes is in shared memory.
// So a change holds at once, even for a node that is paused or has yet to start.
const (
	conditionsFile = "conditions.json"
	versionFile    = "conditions.version"
)

// A version is the shared count.
type version []byte

func mapVersion(clusterDir string) (version, error) {
	const size = 8
	file, err := os.OpenFile(filepath.Join(clusterDir, versionFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(size); err != nil {
		return nil, err
	}
	return syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
}

func (v version) count() *atomic.Uint64 { return (*atomic.Uint64)(unsafe.Pointer(&v[0])) }

// A Control sets the conditions of a cluster. It is safe for concurrent use.
type Control struct {
	clusterDir string

	mu      sync.Mutex
	version version // nil once closed
	current *Conditions
}

// NewControl puts under faults every node that is started in clusterDir from now on.
func NewControl(clusterDir string) (*Control, error) {
	version, err := mapVersion(clusterDir)
	if err != nil {
		return nil, err
	}
	none := &Conditions{map[Route]Link{}, map[Route]int{}, map[string]Disk{}, map[string]time.Duration{}, time.Time{}}
	return &Control{clusterDir: clusterDir, version: version, current: none}, nil
}

// Get returns the conditions, which must not be changed.
func (c *Control) Get() *Conditions {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.current
}

// Change returns once every node is bound by the change.
func (c *Control) Change(change func(*Conditions)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.version == nil {
		return errors.New("the cluster has been removed")
	}
	old := c.current
	c.current = &Conditions{maps.Clone(old.Links), maps.Clone(old.Resets), maps.Clone(old.Disks), maps.Clone(old.Clocks), old.Ceiling}
	change(c.current)
	defer c.version.count().Add(1)
	return writeJSON(filepath.Join(c.clusterDir, conditionsFile), c.current)
}

// Close leaves the conditions as they are.
func (c *Control) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	version := c.version
	if c.version = nil; version == nil {
		return nil
	}
	return syscall.Munmap(version)
}

// watch returns a cheap way to get the present conditions.
func watch(clusterDir string) (func() *Conditions, error) {
	version, err := mapVersion(clusterDir)
	var mu sync.Mutex
	var seen uint64
	current := new(Conditions)
	return func() *Conditions {
		mu.Lock()
		defer mu.Unlock()
		if count := version.count().Load(); count != seen {
			// A failure passes, as when a flood has taken every file descriptor.
			if next := new(Conditions); readJSON(filepath.Join(clusterDir, conditionsFile), next) == nil {
				seen, current = count, next
			}
		}
		return current
	}, err
}

// writeJSON replaces a file in one step.
func writeJSON(path string, v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".next", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".next", path)
}

func readJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, v)
}
