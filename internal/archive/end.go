package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// An Overhang is what an archive holds above the last block that it has sound evidence of. The log did not end at that block.
type Overhang struct {
	// Committed is the highest block that outlines, or their copy in the bodies, show to be certified, though their evidence is missing. It may be nil.
	Committed *ledger.Header
	// Doubt names an object, above that block too, that cannot be verified. The object is damaged, or a liar's. It may be nil.
	Doubt error
}

// Err says what is missing above the given height, or returns nil if the archive ends there.
func (o Overhang) Err(top ledger.Height) error {
	if o.Committed == nil {
		return o.Doubt
	}
	return unfinishedError{disk.Range{Low: top + 1, High: o.Committed.Height}, o.Committed.End()}
}

// An unfinishedError reports blocks whose evidence, which is stored last, is not there. It counts as ErrDamaged.
type unfinishedError struct {
	blocks disk.Range
	end    ledger.Position
}

func (unfinishedError) Unwrap() error { return ErrDamaged }

func (e unfinishedError) Error() string {
	return fmt.Sprintf("the upload of %v is unfinished or damaged, and the log goes on at least to position %d; a running node that holds those blocks repeats it", e.blocks, e.end)
}

// Above looks for signs that the log goes on above a height, so that damage does not pass for the end.
// An upload that is under way leaves such signs too.
func (r *Reader) Above(ctx context.Context, top ledger.Height) (o Overhang, err error) {
	doubt := func(kind Kind, n Name, why error) {
		if !r.givenUp(n) { // its charters may have brought a recovery
			o.Doubt = fmt.Errorf("object %s cannot be verified: %w", n.path(kind), why)
		}
	}
	listErr := r.eachOfAnySize(ctx, Outlines, top+1, func(n Name, _ int64) bool {
		if r.givenUp(n) {
			return true
		}
		var last *ledger.Header
		if last, err = r.lastOutlined(ctx, n); err == nil {
			o = Overhang{Committed: last}
		} else if Unusable(err) {
			if o.Committed == nil || n.High > o.Committed.Height {
				doubt(Outlines, n, err)
			}
			err = nil
		}
		return err == nil
	})
	if err = cmp.Or(err, listErr); err != nil {
		return o, err
	}
	if o.Committed != nil {
		top = o.Committed.Height
	}
	listErr = r.eachOfAnySize(ctx, Evidence, top+1, func(n Name, _ int64) bool {
		if r.givenUp(n) {
			return true
		}
		var p *Segment
		if p, err = r.Get(ctx, n, EvidenceOnly); err == nil {
			o.Committed = &p.Proposal(n.High).Header
		} else if Unusable(err) {
			doubt(Evidence, n, err)
			err = nil
			return r.givenUp(n)
		}
		return err == nil
	})
	if err = cmp.Or(err, listErr); err != nil || o.Err(top) != nil {
		return o, err
	}
	return r.bodiesAbove(ctx, top)
}

// bodiesAbove is Above for a segment that has nothing else left. Bodies are large, so the first sign will do.
func (r *Reader) bodiesAbove(ctx context.Context, top ledger.Height) (o Overhang, err error) {
	listErr := r.eachOfAnySize(ctx, Bodies, top+1, func(n Name, _ int64) bool {
		if r.givenUp(n) {
			return true
		}
		var p *Segment
		switch p, err = r.Get(ctx, n.standingIn(Bodies), EvidenceOnly); {
		case err == nil:
			o.Committed = &p.Proposal(n.High).Header
		case Unusable(err) && r.givenUp(n): // its charters have brought a recovery
			err = nil
			return true
		case Unusable(err):
			o.Doubt = fmt.Errorf("object %s cannot be verified: %w", n.path(Bodies), err)
			err = nil
		}
		return false
	})
	return o, cmp.Or(err, listErr)
}

// passedOver is the highest segment that the store has withheld from a search for the end.
type passedOver struct {
	mu   sync.Mutex
	name Name
	why  error
}

func (p *passedOver) note(n Name, why error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if errors.Is(why, ErrWithheld) && n.High > p.name.High {
		p.name = n
		p.why = why
	}
}

// WithheldAbove fails if a search for the end was refused a segment above the given height. The store
// may give that segment by now, and then [Reader.Above] sees only what an upload under way would leave.
func (r *Reader) WithheldAbove(top ledger.Height) error {
	r.passed.mu.Lock()
	defer r.passed.mu.Unlock()
	if n := r.passed.name; n.High > top && !r.givenUp(n) {
		return r.passed.why
	}
	return nil
}

// lastOutlined returns the last header of an outlines object, if its certificate is sound.
func (r *Reader) lastOutlined(ctx context.Context, n Name) (*ledger.Header, error) {
	p := &Segment{Name: n}
	if err := r.archive.get(ctx, Outlines, n, outlinesOf{p}); err != nil {
		return nil, err
	}
	if len(p.Spans) == 0 || len(p.Spans[len(p.Spans)-1].Blocks) == 0 {
		return nil, damaged(Outlines, n, ledger.ErrMalformed)
	}
	span := &p.Spans[len(p.Spans)-1]
	last := span.Blocks[len(span.Blocks)-1].Proposal
	if last.Height < n.High {
		return nil, damaged(Outlines, n, ledger.ErrMalformed)
	}
	p.Name.Range = disk.Range{Low: last.Height, High: last.Height}
	p.Evidence.Proposals = []ledger.Proposal{last}
	if err := r.learnAncestors(ctx, p); err != nil {
		return nil, err
	}
	return &last.Header, damaged(Outlines, n, r.lineage.JudgeCommit(&ledger.Commit{Proposals: p.Evidence.Proposals, Certificate: span.Certificate}))
}

// Resume returns the first block above a lost one, and below limit, that can be read whole. It returns limit if there is none.
// A block that the store withholds is not known to be lost, and counts as one that can be read.
func (r *Reader) Resume(ctx context.Context, lost, limit ledger.Height) (first ledger.Height, err error) {
	first = limit
	var tried ledger.Height
	listErr := r.each(ctx, Bodies, lost+1, func(n Name) bool {
		if n.Low > lost && n.Low < first && n.Low != tried && !r.givenUp(n) {
			tried = n.Low
			if _, err = r.At(ctx, n.Low, WithBodies); err == nil || Unusable(err) && !Lacks(err) {
				first = n.Low
			}
			if Unusable(err) {
				err = nil
			}
		}
		return err == nil && n.High < first+maxSegmentBlocks
	})
	return first, cmp.Or(err, listErr)
}
