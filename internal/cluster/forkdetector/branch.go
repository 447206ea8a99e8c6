package forkdetector

import (
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

// maxOwnHeads bounds the heads in this node's head gossip, and the rivals in its exhibit.
const maxOwnHeads = 4

// heads returns the node's highest committed block, and the blocks from which it lately
// skipped. Until a hole is filled, only other nodes can tell whether the blocks on its
// two sides are of one log.
func (w *Detector) heads() (heads []ledger.Header) {
	proven := w.config.Store.Inventory().Proven
	for _, run := range proven[max(0, len(proven)-maxOwnHeads):] {
		if p, err := w.config.Store.Proposal(run.High); err == nil {
			heads = append(heads, p.Header)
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
	proven := w.config.Store.Inventory().Proven
	rivals, head := w.rivals(theirs), w.config.Status().Committed
	diverges := func(h ledger.Header) bool {
		return h.Height > 0 && !proven.Has(h.Height) && w.config.Lineage.Diverge(&head, &h)
	}
	if len(rivals) == 0 && !slices.ContainsFunc(theirs, diverges) {
		return nil
	}
	return audit.Exhibit(w.config.Lineage, append(rivals, w.headCommit()...)...)
}

// Differs reports whether the node has committed another block at the given height.
func (w *Detector) Differs(height ledger.Height, hash ledger.Hash) bool {
	if inventory := w.config.Store.Inventory(); !inventory.Proven.Has(height) && height <= inventory.Top.Height {
		return false
	}
	own := w.header(height)
	return own != nil && own.Hash() != hash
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
	e, err := s.Evidence(store.Range{Low: height, High: run.High}.Bottom(store.MaxEvidenceBlocks))
	if err != nil || e.Proposals[0].Height != height || len(e.Certificates) == 0 {
		return nil
	}
	certificate := e.Certificates[0]
	return []*ledger.Commit{{Proposals: e.Proposals[:certificate.Tip.Height-height+1], Certificate: certificate}}
}
