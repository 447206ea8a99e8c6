package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// Outlines returns committed blocks from the given height, as blockstore.Store.Read does, from this
// node's disk or else, verified, from a peer or the archive. Any of their bodies may be left out.
func (h *History) Outlines(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	span, err := h.readAnywhere(ctx, from, maxBytes, nil)
	return span, h.explain(ctx, from, err)
}

// Read is ReadSome with every body needed. The entries count against maxBytes, unpacked.
func (h *History) Read(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	return h.ReadSome(ctx, from, maxBytes, archive.EveryPack)
}

// ReadSome is Outlines with the bodies that are needed. It may return others too.
// A span must end at a certificate, so its last blocks may lack theirs if one of those is discarded. Its first never does.
func (h *History) ReadSome(ctx context.Context, from ledger.Height, maxBytes int, needed archive.Choice) (*ledger.Span, error) {
	outlines, err := h.readAnywhere(ctx, from, maxBytes, needed)
	if err != nil && (h.archive == nil || !h.failedInGap(from, err)) { // no node has the first block, so a shorter page would fare no better
		return nil, h.explain(ctx, from, err)
	}
	var span *ledger.Span
	if err == nil {
		span, err = h.fillShortOfLoss(ctx, outlines, maxBytes, needed)
	}
	if ctx.Err() != nil || !h.failedInGap(from, err) {
		return span, h.explain(ctx, from, err)
	} else if outlines != nil && !h.lacksBody(&ledger.Span{Blocks: outlines.Blocks[1:]}, needed) && h.archive == nil {
		return nil, h.explain(ctx, from, err) // only the first block can be to blame
	}
	// The body that is lacking may be a later block's. A failure can take seconds, so the page grows from the least.
	least, unread := h.readAnywhere(ctx, from, 1, nil)
	if unread != nil || len(least.Blocks) == 1 && maxBytes <= 1 {
		return nil, h.explain(ctx, from, cmp.Or(unread, err))
	}
	for n := 1; n <= len(least.Blocks); n++ {
		longer, err := h.readPage(ctx, from, 1, among(least.Blocks[:n], needed))
		if err != nil && n == 1 {
			return nil, h.explain(ctx, from, err)
		} else if err != nil {
			return span, nil
		}
		span = longer
	}
	for bytes := leastPageBytes; bytes < maxBytes; bytes *= 2 {
		longer, err := h.readPage(ctx, from, bytes, needed)
		if err != nil {
			break
		}
		span = longer
	}
	return span, nil
}

// among narrows a choice to the packs of some blocks.
func among(blocks []*ledger.Block, needed archive.Choice) archive.Choice {
	listed := map[ledger.Signature]bool{}
	for _, b := range blocks {
		for i := range b.Packs {
			listed[b.Packs[i].Signature] = true
		}
	}
	return func(l *ledger.Listing, first ledger.Position) bool { return listed[l.Signature] && needed(l, first) }
}

const leastPageBytes = 1 << 10

func (h *History) readPage(ctx context.Context, from ledger.Height, maxBytes int, needed archive.Choice) (*ledger.Span, error) {
	span, err := h.readAnywhere(ctx, from, maxBytes, needed)
	if err != nil {
		return nil, err
	}
	return h.fillPage(ctx, span, maxBytes, needed)
}

func (h *History) fillPage(ctx context.Context, span *ledger.Span, maxBytes int, needed archive.Choice) (_ *ledger.Span, err error) {
	from := span.Blocks[0].Height
	// It takes seconds to learn that no peer has a body, so peers come second for what they are likely to have dropped.
	// A reader of one block is a lookup or a receipt, which cannot spend that time.
	archiveFirst := h.archive != nil && (uint64(from) < h.peersLackBelow.Load() || maxBytes <= 1 && from < h.keepFrom()) && h.lacksBody(span, needed)
	if archiveFirst {
		return archiveOrPeers(ctx, h,
			func(ctx context.Context) (*ledger.Span, error) { return h.readArchive(ctx, from, maxBytes, needed) },
			func(ctx context.Context) (*ledger.Span, error) { return h.withBodies(ctx, span, needed) })
	}
	if span, err = h.withBodies(ctx, span, needed); err != nil && h.archive != nil && ctx.Err() == nil {
		h.notePeersLack(min(from+lackMarginBlocks, h.keepFrom()))
		span, err = h.readArchive(ctx, from, maxBytes, needed)
	}
	return span, err
}

// Peers that lack one block's bodies are taken to lack those of this many more.
const lackMarginBlocks = 1024

