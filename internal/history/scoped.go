package history

import (
	"context"
	"errors"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A scoped node is given outlines without the bodies that ride in them. It may not read the archive,
// so a full node reads old outlines and headers there for it. The scoped node links them to its own chain, as it would any peer's.

// archiveWorkers bounds the reads of the archive that scoped nodes cause. They have their own queue, since each may take seconds.
const archiveWorkers = 4

func (h *History) isScoped(node ledger.Key) bool {
	return h.config.IsScoped != nil && h.config.IsScoped(node)
}

// scoped reports whether this node is.
func (h *History) scoped() bool { return h.config.Excerpts != nil }

// withoutBodies returns an answer as a scoped node may have it.
func withoutBodies(answer ledger.Coder) ledger.Coder {
	outlines := func(blocks []*ledger.Block) (stripped []*ledger.Block) {
		for _, b := range blocks {
			stripped = append(stripped, b.Outline())
		}
		return stripped
	}
	switch answer := answer.(type) {
	case *ledger.Span:
		return &ledger.Span{Blocks: outlines(answer.Blocks), Certificate: answer.Certificate}
	case *blockstore.Chain:
		chain := *answer
		chain.Blocks = outlines(chain.Blocks)
		return &chain
	case *blockstore.Evidence, *blockstore.Range, *remnant:
		return answer
	default:
		panic("history: an answer that may hold entries")
	}
}

// passToArchive queues a request that this disk could not answer, if it is a scoped node's, and reports whether it did.
func (h *History) passToArchive(in *incoming, unread error) bool {
	if h.archive == nil || !errors.Is(unread, blockstore.ErrMissing) || !h.isScoped(in.from) {
		return false
	} else if status := h.config.Status(); status.Released() || status.Membership.Released(in.from) {
		return false
	}
	select {
	case h.archiveRequests <- *in:
	default: // the asker turns to another peer, and must not be told that the archive lacks this
	}
	return true
}

func (h *History) serveArchive(ctx context.Context) {
	for {
		select {
		case in := <-h.archiveRequests:
			body, err := h.lookUpArchived(ctx, &in)
			if err == nil && (in.Kind == askSpan || in.Kind == askChain) {
				await.Sleep(ctx, h.config.Link.Out.Reserve(ledger.Size(withoutBodies(body))))
			}
			if err == nil || archive.Lacks(err) {
				h.answer(&in, body, err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// lookUpArchived is lookUp, from the archive. It leaves alone what nodes must still keep.
func (h *History) lookUpArchived(ctx context.Context, in *incoming) (ledger.Coder, error) {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	keepFrom := h.keepFrom()
	switch maxBytes := int(min(in.MaxBytes, maxAnswerBytes)); {
	case in.Kind == askRemnant:
		return h.remnantWithArchive(ctx, in.Heights)
	case in.Kind == askSpan && in.Heights.Low < keepFrom:
		return h.archive.Outlines(ctx, in.Heights.Low, maxBytes)
	case in.Kind == askHeight && keepFrom > 1:
		height, err := h.archive.Locate(ctx, in.Position, h.config.Status().Committed.Height)
		return &blockstore.Range{Low: height, High: height}, err
	case in.Heights.High >= keepFrom:
		return nil, archive.ErrNotArchived
	case in.Kind == askChain:
		return h.archivedOutlines(ctx, in.Heights, in.Hash, maxBytes)
	case in.Kind == askEvidence:
		return h.archivedEvidence(ctx, in.Heights, in.Hash)
	case in.Kind == askHeaders:
		return h.archivedDescent(ctx, in.Heights)
	default:
		return nil, archive.ErrNotArchived
	}
}

// archivedOutlines returns about maxBytes of the top of some heights.
func (h *History) archivedOutlines(ctx context.Context, heights blockstore.Range, hash ledger.Hash, maxBytes int) (*blockstore.Chain, error) {
	chain, err := h.archivedChain(ctx, heights, hash, archive.WithOutlines)
	if err != nil {
		return nil, err
	}
	low := len(chain.Blocks) - 1
	for maxBytes -= ledger.Size(chain.Blocks[low]); low > 0 && maxBytes > 0; maxBytes -= ledger.Size(chain.Blocks[low]) {
		low--
	}
	chain.Blocks = chain.Blocks[low:]
	chain.Certificates = slices.DeleteFunc(chain.Certificates, func(c ledger.Certificate) bool { return c.Tip.Height < chain.Blocks[0].Height })
	return chain, nil
}

// archivedDescent is descent, for headers that this node has dropped.
func (h *History) archivedDescent(ctx context.Context, heights blockstore.Range) (*blockstore.Evidence, error) {
	e := new(blockstore.Evidence)
	for _, height := range (descentStep{height: heights.High, to: heights.Low}).way() {
		header, err := h.committed(ctx, height)
		switch {
		case err == nil:
			e.Proposals = append(e.Proposals, ledger.Proposal{Header: *header})
		case len(e.Proposals) > 0:
			return e, nil
		case errors.Is(err, errHeadersLost):
			return nil, archive.ErrNotArchived
		default:
			return nil, err
		}
	}
	return e, nil
}
