package paxos

import (
	"time"

	"example.com/kestrel/ledger"
)

// A released machine may be thrown out with its key still on it, so the key no
// longer reads or writes the log. A node that was down when it was released
// therefore cannot read of that, and is told by the leader's pulses instead.

// dismissedFor is how long a node believes the leader that it is released. The belief
// lapses because the node may be given parts again.
const dismissedFor = 5 * time.Second

// released reports whether the committed roster has released the node.
func (c *Core) released(node ledger.Key) bool { return c.roster().Released(node) }

// dismissed reports whether the leader has lately said that this node is released.
func (c *Core) dismissed() bool { return c.now < c.view.dismissedUntil }

// deniedToReleased reports whether a released node is asking to read or write the log.
// Revoked and convicted keys are turned away before they reach the core.
func (c *Core) deniedToReleased(from ledger.Key, message Message) bool {
	switch message.(type) {
	case *Submit, *Missing, *Fetch, *Request:
		return c.released(from)
	default:
		return false
	}
}
