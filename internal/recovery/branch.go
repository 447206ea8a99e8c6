package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A certificate does not show that a block is in the log, and a survivor may hold one that is not.
// So a plan has only blocks that hashes link to its base, and the base is on the branch that the folders end on.
// With no folder, that is the branch on which the archive gets to the latest round.

// chooseBranch finds the last block of the branch to keep.
func (s *Survivors) chooseBranch(ctx context.Context) error {
	for _, f := range s.allFolders() {
		s.linker.Local = append(s.linker.Local, f.Header)
	}
	s.linker.Local = append(s.linker.Local, s.certified.header)
	s.last = s.Top
	if s.archive == nil {
		return nil
	}
	s.linker.Reader = s.archive.reader
	if err := s.archive.reader.LearnWholeLine(ctx, &s.last); err != nil {
		return err
	}
	highest, err := s.archive.last(ctx)
	if err != nil {
		return err
	}
	if err := s.raiseTop(ctx, highest); err != nil || highest == nil {
		return err
	}
	apart, err := s.apart(ctx, highest)
	if err != nil {
		return err
	}
	if apart {
		s.Rival = highest
		s.linker.KeepTo(new(s.last))
		highest, err = s.archive.last(ctx)
	}
	if highest != nil && highest.Height > s.last.Height {
		s.last = *highest
	}
	if s.last.Height > 0 {
		s.linker.KeepTo(&s.last)
		accept := s.archive.reader.Accept
		s.archive.reader.Accept = func(ctx context.Context, p *archive.Segment) error {
			err := accept(ctx, p)
			if errors.Is(err, archive.ErrOtherBranch) {
				s.passedOver.Store(true)
			}
			return err
		}
	}
	return err
}

// raiseTop raises Top to the furthest block that the archive shows to be committed, so that the operator is told how much is given up.
// That may lie beyond a hole, or on a branch of an earlier round than the archive's last block, which may be nil.
func (s *Survivors) raiseTop(ctx context.Context, last *ledger.Header) error {
	raise := func(block *ledger.Header) {
		if block != nil && cmp.Or(cmp.Compare(block.End(), s.Top.End()), cmp.Compare(block.Height, s.Top.Height)) > 0 {
			s.Top = *block
		}
	}
	raise(last)
	reader := s.archive.reader
	height, err := reader.Top(ctx)
	if err == nil && height > 0 {
		var p *archive.Segment
		if p, err = reader.Find(ctx, height, archive.EvidenceOnly); err == nil {
			raise(&p.Proposal(height).Header)
		}
	}
	if err != nil {
		return err
	}
	above, err := reader.Above(ctx, max(height, s.last.Height))
	raise(above.Committed)
	s.archive.unknownEnd = above.Doubt
	return err
}

// apart reports whether a block is shown to be off the branch that is kept.
func (x *index) apart(ctx context.Context, block *ledger.Header) (bool, error) {
	if x.last.Height == 0 {
		return false, nil
	}
	return x.linker.Apart(ctx, block, &x.last)
}

// unlinked reports whether a block is not shown to be on the branch that is kept.
func (x *index) unlinked(ctx context.Context, block *ledger.Header) (bool, error) {
	if block.Height > x.last.Height {
		return true, nil
	}
	way, err := x.linker.Descend(ctx, &x.last, block.Height)
	if errors.As(err, new(*archive.UnlinkedError)) {
		return true, nil
	}
	return err != nil || *way[len(way)-1] != *block, err
}

// onBranch returns some of a folder's runs of blocks, without those that its node has left behind on another branch.
func (x *index) onBranch(ctx context.Context, f *folder, runs blockstore.Ranges) (kept blockstore.Ranges, _ error) {
	for _, run := range runs {
		top, err := f.Header(run.High)
		if err != nil {
			continue // it is damaged
		}
		apart, err := x.apart(ctx, top)
		if err != nil {
			return nil, err
		} else if !apart {
			kept = append(kept, run)
		}
	}
	return kept, nil
}

// keptRuns cuts each run of a folder that ends on given-up blocks at the last block to which hashes lead from the base.
func (x *index) keptRuns(ctx context.Context, f *folder, base *ledger.Header) (kept blockstore.Ranges, _ error) {
	for _, run := range f.Inventory().Runs() {
		last := run.Low - 1
		for low, high := run.Low, min(run.High, base.Height); low <= high; {
			middle := low + (high-low)/2
			linked, own, err := x.lastComparable(ctx, f, base, blockstore.Range{Low: low, High: middle})
			switch {
			case err != nil:
				return nil, err
			case linked == nil:
				low = middle + 1
			case *linked == *own:
				last, low = own.Height, middle+1
			default:
				high = own.Height - 1
			}
		}
		kept = kept.With(blockstore.Range{Low: run.Low, High: last})
	}
	return kept, nil
}

// lastComparable returns the kept branch's header and the folder's, at the last of some heights at which both are known, or nil.
func (x *index) lastComparable(ctx context.Context, f *folder, base *ledger.Header, heights blockstore.Range) (linked, own *ledger.Header, _ error) {
	for heights.Len() > 0 {
		way, err := highestLinked(ctx, &x.linker, base, heights.High)
		if err != nil || way == nil {
			return nil, nil, err
		}
		linked = way[len(way)-1]
		if own, err := f.Header(linked.Height); err == nil && heights.Has(linked.Height) {
			return linked, own, nil
		}
		heights.High = linked.Height - 1
	}
	return nil, nil, nil
}

// link gives the plan the headers that lead from its base to each of its earlier spans.
func (s *Survivors) link(ctx context.Context, p *Plan) error {
	above := p.Base()
	var linked []ledger.Span
	for _, span := range slices.Backward(p.Earlier) {
		last := lastBlock(&span)
		if last.Height >= above.Height { // spans may overlap
			above = p.Base()
		}
		way, err := s.linker.Descend(ctx, above, last.Height)
		unlinked, isUnlinked := errors.AsType[*archive.UnlinkedError](err)
		switch {
		case isUnlinked && s.declaring:
			s.lose(span.Blocks[0].Height, unlinked.Height)
			continue
		case isUnlinked:
			return errHole{unlinked.Height}
		case err != nil:
			return err
		case *way[len(way)-1] != *last:
			return fmt.Errorf("the survivors disagree about block %d", last.Height)
		}
		for i := 1; i < len(way)-1; i++ {
			p.Links = append(p.Links, *way[i])
		}
		linked = append(linked, span)
		above = &span.Blocks[0].Header
	}
	slices.Reverse(linked)
	p.Earlier = linked
	return nil
}

// checkLinks requires that every block of the plan is its base, or an ancestor of it.
func (p *Plan) checkLinks() error {
	linked := p.linked()
	for _, span := range slices.Concat(p.Earlier, p.Spans) {
		for _, b := range span.Blocks {
			if linked[b.Height] != b.Hash() {
				return fmt.Errorf("its block %d is of another branch", b.Height)
			}
		}
	}
	return nil
}

// linked returns the hashes of those of the plan's headers that its base leads to.
func (p *Plan) linked() map[ledger.Height]ledger.Hash {
	headers := ledger.Headers{}
	for i := range p.Links {
		headers[p.Links[i].Hash()] = &p.Links[i]
	}
	for _, span := range slices.Concat(p.Earlier, p.Spans) {
		for _, b := range span.Blocks {
			headers[b.Hash()] = &b.Header
		}
	}
	linked := map[ledger.Height]ledger.Hash{}
	for hash := range headers.Ancestry(p.Recovery.Signed.Base.Hash) {
		if header := headers[hash]; header != nil {
			linked[header.Height] = hash
		}
	}
	return linked
}
