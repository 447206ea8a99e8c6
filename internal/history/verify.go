package history

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// hashAt returns the hash of a committed block, if this node has it or its child.
func (h *History) hashAt(height ledger.Height) (ledger.Hash, error) {
	if top := h.store.Inventory().Top; top.Height == height {
		return top.Hash, nil
	}
	if child, err := h.store.Proposal(height + 1); err == nil {
		return child.Parent, nil
	}
	p, err := h.store.Proposal(height)
	if err != nil {
		return ledger.Hash{}, err
	}
	return p.Hash(), nil
}

// maxVerifiers bounds the cores that check signatures and hashes, which is most of
// the work of copying evidence.
const maxVerifiers = 8

// checkEvidence requires a signed chain within heights that ends in the block
// with the given hash, and certificates, in order, of blocks in it. The hashes
// alone prove the headers, but evidence is worthless without its signatures.
func (h *History) checkEvidence(e *blockstore.Evidence, heights blockstore.Range, hash ledger.Hash) error {
	lineage := h.config.Lineage
	n := len(e.Proposals)
	if n == 0 || n > heights.Len() || e.Proposals[n-1].Hash() != hash {
		return fmt.Errorf("it does not end in block %d of this log", heights.High)
	}
	// A hole must close on the block below it, or a snapshot install has crossed to another branch.
	first := &e.Proposals[0]
	if below, err := h.store.Header(first.Height - 1); err == nil && below.Hash() != first.Parent {
		return fmt.Errorf("its block %d does not follow this node's: the log has forked", first.Height)
	}
	var checks []func() error
	certificates := e.Certificates
	for i := range e.Proposals {
		p := &e.Proposals[i]
		if i > 0 {
			if err := lineage.CheckLink(&e.Proposals[i-1].Header, &p.Header); err != nil {
				return err
			}
		}
		checks = append(checks, func() error { return lineage.CheckProposal(p) })
		if len(certificates) > 0 && certificates[0].Tip.Height == p.Height {
			certificate := &certificates[0]
			checks = append(checks, func() error { return lineage.CheckCertificate(certificate, &p.Header) })
			certificates = certificates[1:]
		}
	}
	if len(certificates) > 0 {
		return errors.New("it has a certificate that is out of order, or for none of its blocks")
	}
	return checkAll(checks, verifiers())
}

// verifiers returns how many cores to check with. At least half are left to the live log.
func verifiers() int { return min(maxVerifiers, max(1, runtime.GOMAXPROCS(0)/2)) }

// checkAll runs the checks on some cores.
func checkAll(checks []func() error, cores int) error {
	shares := slices.Collect(slices.Chunk(checks, len(checks)/cores+1))
	return cmp.Or(together(shares, func(share []func() error) error {
		for _, check := range share {
			if err := check(); err != nil {
				return err
			}
		}
		return nil
	})...)
}

// checkChain is checkEvidence, and the blocks' bodies.
func (h *History) checkChain(chain *blockstore.Chain, heights blockstore.Range, hash ledger.Hash) error {
	for _, b := range chain.Blocks {
		if err := b.CheckBody(); err != nil {
			return err
		}
	}
	return h.checkEvidence(chain.Evidence(), heights, hash)
}

// checkSpan requires certified blocks from the given height. That does not show that they are committed: see linked.
func (h *History) checkSpan(span *ledger.Span, from ledger.Height) error {
	if len(span.Blocks) == 0 || span.Blocks[0].Height != from {
		return fmt.Errorf("it does not begin at block %d", from)
	}
	return h.config.Lineage.JudgeSpan(span)
}
