package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/storage/archive"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

// A GoneError reports entries that the operators have chosen to discard.
type GoneError struct {
	First ledger.Position // the first that can still be read
}

func (e *GoneError) Error() string {
	return fmt.Sprintf("the entries before position %d have been discarded for good", e.First)
}

// A Choice says whether a reader needs the body of one of a block's packs, whose first entry that takes a position has the given one.
type Choice = func(l *ledger.Listing, first ledger.Position) bool

func everyPack(*ledger.Listing, ledger.Position) bool { return true }

// Outlines returns committed blocks from the given height, as store.Store.Read does, from this
// node's disk or else, verified, from a peer or the archive. Any of their bodies may be left out.
func (h *History) Outlines(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	span, err := h.readAnywhere(ctx, store.AsStored, from, maxBytes)
	return span, h.explain(ctx, from, err)
}

// Read is Outlines with every body. The entries count against maxBytes, unpacked.
func (h *History) Read(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	return h.ReadSome(ctx, from, maxBytes, everyPack)
}

// ReadSome is Read, but gets only the bodies that are needed. It may return others too.
func (h *History) ReadSome(ctx context.Context, from ledger.Height, maxBytes int, needed Choice) (*ledger.Span, error) {
	span, err := h.readAnywhere(ctx, store.AsWhole, from, maxBytes)
	if err != nil {
		return nil, h.explain(ctx, from, err)
	}
	// It takes seconds to learn that no peer has a body, so peers come second for what they are likely to have dropped.
	archiveFirst := h.archive != nil && uint64(from) < h.peersLackBelow.Load() && slices.ContainsFunc(span.Blocks, h.lacksBody)
	if archiveFirst {
		archived, err := h.readArchive(ctx, store.AsWhole, from, maxBytes)
		if err == nil {
			return archived, nil
		} else if span, peersErr := h.withBodies(ctx, span, needed); peersErr == nil {
			return span, nil
		}
		return nil, h.explain(ctx, from, err)
	}
	if span, err = h.withBodies(ctx, span, needed); err != nil && h.archive != nil && ctx.Err() == nil {
		h.notePeersLack(min(from+lackMarginBlocks, h.keepFrom()))
		span, err = h.readArchive(ctx, store.AsWhole, from, maxBytes)
	}
	return span, h.explain(ctx, from, err)
}

// Peers that lack one block's bodies are taken to lack those of this many more.
const lackMarginBlocks = 1024

func (h *History) notePeersLack(below ledger.Height) {
	h.peersLackBelow.Store(max(h.peersLackBelow.Load(), uint64(below))) // a hint, so a race does no harm
}

func (h *History) lacksBody(b *ledger.Block) bool {
	return slices.ContainsFunc(b.Packs, func(l ledger.Listing) bool { return l.Body == nil && !h.packs.Has(&l.PackHeader) })
}

// ReadFromNodes is Read, but never from the archive.
func (h *History) ReadFromNodes(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	span, err := h.store.ReadBy(store.AsWhole, from, maxBytes)
	if err != nil {
		if span, err = h.askSpan(ctx, store.AsWhole, from, maxBytes); err != nil {
			return nil, err
		}
	}
	return h.withBodies(ctx, span, everyPack)
}

// withBodies returns a copy of a span that has the bodies which are needed.
func (h *History) withBodies(ctx context.Context, span *ledger.Span, needed Choice) (*ledger.Span, error) {
	filled := &ledger.Span{Certificate: span.Certificate}
	var parts []*ledger.Block // of each block, the listings that lack a needed body
	var bodies []*[]byte      // where those go
	for _, b := range span.Blocks {
		b = &ledger.Block{Proposal: b.Proposal, Packs: slices.Clone(b.Packs), Records: b.Records}
		part, first := &ledger.Block{Proposal: b.Proposal}, b.First
		for i := range b.Packs {
			l := &b.Packs[i]
			if l.Body == nil && needed(l, first) {
				part.Packs, bodies = append(part.Packs, *l), append(bodies, &l.Body)
			}
			first += ledger.Position(l.Taken())
		}
		if filled.Blocks = append(filled.Blocks, b); len(part.Packs) > 0 {
			parts = append(parts, part)
		}
	}
	if len(parts) == 0 {
		return filled, nil
	}
	parts, err := h.config.Fill(ctx, parts)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoPeer, err)
	}
	for _, part := range parts {
		for i := range part.Packs {
			*bodies[0], bodies = part.Packs[i].Body, bodies[1:]
		}
	}
	return filled, nil
}

// explain turns the failure of a read into what its reader should be told.
func (h *History) explain(ctx context.Context, from ledger.Height, err error) error {
	if err == nil || ctx.Err() != nil {
		return err
	}
	discarded := h.archive == nil && errors.Is(err, errNoPeer) || h.archive != nil && archive.Lacks(err) && h.writtenOff(from)
	if discarded && from < h.keepFrom() {
		return h.gone(ctx)
	}
	return fmt.Errorf("block %d cannot be read now: %w", from, err)
}

