package blockstore

import (
	"slices"

	"example.com/kestrel/ledger"
)

// Hashes prove a block to a node, but a receipt, a page of a read and an archive segment must each go on to
// a certificate. A run of blocks is called bare if it has no certificate and weighs more than a span may,
// or if it ends a round and is longer than a failed leader leaves. An honest leader never makes one.
const (
	// evidenceInterval is how many heights apart certificates are kept as evidence.
	evidenceInterval = 256

	maxBareBlocks = ledger.MaxSpanBlocks
	// MaxBareEvidence is how far evidence may go without a certificate. It has the last certificate of each interval, which may be anywhere in it.
	MaxBareEvidence = 2 * evidenceInterval
	// A round's last blocks have no certificate of their own if its leader failed.
	maxBareRoundEnd = ledger.MaxSpanBlocks / 4

	// A span has only its last certificate, and may be all that its reader gets to keep. So reads stop at half the bounds.
	maxSpanBlocks = maxBareBlocks / 2
	maxSpanWeight = ledger.MaxSpanBytes / 2
)

// KeepsCertificate reports whether a certificate is kept as evidence, given the next one.
func KeepsCertificate(tip, next ledger.Tip) bool {
	return tip.Round != next.Round || tip.Height/evidenceInterval != next.Height/evidenceInterval
}

// A blockMark is what the spacing of certificates depends on in one block.
type blockMark struct {
	round     ledger.Round
	weight    int // 0 if only the evidence counts
	certified bool
}

func isCertified(m blockMark) bool { return m.certified }

// bare reports whether any of the blocks comes after too much that has no certificate.
func bare(marks []blockMark, maxBlocks int) bool {
	var blocks, weight, inRound int
	for i, m := range marks {
		newRound := i > 0 && m.round != marks[i-1].round
		if blocks >= maxBlocks || weight+m.weight > ledger.MaxSpanBytes || newRound && inRound > maxBareRoundEnd {
			return true
		}
		if newRound {
			inRound = 0
		}
		blocks++
		inRound++
		weight += m.weight
		if m.certified {
			blocks = 0
			weight = 0
			inRound = 0
		}
	}
	return false
}

func (e *Evidence) marks() []blockMark {
	marks := make([]blockMark, len(e.Proposals))
	for i := range e.Proposals {
		marks[i].round = e.Proposals[i].Round
	}
	heights := heightsOf(e.Proposals)
	for _, c := range e.Certificates {
		if heights.Has(c.Tip.Height) {
			marks[c.Tip.Height-heights.Low].certified = true
		}
	}
	return marks
}

func (c *Chain) marks() []blockMark {
	marks := c.Evidence().marks()
	for i, b := range c.Blocks {
		marks[i].weight = b.Weight()
	}
	return marks
}

// Bare reports whether consecutive proposals, taken alone, have too few certificates.
func (e *Evidence) Bare() bool { return bare(e.marks(), MaxBareEvidence) }

// BareSpan reports whether a span is too long for its one certificate.
func BareSpan(span *ledger.Span) bool {
	return bare((&Chain{Blocks: span.Blocks}).marks(), maxBareBlocks)
}

// BareChain reports whether Fill would leave a bare run. The blocks on either side count, or short chains could add up to one.
func (s *Store) BareChain(chain *Chain) bool {
	heights := Range{Low: chain.Blocks[0].Height, High: chain.Blocks[len(chain.Blocks)-1].Height}
	return bareAmong(s.provenBlockMarks, heights, chain.marks(), maxBareBlocks)
}

// BareEvidence is BareChain for FillEvidence.
func (s *Store) BareEvidence(e *Evidence) bool {
	return bareAmong(s.evidenceMarks, heightsOf(e.Proposals), e.marks(), MaxBareEvidence)
}

// HoldsBare reports whether this disk has the given blocks, and has them with too few certificates.
func (s *Store) HoldsBare(heights Range) bool {
	marks := s.blockMarks(heights)
	return marks != nil && bareAmong(s.provenBlockMarks, heights, marks, maxBareBlocks)
}

// UncertifiedBlocks returns the proven blocks on either side of some heights, up to the nearest that have certificates.
func (s *Store) UncertifiedBlocks(beside Range) Ranges {
	return uncertified(s.provenBlockMarks, beside, maxBareBlocks)
}

// UncertifiedEvidence is UncertifiedBlocks for the evidence.
func (s *Store) UncertifiedEvidence(beside Range) Ranges {
	return uncertified(s.evidenceMarks, beside, MaxBareEvidence)
}

// A markReader returns the marks of the unbroken run that has the given height, within the given range.
type markReader func(at ledger.Height, within Range) []blockMark

// neighbours returns the marks on either side of some heights, as far as the nearest certificate.
// The one above is included, since it serves the blocks below it.
func neighbours(read markReader, heights Range, maxBlocks int) (below, above []blockMark) {
	below = read(heights.Low-1, Range{Low: 1, High: heights.Low - 1}.Top(maxBlocks))
	for i, m := range slices.Backward(below) {
		if m.certified {
			below = below[i+1:]
			break
		}
	}
	above = read(heights.High+1, Range{Low: heights.High + 1, High: heights.High + ledger.Height(maxBlocks)})
	if i := slices.IndexFunc(above, isCertified); i >= 0 {
		above = above[:i+1]
	}
	return below, above
}

func bareAmong(read markReader, heights Range, marks []blockMark, maxBlocks int) bool {
	below, above := neighbours(read, heights, maxBlocks)
	return bare(slices.Concat(below, marks, above), maxBlocks)
}

func uncertified(read markReader, beside Range, maxBlocks int) Ranges {
	below, above := neighbours(read, beside, maxBlocks)
	above = slices.DeleteFunc(above, isCertified)
	around := Range{Low: beside.Low - ledger.Height(len(below)), High: beside.High + ledger.Height(len(above))}
	return Ranges{around}.Without(beside)
}

func (s *Store) provenBlockMarks(at ledger.Height, within Range) []blockMark {
	inventory := s.Inventory()
	held, isHeld := inventory.Held.Around(at)
	proven, isProven := inventory.Proven.Around(at)
	if !isHeld || !isProven {
		return nil
	}
	return s.blockMarks(within.Overlap(held).Overlap(proven))
}

// blockMarks returns nothing if any cannot be read. That damage is found and repaired as any other is.
func (s *Store) blockMarks(heights Range) []blockMark {
	places, placesErr := s.places(heights)
	proposals, proposalsErr := s.readProposals(heights)
	if placesErr != nil || proposalsErr != nil || slices.Contains(places, nil) || slices.Contains(proposals, nil) {
		return nil
	}
	marks := make([]blockMark, len(places))
	for i, p := range places {
		marks[i] = blockMark{proposals[i].Round, int(p.Block.Weight), p.certified()}
	}
	return marks
}

func (s *Store) evidenceMarks(at ledger.Height, within Range) []blockMark {
	proven, ok := s.Inventory().Proven.Around(at)
	if !ok {
		return nil
	}
	within = within.Overlap(proven)
	e, err := s.Evidence(within)
	if err != nil || len(e.Proposals) != within.Len() {
		return nil
	}
	return e.marks()
}
