package client

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/internal/api"
)

// A busyNode is a node's refusal for one of its limits.
type busyNode struct {
	err error
	at  time.Time
}

// noteBusy remembers a node's error if it is such a refusal.
func (d *directory) noteBusy(n *node, err error) {
	if errors.Is(err, ErrBusy) {
		d.busy.Store(&busyNode{fmt.Errorf("%s: %w", n.name(), err), time.Now()})
	}
}

var errDisksFull error = refusal{ErrBusy, api.DisksFull}

// fullWordLasts is how long a node's word of full disks stands. It repeats that with each sign of life.
const fullWordLasts = 3 * api.Heartbeat

// noteDisksFull remembers a node's word that the client's entries wait for room.
func (d *directory) noteDisksFull() { d.fullAt.Store(new(time.Now())) }

// DisksFull reports whether this client's appends wait because most acceptors' disks are full. They go on by themselves once there is room.
// It is a hint for explaining a wait, and may rest on one node's word.
func (c *Client) DisksFull() bool { return c.sender.disksFull() }

func (c *sender) disksFull() bool {
	at := c.nodes.fullAt.Load()
	return at != nil && time.Since(*at) < fullWordLasts || c.packer != nil && c.packer.DisksFull()
}

// notingDisks adds to the error of a wait for appends that the disks are full, if they are.
func (c *sender) notingDisks(err error) error {
	if c.disksFull() {
		return noting(err, errDisksFull)
	}
	return err
}

// whyStalled explains a wait with no progress. It suspects the quorum only if no node has given another reason.
func (a *appender) whyStalled() error {
	c := a.client
	if c.disksFull() {
		return errDisksFull
	}
	if busy := c.nodes.busy.Load(); busy != nil && busy.at.After(a.progressAt) {
		return busy.err
	}
	if c.packer != nil && (a.stream == nil || a.stream.node == nil) {
		if err := c.packer.Refusal(); err != nil {
			return callError(err)
		}
	}
	return cmp.Or(a.trouble, errNoQuorum)
}
