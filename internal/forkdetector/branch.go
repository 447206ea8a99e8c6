package forkdetector

import (
	"math/rand/v2"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// maxOwnHeads bounds the heads in this node's head gossip, and the rivals in its exhibit.
const maxOwnHeads = 4

// committed returns the heights whose headers are on the disk. Held ones count too, or corrupt
// voters could hide a fork by certifying their blocks too seldom for them to be evidence.
func (w *Detector) committed() blockstore.Ranges { return w.config.Store.Inventory().Runs() }

// heads returns the blocks from which the node has skipped, and last its highest committed block.
// Until a hole is filled, only other nodes can tell whether the blocks on its two sides are of one log.
// If they are too many it draws some at random, so that more snapshots cannot bury one.
func (w *Detector) heads() (heads []ledger.Header) {
	runs := slices.Clone(w.committed())
	for len(runs) > maxOwnHeads {
		i := rand.N(len(runs) - 1) //nolint:gosec // any that a peer cannot steer will do
		runs = slices.Delete(runs, i, i+1)
	}
	for _, run := range runs {
		if h := w.header(run.High); h != nil {
			heads = append(heads, *h)
		}
	}
	return heads
}

// Compare returns an exhibit if the node knows of a fork, or if its log cannot
// hold all the given blocks. Otherwise it costs one small read for each.
func (w *Detector) Compare(theirs []ledger.Header) []byte {
	if alarm := w.Alarm(); alarm.Fork != nil {
		return alarm.exhibit
	}
	committed := w.committed()
	rivals := w.rivals(theirs)
	head := w.config.Status().Committed
	diverges := func(h ledger.Header) bool {
		return h.Height > 0 && !committed.Has(h.Height) && w.config.Lineage.Diverge(&head, &h)
	}
	if len(rivals) == 0 && !slices.ContainsFunc(theirs, diverges) {
		return nil
	}
	return audit.Exhibit(w.config.Lineage, append(rivals, w.headCommit()...)...)
}

// Differs reports whether the node has committed another block at the given height.
func (w *Detector) Differs(height ledger.Height, hash ledger.Hash) bool {
	if height <= w.config.Store.Inventory().Top.Height && !w.committed().Has(height) {
		return false
	}
	own := w.header(height)
	return own != nil && own.Hash() != hash
}

// Holds reports whether the node's disk has the given block as committed.
func (w *Detector) Holds(h *ledger.Header) bool {
	if !w.committed().Has(h.Height) {
		return false
	}
	own := w.header(h.Height)
	return own != nil && *own == *h
}

// rivals returns the node's own commits at the heights where it has other blocks.
func (w *Detector) rivals(theirs []ledger.Header) (commits []*ledger.Commit) {
	for _, h := range theirs {
		if len(commits) < maxOwnHeads && w.Differs(h.Height, h.Hash()) {
			commits = append(commits, w.commitAt(h.Height)...)
		}
	}
	return commits
}

func (w *Detector) headCommit() []*ledger.Commit {
	return w.commitAt(w.config.Status().Committed.Height)
}

// commitAt returns one commit that begins at height, or none. Retention leaves
// the evidence, so the height may be long past.
func (w *Detector) commitAt(height ledger.Height) []*ledger.Commit {
	s := w.config.Store
	if span, err := s.Read(height, 1); err == nil {
		return []*ledger.Commit{new(span.Commit(0))}
	}
	run, ok := s.Inventory().Proven.Around(height)
	if !ok {
		return nil
	}
	e, err := s.Evidence(blockstore.Range{Low: height, High: run.High}.Bottom(blockstore.MaxEvidenceBlocks))
	if err != nil || e.Proposals[0].Height != height || len(e.Certificates) == 0 {
		return nil
	}
	certificate := e.Certificates[0]
	return []*ledger.Commit{{Proposals: e.Proposals[:certificate.Tip.Height-height+1], Certificate: certificate}}
}
