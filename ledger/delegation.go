package ledger

import "crypto/ed25519"

// A Delegation is a client's word that one node may pass its appends on, for a while.
// Without one, a node that has no role can write only as its own hospital.
type Delegation struct {
	Until     uint64 // in seconds since 1970
	Signature Signature
}

// Sign returns the delegation to a node, signed with the client's key.
func (d Delegation) Sign(log Hash, node Key, client ed25519.PrivateKey) *Delegation {
	d.Signature = sign(client, d.message(log, node))
	return &d
}

// Verify checks that the client gave the delegation to the node. The time is for the caller to check.
func (d *Delegation) Verify(log Hash, node, client Key) error {
	return verify(client, d.message(log, node), d.Signature)
}

func (d *Delegation) message(log Hash, node Key) []byte {
	return message(kindDelegation, func(c *Codec) {
		log.Code(c)
		node.Code(c)
		Uint64(c, &d.Until)
	})
}

func (d *Delegation) Code(c *Codec) {
	Uint64(c, &d.Until)
	d.Signature.Code(c)
}
