package ledger

import (
	"cmp"
	"crypto/ed25519"
)

// A NodeInfo is what a node says of itself. The node signs it, so whoever passes it on cannot
// send others to a false address. Those of founders come from genesis, and have no signature.
type NodeInfo struct {
	Enrolment     Enrolment
	Serial        uint64 // of two, the higher is the later
	PeerAddress   string
	ClientAddress string
	Site          string   // where it runs, if that is shared with other hospitals' nodes
	Replica       bool     // it follows the log even when it has no role
	Scoped        bool     // it is a Replica that holds no bodies. What it may be given rests on its certificate, and not on this
	GatewayOnly   bool     // it holds no log, and takes no part
	HasArchive    bool     // it has been given an address for the archive
	ForwardsNone  bool     // its uplink is narrow, so other replicas should not take bodies from it
	Version       string   // of its program, for operators
	Protocol      Protocol // the latest that its program has; 0 in genesis
	Signature     Signature
}

// NodeInfo returns what genesis says of a founder.
func (f *Founder) NodeInfo() NodeInfo {
	return NodeInfo{Enrolment: f.Enrolment, PeerAddress: f.PeerAddress, ClientAddress: f.ClientAddress}
}

// Location names the nodes that are near this one.
func (n *NodeInfo) Location() string { return cmp.Or(n.Site, n.Enrolment.Hospital) }

// Same reports whether the two say the same, whenever each was signed.
func (n NodeInfo) Same(o NodeInfo) bool {
	n.Serial = o.Serial
	n.Signature = o.Signature
	return n == o
}

func (n *NodeInfo) message(log Hash) []byte {
	return message(kindNodeInfo, func(c *Codec) {
		log.Code(c)
		n.codeClaim(c)
	})
}

// Sign returns the node info, signed with its node's key.
func (n NodeInfo) Sign(log Hash, key ed25519.PrivateKey) NodeInfo {
	n.Signature = sign(key, n.message(log))
	return n
}

// Verify requires the signature of the key in the enrolment, which it does not check.
func (n *NodeInfo) Verify(log Hash) error {
	return verify(n.Enrolment.Key, n.message(log), n.Signature)
}

// CheckNode requires a node's enrolment, under the root key of the latest era that is known.
func (l *Lineage) CheckNode(e *Enrolment) error { return e.Verify(l.LatestRoot(), RoleNode) }

// CheckNodeInfo requires node info that an enrolled node has signed for this log.
func (l *Lineage) CheckNodeInfo(n *NodeInfo) error {
	if err := l.CheckNode(&n.Enrolment); err != nil {
		return err
	}
	return n.Verify(l.id)
}

func (n *NodeInfo) codeClaim(c *Codec) {
	n.Enrolment.Code(c)
	Uint64(c, &n.Serial)
	c.String(&n.PeerAddress)
	c.String(&n.ClientAddress)
	c.String(&n.Site)
	n.codeFollowing(c)
	c.Bool(&n.GatewayOnly)
	c.Bool(&n.HasArchive)
	c.Bool(&n.ForwardsNone)
	c.String(&n.Version)
	Byte(c, &n.Protocol)
}

// codeFollowing codes Replica and Scoped as one byte.
func (n *NodeInfo) codeFollowing(c *Codec) {
	const whole, scoped = 1, 2
	var follows uint8
	switch {
	case n.Scoped:
		follows = scoped
	case n.Replica:
		follows = whole
	}
	Byte(c, &follows)
	if follows > scoped {
		c.Reject("unknown kind of replica")
	} else if c.Decoding() {
		n.Replica, n.Scoped = follows != 0, follows == scoped
	}
}

func (n *NodeInfo) Code(c *Codec) {
	n.codeClaim(c)
	n.Signature.Code(c)
}
