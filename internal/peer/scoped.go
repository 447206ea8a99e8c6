package peer

import "example.com/kestrel/ledger"

// The rule: a node whose certificate is scoped is sent only the topics that hold no entries. The relay and the history
// take the bodies out of the outlines that they send it. It gets its entries by the client API, which knows what it is owed.
// Once outlines are off, it is sent only the topics that hold no outline, and so no key's hash.

// Scoped reports whether a node's certificate was scoped, at the last handshake with it. One comes before any frame of the node's.
func (n *Network) Scoped(node ledger.Key) bool { return n.remote(node).scoped.Load() }

// forScoped reports whether a scoped node may be sent the topic.
func (t Topic) forScoped(c *Config) bool {
	switch t {
	case Control, Gossip:
		return true
	case Relay, History, Asks:
		return c.OutlinesOff == nil || !c.OutlinesOff()
	default:
		return false
	}
}

// forScoped reports whether the lane has such a topic. Frames on the others are sent unasked, and may be queued before any handshake.
func (l Lane) forScoped() bool { return l == controlLane || l == outlinesLane || l == backgroundLane }
