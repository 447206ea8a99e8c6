package ledger

import "slices"

// Where an outline is lost, the blocks before it may have no certificate short of it. Their span then goes on with bare headers.
// In memory those are its Beyond, so that no one takes them for empty blocks. Encoded, they are blocks with no packs and no control records.

// IsBare reports whether a block is only a proposal. Every true block has control records.
func (b *Block) IsBare() bool { return len(b.Records) == 0 && len(b.Packs) == 0 }

// WithBare returns the span as it is encoded.
func (s *Span) WithBare() *Span {
	if len(s.Beyond) == 0 {
		return s
	}
	joined := &Span{Blocks: slices.Clip(s.Blocks), Certificate: s.Certificate}
	for _, p := range s.Beyond {
		joined.Blocks = append(joined.Blocks, &Block{Proposal: p})
	}
	return joined
}

// SplitBare moves the bare blocks at the end of a decoded span to its Beyond. It leaves the first block where it is.
func (s *Span) SplitBare() {
	n := len(s.Blocks)
	for n > 1 && s.Blocks[n-1].IsBare() {
		n--
	}
	if n < len(s.Blocks) {
		s.Blocks, s.Beyond = s.Blocks[:n:n], s.Commit(n).Proposals
	}
}
