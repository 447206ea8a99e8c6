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

// noteDisksFull remembers a node's word that the client's entries wait for room.
func (d *directory) noteDisksFull() { d.busy.Store(&busyNode{errDisksFull, time.Now()}) }

// whyStalled explains a wait with no progress. It suspects the quorum only if no node has given another reason.
func (a *appender) whyStalled() error {
	c := a.client
	if c.packer != nil && c.packer.DisksFull() {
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
