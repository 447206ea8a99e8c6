package scope

import (
	"slices"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// Once outlines are discarded, the sets are the only record of who is owed what. So an acceptor lets no outline go
// until its visits are on the disk, and lets no leaver go until it has copied all of the sets that can be copied.
// If the log has only written some blocks off, a release waits for the sets of just those. The stores have the outlines of the rest.

// Spare returns the height, up to the one that is wanted, below which the sets need no outline.
// If that is lower than is wanted, they are saved early, and countersigned. It does not block.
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
	return p.signedBelow(v, min(wanted, below))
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
	membership := p.config.Membership()
	if oldestGo(membership) || len(membership.Custody.Lost) == 0 {
		return v.shortfall(v.holeBelow(v.high))
	}
	h, _, ok := v.holeOver(membership.Custody.Lost)
	return v.shortfall(h, ok)
}

// shortfall is [Patients.Shortfall] for one hole, if there is one.
func (v *view) shortfall(h hole, exists bool) (coming bool, silent []string) {
	if !exists {
		return false, nil
	} else if !v.gone[h.high] || v.uncopied.through != h.high {
		return true, nil
	}
	return false, v.uncopied.silent
}

// holeOver returns the highest hole that has any of some blocks, and the highest of those in it.
func (v *view) holeOver(blocks ranges.Ranges) (_ hole, top ledger.Height, ok bool) {
	for h, ok := v.holeBelow(v.high); ok; h, ok = v.holeBelow(h.low - 1) {
		if within := blocks.Common(ranges.Ranges{{Low: h.low, High: h.high}}); len(within) > 0 {
			return h, within[len(within)-1].High, true
		}
	}
	return hole{}, 0, false
}
