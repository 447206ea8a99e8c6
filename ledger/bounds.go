package ledger

import "fmt"

// Whatever can be made can be carried. These are the bounds on all that the log keeps, and on what carries it.
// A voter refuses anything beyond the first five groups. TestWhateverCanBeMadeCanBeCarried, in package node, does the sums.
const (
	// An entry.
	MaxPayloadBytes = 1 << 20

	// A pack. The bytes are those of its entries, unpacked.
	MaxPackEntries = 1 << 13
	MaxPackBytes   = 4 << 20

	// A block. Its outline is all of it but the packs' bodies, and includes its control records.
	MaxBlockPacks   = 1 << 10
	MaxBlockEntries = 4 * MaxPackEntries
	MaxBlockBytes   = 2 * MaxPackBytes
	MaxOutlineBytes = 8 << 20

	// The blocks from one certificate to the next, which a reader must be sent together. See [Block.Weight].
	MaxSpanBlocks  = 256
	MaxSpanEntries = 4 * MaxBlockEntries
	MaxSpanBytes   = 64 << 20

	// A charter, without its anchor.
	MaxCharterBytes = 8 << 20

	// What carries them: a frame between nodes, an object in the archive, and a page of a read.
	MaxFrameBytes  = 128 << 20
	MaxObjectBytes = 128 << 20
	MaxPageBytes   = 256 << 20
)

// A Bulk is the size of a block, whichever of its bodies are at hand.
type Bulk struct {
	Entries      uint64 // of its packs, skipped or not
	Bytes        uint64 // of those entries, unpacked
	OutlineBytes uint64
}

// Bulk measures the block.
func (b *Block) Bulk() Bulk {
	bulk := Bulk{OutlineBytes: uint64(Size(b))}
	for i := range b.Packs {
		bulk.Entries += b.Packs[i].Count
		bulk.Bytes += b.Packs[i].Bytes
		bulk.OutlineBytes -= uint64(len(b.Packs[i].Body))
	}
	return bulk
}

// Weight is the part of MaxSpanBytes that the block uses up. Its entries and the block itself have
// a least weight each, so blocks that are within that one bound are within the other two of a span.
func (b *Block) Weight() int {
	bulk := b.Bulk()
	whole := bulk.OutlineBytes + bulk.Bytes + uint64(len(b.Packs)) // a body may have one byte more than its entries
	return int(max(whole, bulk.Entries*(MaxSpanBytes/MaxSpanEntries), MaxSpanBytes/MaxSpanBlocks))
}

// CheckBounds requires a block that is within the bounds, whichever of its bodies it carries.
func (b *Block) CheckBounds() error {
	for i := range b.Packs {
		l := &b.Packs[i]
		if err := l.checkBounds(); err != nil {
			return fmt.Errorf("block %d: %w", b.Height, err)
		}
		if uint64(len(l.Body)) > l.Bytes+1 {
			return fmt.Errorf("block %d: the body of pack %d of %s is larger than its entries", b.Height, l.Number, l.Signer.Name)
		}
	}
	bulk := b.Bulk()
	if len(b.Packs) > MaxBlockPacks || bulk.Entries > MaxBlockEntries || bulk.Bytes > MaxBlockBytes || bulk.OutlineBytes > MaxOutlineBytes {
		return fmt.Errorf("block %d is too large: it has %d packs, %d entries of %d bytes, and an outline of %d bytes",
			b.Height, len(b.Packs), bulk.Entries, bulk.Bytes, bulk.OutlineBytes)
	}
	return nil
}
