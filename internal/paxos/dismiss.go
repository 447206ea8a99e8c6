package paxos

import (
	"time"

	"example.com/kestrel/ledger"
)

// A released machine may be thrown out with its key still on it, so the key no
// longer reads or writes the log. A node that was down when it was released
// therefore cannot read of that, and is told by the leader's pulses instead.

// dismissedFor is how long it takes the leader's word, for it may be given parts again.
const dismissedFor = 5 * time.Second

func (c *Core) released(node ledger.Key) bool { return c.roster().Released(node) }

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

// Released reports whether the node may be switched off, as far as it knows.
func (s *Status) Released() bool {
	return s.Dismissed || s.Roster.Released(s.Seat.Node)
}
