package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/ledger"
)

// maxSegmentsTried bounds the segments of an era that are read in search of its recovery. If none has it, the era stays unknown.
const maxSegmentsTried = 1 << 14

// FindEras adds to the lineage the recoveries in the archive, and returns the eras of those that have an object of their own.
// A reader with no cluster must call it, after [Reader.KeepToEras], or it may return blocks that a later era has given up.
// If an object's name claims an era that is still unknown in the end, the rest are added, and then the error is ErrUnknownEra.
func (r *Reader) FindEras(ctx context.Context) (found []uint64, err error) {
	if err := r.archive.checkLayout(ctx); err != nil {
		return nil, err
	}
	s := &eraSearch{Reader: r, doubts: map[uint64]error{}}
	listErr := merge(ctx, func(n Name, _ int64) bool {
		recovery := new(ledger.Recovery)
		why := r.archive.get(ctx, eras, n, recovery)
		if why == nil && r.lineage.AddRecovery(recovery) == nil {
			found = append(found, recovery.Era())
		}
		err = s.note(eras, n, why)
		return err == nil
	}, r.archive.everyEra(eras))
	if err = cmp.Or(err, listErr); err == nil {
		err = s.inCharters(ctx)
	}
	for _, kind := range []Kind{Evidence, Outlines, Bodies} {
		if err == nil && r.eras != nil {
			err = s.inSegments(ctx, kind)
		}
	}
	for _, era := range slices.Sorted(maps.Keys(s.doubts)) {
		if s.unknown(era) {
			err = cmp.Or(err, s.doubts[era])
		}
	}
	return found, err
}

// An eraSearch is one call of FindEras.
type eraSearch struct {
	*Reader
	doubts map[uint64]error // by era
}

func (s *eraSearch) unknown(era uint64) bool { return era > 0 && s.lineage.Recovery(era) == nil }

// note takes the outcome of reading an object, and remembers the object if its era is still unknown. It returns a failure of the store.
func (s *eraSearch) note(kind Kind, n Name, why error) error {
	if why != nil && !Unusable(why) {
		return why
	}
	if s.unknown(n.Era) && s.doubts[n.Era] == nil && len(s.doubts) < maxListed {
		s.doubts[n.Era] = fmt.Errorf("object %s is named as of era %d, whose recovery cannot be had (%w), and %w",
			n.path(kind), n.Era, cmp.Or(why, ErrNotArchived), ErrUnknownEra)
	}
	return nil
}

// inCharters finds the recoveries that only charters hold.
// A recovery's own object may be lost, and is written only some seconds after its era's first segment.
func (s *eraSearch) inCharters(ctx context.Context) (err error) {
	listErr := merge(ctx, func(n Name, _ int64) bool {
		if !s.unknown(n.Era) {
			return true
		}
		c := new(ledger.Charter)
		why := s.archive.get(ctx, charters, n, c)
		recovery := c.Recovery
		if c.Anchor != nil {
			recovery = c.Anchor.Recovery
		}
		if why == nil && recovery != nil {
			_ = s.lineage.AddRecovery(recovery) // a false one adds nothing
		}
		err = s.note(charters, n, why)
		return err == nil
	}, s.archive.everyEra(charters))
	return cmp.Or(err, listErr)
}

// inSegments meets every era that has an object of a kind, and finds the recoveries that only an era's first segment holds.
func (s *eraSearch) inSegments(ctx context.Context, kind Kind) error {
	c := s.archive.everyEra(kind)
	c.leave(0)
	for tried := map[uint64]int{}; ; {
		if more, err := c.next(ctx); !more {
			return err
		}
		n := c.name
		var why error
		if s.unknown(n.Era) && kind == Evidence { // the others hold no charter
			_, why = s.Get(ctx, n, EvidenceOnly)
			tried[n.Era]++
		}
		if err := s.note(kind, n, why); err != nil {
			return err
		} else if !s.unknown(n.Era) || kind != Evidence || tried[n.Era] >= maxSegmentsTried {
			c.leave(n.Era)
		}
	}
}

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
	block := p.Last()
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
