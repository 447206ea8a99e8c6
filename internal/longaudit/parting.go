package longaudit

import (
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A parting is the search for where two branches part, when the auditor has forgotten all but their ends.
type parting struct {
	compared int // how many blocks of the two branches are then compared, for double votes
	searched ranges.Ranges
}

// next returns the heights to fetch, given the lowest at which the branches are known to differ. It bisects what lies below that.
func (p *parting) next(differ ledger.Height) (heights ranges.Range, more bool) {
	holes := p.searched.Holes(ranges.Range{Low: 1, High: differ - 1})
	if n := len(holes); n == 0 || holes[n-1].High != differ-1 {
		heights = ranges.Range{Low: differ, High: blockstore.EveryHeight.High}.Bottom(p.compared)
	} else if heights = holes[n-1]; heights.Len() > 2*blockstore.CertifiedWithin {
		heights = toCertificate(heights.Low + (heights.High-heights.Low)/2)
	}
	more = len(p.searched.Holes(heights)) > 0
	p.searched = p.searched.With(heights)
	return heights, more
}
