package forkdetector

import (
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/ledger"
)

// isLatecomer reports whether the node came after a fork: it has no block, is not in its own membership, has taken a new seat since
// its last block, as after an erasure, or has followed the recovery. No operator will think to recover such
// a node, yet any node that was left halted can halt it while it catches up.
func (w *Detector) isLatecomer(fork *audit.Conflict) bool {
	status := w.config.Status()
	if status.Committed.Height == 0 || status.Membership.Member(status.Seat.Node) == nil || w.era() > fork.Era() {
		return true
	}
	return status.Charter != nil && !status.Charter.Acceptors.Has(status.Seat) && !status.Charter.Matchmakers().Has(status.Seat)
}

// reconsider judges a halted latecomer's alarm again, by commits that show its fork to be recovered.
func (w *Detector) reconsider(a *Alarm, theirs []*ledger.Commit) {
	switch c := w.findConflict(theirs, a.heardEra); {
	case c != nil && c.Era() > a.Fork.Era():
		w.halt(a, c)
	case c != nil || w.holdsAbandoned(a.Fork, theirs):
	case w.era() > a.Fork.Era() || w.confirmedBy(theirs):
		a.Fork = nil
		a.exhibit = nil
	}
}

// holdsAbandoned reports whether the node has a block of the fork that the commits of a later
// era leave out. Its head does not show that, if it has skipped from there.
func (w *Detector) holdsAbandoned(fork *audit.Conflict, theirs []*ledger.Commit) bool {
	own := slices.DeleteFunc(slices.Clone(fork[:]), func(c *ledger.Commit) bool { return !w.Holds(&c.Proposals[0].Header) })
	return audit.FindConflict(w.lineage, own, theirs, fork.Era()+1) != nil
}

// confirmedBy reports whether the node's head, if it has one, is among the commits. That they
// do not conflict with it is too little: within one round, only blocks of one height can.
func (w *Detector) confirmedBy(theirs []*ledger.Commit) bool {
	head := w.config.Status().Committed
	return head.Height == 0 || slices.ContainsFunc(theirs, func(c *ledger.Commit) bool { return c.Proposals[0].Hash() == head.Hash() })
}

// confirmation returns this node's commit of a halted node's head, if it has that block.
func (w *Detector) confirmation(b *Gossip) []*ledger.Commit {
	if last := len(b.Heads) - 1; b.Forked && last >= 0 && w.Holds(&b.Heads[last]) {
		return w.commitAt(b.Heads[last].Height)
	}
	return nil
}
