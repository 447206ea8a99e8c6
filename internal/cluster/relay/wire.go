package relay

import (
	"fmt"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A frame is one of these bytes, and then an ask or a response.
const (
	askFrame      = 1
	responseFrame = 2
)

// An ask goes from a child to a parent. With From it wants the next span.
// Without, it is a probe, and wants only the news.
type ask struct {
	ID    uint64       // 0 wants no answer
	Known ledger.Round // the child has the lineage up to this round

	From     ledger.Height
	After    ledger.Hash // of the block before From
	MaxBytes uint64
	Rival    bool // the child has another primary parent

	// NodeInfo comes from a guest: a node that the plan gives no parents, since it
	// has not seen itself admitted or is a gateway only.
	NodeInfo *state.NodeInfo
	// Heard is the census: the replicas that follow by way of the sender.
	Heard bitmap
}

// A response answers an ask.
type response struct {
	ID        uint64
	Refused   bool // the parent is full, or has no log to give
	Committed ledger.Height

	Leader         ledger.Seat
	HealthyThrough ledger.Height
	Acceptors      []Contact // for a guest, and a child in another round
	Admitted       bool      // the parent's membership has the guest's node info

	Charters    []*ledger.Charter
	Snapshot    *state.Snapshot // if Blocks start at its checkpoint, not where asked
	Blocks      []*state.Block  // outlines
	Certificate ledger.Certificate
}

// A Contact says where a node is, by another's word.
type Contact struct {
	Key                        ledger.Key
	PeerAddress, ClientAddress string
}

// Contacts lists the acceptors that the membership wants, and that may be spoken to.
func Contacts(membership *state.Membership) []Contact {
	var contacts []Contact
	for _, m := range membership.Acceptors() {
		if !membership.IsRevoked(m.Key()) {
			contacts = append(contacts, Contact{m.Key(), m.PeerAddress, m.ClientAddress})
		}
	}
	return contacts
}

func (a *ask) frame() []byte      { return ledger.Append([]byte{askFrame}, a) }
func (p *response) frame() []byte { return ledger.Append([]byte{responseFrame}, p) }

// decode returns an *ask or a *response. Blocks match their headers.
func decode(frame []byte) (any, error) {
	switch {
	case len(frame) > 0 && frame[0] == askFrame:
		a := new(ask)
		return a, ledger.Unmarshal(frame[1:], a)
	case len(frame) > 0 && frame[0] == responseFrame:
		p := new(response)
		return p, ledger.Unmarshal(frame[1:], p)
	default:
		return nil, fmt.Errorf("%w: unknown kind", ledger.ErrMalformed)
	}
}

func (a *ask) Code(c *ledger.Codec) {
	ledger.Uint64(c, &a.ID)
	a.Known.Code(c)
	ledger.Uint64(c, &a.From)
	a.After.Code(c)
	ledger.Uint64(c, &a.MaxBytes)
	c.Bool(&a.Rival)
	ledger.Optional(c, &a.NodeInfo)
	c.Bytes((*[]byte)(&a.Heard))
}

func (p *response) Code(c *ledger.Codec) {
	ledger.Uint64(c, &p.ID)
	c.Bool(&p.Refused)
	ledger.Uint64(c, &p.Committed)
	p.Leader.Code(c)
	ledger.Uint64(c, &p.HealthyThrough)
	ledger.Each(c, &p.Acceptors, func(contact *Contact) {
		contact.Key.Code(c)
		c.String(&contact.PeerAddress)
		c.String(&contact.ClientAddress)
	})
	if len(p.Acceptors) > ledger.MaxGroupSeats {
		c.Reject("too many acceptors")
	}
	c.Bool(&p.Admitted)
	ledger.Pointers(c, &p.Charters)
	ledger.Optional(c, &p.Snapshot)
	ledger.Pointers(c, &p.Blocks)
	p.Certificate.Code(c)
}
