package store

import (
	"example.com/kestrel/internal/consensus/pack"
	"example.com/kestrel/ledger"
)

// A packedBlock is a block as a segment holds it.
type packedBlock struct {
	blockHead
	records []byte
	packs   []pack.Pack
}

// A blockHead is all that a replay needs of a block.
type blockHead struct {
	proposal ledger.Proposal
	unpacked uint64 // blockBytes
}

var blockHeadBytes = ledger.Size(&blockHead{})

func (h *blockHead) Code(c *ledger.Codec) {
	h.proposal.Code(c)
	ledger.Uint64(c, &h.unpacked)
}

func (p *packedBlock) Code(c *ledger.Codec) {
	p.blockHead.Code(c)
	c.Bytes(&p.records)
	ledger.List(c, &p.packs)
}

// packBlock packs the entries itself if they came without packs, so that a node
// that copies the log needs no more room for it than those that saw it made.
func packBlock(b *ledger.Block, packs []pack.Pack) *packedBlock {
	if packs == nil && len(b.Entries) > 0 {
		packs = []pack.Pack{pack.Of(b.Entries)}
	}
	return &packedBlock{blockHead{b.Proposal, uint64(blockBytes(b))}, b.Records, packs}
}

// unpackBlock returns nil if the body is not a block.
func unpackBlock(body []byte) *ledger.Block {
	var p packedBlock
	if ledger.Unmarshal(body, &p) != nil {
		return nil
	}
	entries, err := pack.Open(p.packs, int(p.unpacked))
	if err != nil {
		return nil
	}
	return &ledger.Block{Proposal: p.proposal, Records: p.records, Entries: entries}
}

var emptyBlockBytes = ledger.Size(&ledger.Block{})

// blockBytes is ledger.Size, at a fraction of the cost for each entry.
func blockBytes(b *ledger.Block) int {
	return emptyBlockBytes + len(b.Records) + pack.PlainBytes(b.Entries)
}
