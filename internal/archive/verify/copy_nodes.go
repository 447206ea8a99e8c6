package verify

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// spanBytes bounds one read from nodes.
const spanBytes = 512 << 10

var errUnreadable = errors.New("no node can give the blocks")

// fromNodes stores what any nodes have at the ends of a gap.
// No node may have those, while this one was off and holds blocks in the middle. So it then stores each run that it holds.
func (c *copier) fromNodes(ctx context.Context, gap ranges.Range) error {
	if err := c.fromBothEnds(ctx, gap); err != nil {
		return err
	}
	for _, held := range c.to.config.Held() {
		for _, run := range c.result.Sound.Holes(held.Overlap(gap)) {
			if err := c.fromHeld(ctx, run, run.High == held.High && run.High < gap.High); err != nil {
				return err
			}
		}
	}
	return nil
}

// fromHeld stores each run of some blocks whose bodies are all on this disk.
// If they are the last that it has before a hole, it first tries with its peers: nodes that went off together each have a share.
func (c *copier) fromHeld(ctx context.Context, blocks ranges.Range, beforeHole bool) error {
	if beforeHole {
		if err := c.fromBothEnds(ctx, blocks); err != nil {
			return err
		}
	}
	for blocks.Len() > 0 && ctx.Err() == nil {
		own, entries := c.ownTop(blocks.Top(segmentBlocks))
		blocks.High = min(own.Low, blocks.High) - 1
		if !entries { // empty blocks would only split the gap
			continue
		}
		for _, run := range c.result.Sound.Holes(own) {
			if err := c.fromBothEnds(ctx, run); err != nil {
				return err
			}
		}
	}
	return nil
}

// ownTop returns the top of some blocks, as far down as their bodies are on this disk, and whether any has a pack.
func (c *copier) ownTop(blocks ranges.Range) (own ranges.Range, entries bool) {
	for own = blocks.Top(0); own.Low > blocks.Low; own.Low-- {
		some, all := c.to.config.HasEntries(own.Low - 1)
		if !all {
			break
		}
		entries = entries || some
	}
	return own, entries
}

