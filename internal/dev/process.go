package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	stopGrace = 10 * time.Second // before a node that was asked to stop is killed
	killGrace = time.Minute      // a process cannot die in the middle of a sync
)

// pid returns the node's process id, or 0 if it is not running. A node inherits a lock on the
// file that holds its id, and the lock ends with the process. So an id that has since
// passed to another process is never believed.
func (c *Cluster) pid(name string) (int, error) {
	f, err := os.Open(c.pidPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer f.Close()
	if err := flock(f, syscall.LOCK_SH|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
		return 0, err
	}
	text, err := io.ReadAll(f)
	if err != nil {
		return 0, err
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil || pid <= 1 {
		return 0, fmt.Errorf("%s holds no process id", f.Name())
	}
	return pid, nil
}

// start returns the nodes that it launched, even if it fails.
func (c *Cluster) start(ctx context.Context, names ...string) (launched []string, err error) {
	if launched, err = c.launchStopped(names); err != nil {
		return launched, err
	}
	return c.awaitServing(ctx, names, launched)
}

// awaitServing adds to the nodes that were launched any that it has to launch itself.
func (c *Cluster) awaitServing(ctx context.Context, names, launched []string) ([]string, error) {
	for _, name := range names {
		err := c.waitServing(ctx, name)
		if errors.Is(err, errEnded) && !slices.Contains(launched, name) { // it was dying when first seen
			var late []string
			late, err = c.start(ctx, name)
			launched = append(launched, late...)
		}
		if err != nil {
			return launched, err
		}
	}
	return launched, nil
}

func (c *Cluster) launchStopped(names []string) (launched []string, err error) {
	unlock, err := c.lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	for _, name := range names {
		node, err := c.Node(name)
		if err == nil && node.PID != 0 {
			err = c.signal(name, syscall.SIGCONT) // it may have been paused
		} else if err == nil {
			err = c.launch(name)
			launched = append(launched, name)
		}
		if err != nil {
			return launched, err
		}
	}
	return launched, nil
}

func (c *Cluster) launch(name string) error {
	log, err := os.OpenFile(c.logPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	pidFile, err := os.CreateTemp(c.path(runDir), ".pid-*")
	if err != nil {
		return err
	}
	defer os.Remove(pidFile.Name())
	defer pidFile.Close()
	if err := flock(pidFile, syscall.LOCK_EX); err != nil {
		return err
	}

	cmd := exec.Command(c.binary, "node", "run", "--config", c.configPath(name))
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.ExtraFiles = []*os.File{pidFile}
	cmd.SysProcAttr = detached(c.dieWithParent)
	if c.prepare != nil {
		c.prepare(name, cmd)
	}
	if err := startAndReap(cmd); err != nil {
		return fmt.Errorf("starting %s: %w", name, err)
	}
	if _, err = fmt.Fprintln(pidFile, cmd.Process.Pid); err == nil {
		err = os.Rename(pidFile.Name(), c.pidPath(name))
	}
	if err != nil {
		return errors.Join(err, cmd.Process.Kill())
	}
	return nil
}

// startAndReap gives the child a thread of its own, because to Linux the parent
// whose death kills a child is the thread that started it.
func startAndReap(cmd *exec.Cmd) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			_ = cmd.Wait() // its log says why it ended
		}
	}()
	return <-started
}

func (c *Cluster) signal(name string, signals ...syscall.Signal) error {
	pid, err := c.pid(name)
	if pid == 0 {
		return err
	}
	for _, signal := range signals {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return fmt.Errorf("signalling %s, process %d: %w", name, pid, err)
		}
	}
	return nil
}

func (c *Cluster) stop(names ...string) error {
	// A paused node acts on SIGTERM only once it is continued.
	left, err := c.end(names, stopGrace, syscall.SIGTERM, syscall.SIGCONT)
	return errors.Join(err, c.kill(left...))
}

func (c *Cluster) kill(names ...string) error {
	left, err := c.end(names, killGrace, syscall.SIGKILL)
	if len(left) > 0 {
		return errors.Join(err, fmt.Errorf("still running %v after being killed: %s", killGrace, strings.Join(left, ", ")))
	}
	return err
}

// end signals nodes, and returns those that are still running after the grace.
func (c *Cluster) end(names []string, grace time.Duration, signals ...syscall.Signal) (left []string, err error) {
	for _, name := range names {
		err = errors.Join(err, c.signal(name, signals...))
	}
	left = slices.Clone(names)
	for deadline := time.Now().Add(grace); ; time.Sleep(pollEvery) {
		left = slices.DeleteFunc(left, func(name string) bool {
			pid, _ := c.pid(name) // signal has reported any error
			return pid == 0
		})
		if len(left) == 0 || time.Now().After(deadline) {
			return left, err
		}
	}
}
