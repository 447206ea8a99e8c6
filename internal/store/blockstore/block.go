package blockstore

import "example.com/kestrel/ledger"

// A storedBlock is a block as a segment holds it: an outline, with whichever bodies rode in it.
type storedBlock struct {
	blockHead
	packs   []ledger.Listing
	records []byte
}

// A blockHead is all that a replay needs of a block.
type blockHead struct {
	proposal ledger.Proposal
	whole    uint64 // WholeBytes
	weight   uint64
}

var blockHeadBytes = ledger.Size(&blockHead{})

func (h *blockHead) Code(c *ledger.Codec) {
	h.proposal.Code(c)
	ledger.Uint64(c, &h.whole)
	ledger.Uint64(c, &h.weight)
}

func (b *storedBlock) Code(c *ledger.Codec) {
	b.blockHead.Code(c)
	ledger.List(c, &b.packs)
	c.Bytes(&b.records)
}

// decodeBlock returns nil if a record's body is not a block.
func decodeBlock(body []byte) *ledger.Block {
	var b storedBlock
	if ledger.Unmarshal(body, &b) != nil {
		return nil
	}
	return &ledger.Block{Proposal: b.proposal, Packs: b.packs, Records: b.records}
}

// WholeBytes returns about what a block takes with all its entries unpacked, whichever bodies this copy has.
func WholeBytes(b *ledger.Block) int {
	bytes := ledger.Size(b)
	for i := range b.Packs {
		bytes += int(b.Packs[i].Bytes) - len(b.Packs[i].Body)
	}
	return bytes
}

// A Measure says which size of a block counts against the bound of a read.
type Measure bool

// A reader that will add the bodies counts them from the start.
const (
	AsStored Measure = false
	AsWhole  Measure = true
)

func (m Measure) pick(stored, whole int) int {
	if m == AsWhole {
		return whole
	}
	return stored
}