func (h *History) notePeersLack(below ledger.Height) {
	h.peersLackBelow.Store(max(h.peersLackBelow.Load(), uint64(below))) // a hint, so a race does no harm
}

func (h *History) lacksBody(span *ledger.Span, needed archive.Choice) bool {
	for _, b := range span.Blocks {
		first := b.First
		for i := range b.Packs {
			l := &b.Packs[i]
			if l.Body == nil && needed(l, first) && !h.packs.Has(&l.PackHeader) {
				return true
			}
			first += ledger.Position(l.Taken())
		}
	}
	return false
}

// ReadFromNodes returns blocks with every body, and never from the archive.
// If they have no certificate short of a block that is written off, the span goes on to one, and has only outlines from that block on.
func (h *History) ReadFromNodes(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	span, err := h.outlinesFromNodes(ctx, from, maxBytes)
	if err == nil && h.soundBlocks(span) > 0 && maxBytes > 1 { // a certificate may come sooner
		span, err = h.outlinesFromNodes(ctx, from, 1)
	}
	if err != nil {
		return nil, err
	} else if sound := h.soundBlocks(span); sound > 0 {
		return h.withTail(ctx, span, sound)
	}
	return h.withBodies(ctx, span, archive.EveryPack)
}

func (h *History) outlinesFromNodes(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	span, err := h.readOwn(ctx, blockstore.AsWhole, from, maxBytes)
	if err != nil {
		return h.askSpan(ctx, blockstore.AsWhole, from, maxBytes)
	}
	return span, nil
}

// withBodies returns a copy of a span that has the bodies which are needed.
func (h *History) withBodies(ctx context.Context, span *ledger.Span, needed archive.Choice) (*ledger.Span, error) {
	blocks, err := h.config.Fill(ctx, span.Blocks, needed)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoPeer, err)
	}
	return &ledger.Span{Blocks: blocks, Certificate: span.Certificate, Beyond: span.Beyond}, nil
}

// readAnywhere returns outlines. Unless needed is nil the bodies count against maxBytes, and those from the archive come at once.
func (h *History) readAnywhere(ctx context.Context, from ledger.Height, maxBytes int, needed archive.Choice) (*ledger.Span, error) {
	m := blockstore.AsWhole
	if needed == nil {
		m = blockstore.AsStored
	}
	span, err := h.readOwn(ctx, m, from, maxBytes)
	if err == nil || errors.Is(err, errUnlinked) || from == 0 || from > h.config.Status().Committed.Height {
		return span, err
	}
	// Peers need not keep what is below KeepFrom, and have appends to serve, so try the archive first for that.
	if h.archive != nil && from < h.keepFrom() {
		return archiveOrPeers(ctx, h,
			func(ctx context.Context) (*ledger.Span, error) { return h.readArchive(ctx, from, maxBytes, needed) },
			func(ctx context.Context) (*ledger.Span, error) { return h.askSpan(ctx, m, from, maxBytes) })
	}
	if span, err = h.askSpan(ctx, m, from, maxBytes); err == nil || h.archive == nil {
		return span, err
	}
	return h.readArchive(ctx, from, maxBytes, needed)
}

// Blocks come from three places, by way of readOwn, askSpan and readArchive. Each returns only what is linked.

func (h *History) readOwn(ctx context.Context, m blockstore.Measure, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	span, err := h.readDisk(m, from, maxBytes)
	if err != nil || h.store.Unbroken().Has(from) {
		return span, err
	}
	return h.linked(ctx, span)
}

func (h *History) askSpan(ctx context.Context, m blockstore.Measure, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	r := request{Heights: blockstore.Range{Low: from, High: from}, MaxBytes: uint64(max(maxBytes, 0)), Measure: m}
	var span *ledger.Span
	var linkErr error
	_, err := ask(ctx, h, askSpan, r, func(answer *ledger.Span) error {
		answer.SplitBare()
		if err := h.checkSpan(answer, from); err != nil {
			return err
		} else if len(answer.Beyond) > 0 && !h.declaredLost().Has(answer.Beyond[0].Height) {
			return errAskOthers // this node may be behind
		}
		span, linkErr = h.linked(ctx, answer)
		if errors.Is(linkErr, errOtherBranch) {
			return linkErr
		}
		return nil // any other failure is not this peer's, and the next would fare no better
	})
	if err != nil {
		return nil, err
	}
	return span, linkErr
}

func (h *History) readArchive(ctx context.Context, from ledger.Height, maxBytes int, needed archive.Choice) (span *ledger.Span, err error) {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	if needed == nil {
		span, err = h.archive.Outlines(ctx, from, maxBytes)
	} else {
		span, err = h.archive.ReadSome(ctx, from, maxBytes, needed)
	}
	if err != nil {
		return nil, err
	}
	return h.linked(ctx, span)
}

