package recovery

import (
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A lack is blocks that may be abandoned, and of which one source does not give every entry. It is a gap only if the other sources do not either.
type lack struct {
	source  string
	heights blockstore.Range
	block   *ledger.Header // if there is one height, and the source has its header
}

// noteHole notes the abandoned blocks whose outlines or certificates a folder has lost.
func (o *Orphans) noteHole(f *folder, heights blockstore.Range) {
	for h := heights.Low; h <= heights.High; h++ {
		l := lack{source: f.dir, heights: blockstore.Range{Low: h, High: h}}
		if p, err := f.proposal(h); err == nil {
			l.block = new(p.Header)
		}
		o.lacks = append(o.lacks, l)
	}
}

// Gaps says, in sentences, where a source shows abandoned blocks whose entries no source has given.
func (o *Orphans) Gaps() []string {
	gaps := slices.Clone(o.gaps)
	// A height stands for a block only if the log can have given up no two there.
	recovery := o.lineage.Recovery(o.era)
	oneBranch := o.era == 1 && recovery != nil && len(recovery.Proof) == 0
	open := map[string]blockstore.Ranges{}
	for _, l := range o.lacks {
		if l.block != nil && o.taken[l.block.Hash()] && o.unlisted(l.block) == 0 {
			continue
		}
		for l.block == nil && oneBranch && l.heights.Len() > 0 && o.wholeAt[l.heights.Low] {
			l.heights.Low++
		}
		open[l.source] = open[l.source].With(l.heights)
	}
	for _, source := range slices.Sorted(maps.Keys(open)) {
		for _, hole := range open[source] {
			gaps = append(gaps, fmt.Sprintf("%s lacks entries of %v, which may be abandoned", source, hole))
		}
	}
	return gaps
}
