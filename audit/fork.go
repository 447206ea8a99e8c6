package audit

import (
	"slices"

	"example.com/kestrel/ledger"
)

// A Fork is where two committed histories part. If headers are missing from the
// evidence, they may have parted earlier.
type Fork struct {
	Height   ledger.Height   // of the first block in which they differ
	Position ledger.Position // where that block starts
	// Recovered says that the recovery key has since chosen a branch, and the log has
	// gone on from there.
	Recovered bool
	Era       uint64 // of the blocks that the other history leaves out
}

// A Gap is charters that the evidence lacks between two committed blocks, so that it cannot show
// whether one descends from the other. Anchored receipts leave such gaps. The published lineage fills them.
type Gap struct {
	After, Through ledger.Round // the charters are of rounds above After, up to Through
	Charter        ledger.Hash  // the last of them
}

// A term is the committed blocks of one charter, in order of height.
type term struct {
	*ledger.Charter
	hash   ledger.Hash
	blocks []*block
}

func (t *term) top() *block { return t.blocks[len(t.blocks)-1] }

// terms returns, in order of round, all that the evidence shows to be committed:
// certified blocks, their ancestors, and the bases in their lineages. It works
// from the top down, so an unbroken chain costs one certificate's signatures.
func (a *Auditor) terms() []*term {
	for _, b := range a.blocks {
		b.committed = false // a gap below it may have been filled since an earlier report
		b.base = false
	}
	for _, c := range slices.Backward(a.certificates) {
		b := a.byHash[c.Tip.Hash]
		if b != nil && !b.committed && (b.certified || a.lineage.CheckCertificate(c, &b.Header) == nil) {
			b.certified = true
			a.commit(b)
		}
	}
	var terms []*term
	byCharter := map[ledger.Hash]*term{}
	for _, b := range slices.Backward(a.blocks) {
		if !b.committed {
			continue
		}
		t := byCharter[b.Charter]
		if t == nil {
			t = &term{Charter: a.lineage.Charter(b.Charter), hash: b.Charter}
			byCharter[b.Charter] = t
			terms = append(terms, t)
			if base := a.byHash[t.Base.Hash()]; base != nil {
				base.base = true
				a.commit(base) // which does nothing at a gap
			}
		}
		t.blocks = append(t.blocks, b)
	}
	for _, t := range terms {
		slices.Reverse(t.blocks)
	}
	slices.Reverse(terms)
	return terms
}

// commit marks b as committed, and its ancestors for as long as they pass the checks that a reader makes.
func (a *Auditor) commit(b *block) {
	for ; b != nil && !b.committed && a.lineage.CheckPlace(&b.Header) == nil; b = a.parent(b) {
		b.committed = true
		for _, end := range b.ends {
			a.commit(end)
		}
	}
}

// parent returns b's parent, if it is at hand, not yet marked, and rightly linked.
func (a *Auditor) parent(b *block) *block {
	p := a.byHash[b.Parent]
	if p == nil || p.committed || a.lineage.CheckLink(&p.Header, &b.Header) != nil {
		return nil
	}
	return p
}

// partings returns the earliest fork of each era, in order of era. There is no fork exactly when the blocks of each term can be
// on one chain, and each term begins at the top of the one before. It returns too the gaps that keep it from telling.
func (a *Auditor) partings(terms []*term) (forks []Fork, gaps []Gap) {
	found := func(in *term, height ledger.Height, position ledger.Position) {
		era := in.Round.Generation.Era()
		fork := Fork{Height: height, Position: position, Era: era, Recovered: era < terms[len(terms)-1].Round.Generation.Era()}
		if last := len(forks) - 1; last < 0 || forks[last].Era != era {
			forks = append(forks, fork)
		} else if height < forks[last].Height {
			forks[last] = fork
		}
	}
	for i, t := range terms {
		if era := t.Round.Generation.Era(); i == 0 || terms[i-1].Round.Generation.Era() != era {
			for _, rival := range a.certifiedRivals(era) {
				own := a.lineage.Recovery(era)
				found(t, min(own.Base.Height, rival.Base.Height)+1, min(own.End, rival.End))
			}
		}
		for j := 1; j < len(t.blocks); j++ {
			if low, high := t.blocks[j-1], t.blocks[j]; excludes(low, high) {
				found(t, low.Height, min(low.First, high.First))
			}
		}
		if i+1 == len(terms) {
			break
		}
		top := &t.top().Header
		next := terms[i+1]
		if next.Base.Charter == t.hash && next.Base.Height >= top.Height {
			continue
		}
		shared, gap := a.lastShared(top, &next.top().Header)
		if gap == nil {
			found(t, shared.Height+1, shared.End())
			continue
		}
		gaps = append(gaps, *gap)
		if a.lineage.Diverge(top, &next.Base.Header) {
			found(t, min(top.Height, next.Base.Height+1), min(top.First, next.Base.End()))
		}
	}
	return forks, gaps
}

// gravest returns the fork that the log has not recovered from, or else the lowest that it has, or nil.
func gravest(forks []Fork) (first *Fork) {
	for i, fork := range forks {
		if first == nil || !fork.Recovered || fork.Height < first.Height {
			first = &forks[i]
		}
	}
	return first
}

// excludes is Header.Excludes, without hashing again in the usual case.
func excludes(low, high *block) bool {
	return !follows(low, high) && low.Excludes(&high.Header)
}

// follows reports whether high is low's child under the same charter.
func follows(low, high *block) bool {
	return high.Parent == low.hash && high.Height == low.Height+1 && high.Charter == low.Charter &&
		high.First == low.End() && high.First >= low.First
}

// lastShared follows two blocks' lineages down to their common charter, and
// returns the lower of the blocks at which they leave it, or else the gap that is in the way.
func (a *Auditor) lastShared(x, y *ledger.Header) (*ledger.Header, *Gap) {
	for x.Charter != y.Charter {
		if x.Round.Less(y.Round) {
			x, y = y, x
		}
		c := a.lineage.Charter(x.Charter)
		if c == nil {
			return nil, &Gap{y.Round, x.Round, x.Charter}
		}
		x = &c.Base.Header
	}
	if x.Height < y.Height {
		return x, nil
	}
	return y, nil
}
