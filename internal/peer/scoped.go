package peer

import "example.com/kestrel/ledger"

// The rule: a node whose certificate is scoped is sent only the topics that hold no entries. The relay and the history
// take the bodies out of the outlines that they send it. It gets its entries by the client API, which knows what it is owed.

// Scoped reports whether a node's certificate was scoped, at the last handshake with it. One comes before any frame of the node's.
func (n *Network) Scoped(node ledger.Key) bool { return n.remote(node).scoped.Load() }

// forScoped reports whether a scoped node may be sent the topic.
func (t Topic) forScoped() bool {
	return t == Control || t == Relay || t == History || t == Gossip || t == Asks
}

// forScoped reports whether the lane has such a topic. Frames on the others are sent unasked, and may be queued before any handshake.
func (l Lane) forScoped() bool { return l == controlLane || l == outlinesLane || l == backgroundLane }
