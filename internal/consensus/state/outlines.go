package state

import (
	"errors"
	"slices"

	"example.com/kestrel/ledger"
)

// An outline has the hash of each entry's key, so it tells where any patient was treated. Operators of two hospitals turn outlines off:
// no node then gives one to a scoped key. No block's validity depends on that.
//
// Invariant: OutlinesOff is never cleared. Each later recovery sets it again, by the change EndOutlines, since it may give up the block that did.

// parseOutlinesOrder is [Parse] for that command.
func parseOutlinesOrder(args []string) Order {
	if len(args) != 1 || args[0] != ledger.OutlinesOff && args[0] != ledger.OutlinesOn {
		return Order{}
	}
	return Order{Verb: ledger.VerbOutlines, OutlinesOff: args[0] == ledger.OutlinesOff}
}

// checkOutlinesOrder judges an order that does not yet hold.
func checkOutlinesOrder(order Order) Refusal {
	if !order.OutlinesOff {
		return refuse(outlinesStayOff, "")
	}
	return Refusal{}
}

// endOutlines needs no operator in a log's first block, where no program reads yet, or in an era's, which the recovery key signs.
func (r *Membership) endOutlines(at Place) error {
	if r.Protocol < ledger.Protocol9 || at.Height != 1 && !at.beginsEra() {
		return errors.New("only operators may turn outlines off, but in the first block of a log or an era at protocol version 9")
	}
	r.OutlinesOff = true
	return nil
}

// OutlinesAskedBy returns the hospital whose ask to turn outlines off awaits another's, if one does.
func (r *Membership) OutlinesAskedBy() string {
	if i := slices.IndexFunc(r.asks, func(a ask) bool { return a.verb == ledger.VerbOutlines }); i >= 0 {
		return r.asks[i].hospital
	}
	return ""
}

// EndsOutlines reports whether one of some changes is an EndOutlines.
func EndsOutlines(changes []Change) bool {
	return slices.ContainsFunc(changes, func(change Change) bool { return change.Kind == EndOutlines })
}
