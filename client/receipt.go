package client

import (
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// StandAlone returns a copy of one of this client's receipts that can be checked against genesis alone. It holds the
// charters since the latest anchor, which are large, and the same for many receipts, so they are left out until asked for.
// If the client's disk has lost one and no node gives it, the error is [ErrUnavailable], and the copy has the rest.
func (c *Client) StandAlone(receipt *ledger.Receipt) (*ledger.Receipt, error) {
	lineage := c.verifier.lineage
	whole := *receipt
	whole.Incomplete = nil
	commit := &receipt.Commit
	c.evidence.lookForAnchor(commit.Proposals[0].Charter)
	// Charters that the disk has lost are fetched again. The background copy mends the lineage too,
	// so only the list itself can show that it is whole: the lineage may have changed since it was made.
	fetched := map[ledger.Hash]bool{}
	for idle := 0; idle < maxIdleTries; idle++ {
		whole.Lineage = lineage.For(commit)
		if standsAlone(whole.Lineage, lineage.ID(), commit) {
			return &whole, nil
		}
		missing, lost := lostCharter(lineage, commit)
		if lost && c.evidence.refetch(missing) != nil {
			break
		} else if lost && !fetched[missing.Parent] {
			fetched[missing.Parent] = true
			idle = 0
		}
	}
	return &whole, fmt.Errorf("%w: a charter that the receipt needs is lost from this client's disk, and no node gave it", ErrUnavailable)
}

// WithLineage is [Client.StandAlone] for a caller that will verify the copy or save it. If a charter is lacking, both fail:
// the error is in the copy's Incomplete, and encoding the copy as JSON returns it.
func (c *Client) WithLineage(receipt *ledger.Receipt) *ledger.Receipt {
	whole, err := c.StandAlone(receipt)
	whole.Incomplete = err
	return whole
}

// maxIdleTries bounds the tries at a receipt's lineage that fetch nothing new, as when the disk fails every read.
const maxIdleTries = 8

// standsAlone reports whether charters are an unbroken line from genesis or an anchor to a commit's last block.
func standsAlone(charters []*ledger.Charter, genesis ledger.Hash, commit *ledger.Commit) bool {
	next := commit.Proposals[len(commit.Proposals)-1].Charter
	for _, c := range slices.Backward(charters) {
		if c.Hash() != next {
			return false
		}
		next = c.Base.Charter
	}
	return next == genesis || len(charters) > 0 && charters[0].Anchor != nil && !commit.Proposals[0].Round.Less(charters[0].Round)
}

// lostCharter returns a link whose Parent is a charter that the commit needs and the lineage lacks, if there is one.
func lostCharter(lineage *ledger.Lineage, commit *ledger.Commit) (ledger.Link, bool) {
	first, last := &commit.Proposals[0], &commit.Proposals[len(commit.Proposals)-1]
	if missing, lost := lineage.Gap(last.Charter, first.Round); lost {
		return ledger.Link{Parent: missing, Round: last.Round}, true
	}
	return lineage.Unanchored(first.Charter)
}
