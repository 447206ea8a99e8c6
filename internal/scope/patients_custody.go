package scope

import (
	"slices"

	"example.com/kestrel/ledger"
)

// Once outlines are discarded, the sets are the only record of who is owed what. So an acceptor lets no outline go
// until its visits are on the disk, and lets no leaver go until it has copied all of the sets that can be copied.

// Spare returns the height, up to the one that is wanted, below which the sets need no outline.
// If that is lower than is wanted, they are saved early. It does not block.
func (p *Patients) Spare(wanted ledger.Height) ledger.Height {
	v := p.view.Load()
	below := v.high + 1
	if i := slices.IndexFunc(v.runs, isUnsaved); i >= 0 {
		below = v.runs[i].extent().Low
	}
	if below < wanted && p.saveBelow.Swap(uint64(wanted)) != uint64(wanted) {
		p.hurry.Raise()
	}
	for h, ok := v.holeBelow(v.high); ok; h, ok = v.holeBelow(h.low - 1) {
		if !v.gone[h.high] {
			below = min(below, h.low)
		}
	}
	return min(wanted, below)
}

func isUnsaved(r run) bool {
	_, saved := r.(*fileRun)
	return !saved
}

// Shortfall says whether more of the sets is on its way. If none is, it names any silent nodes whose word would fill a hole. It does not block.
func (p *Patients) Shortfall() (coming bool, silent []string) {
	v := p.view.Load()
	if head, _ := p.config.Head(); v.high == 0 {
		return head.Height > 0, nil
	}
	return v.shortfall()
}

func (v *view) shortfall() (coming bool, silent []string) {
	h, ok := v.holeBelow(v.high)
	if !ok {
		return false, nil
	} else if !v.gone[h.high] || v.uncopied.through != h.high {
		return true, nil
	}
	return false, v.uncopied.silent
}
