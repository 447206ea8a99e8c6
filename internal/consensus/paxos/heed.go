package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/internal/datapath/mempool"
	"example.com/kestrel/ledger"
)

// Every hospital holds a node's key, and a released machine may be thrown out with
// its key still on it. So only seated members have a say in who leads, and a released
// key no longer reads or writes the log. Each node goes by the membership that it has
// committed. If that is too old to seat a true leader or candidate, their heartbeats show
// that they are ahead, and it fetches the blocks that say so.

// dismissedFor is how long a node believes others that it is released. The belief
// lapses because the node may be given roles again.
const dismissedFor = 5 * time.Second

// seated reports whether a node has a role, or still holds a certified seat.
func (c *Core) seated(node ledger.Key) bool {
	if m := c.membership().Member(node); m != nil && m.Seated() {
		return true
	}
	certified := c.chain.Charter() // a recovery's seats are not in the membership yet
	return slices.Contains(certified.Acceptors.Nodes(), node)
}

func (c *Core) released(node ledger.Key) bool { return c.membership().Released(node) }

// heeds reports whether the sender may send such a message.
// Revoked and convicted keys are turned away before they reach the core.
func (c *Core) heeds(from ledger.Key, message Message) bool {
	if c.suspects(from) && !c.heedsSuspect(message) {
		return false
	}
	switch message.(type) {
	case *Fetch, *Request, *Barrier:
		return !c.released(from)
	case *Propose, *Certify, *Transfer, *mempool.Copy, *mempool.Held, *mempool.Offer:
		return c.seated(from)
	case *PreVote, *Book, *Stop, *Prepare:
		if !c.seated(from) {
			c.Wake()
			c.sendHeartbeat(from, false) // one of the two is behind, and learns so
			return false
		}
	}
	return true
}

// doubt takes the heartbeat of a leader that this node's membership does not seat. A node that was down
// when it was released can fetch nothing, so such a leader may be the only one who can tell it.
// If no seated leader is heard, the status passes that news on. The core does not act on it.
func (c *Core) doubt(m *Heartbeat) {
	c.Wake()
	if m.Dismissed && !c.leaderAlive() {
		c.view.rumouredUntil = c.now + dismissedFor
	}
}

// rumoured reports whether the status should pass on such news of a release. It does not for a node that
// no leader would speak to anyway, nor for a candidate that a majority has answered, since operators
// need that candidate's status in order to vouch.
func (c *Core) rumoured() bool {
	unspokenTo := (c.NodeInfo.Replica || c.NodeInfo.GatewayOnly) && !c.seated(c.seat.Node)
	backed := c.campaign != nil && c.campaign.book != nil
	return c.now < c.view.rumouredUntil && !c.leaderAlive() && !unspokenTo && !backed
}

// askRival fetches, now and then, from a leader that is ahead of this node and is not the
// one that it believes. That one may be a released key, which an old membership still seats.
func (c *Core) askRival(node ledger.Key) {
	p := c.view.peers[node]
	if p != nil && c.view.leader != (ledger.Round{}) && node != c.view.leader.Leader.Node && p.Committed > c.chain.Height() && c.now >= p.askAt {
		p.askAt = c.now + fetchTimeout
		c.send(&Fetch{From: c.chain.Height() + 1, After: c.chain.Hash(), Known: ledger.MaxRound(c.follow.known, c.chain.Committed().Round)}, node)
	}
}

// hearDismissal believes that this node is released once two nodes say so, of which one is seated. On one node's word,
// a corrupt leader could send every acceptor away, and with them all who could take the request for its replacement.
func (c *Core) hearDismissal(from ledger.Key) {
	believed := len(c.chain.Charter().Acceptors) < 3 && c.seated(from) // there may be no other to say so
	for node, p := range c.view.peers {
		believed = believed || node != from && p.Dismissed && c.now < p.aliveUntil && (c.seated(from) || c.seated(node))
	}
	if believed {
		c.view.dismissedUntil = c.now + dismissedFor
	}
}

// dismissed reports whether other nodes say that this one is released.
func (c *Core) dismissed() bool { return c.now < c.view.dismissedUntil }
