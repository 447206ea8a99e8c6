package upload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

var errUnreadable = errors.New("no node can give the blocks")

// upload puts blocks in the store as one segment, which goes on to the first block that it has a certificate for.
func (u *Uploader) upload(ctx context.Context, marker ledger.Hash, heights disk.Range) (ledger.Attestation, error) {
	attestation := ledger.Attestation{Marker: marker, First: heights.Low}
	var spans archive.Spans
	for next := heights.Low; next <= heights.High; next = spans[len(spans)-1].Certificate.Tip.Height + 1 {
		span, err := u.config.Chain.ReadFromNodes(ctx, next, u.bytesToRead(disk.Range{Low: next, High: heights.High}))
		if err != nil {
			return attestation, fmt.Errorf("%w: %w", errUnreadable, err)
		} else if archive.HasTail(span) { // the blocks around a declared loss are left to whoever fills the store
			return attestation, errUnreadable
		}
		spans = append(spans, *span)
		if span.Certificate.Tip.Height >= heights.High {
			attestation.Tip = span.Blocks[heights.High-next].Tip()
		}
	}
	u.endAt(spans, heights.High)
	name, err := u.put(ctx, marker, spans)
	attestation.Through = name.High
	attestation.Era = name.Era
	attestation.Bytes = name.Bytes
	attestation.Object = name.Hash
	return attestation, err
}

// put stores a segment. If the node stops meanwhile it goes on for a little, since readers cannot tell half a segment from damage.
func (u *Uploader) put(ctx context.Context, marker ledger.Hash, spans archive.Spans) (archive.Name, error) {
	if err := ctx.Err(); err != nil {
		return archive.Name{}, err
	}
	putting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		if u.stopping() {
			select {
			case <-putting.Done():
			case <-time.After(u.grace):
			}
		}
		cancel()
	})()
	name, err := u.store.Put(putting, marker, u.config.Lineage, spans)
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		err = fmt.Errorf("storing %v: %w", name.Range, ctx.Err()) // a timeout is a failure, and a cancellation is none
	}
	return name, err
}

// bytesToRead bounds a read so that it makes one span, and does not stray far into the next segment.
func (u *Uploader) bytesToRead(heights disk.Range) (bytes int) {
	for h := heights.Low; h <= heights.High && bytes < spanBytes; h++ {
		b, err := u.sizes.of(h)
		if err != nil {
			return spanBytes
		}
		bytes += b.bytes
	}
	return min(bytes, spanBytes)
}

// check reads a segment back, and verifies all of it. The claim's tip is known to be on this node's chain.
func (u *Uploader) check(ctx context.Context, c *ledger.Attestation) error {
	name := archive.Name{Range: disk.Range{Low: c.First, High: c.Through}, Era: c.Era, Bytes: c.Bytes, Hash: c.Object}
	p, err := u.reader.Get(ctx, name, archive.WithBodies)
	if err == nil && p.Proposal(c.Tip.Height).Tip() != c.Tip {
		err = fmt.Errorf("%w: it is not of the blocks that were signed for", archive.ErrDamaged)
	}
	if err == nil && p.Last().Height != name.High {
		err = fmt.Errorf("%w: it has a tail, which only blocks before a declared loss may have", archive.ErrDamaged)
	}
	if err == nil {
		err = u.checkSpacing(ctx, p)
	}
	if markerErr := u.store.CheckMarker(ctx, c.Marker); markerErr != nil {
		return errors.New(markerErr.Error()) // whatever is wrong with the place is no fault of the uploader
	}
	return err
}

// checkBranch requires that this node has committed a segment's last block.
func (u *Uploader) checkBranch(ctx context.Context, p *archive.Segment) error {
	if own, err := u.config.Chain.Proposal(p.Last().Height); err == nil {
		return p.CheckBranch(&own.Header)
	}
	own, err := u.config.Chain.Ancestor(ctx, p.Last().Height)
	if err != nil {
		return fmt.Errorf("this node cannot yet compare %v with its own: %w", p.Name.Range, err)
	}
	return p.CheckBranch(own)
}

// checkSpacing refuses a segment that has a bare span, unless this node has no certificate within that span either.
func (u *Uploader) checkSpacing(ctx context.Context, p *archive.Segment) error {
	for i := range p.Spans {
		span := &p.Spans[i]
		if !blockstore.BareSpan(span) {
			continue
		}
		own, err := u.config.Chain.ReadFromNodes(ctx, span.Blocks[0].Height, 1)
		if err != nil {
			return fmt.Errorf("%w: %w", errUnreadable, err)
		} else if own.Certificate.Tip.Height < span.Certificate.Tip.Height {
			return fmt.Errorf("%w: it leaves out the certificate of block %d", archive.ErrDamaged, own.Certificate.Tip.Height)
		}
	}
	return nil
}
