package forkdetector

import "example.com/kestrel/ledger"

// maxHeads bounds the headers that one gossip message may ask to have compared.
const maxHeads = 16

// maxConvicted bounds the keys that it lists. Those that are left out only draw proofs that the sender has.
const maxConvicted = 1024

// A message is head gossip, or else evidence.
type message struct {
	Gossip  *Gossip
	Exhibit []byte // see audit.Exhibit
	Proofs  ledger.Verdict
	Descent []*ledger.Header // from the exhibit's last commit down to a halted node's head
}

// A Gossip is a node's unproven word on what it knows. A false one can only draw evidence, or fail to.
type Gossip struct {
	Heads     []ledger.Header
	Signed    *ledger.Head // for the receiver to pass on to its clients
	Era       uint64       // the latest that it needs no proof of
	Forked    bool
	Convicted []ledger.Key
	Revoked   uint64 // how many keys
	Reply     bool   // it answers head gossip, and wants none back
}

func (m *message) Code(c *ledger.Codec) {
	ledger.Optional(c, &m.Gossip)
	c.Bytes(&m.Exhibit)
	ledger.Pointers(c, (*[]*ledger.Proof)(&m.Proofs))
	ledger.Pointers(c, &m.Descent)
	if len(m.Descent) > maxDescentHeaders {
		c.Reject("too long a descent")
	}
}

func (b *Gossip) Code(c *ledger.Codec) {
	ledger.List(c, &b.Heads)
	if len(b.Heads) > maxHeads {
		c.Reject("head gossip with too many heads")
	}
	ledger.Optional(c, &b.Signed)
	ledger.Uint64(c, &b.Era)
	c.Bool(&b.Forked)
	ledger.Each(c, &b.Convicted, func(key *ledger.Key) {
		key.Code(c)
		if len(b.Convicted) > maxConvicted {
			c.Reject("head gossip with too many convicted keys")
		}
	})
	ledger.Uint64(c, &b.Revoked)
	c.Bool(&b.Reply)
}
