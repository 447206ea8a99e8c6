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
	switch last := len(holes) - 1; {
	case last < 0 || holes[last].High != differ-1:
		heights = ranges.Range{Low: differ, High: blockstore.EveryHeight.High}.Bottom(p.compared)
	case holes[last].Len() > 2*blockstore.CertifiedWithin:
		heights = toCertificate(holes[last].Low + (holes[last].High-holes[last].Low)/2)
	default:
		heights = holes[last]
	}
	more = len(p.searched.Holes(heights)) > 0
	p.searched = p.searched.With(heights)
	return heights, more
}
