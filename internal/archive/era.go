package archive

import (
	"context"
	"errors"
	"fmt"
)

// KeepToEras has the reader pass over the segments of every branch that a recovery has abandoned. A reader
// with no chain of its own must call it before it reads: a name or a height does not tell such a segment from the log's.
//
// A gap may break the descent from a recovery's base, and a segment below it may then be of any branch. It is
// refused, unless unlinked is set and the recovery knew of no fork.
func (r *Reader) KeepToEras(unlinked bool) {
	r.eras = &Linker{Reader: r}
	r.unlinked = unlinked
}

// checkEra requires that a segment of an earlier era lead to the base from which the log went on.
func (r *Reader) checkEra(ctx context.Context, p *Segment) error {
	block := &p.Proposal(p.Name.High).Header
	heir := r.lineage.Heir(block.Round.Generation.Era())
	if r.eras == nil || heir == nil || block.Tip() == heir.Base {
		return nil
	}
	abandoned := damaged(Evidence, p.Name, fmt.Errorf("it is of a branch that era %d has abandoned", heir.Era()))
	base, err := r.eras.find(ctx, heir.Base.Height, heir.Base.Hash)
	if err == nil {
		apart, missing, failed := r.eras.compare(ctx, block, base)
		switch {
		case apart, r.lineage.Diverge(block, base):
			return abandoned
		case missing == 0:
			return failed
		}
		err = &UnlinkedError{missing}
	}
	switch _, unlinked := errors.AsType[*UnlinkedError](err); {
	case !unlinked:
		return err
	case len(heir.Proof) > 0:
		return damaged(Evidence, p.Name, fmt.Errorf("the log forked before era %d, and nothing shows that this is the branch that was kept: %w", heir.Era(), err))
	case !r.unlinked:
		return damaged(Evidence, p.Name, fmt.Errorf("nothing shows that era %d goes on from it: %w", heir.Era(), err))
	}
	return nil
}
