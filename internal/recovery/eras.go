package recovery

import (
	"cmp"
	"maps"
	"slices"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/ledger"
)

// learnEras notes the eras that the folders have been in. An era with no commit has no charter, so its
// recovery is taken from those that were signed earlier. What it gave up is then no longer taken for the log.
func (s *Survivors) learnEras(earlier []*ledger.Recovery) error {
	for _, f := range s.folders {
		if !s.lineage.Disowned(f.era) {
			s.eras = append(s.eras, f.era)
		}
	}
	for _, r := range earlier {
		if !slices.Contains(s.eras, r.Era()) {
			continue
		}
		if err := s.lineage.AddRecovery(r); err != nil {
			return err
		}
	}
	return nil
}

// Latest returns the recovery of the last era that the survivors show, or nil. Until an era has a commit, only the hard states have that.
func (s *Survivors) Latest() *ledger.Recovery {
	latest := s.lineage.Recovery(s.lineage.Latest())
	for _, f := range s.folders {
		var r chain.Recovery
		held := safety.Disk{HardState: f.found.HardState}.Recovery()
		if ledger.Unmarshal(held, &r) != nil || s.lineage.CheckRecovery(&r.Signed) != nil || s.lineage.Disowned(r.Signed.Era()) {
			continue
		}
		if latest == nil || r.Signed.Era() > latest.Era() {
			latest = &r.Signed
		}
	}
	return latest
}

// A ShownEra is one that has reached some node, whether or not the folders and the registrar remember it.
type ShownEra struct {
	Recovery *ledger.Recovery
	First    *ledger.Charter // goes on from the recovery's base; nil if only an anchor shows the era
}

// ErasInEvidence returns those that the given evidence and the folders' own show, in order. It verifies only their recoveries.
func (s *Survivors) ErasInEvidence() ([]ShownEra, error) {
	if err := s.gatherEvidence(); err != nil {
		return nil, err
	}
	eras := map[ledger.Signature]ShownEra{}
	for _, e := range []*Evidence{&s.held, &s.Given} {
		for _, c := range e.charters {
			r := c.Recovery
			if r == nil && c.Anchor != nil {
				r = c.Anchor.Recovery
			}
			if r == nil || s.lineage.CheckRecovery(r) != nil {
				continue
			}
			first := eras[r.Signature].First
			if c.Base.Tip() == r.Base && (first == nil || s.judge.Has(c.Link())) {
				first = c
			}
			eras[r.Signature] = ShownEra{r, first}
		}
	}
	return slices.SortedFunc(maps.Values(eras), func(a, b ShownEra) int { return cmp.Compare(a.Recovery.Era(), b.Recovery.Era()) }), nil
}

// Shows reports whether the survivors show that an era has reached some node.
func (d *Draft) Shows(era uint64) bool {
	return d.lineage.Recovery(era) != nil || slices.Contains(d.eras, era)
}

// maxAncestors bounds the hashes by which a later recovery can tell the branch that this one keeps.
const maxAncestors = 1 << 16

// Ancestors returns the hashes of the blocks below a draft's base, its parent's first, as far down as the draft and the folders link them.
func (s *Survivors) Ancestors(d *Draft) (hashes []ledger.Hash) {
	carried := map[ledger.Hash]*ledger.Header{}
	for _, span := range slices.Concat(d.Earlier, d.Spans) {
		for _, b := range span.Blocks {
			carried[b.Hash()] = &b.Header
		}
	}
	for block := d.Base(); block != nil && block.Height > 1 && len(hashes) < maxAncestors; {
		hashes = append(hashes, block.Parent)
		parent := carried[block.Parent]
		for i := 0; parent == nil && i < len(s.folders); i++ {
			if h, err := s.folders[i].Header(block.Height - 1); err == nil && h.Hash() == block.Parent {
				parent = h
			}
		}
		block = parent
	}
	return hashes
}

// underCeiling returns the part of a span that may be kept, or nil. No survivor need have a certificate of just the last such block.
func underCeiling(span *ledger.Span, ceiling *ledger.Certificate) *ledger.Span {
	if ceiling == nil || span.Certificate.Tip.Height <= ceiling.Tip.Height {
		return span
	}
	last := slices.IndexFunc(span.Blocks, func(b *ledger.Block) bool { return b.Tip() == ceiling.Tip })
	if last < 0 {
		return nil
	}
	return &ledger.Span{Blocks: span.Blocks[:last+1], Certificate: *ceiling}
}
