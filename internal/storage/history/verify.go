package history

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"example.com/kestrel/internal/storage/store"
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
const maxVerifiers = 4

// checkEvidence requires a signed chain within heights that ends in the block
// with the given hash, and certificates, in order, of blocks in it. The hashes
// alone prove the headers, but evidence is worthless without its signatures.
func (h *History) checkEvidence(e *store.Evidence, heights store.Range, hash ledger.Hash) error {
	lineage, n := h.config.Lineage, len(e.Proposals)
	if n == 0 || n > heights.Len() || e.Proposals[n-1].Hash() != hash {
		return fmt.Errorf("it does not end in block %d of this log", heights.High)
	}
	// A hole must close on the block below it, or a snapshot install has crossed to another branch.
	first := &e.Proposals[0]
	if below, err := h.store.Proposal(first.Height - 1); err == nil && below.Hash() != first.Parent {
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
	return checkAll(checks)
}

// checkAll runs the checks on several cores.
func checkAll(checks []func() error) error {
	shares := slices.Collect(slices.Chunk(checks, len(checks)/min(maxVerifiers, runtime.GOMAXPROCS(0))+1))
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
func (h *History) checkChain(chain *store.Chain, heights store.Range, hash ledger.Hash) error {
	e := &store.Evidence{Certificates: chain.Certificates}
	for _, b := range chain.Blocks {
		if err := b.CheckBody(); err != nil {
			return err
		}
		e.Proposals = append(e.Proposals, b.Proposal)
	}
	return h.checkEvidence(e, heights, hash)
}

// checkSpan requires committed blocks from the given height.
func (h *History) checkSpan(span *ledger.Span, from ledger.Height) error {
	if len(span.Blocks) == 0 || span.Blocks[0].Height != from {
		return fmt.Errorf("it does not begin at block %d", from)
	}
	if err := h.config.Lineage.CheckSpan(span); err != nil {
		return err
	}
	return h.checkBranch(span.Certificate.Tip)
}

// checkBranch refuses a certified block if this node knows another at its
// height, so that even after a fork it serves one branch only.
func (h *History) checkBranch(tip ledger.Tip) error {
	if own, err := h.hashAt(tip.Height); err == nil && own != tip.Hash {
		return fmt.Errorf("its block %d is certified and is not this node's: the log has forked; run an audit", tip.Height)
	}
	return nil
}
