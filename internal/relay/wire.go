package relay

import (
	"fmt"

	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

// A frame is one of these bytes, and then an ask or a parcel.
const (
	askFrame    = 1
	parcelFrame = 2
)

// An ask goes from a child to a parent.
type ask struct {
	ID    uint64       // 0 wants no answer
	Known ledger.Round // the child has the lineage up to this round
	After ledger.Hash  // of the block before From, if it wants the next span

	// With no From, it is a glance: it wants only the news. With no Through it
	// wants the next span, however long. With both it wants those blocks, a stripe.
	From, Through ledger.Height
	MaxBytes      uint64 // about the most in the next span

	// Card comes from a guest: a node that the plan gives no parents, since it
	// has not seen itself admitted or is a gateway only.
	Card *state.Card
	// Heard is the census: the replicas that follow by way of the sender.
	Heard bitmap
}

// A parcel answers an ask. A stripe may take several.
type parcel struct {
	ID        uint64
	Refused   bool // the parent is full, or has no log to give
	Committed ledger.Height

	Leader         ledger.Seat
	HealthyThrough ledger.Height
	Acceptors      []Contact // for a guest, and a child in another round
	Admitted       bool      // the parent's roster has the guest's card

	Charters []*ledger.Charter
	Snapshot *state.Snapshot // if Commit starts at its checkpoint, not where asked
	Commit   ledger.Commit   // of the whole span, if that was asked for
	Blocks   []*state.Block
}

// A Contact says where a node is, by another's word.
type Contact struct {
	Key                        ledger.Key
	PeerAddress, ClientAddress string
}

// Contacts lists the acceptors that the roster wants, and that may be spoken to.
func Contacts(roster *state.Roster) []Contact {
	var contacts []Contact
	for _, m := range roster.Acceptors() {
		if !roster.IsRevoked(m.Key()) {
			contacts = append(contacts, Contact{m.Key(), m.PeerAddress, m.ClientAddress})
		}
	}
	return contacts
}

func (a *ask) frame() []byte    { return ledger.Append([]byte{askFrame}, a) }
func (p *parcel) frame() []byte { return ledger.Append([]byte{parcelFrame}, p) }

// decode returns an ask, a parcel or an error.
func decode(frame []byte) (a *ask, p *parcel, err error) {
	switch {
	case len(frame) > 0 && frame[0] == askFrame:
		a = new(ask)
		err = ledger.Unmarshal(frame[1:], a)
	case len(frame) > 0 && frame[0] == parcelFrame:
		p = new(parcel)
		err = ledger.Unmarshal(frame[1:], p)
	default:
		err = fmt.Errorf("%w: unknown kind", ledger.ErrMalformed)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("relay frame: %w", err)
	}
	return a, p, nil
}

func (a *ask) Code(c *ledger.Codec) {
	ledger.Uint64(c, &a.ID)
	a.Known.Code(c)
	a.After.Code(c)
	ledger.Uint64(c, &a.From)
	ledger.Uint64(c, &a.Through)
	ledger.Uint64(c, &a.MaxBytes)
	ledger.Optional(c, &a.Card)
	c.Bytes((*[]byte)(&a.Heard))
}

func (p *parcel) Code(c *ledger.Codec) {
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
	p.Commit.Code(c)
	ledger.Pointers(c, &p.Blocks)
}
