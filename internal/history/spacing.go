package history

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	asking "example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// True blocks are of no use to a reader without certificates, so a backfill passes over a copy that is bare
// (see package store). But a lying leader can keep the certificates to itself, and then every copy is bare.
// So when all peers have been asked, the word of this node's own hospital, or that of two others, settles that there are no more.

var errBare = errors.New("the only copies on offer have too few certificates")

// offers is the bare copies, all with the same last block, that peers have sent for one request.
type offers struct {
	tally        *asking.Tally[error]
	believed     bool          // that there is no better copy
	low          ledger.Height // every copy reaches down to here
	certificates map[ledger.Height]ledger.Certificate
}

func (o *offers) add(from asking.Speaker, e *blockstore.Evidence) {
	if o.tally == nil {
		o.tally = asking.NewTally(asking.Equal[error])
		o.certificates = map[ledger.Height]ledger.Certificate{}
	}
	if _, believed := o.tally.Add(from, errBare); believed {
		o.believed = true
	}
	o.low = max(o.low, e.Proposals[0].Height)
	for _, c := range e.Certificates {
		o.certificates[c.Tip.Height] = c
	}
}

// all returns the certificates that any copy has for the blocks that every copy has.
func (o *offers) all() []ledger.Certificate {
	all := slices.SortedFunc(maps.Values(o.certificates), func(a, b ledger.Certificate) int { return cmp.Compare(a.Tip.Height, b.Tip.Height) })
	return slices.DeleteFunc(all, func(c ledger.Certificate) bool { return c.Tip.Height < o.low })
}

// verdict takes the error of an ask that got no better copy, and returns nil if the offers will do.
func (b *backfill) verdict(o *offers, err error) error {
	switch {
	case !errors.Is(err, errNoPeer):
		return err
	case o.believed:
		return nil
	}
	return errBare
}

func (h *History) speaker(node ledger.Key) asking.Speaker {
	hospital := h.hospitalOf(node)
	return asking.Speaker{Hospital: hospital, Own: hospital == h.hospitalOf(h.config.Self)}
}

func (h *History) hospitalOf(node ledger.Key) string {
	if m := h.config.Status().Membership.Member(node); m != nil {
		return m.Enrolment.Hospital
	}
	return ""
}

// askChain returns the top of a hole, and whether it has had to settle for a bare copy.
func (b *backfill) askChain(ctx context.Context, hole blockstore.Range, hash ledger.Hash) (_ *blockstore.Chain, bare bool, _ error) {
	var o offers
	var blocks []*ledger.Block
	r := request{Heights: hole, Hash: hash, MaxBytes: maxAnswerBytes}
	chain, err := askWho(ctx, b.History, askChain, r, func(from ledger.Key, chain *blockstore.Chain) error {
		if err := b.checkChain(chain, hole, hash); err != nil || !b.store.BareChain(chain) {
			return err
		}
		o.add(b.speaker(from), chain.Evidence())
		blocks = chain.Blocks
		return errBare
	})
	if err == nil || blocks == nil {
		return chain, false, err
	}
	// The fault may lie with the neighbours, which a liar has given with as few certificates as would pass.
	for _, run := range b.store.UncertifiedBlocks(blockstore.Range{Low: o.low, High: hole.High}) {
		if b.certifyBlocks(ctx, run) == nil {
			return b.askChain(ctx, hole, hash)
		}
	}
	if err := b.verdict(&o, err); err != nil {
		return nil, false, err
	}
	return &blockstore.Chain{Blocks: blocks[o.low-blocks[0].Height:], Certificates: o.all()}, true, nil
}

// certifyBlocks gets a certificate for one of a run of blocks that this node holds with none.
func (b *backfill) certifyBlocks(ctx context.Context, run blockstore.Range) error {
	span, err := ask(ctx, b.History, askSpan, request{Heights: run}, func(span *ledger.Span) error {
		if err := b.checkSpan(span, run.Low); err != nil {
			return err
		}
		tip := span.Certificate.Tip
		if !run.Has(tip.Height) {
			return errBare
		}
		own, err := b.hashAt(tip.Height)
		if err == nil && own != tip.Hash {
			return errOtherBranch
		}
		return err
	})
	if err != nil {
		return err
	}
	return b.keep(&blockstore.Chain{Blocks: span.Blocks, Certificates: []ledger.Certificate{span.Certificate}}, false)
}

// askEvidence is askChain for evidence.
func (b *backfill) askEvidence(ctx context.Context, hole blockstore.Range, hash ledger.Hash) (*blockstore.Evidence, error) {
	var o offers
	var proposals []ledger.Proposal
	var passedOver []ledger.Key
	e, err := askWho(ctx, b.History, askEvidence, request{Heights: hole}, func(from ledger.Key, e *blockstore.Evidence) error {
		err := b.checkEvidence(e, hole, hash)
		if err == nil && b.store.BareEvidence(e) {
			o.add(b.speaker(from), e)
			proposals = e.Proposals
			err = errBare
		}
		if errors.Is(err, errBare) || errors.Is(err, ledger.ErrUnknownCharter) {
			passedOver = append(passedOver, from)
		}
		return err
	})
	if err == nil {
		return e, nil
	} else if proposals == nil {
		return nil, undenied(err, err, passedOver)
	}
	for _, run := range b.store.UncertifiedEvidence(blockstore.Range{Low: o.low, High: hole.High}) {
		if b.certifyEvidence(ctx, run) == nil {
			return b.askEvidence(ctx, hole, hash)
		}
	}
	if why := b.verdict(&o, err); why != nil {
		return nil, undenied(why, err, passedOver)
	}
	return &blockstore.Evidence{Proposals: proposals[o.low-proposals[0].Height:], Certificates: o.all()}, nil
}

// undenied adds to why a search has failed the peers that have not said no: those that were silent
// when asked, and those whose copy was passed over. A leaver among them must not be released.
func undenied(why, asked error, passedOver []ledger.Key) error {
	if len(passedOver) == 0 {
		return why
	}
	if silent, ok := errors.AsType[*silentError](asked); ok {
		passedOver = slices.Concat(passedOver, silent.peers)
	}
	return &silentError{why, passedOver}
}

// certifyEvidence is certifyBlocks for evidence.
func (b *backfill) certifyEvidence(ctx context.Context, run blockstore.Range) error {
	hash, err := b.hashAt(run.High)
	if err != nil {
		return err
	}
	e, err := ask(ctx, b.History, askEvidence, request{Heights: run}, func(e *blockstore.Evidence) error {
		if len(e.Certificates) == 0 {
			return errBare
		}
		return b.checkEvidence(e, run, hash)
	})
	if err != nil {
		return err
	}
	return b.store.FillEvidence(e)
}
