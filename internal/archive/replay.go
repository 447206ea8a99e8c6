package archive

import (
	"cmp"
	"context"
	"errors"

	"example.com/kestrel/ledger"
)

// A restore replays every outline from a snapshot up, and cannot go past one that is lost. So a segment's bodies end with
// a second copy of its outlines. Where both may expire, those above the last snapshot get a third, in a folder that stays.

// getOutlines adds the outlines to a segment whose evidence has been checked. If no copy will do, it returns the failure that leaves the most doubt.
func (r *Reader) getOutlines(ctx context.Context, p *Segment, depth Depth) error {
	if p.Name.ofBodies {
		return r.getOutlinesFromBodies(ctx, p)
	}
	failure := r.archive.get(ctx, Outlines, p.outlines, outlinesOf{p})
	if failure == nil {
		return damaged(Outlines, p.outlines, r.verified.check(p.Name, Outlines, func() error { return p.checkOutlines(r.lineage) }))
	} else if !Unusable(failure) {
		return failure
	}
	for _, getCopy := range r.otherCopies(depth) {
		if err := getCopy(ctx, p); !Unusable(err) {
			return err
		} else if Lacks(failure) && !Lacks(err) {
			failure = err
		}
	}
	return failure
}

// A copyGetter gives a segment its outlines from another object than their own.
type copyGetter = func(context.Context, *Segment) error

func (r *Reader) otherCopies(depth Depth) []copyGetter {
	switch {
	case !r.NeedsEvidence:
		return []copyGetter{r.getOutlinesFromBodies, r.getKeptOutlines}
	case depth < WithBodies: // the segment may have expired
		return []copyGetter{r.getKeptOutlines}
	}
	return nil // a segment that must still have its bodies must have its outlines too
}

// getOutlinesFromBodies reads only the end of the bodies, if that will do. Only the whole object shows that the copy is lost.
func (r *Reader) getOutlinesFromBodies(ctx context.Context, p *Segment) error {
	const head = uint64(headBytes)
	if p.outlines.Bytes <= head || p.outlines.Bytes > p.bodies.Bytes || p.bodies.Bytes > Bodies.maxStoredBytes() {
		return damaged(Bodies, p.bodies, errors.New("they cannot hold their outlines"))
	}
	var copied Segment
	data, err := r.archive.getEndOfBodies(ctx, p)
	if err == nil && ledger.Unmarshal(data, outlinesOf{&copied}) == nil && p.takeOutlines(r.lineage, &copied) == nil {
		return nil
	}
	if _, err := r.archive.getCopiedOutlines(ctx, p.bodies, &copied); err != nil {
		return err
	}
	return damaged(Bodies, p.bodies, p.takeOutlines(r.lineage, &copied))
}

// getEndOfBodies returns as many of the last bytes of a segment's bodies as its outlines hold.
func (a *Archive) getEndOfBodies(ctx context.Context, p *Segment) ([]byte, error) {
	bodies := p.bodies.ranged(Bodies)
	end, err := a.sizeInClear(ctx, p.bodies.Bytes, bodies)
	if err != nil {
		return nil, err
	}
	size, err := a.sizeInClear(ctx, p.outlines.Bytes, bodies)
	size -= uint64(headBytes)
	if err != nil || size == 0 || size > end {
		return nil, cmp.Or(err, errShort)
	}
	return a.getRange(ctx, bodies, part{end - size, size})
}

// getCopiedOutlines reads a whole object of bodies for the outlines at its end, and returns the size of their own object. It verifies nothing.
func (a *Archive) getCopiedOutlines(ctx context.Context, bodies Name, into *Segment) (uint64, error) {
	var copied afterBodies
	if err := a.get(ctx, Bodies, bodies, &copied); err != nil {
		return 0, err
	}
	*into = Segment{}
	return uint64(headBytes + len(copied)), damaged(Bodies, bodies, ledger.Unmarshal(copied, outlinesOf{into}))
}

// afterBodies decodes a bodies object, and keeps only the copy of the outlines.
type afterBodies []byte

func (b *afterBodies) Code(c *ledger.Codec) {
	ledger.Each(c, new([]struct{}), func(*struct{}) { c.Bytes(new([]byte)) })
	c.Bytes((*[]byte)(b))
}

// takeOutlines gives a segment the outlines of a copy, and checks them.
func (p *Segment) takeOutlines(lineage *ledger.Lineage, copied *Segment) error {
	p.Spans = copied.Spans
	p.sizes = copied.sizes
	return p.checkOutlines(lineage)
}

// getKeptOutlines tries each copy that KeepOutlines may have made of a segment's outlines.
func (r *Reader) getKeptOutlines(ctx context.Context, p *Segment) error {
	failure := ErrNotArchived
	listErr := r.archive.each(ctx, replay, p.Name.High, func(n Name) bool {
		if n.Range == p.Name.Range && mayBeTwins(n.Bytes, p.outlines.Bytes) {
			var copied Segment
			err := r.archive.get(ctx, replay, n, outlinesOf{&copied})
			if err == nil {
				err = damaged(replay, n, p.takeOutlines(r.lineage, &copied))
			}
			if err == nil || !Unusable(err) { // any node can leave an object that is withheld
				failure = err
			}
		}
		return failure != nil && n.High == p.Name.High && ctx.Err() == nil
	})
	if failure == nil {
		return nil
	}
	return cmp.Or(listErr, ctx.Err(), failure)
}

// KeepOutlines reads back, or else stores, a copy that does not expire of the outlines of a segment that has the block at h.
// It returns that segment's last height.
func (r *Reader) KeepOutlines(ctx context.Context, marker ledger.Hash, h ledger.Height) (ledger.Height, error) {
	p, err := r.first(ctx, h, func(n Name) (*Segment, error) {
		p, err := r.Get(ctx, n, EvidenceOnly)
		if err == nil {
			err = r.getKeptOutlines(ctx, p)
		}
		return p, err
	})
	if err == nil {
		return p.Name.High, nil
	} else if !Unusable(err) {
		return 0, err
	}
	if p, err = r.Find(ctx, h, WithOutlines); err != nil {
		return 0, err
	}
	if err := r.archive.CheckMarker(ctx, marker); err != nil {
		return 0, err
	}
	_, err = r.archive.put(ctx, replay, p.Name, outlinesOf{p})
	return p.Name.High, err
}