func (h *History) readAnywhere(ctx context.Context, m store.Measure, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	span, err := h.store.ReadBy(m, from, maxBytes)
	if err == nil || from == 0 || from > h.config.Status().Committed.Height {
		return span, err
	}
	// Peers need not keep what is below KeepFrom, and have appends to serve, so try the archive first for that.
	var archiveErr error
	archiveFirst := h.archive != nil && from < h.keepFrom()
	if archiveFirst {
		span, archiveErr = h.readArchive(ctx, m, from, maxBytes)
		if archiveErr == nil {
			return span, nil
		}
	}
	span, err = h.askSpan(ctx, m, from, maxBytes)
	switch {
	case err == nil || h.archive == nil:
		return span, err
	case archiveFirst:
		return nil, archiveErr
	default:
		return h.readArchive(ctx, m, from, maxBytes)
	}
}

func (h *History) askSpan(ctx context.Context, m store.Measure, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	r := request{Heights: store.Range{Low: from, High: from}, MaxBytes: uint64(max(maxBytes, 0)), Measure: m}
	return ask(ctx, h, askSpan, r, func(s *ledger.Span) error { return h.checkSpan(s, from) })
}

// archiveTimeout bounds one read from the archive.
const archiveTimeout = time.Minute

func (h *History) readArchive(ctx context.Context, m store.Measure, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	if m == store.AsWhole {
		return h.archive.Read(ctx, from, maxBytes)
	}
	return h.archive.Outlines(ctx, from, maxBytes)
}

// writtenOff reports whether the operators have said that the archive need not have a block's entries.
func (h *History) writtenOff(height ledger.Height) bool {
	a := h.config.Archive
	if h.config.Discard || height < max(h.config.Status().Membership.ArchivedFrom, a.From) {
		return true
	}
	if a.Expire == 0 {
		return false
	}
	p, err := h.store.Proposal(height)
	return err == nil && a.MayHaveExpired(&p.Header)
}

// gone returns a GoneError, unless the first position that is left cannot be found.
func (h *History) gone(ctx context.Context) error {
	first := h.keepFrom()
	if held, ok := h.store.Inventory().Held.Around(first); ok {
		if whole, ok := h.packs.Whole().Around(first); ok {
			first = max(held.Low, whole.Low)
		}
	}
	if p, err := h.store.Proposal(first); err == nil {
		return &GoneError{p.First}
	}
	span, err := h.readAnywhere(ctx, store.AsStored, first, 1)
	if err != nil {
		return fmt.Errorf("the entries before block %d have been discarded, and that block cannot be read now: %w", first, err)
	}
	return &GoneError{span.Blocks[0].First}
}

// Header returns that of a committed block. The evidence has it even if the block is discarded.
func (h *History) Header(ctx context.Context, height ledger.Height) (*ledger.Header, error) {
	if p, err := h.store.Proposal(height); err == nil {
		return &p.Header, nil
	}
	span, err := h.Outlines(ctx, height, 1)
	if err != nil {
		return nil, err
	}
	return &span.Blocks[0].Header, nil
}

// Locate returns the height of the committed block that has an entry at p.
func (h *History) Locate(ctx context.Context, p ledger.Position) (ledger.Height, error) {
	height, err := h.store.Locate(p)
	committed := h.config.Status().Committed
	switch {
	case err == nil && (height >= h.keepFrom() || h.archive != nil && !h.writtenOff(height) || h.store.Inventory().Held.Has(height)):
		return height, nil
	case err == nil:
		return height, h.confirm(ctx, height, p)
	case p >= committed.End():
		return 0, fmt.Errorf("position %d is not committed yet: %w", p, store.ErrMissing)
	}
	// A peer's answer is only a hint. The block itself is the proof, and without it there is nothing to read.
	var unreadable error
	r := request{Heights: store.Range{Low: 1, High: committed.Height}, Position: p}
	hint, err := ask(ctx, h, askHeight, r, func(hint *store.Range) error {
		unreadable = h.confirm(ctx, hint.Low, p)
		if errors.Is(unreadable, errElsewhere) {
			return unreadable
		}
		return nil
	})
	switch {
	case err == nil:
		return hint.Low, unreadable
	case h.archive != nil:
		if height, err = h.archive.Locate(ctx, p, committed.Height); err != nil { // no peer has the old evidence
			return 0, fmt.Errorf("position %d cannot be found now: %w", p, err)
		}
		return height, nil
	default:
		return 0, fmt.Errorf("position %d cannot be found now: %w", p, err)
	}
}

var errElsewhere = errors.New("the position is in another block")

// confirm reads the block at height, and requires that it has an entry at p.
func (h *History) confirm(ctx context.Context, height ledger.Height, p ledger.Position) error {
	span, err := h.Outlines(ctx, height, 1)
	gone, isGone := errors.AsType[*GoneError](err)
	switch {
	case isGone && p >= gone.First:
		return errElsewhere
	case err != nil:
		return err
	case !holds(span.Blocks[0], p):
		return errElsewhere
	}
	return nil
}

func holds(b *ledger.Block, p ledger.Position) bool { return b.First <= p && p < b.End() }
