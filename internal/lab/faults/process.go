package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"example.com/kestrel/internal/lab/faults/machine"
	"example.com/kestrel/internal/tools/scratch"
)

const (
	// serveWait is how long Restart waits for a node to serve, and blockedWait how long if it cannot.
	serveWait   = 5 * time.Second
	blockedWait = 50 * time.Millisecond

	pauseTimeout = 10 * time.Second
)

// Kill ends nodes at one instant, as a crash would. What they had written survives,
// synced or not, until a PowerOff. Nodes that are not running are passed over.
func (c *Cluster) Kill(names ...string) error {
	c.willEnd(names...)
	err := c.signal(syscall.SIGKILL, names...)
	for _, name := range names {
		err = errors.Join(err, c.dev.Kill(name))
	}
	return err
}

// Stop asks a node to end, so a leader hands over. It kills one that takes 10 s.
func (c *Cluster) Stop(name string) error {
	c.willEnd(name)
	return c.dev.Stop(name)
}

// Restart starts those of the nodes that are not running, and resumes those that are paused.
// It waits a few seconds at most for each to open its ports, and not for it to catch up.
func (c *Cluster) Restart(ctx context.Context, names ...string) error {
	c.willEnd(names...)
	errs := make(chan error)
	for _, name := range names {
		go func() { errs <- c.restart(ctx, name) }()
	}
	var err error
	for range names {
		err = errors.Join(err, <-errs)
	}
	return err
}

func (c *Cluster) restart(ctx context.Context, name string) error {
	wait := serveWait
	if !c.conditions.Get().Serves(name) {
		wait = blockedWait
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	err := c.dev.Start(ctx, name)
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.ended, name); ctx.Err() != nil {
		return nil
	}
	return err
}

// Pause freezes nodes. Their sockets stay open, and their clocks run on.
func (c *Cluster) Pause(names ...string) error {
	err := c.signal(syscall.SIGSTOP, names...)
	for _, name := range names {
		for deadline := time.Now().Add(pauseTimeout); err == nil && c.busy(name); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s has not paused after %v", name, pauseTimeout)
			}
		}
	}
	return err
}

// Resume ends a pause.
func (c *Cluster) Resume(names ...string) error { return c.signal(syscall.SIGCONT, names...) }

// busy reports whether /proc shows a thread of the node that is neither stopped nor dead.
func (c *Cluster) busy(name string) bool {
	node, _ := c.Node(name)
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", node.PID))
	for _, thread := range threads {
		stat, _ := os.ReadFile(thread)
		state := bytes.TrimSpace(stat[bytes.LastIndexByte(stat, ')')+1:])
		if len(state) > 0 && !bytes.ContainsAny(state[:1], "TZX") {
			return true
		}
	}
	return false
}

func (c *Cluster) signal(signal syscall.Signal, names ...string) error {
	var pids []int
	for _, name := range names {
		node, err := c.Node(name)
		if err != nil {
			return err
		}
		if node.PID != 0 {
			pids = append(pids, node.PID)
		}
	}
	for _, pid := range pids {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return err
		}
	}
	return nil
}

// JumpClock moves the clock of a node's consensus timers, forward or back, for good.
// Neither way should cost more than a moment.
func (c *Cluster) JumpClock(name string, by time.Duration) error {
	return c.conditions.Change(func(all *machine.Conditions) { all.Clocks[name] += by })
}

// CheckRunning returns an error, with the node's last words, for each node that has
// ever ended by itself. A majority would hide a crash. Call it while no node is being added.
func (c *Cluster) CheckRunning() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteCrashes(c.Names())
	return errors.Join(c.crashes...)
}

func (c *Cluster) willEnd(names ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteCrashes(names)
	for _, name := range names {
		c.ended[name] = true
	}
}

func (c *Cluster) noteCrashes(names []string) {
	for _, name := range names {
		if node, err := c.Node(name); err == nil && node.PID == 0 && !c.ended[name] {
			c.ended[name] = true
			c.crashes = append(c.crashes, fmt.Errorf("%s ended by itself. From its log:\n%s", name, scratch.LastWords(node)))
		}
	}
}
