package verify

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// Any node can add to a store a segment that was certified and then left out of the log. So a segment counts only if hashes link it
// to this node's chain. Just below a declared gap nothing may ever do that. There a segment counts if the store has every rival
// branch whole too, and the segment agrees with whatever this node holds of those blocks.

// ErrNotLinked reports a whole, certified segment that this node cannot show to be of the log, nor of another branch.
var ErrNotLinked = errors.New("the archive has no sound copy that this node can link to its chain")

// chain judges segments by this node's own blocks.
type chain struct{ config *Config }

// CheckBranch requires that this node has committed a segment's last block. It suits [archive.Reader.Accept].
func (v *Verifier) CheckBranch(ctx context.Context, p *archive.Segment) error {
	return v.chain.checkBranch(ctx, p)
}

func (c chain) checkBranch(ctx context.Context, p *archive.Segment) error {
	own, err := c.header(ctx, p.Last().Height)
	if err != nil {
		// The failure is not wrapped, or a header that the stores lack would make this segment pass for damaged.
		return fmt.Errorf("this node cannot yet compare %v with its own: %s", p.Name.Range, err.Error())
	}
	return p.CheckBranch(own)
}

// checkSalvaged is checkBranch for a segment that may have the only copy of its last header. The block above names that one.
func (c chain) checkSalvaged(ctx context.Context, p *archive.Segment) error {
	if own, err := c.config.Proposal(p.Last().Height); err == nil {
		return p.CheckBranch(&own.Header)
	} else if child, err := c.config.Ancestor(ctx, p.Last().Height+1); err == nil {
		return p.CheckChild(child)
	}
	return c.checkBranch(ctx, p)
}

func (c chain) header(ctx context.Context, h ledger.Height) (*ledger.Header, error) {
	if own, err := c.config.Proposal(h); err == nil {
		return &own.Header, nil
	}
	return c.config.Ancestor(ctx, h)
}

// takesCutOff reports whether a declared gap may be why a segment cannot be linked, and this node holds no other blocks of its heights.
func (c chain) takesCutOff(p *archive.Segment) bool {
	lost := c.config.Status().Membership.Custody.Lost
	if len(lost) == 0 || lost[len(lost)-1].High < p.Name.Low {
		return false
	}
	for _, run := range c.config.Held().Common(ranges.Ranges{p.Name.Range}) {
		for h := run.Low; h <= run.High; h++ {
			if own, err := c.config.Outline(h); err == nil && own.Header != p.Proposal(h).Header {
				return false
			}
		}
	}
	return true
}

// A finder finds the segment of the log that has a block, in one store.
type finder struct {
	chain  chain
	linked *archive.Reader
	// unlinked takes a certified segment of any branch.
	unlinked *archive.Reader
}

func newFinder(c chain, a *archive.Archive, lineage *ledger.Lineage, accept func(context.Context, *archive.Segment) error, adjust func(*archive.Reader)) finder {
	f := finder{c, archive.NewReader(a, lineage), archive.NewReader(a, lineage)}
	f.linked.Accept = accept
	adjust(f.linked)
	adjust(f.unlinked)
	return f
}

// find is [archive.Reader.Find]. With ErrNotLinked it returns the segment too, so that the caller can go on after that.
// A segment that cannot be linked hides neither its own rot nor that of its rivals.
func (f finder) find(ctx context.Context, h ledger.Height, depth archive.Depth) (*archive.Segment, error) {
	p, err := f.linked.Find(ctx, h, depth)
	if _, refused := errors.AsType[*archive.RefusedError](err); !refused || ctx.Err() != nil {
		return p, err
	}
	if p, err = f.unlinked.Find(ctx, h, depth); err == nil {
		err = f.unlinked.CheckRivals(ctx, p, depth)
	}
	switch {
	case err != nil:
		return nil, err
	case !f.chain.takesCutOff(p):
		return p, ErrNotLinked
	}
	return p, nil
}

// gapFrom returns the bottom of some blocks, up to where the store's next segment begins.
func (f finder) gapFrom(ctx context.Context, blocks ranges.Range) (ranges.Range, error) {
	next, err := f.linked.After(ctx, blocks.Low)
	if err == nil {
		blocks.High = min(blocks.High, next-1)
	} else if !archive.Lacks(err) {
		return blocks, err
	}
	return blocks, nil
}
