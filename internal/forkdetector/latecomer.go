package forkdetector

import (
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/ledger"
)

// reconsider judges a halted node's alarm again, by commits that show its fork to be recovered. An operator may have missed
// the node, and any node that was left halted can halt a latecomer while that catches up.
func (w *Detector) reconsider(a *Alarm, theirs []*ledger.Commit, descent []*ledger.Header) {
	switch c := w.findConflict(theirs, a.heardEra); {
	case c != nil && c.Era() > a.Fork.Era():
		w.halt(a, c)
	case c != nil || w.holdsAbandoned(a.Fork, theirs):
	case w.era() > a.Fork.Era() || w.confirmedBy(a.Fork, theirs, descent):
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

// confirmedBy reports whether hashes lead down to the node's head, if it has one, from a commit of an era after the fork's. That the commits
// do not conflict with it is too little: within one round, only blocks of one height can. And anyone can show a commit of the head itself.
func (w *Detector) confirmedBy(fork *audit.Conflict, theirs []*ledger.Commit, descent []*ledger.Header) bool {
	head := w.config.Status().Committed
	headers := ledger.Headers{}
	for _, h := range descent {
		headers[h.Hash()] = h
	}
	return head.Height == 0 || slices.ContainsFunc(theirs, func(c *ledger.Commit) bool {
		top := &c.Proposals[0].Header
		headers[top.Hash()] = top
		return top.Round.Generation.Era() > fork.Era() && headers.Ancestry(top.Hash())[head.Hash()]
	})
}

// confirmation returns the headers that lead from this node's head commit, if it has one, to a halted node's head, if it has that block.
func (w *Detector) confirmation(b *Gossip, head []*ledger.Commit) []*ledger.Header {
	last := len(b.Heads) - 1
	if !b.Forked || last < 0 || len(head) == 0 || !w.Holds(&b.Heads[last]) {
		return nil
	}
	ends := []ledger.Height{head[0].Proposals[0].Height, b.Heads[last].Height}
	descent, _ := w.Descent(ends, ends) // if this node lacks a header, another may have it
	return descent
}
