package scope

import (
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// After lost disks, one hospital may be alone in having the sets of blocks whose outlines are gone. If no countersignature covers
// that copy, as before protocol version 9, no node takes it by itself: the hole stays, and answers that depend on it are incomplete.
// No operator can overrule that, since a false copy would hide orders from a scoped hospital, and nothing could show it.

// An Offer is the copies of a hole that no second hospital bears out.
type Offer struct {
	Through ledger.Height // the hole's last block
	Holders []string      // in order; none is a scoped node, whose own sets could grant it every patient
}

// Offer returns the copies that no second hospital bears out, if there are any. It does not block.
func (p *Patients) Offer() Offer {
	v := p.view.Load()
	through := v.uncopied.through
	if h, ok := v.holeBelow(through); !ok || h.high != through {
		return Offer{}
	}
	return Offer{through, v.uncopied.holders}
}

// Missed reports whether a hole can be keeping anyone waiting: a member is scoped, or a question has gone unanswered here.
func (p *Patients) Missed() bool { return p.refused.Load() || hasScoped(p.config.Membership()) }

func hasScoped(membership *state.Membership) bool {
	return slices.ContainsFunc(membership.Members, func(m state.Member) bool { return m.Scoped })
}

// isWorthOffering reports whether a copy closes a hole, or is long. A short copy above a hole that stays would end no wait.
// Nodes that began their sets a moment apart differ by such a copy.
func (h hole) isWorthOffering(copied extent) bool {
	return copied.End-copied.From >= h.entries || copied.Until-copied.Since > visitGapMillis
}