// Header returns that of a committed block. The evidence has it even if the block is discarded.
func (h *History) Header(ctx context.Context, height ledger.Height) (*ledger.Header, error) {
	if header, err := h.committed(ctx, height); err == nil {
		return header, nil
	}
	span, err := h.Outlines(ctx, height, 1)
	if err != nil {
		return nil, h.explainEvidence(height, err)
	}
	return &span.Blocks[0].Header, nil
}

// CommitFrom returns a commit that begins with a block. If the block cannot be read, as when it is discarded, the evidence may have one.
func (h *History) CommitFrom(ctx context.Context, height ledger.Height) (*ledger.Commit, error) {
	span, unread := h.Outlines(ctx, height, 1)
	if unread == nil {
		return new(span.Commit(0)), nil
	}
	// Other nodes have the evidence of a block that is only discarded, though a spare fills none.
	discarded := errors.As(unread, new(*GoneError)) && !h.declaredLost().Has(height)
	unread = h.explainEvidence(height, unread)
	run, ok := h.store.Inventory().Proven.Around(height)
	if !ok && (discarded || height < h.evidenceFrom()) {
		if commit, err := h.sealedCommit(ctx, height); err == nil {
			return commit, nil
		}
	}
	if !ok {
		return nil, unread
	}
	e, err := h.store.Evidence(blockstore.Range{Low: height, High: run.High}.Bottom(blockstore.MaxEvidenceBlocks))
	if err != nil || e.Proposals[0].Height != height || len(e.Certificates) == 0 {
		return nil, unread
	}
	tip := e.Certificates[0].Tip
	if !h.Holds(tip.Height, tip.Hash) {
		return nil, unread
	}
	return &ledger.Commit{Proposals: e.Proposals[:tip.Height-height+1], Certificate: e.Certificates[0]}, nil
}

// AwaitSynced is [blockstore.Store.AwaitSynced].
func (h *History) AwaitSynced(ctx context.Context, height ledger.Height) error {
	return h.store.AwaitSynced(ctx, height)
}

// Locate returns the height of the committed block that has an entry at p.
func (h *History) Locate(ctx context.Context, p ledger.Position) (ledger.Height, error) {
	height, err := h.locateOwn(ctx, p)
	committed := h.config.Status().Committed
	switch {
	case err == nil:
		return height, nil
	case p >= committed.End():
		return 0, fmt.Errorf("position %d is not committed yet: %w", p, blockstore.ErrMissing)
	}
	found, err := peersOrArchive(ctx, h,
		func(ctx context.Context) (location, error) { return h.askHeight(ctx, p, committed.Height) },
		func(ctx context.Context) (location, error) {
			height, err := h.archive.Locate(ctx, p, committed.Height)
			return location{height: height}, err
		})
	if err == nil {
		return found.height, found.unreadable
	} else if gone := h.goneAt(ctx, p, err); gone != nil {
		return 0, gone
	}
	return 0, fmt.Errorf("position %d cannot be found now: %w", p, err)
}

// A location is the block that has some position.
type location struct {
	height     ledger.Height
	unreadable error // why that block could not be read
}

// askHeight takes a peer's answer only as a hint. The proof is the block, or its header if it cannot be read:
// a liar could otherwise make any position seem discarded.
func (h *History) askHeight(ctx context.Context, p ledger.Position, top ledger.Height) (found location, _ error) {
	r := request{Heights: blockstore.Range{Low: 1, High: top}, Position: p}
	_, err := ask(ctx, h, askHeight, r, func(hint *blockstore.Range) error {
		if !r.Heights.Has(hint.Low) {
			return errElsewhere
		}
		at := location{hint.Low, h.confirm(ctx, hint.Low, p)}
		if errors.Is(at.unreadable, errElsewhere) {
			return errElsewhere
		} else if at.unreadable == nil {
			found = at
			return nil
		}
		own, err := h.committed(ctx, at.height)
		if err != nil {
			return errAskOthers
		} else if p < own.First || p >= own.End() {
			return errElsewhere
		}
		found = at
		return nil
	})
	return found, err
}

// locateOwn is Locate, by the evidence on this disk.
func (h *History) locateOwn(ctx context.Context, p ledger.Position) (ledger.Height, error) {
	height, err := h.store.Locate(p)
	if err != nil || h.store.Unbroken().Has(height) {
		return height, err
	}
	own, err := h.committed(ctx, height)
	if err == nil && (p < own.First || p >= own.End()) {
		err = errElsewhere
	}
	return height, err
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
