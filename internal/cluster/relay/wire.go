package relay

import (
	"fmt"

	"example.com/kestrel/internal/consensus/pack"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A frame is one of these bytes, and then an ask, a response or a block.
const (
	askFrame      = 1
	responseFrame = 2
	blockFrame    = 3
)

const (
	maxAskHeights = 128
	maxBlockBytes = 128 << 20 // unpacked; no frame could hold more
)

// An ask goes from a child to a parent. With From it wants the next span named, and with
// Heights it wants those blocks. With neither it is a probe, and wants only the news.
type ask struct {
	ID    uint64       // 0 wants no answer
	Known ledger.Round // the child has the lineage up to this round

	From    ledger.Height
	After   ledger.Hash // of the block before From
	Heights []ledger.Height

	Stripe uint8 // of the Heights, or else the child's own
	Rival  bool  // the child has another primary parent

	// NodeInfo comes from a guest: a node that the plan gives no parents, since it
	// has not seen itself admitted or is a gateway only.
	NodeInfo *state.NodeInfo
	// Heard is the census: the replicas that follow by way of the sender.
	Heard bitmap
}

// A response answers an ask, unless that is for blocks and they can be sent.
type response struct {
	ID        uint64
	Refused   bool // the parent is full, or has no log to give
	Lacks     bool // it cannot send the blocks: it has waited for them, has lost them, or is full
	Committed ledger.Height

	Leader         ledger.Seat
	HealthyThrough ledger.Height
	Acceptors      []Contact // for a guest, and a child in another round
	Admitted       bool      // the parent's membership has the guest's node info

	Charters []*ledger.Charter
	Snapshot *state.Snapshot // if Commit starts at its checkpoint, not where asked
	Commit   ledger.Commit   // names the span
	Bytes    uint64          // about how large that is
	More     bool            // the parent could name later blocks
	Blocks   []*state.Block  // if the span comes whole
}

// A block travels in a frame of its own, which is passed on as it came.
type block struct {
	*state.Block
	encoded []byte // the frame, or nil
}

// A packedBlock is the body of that frame. Its packs go to the disk as they are.
type packedBlock struct {
	proposal ledger.Proposal
	records  []byte
	packs    []pack.Pack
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

func (b *block) frame() []byte {
	if b.encoded != nil {
		return b.encoded
	}
	packed := &packedBlock{proposal: b.Proposal, records: b.Records}
	if len(b.Entries) > 0 {
		packed.packs = []pack.Pack{pack.Of(b.Entries)}
	}
	return ledger.Append([]byte{blockFrame}, packed)
}

// decode returns an *ask, a *response or a *block. The bodies of blocks match their headers.
func decode(frame []byte) (any, error) {
	switch {
	case len(frame) > 0 && frame[0] == askFrame:
		a := new(ask)
		return a, ledger.Unmarshal(frame[1:], a)
	case len(frame) > 0 && frame[0] == responseFrame:
		p := new(response)
		return p, ledger.Unmarshal(frame[1:], p)
	case len(frame) > 0 && frame[0] == blockFrame:
		return decodeBlock(frame)
	default:
		return nil, fmt.Errorf("%w: unknown kind", ledger.ErrMalformed)
	}
}

func decodeBlock(frame []byte) (*block, error) {
	var packed packedBlock
	if err := ledger.Unmarshal(frame[1:], &packed); err != nil {
		return nil, err
	}
	entries, err := pack.Open(packed.packs, maxBlockBytes)
	if err != nil {
		return nil, err
	}
	b, err := state.Open(&ledger.Block{Proposal: packed.proposal, Records: packed.records, Entries: entries})
	if err != nil {
		return nil, err
	}
	b.Packs = packed.packs
	return &block{b, frame}, nil
}

func (b *packedBlock) Code(c *ledger.Codec) {
	b.proposal.Code(c)
	c.Bytes(&b.records)
	ledger.List(c, &b.packs)
}

func (a *ask) Code(c *ledger.Codec) {
	ledger.Uint64(c, &a.ID)
	a.Known.Code(c)
	ledger.Uint64(c, &a.From)
	a.After.Code(c)
	ledger.Each(c, &a.Heights, func(h *ledger.Height) { ledger.Uint64(c, h) })
	ledger.Byte(c, &a.Stripe)
	if len(a.Heights) > maxAskHeights || a.Stripe >= stripes {
		c.Reject("too many heights, or no such stripe")
	}
	c.Bool(&a.Rival)
	ledger.Optional(c, &a.NodeInfo)
	c.Bytes((*[]byte)(&a.Heard))
}

func (p *response) Code(c *ledger.Codec) {
	ledger.Uint64(c, &p.ID)
	c.Bool(&p.Refused)
	c.Bool(&p.Lacks)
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
	ledger.Uint64(c, &p.Bytes)
	c.Bool(&p.More)
	ledger.Pointers(c, &p.Blocks)
}
