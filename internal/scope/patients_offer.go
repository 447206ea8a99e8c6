package scope

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// After lost disks, one hospital may be alone in having the sets of blocks whose outlines are gone. If no countersignature covers
// that copy, as before protocol version 9, no node takes it by itself: the hole stays, and answers that depend on it are incomplete.
// An operator of a second hospital may accept the copy for that hospital's own nodes. Two hospitals then have the sets, and every
// other node copies them by the usual rule. Each remembers that the copy is unproved, so that no lookup rests on it.

const unprovedFile = "unproved"

// An Offer is the copies of a hole that no second hospital bears out.
type Offer struct {
	Through ledger.Height // the hole's last block
	Holders []string      // in order; none is a scoped node, whose own sets could grant it every patient
}

// A consent is an operator's word that one holder's copy may fill one hole. It is not saved, since the copy begins at once.
type consent struct {
	through ledger.Height
	holder  string
}

// Offer returns the copies that wait for an operator, if there are any. It does not block.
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

// ErrNoOffer reports that a node has no use for an operator's consent.
var ErrNoOffer = errors.New("it lacks no sets of patients that wait for an operator's word")

// Accept has this node fill the hole of its [Offer], and nothing else, with one holder's copy.
// The caller must have checked that an operator of this node's hospital asks.
func (p *Patients) Accept(holder string) error {
	offer := p.Offer()
	if !slices.Contains(offer.Holders, holder) {
		return fmt.Errorf("%w on %.255q", ErrNoOffer, holder)
	}
	p.change(func(v *view) { v.consent = &consent{offer.Through, holder} })
	return nil
}

// isWorthOffering reports whether a copy closes a hole, or is long. A short copy above a hole that stays would end no wait.
// Nodes that began their sets a moment apart differ by such a copy.
func (h hole) isWorthOffering(copied extent) bool {
	return copied.End-copied.From >= h.entries || copied.Until-copied.Since > visitGapMillis
}

// An unproved is the file that has a view's unprovedBefore.
type unproved struct{ before ledger.Position }

func (u *unproved) Code(c *ledger.Codec) { ledger.Uint64(c, &u.before) }

// readUnproved takes all of the sets for unproved if the file is there, and cannot be read.
func (p *Patients) readUnproved() (ledger.Position, error) {
	files, err := p.config.Folder.List(".")
	if _, exists := files[unprovedFile]; err != nil || !exists {
		return 0, err
	}
	saved, err := disk.ReadItem[unproved](p.config.Folder, unprovedFile)
	if saved == nil {
		head, _ := p.config.Head()
		return head.End(), disk.UnlessUnreadable(err)
	}
	return saved.before, nil
}

// noteUnproved must return before the rows that it tells of are in a run.
func (p *Patients) noteUnproved(before ledger.Position) error {
	if before <= p.view.Load().unprovedBefore {
		return nil
	} else if err := disk.ReplaceItems(p.config.Folder, unprovedFile, &unproved{before}); err != nil {
		return err
	}
	p.change(func(v *view) { v.unprovedBefore = before })
	return nil
}
