package follow

import (
	"fmt"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A frame is one of these bytes, and then an ask or a response.
const (
	spanAskFrame    = 1
	spanReplyFrame  = 2
	spanStreamFrame = 3 // a response that more will follow
)

// A spanAsk goes from a child to a parent. With From it wants the next span.
// Without, it is a probe, and wants only the news.
type spanAsk struct {
	ID    uint64       // 0 wants no answer
	Known ledger.Round // the child has the lineage up to this round

	From     ledger.Height
	After    ledger.Hash // of the block before From
	MaxBytes uint64
	Hedge    bool           // the child has another primary parent
	Stream   bool           // send the later spans too, for streamFor, without being asked
	Chunks   state.ChunkIDs // those that it has, while it collects a snapshot

	// NodeInfo comes from an unplaced node: one that the tree gives no parents, since it
	// has not seen itself admitted or is a gateway only.
	NodeInfo *state.NodeInfo
	// Heard is the census: the replicas that follow by way of the sender.
	Heard bitmap
}

// A spanReply answers an ask.
type spanReply struct {
	ID        uint64
	More      bool // the ask is a stream, and this is not its last response; the frame's kind says so
	Refused   bool // the parent is full, or has no log to give
	Committed ledger.Height

	Leader         ledger.Seat
	HealthyThrough ledger.Height
	Acceptors      []Contact // for an unplaced node, and a child in another round
	Admitted       bool      // the parent's membership has the node info of the unplaced node

	Charters    []*ledger.Charter
	Snapshot    *state.Snapshot // a part of it, if Blocks start at its checkpoint and not where asked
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

// VotingContacts is Contacts, with a leaver that still votes in the place of each newcomer that does not yet. A newcomer may be dead, or lack the log.
func VotingContacts(membership *state.Membership, charter *ledger.Charter) []Contact {
	votes := func(key ledger.Key) bool {
		_, seated := charter.Acceptors.SeatOf(key)
		return seated
	}
	leavers := membership.Keys(func(m *state.Member) bool { return m.IsLeaver() && votes(m.Key()) && !membership.IsRevoked(m.Key()) })
	contacts := Contacts(membership)
	for i := range contacts {
		if len(leavers) > 0 && !votes(contacts[i].Key) {
			m := membership.Member(leavers[0])
			contacts[i] = Contact{m.Key(), m.PeerAddress, m.ClientAddress}
			leavers = leavers[1:]
		}
	}
	return contacts
}

func (a *spanAsk) frame() []byte { return ledger.Append([]byte{spanAskFrame}, a) }

func (p *spanReply) frame() []byte {
	if p.More {
		return ledger.Append([]byte{spanStreamFrame}, p)
	}
	return ledger.Append([]byte{spanReplyFrame}, p)
}

func isSpanReply(frame []byte) bool {
	return len(frame) > 0 && (frame[0] == spanReplyFrame || frame[0] == spanStreamFrame)
}

// decodeSpanFrame returns an *ask or a *response. Blocks match their headers.
func decodeSpanFrame(frame []byte) (any, error) {
	switch {
	case len(frame) > 0 && frame[0] == spanAskFrame:
		a := new(spanAsk)
		return a, ledger.UnmarshalMessage(frame[1:], a)
	case isSpanReply(frame):
		p := &spanReply{More: frame[0] == spanStreamFrame}
		return p, ledger.UnmarshalMessage(frame[1:], p)
	default:
		return nil, fmt.Errorf("%w: unknown kind", ledger.ErrMalformed)
	}
}

func (a *spanAsk) Code(c *ledger.Codec) {
	ledger.Uint64(c, &a.ID)
	a.Known.Code(c)
	ledger.Uint64(c, &a.From)
	a.After.Code(c)
	ledger.Uint64(c, &a.MaxBytes)
	c.Bool(&a.Hedge)
	c.Bool(&a.Stream)
	a.Chunks.Code(c)
	ledger.Optional(c, &a.NodeInfo)
	c.Bytes((*[]byte)(&a.Heard))
}

func (p *spanReply) Code(c *ledger.Codec) {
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
