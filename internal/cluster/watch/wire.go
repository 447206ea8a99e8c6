package watch

import "example.com/kestrel/ledger"

// MaxHeads bounds the headers that one call or beacon may ask to have compared.
const MaxHeads = 16

// A message is a beacon, or else evidence.
type message struct {
	Beacon  *beacon
	Exhibit []byte // see audit.Exhibit
	Proofs  ledger.Verdict
}

// A beacon is a node's unproven word on what it knows. A false one can only draw evidence, or fail to.
type beacon struct {
	Heads     []ledger.Header
	Era       uint64 // the latest that it needs no proof of
	Forked    bool
	Convicted []ledger.Key
	Revoked   uint64 // how many keys
	Reply     bool   // it answers a beacon, and wants none back
}

func (m *message) Code(c *ledger.Codec) {
	ledger.Optional(c, &m.Beacon)
	c.Bytes(&m.Exhibit)
	ledger.Pointers(c, (*[]*ledger.Proof)(&m.Proofs))
}

func (b *beacon) Code(c *ledger.Codec) {
	ledger.List(c, &b.Heads)
	if len(b.Heads) > MaxHeads {
		c.Reject("a beacon with too many heads")
	}
	ledger.Uint64(c, &b.Era)
	c.Bool(&b.Forked)
	ledger.List(c, &b.Convicted)
	ledger.Uint64(c, &b.Revoked)
	c.Bool(&b.Reply)
}