// fromBothEnds begins at the top of some blocks, since the newest are the likeliest to be on nodes.
// A segment must end on a certificate. Just below a loss of headers the top may have none, and the blocks can then be had only from the bottom.
func (c *copier) fromBothEnds(ctx context.Context, blocks ranges.Range) error {
	if err := c.downFrom(ctx, blocks); err != nil {
		return err
	}
	for left := c.result.Sound.Holes(blocks); len(left) > 0; left = c.result.Sound.Holes(blocks) {
		_, err := bounded(ctx, func(ctx context.Context) (struct{}, error) {
			spans, _ := c.readSpans(ctx, left[0].Bottom(segmentBlocks), segmentBytes)
			return struct{}{}, c.putSpans(ctx, spans)
		})
		if errors.Is(err, errUnreadable) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// downFrom stores segments from the top of some blocks, until it meets a block that no node has.
// It tries a whole segment, and then ever fewer blocks.
func (c *copier) downFrom(ctx context.Context, blocks ranges.Range) error {
	for top := c.topSegment(blocks); top.Len() > 0 && ctx.Err() == nil; {
		_, err := bounded(ctx, func(ctx context.Context) (struct{}, error) {
			spans, err := c.readSpans(ctx, top, math.MaxInt)
			if err == nil {
				err = c.putSpans(ctx, spans)
			}
			return struct{}{}, err
		})
		switch {
		case errors.Is(err, errUnreadable):
			top = top.Top(top.Len() / 2)
		case err != nil:
			return err
		default:
			blocks.High = top.Low - 1
			top = c.topSegment(blocks)
		}
	}
	return nil
}

// topSegment returns about a segment from the top of some blocks.
func (c *copier) topSegment(blocks ranges.Range) ranges.Range {
	blocks = blocks.Top(segmentBlocks)
	for h, bytes := blocks.High, 0; h > blocks.Low; h-- {
		bytes += c.blockBytes(h)
		if bytes >= segmentBytes {
			return ranges.Range{Low: h, High: blocks.High}
		}
	}
	return blocks
}

// blockBytes is a guess if this node lacks the outline, since another may hold the block.
func (c *copier) blockBytes(h ledger.Height) int {
	if b, err := c.to.config.Outline(h); err == nil {
		return blockstore.WholeBytes(b)
	}
	return spanBytes
}

// readSpans gets the bottom of some blocks from nodes, until it has about maxBytes. The last span goes on to a block that they have a certificate for.
// If it fails, it still returns the spans before the failure.
func (c *copier) readSpans(ctx context.Context, blocks ranges.Range, maxBytes int) (spans archive.Spans, _ error) {
	for blocks.Len() > 0 && maxBytes > 0 {
		bytes := 0 // so that the read makes one span, and does not stray far into the next segment
		for h := blocks.Low; h <= blocks.High && bytes < spanBytes; h++ {
			bytes += c.blockBytes(h)
		}
		span, err := c.to.config.Read(ctx, blocks.Low, min(bytes, spanBytes))
		if err != nil && blocks.Len() > 1 { // a shorter read may end before the block that no node has
			span, err = c.to.config.Read(ctx, blocks.Low, 1)
		}
		if err != nil {
			return spans, errUnreadable
		}
		for _, b := range span.Blocks {
			maxBytes -= blockstore.WholeBytes(b)
		}
		spans, blocks.Low = append(spans, *span), span.Certificate.Tip.Height+1
		if archive.HasTail(span) { // which ends the segment
			break
		}
	}
	return spans, nil
}

func (c *copier) putSpans(ctx context.Context, spans archive.Spans) error {
	if len(spans) == 0 {
		return errUnreadable
	}
	name, err := c.to.archive.Put(ctx, c.marker, c.to.config.Lineage, spans)
	return c.stored(name.Range, err)
}

// fromOwnEvidence stores this node's headers of the blocks of a gap whose entries are not owed.
func (c *copier) fromOwnEvidence(ctx context.Context, gap ranges.Range) error {
	gap.High = min(gap.High, max(c.expiredBelow, 1)-1)
	for _, run := range slices.Backward(c.to.config.Proven().Common(ranges.Ranges{}.With(gap))) {
		for run.Len() > 0 {
			low, err := bounded(ctx, func(ctx context.Context) (ledger.Height, error) { return c.putEvidence(ctx, run.Top(segmentBlocks)) })
			if errors.Is(err, errUnreadable) {
				break
			} else if err != nil {
				return err
			}
			run.High = low - 1
		}
	}
	return nil
}

// putEvidence stores this node's evidence of the top of some blocks, and returns the first block of that.
// The segment goes on to the next block that has a certificate.
func (c *copier) putEvidence(ctx context.Context, blocks ranges.Range) (low ledger.Height, _ error) {
	config := c.to.config
	own, err := config.Evidence(ranges.Range{Low: blocks.Low, High: min(blocks.High+segmentBlocks, config.Status().Committed.Height)})
	if err != nil || own.Proposals[0].Height > blocks.High { // this node has a hole above the blocks
		own, err = config.Evidence(blocks)
	}
	if err != nil {
		return 0, errUnreadable
	}
	// Nodes keep few certificates, and the segment above has one at its end.
	if above, err := c.to.whole.linked.Find(ctx, blocks.High+1, archive.EvidenceOnly); err == nil {
		own.Certificates = append(own.Certificates, above.Evidence.Certificates...)
	}
	held := ranges.Range{Low: own.Proposals[0].Height, High: own.Proposals[len(own.Proposals)-1].Height}
	certificates := slices.DeleteFunc(own.Certificates, func(c ledger.Certificate) bool { return !held.Has(c.Tip.Height) })
	slices.SortStableFunc(certificates, func(a, b ledger.Certificate) int { return cmp.Compare(a.Tip.Height, b.Tip.Height) })
	end := slices.IndexFunc(certificates, func(c ledger.Certificate) bool { return c.Tip.Height >= blocks.High })
	if end < 0 {
		return 0, errUnreadable
	}
	tip := certificates[end].Tip
	// What is on this disk below a hole may be of another branch.
	if linked, err := config.Proposal(tip.Height); err != nil || linked.Tip() != tip {
		return 0, errUnreadable
	}
	_, err = c.to.archive.PutEvidence(ctx, c.marker, config.Lineage, own.Proposals[:tip.Height-held.Low+1], certificates[:end+1])
	return held.Low, c.stored(ranges.Range{Low: held.Low, High: blocks.High}, err) // of the blocks above, the entries may be owed too
}
