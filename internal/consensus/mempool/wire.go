package mempool

import (
	"errors"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	maxHeldIDs    = 4096
	maxOfferPacks = 1024
	offerBytes    = 1 << 20 // an offer takes no further pack beyond this
)

// Copy carries a pack from the acceptor that forwards it to another holder.
type Copy struct {
	Pack    ledger.Pack
	checked bool
}

// Check checks the pack whole, which a copy needs before a mempool takes it. It reads
// every payload, so it should run beside the core and not in its way.
func (c *Copy) Check(lineage *ledger.Lineage) error {
	err := pack.Check(lineage, &c.Pack)
	c.checked = err == nil
	return err
}

// Held says that the sender's present seat has checked packs whole and synced them. It is not signed:
// each acceptor hears it from the holder itself, and never passes it on.
type Held struct {
	Incarnation ledger.Incarnation
	Packs       []ledger.Hash
}

// Offer asks the leader to list packs. They come without their bodies, unless those are to ride in the block.
type Offer struct {
	Packs     []ledger.Pack
	summaries []*pack.Summary
}

func (o *Offer) parse() error {
	o.summaries = make([]*pack.Summary, len(o.Packs))
	for i := range o.Packs {
		p := &o.Packs[i]
		if p.Body != nil && p.Bytes > maxInlineBytes {
			return errors.New("a large pack is offered with its body")
		}
		err := p.CheckHashes()
		if err == nil {
			o.summaries[i], err = pack.ParseSummary(p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Copy) Code(codec *ledger.Codec) { c.Pack.Code(codec) }

func (h *Held) Code(c *ledger.Codec) {
	ledger.Uint64(c, &h.Incarnation)
	ledger.List(c, &h.Packs)
	if len(h.Packs) > maxHeldIDs {
		c.Reject("too many packs")
	}
}

// Code codes the offer, and checks and decodes its summaries when decoding.
func (o *Offer) Code(c *ledger.Codec) {
	ledger.List(c, &o.Packs)
	if len(o.Packs) > maxOfferPacks {
		c.Reject("too many packs")
	} else if c.Decoding() {
		for i := range o.Packs {
			if !pack.Reserve(c, &o.Packs[i]) {
				return
			}
		}
		if err := o.parse(); err != nil {
			c.Reject(err.Error())
		}
	}
}
