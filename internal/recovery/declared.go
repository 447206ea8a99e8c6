package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// lose notes blocks that the new era's nodes will be unable to give.
func (s *Survivors) lose(low, high ledger.Height) {
	s.lost = s.lost.With(blockstore.Range{Low: low, High: high})
}

// findLosses sets d.Lost to the blocks that the era must write off. Its nodes answer for all the others.
func (s *Survivors) findLosses(ctx context.Context, d *Draft) error {
	m := d.Membership
	if !m.HasArchive() { // an earlier write-off has left these to the acceptors, and only a recovery can write off more
		owed := m.Custody.Lost.Holes(blockstore.Range{Low: m.OwedFrom(), High: m.KeepFrom - 1})
		missing := within(d.Damage.Missing.Union(d.Damage.Unlinked), owed)
		if len(missing) > 0 && !s.declaring {
			return fmt.Errorf("%w: no survivor has all of %v. Add other nodes' data folders, or else declare them lost", ErrNoBase, missing[0])
		}
		s.lost = s.lost.Union(missing)
	}
	if len(s.lost) == 0 {
		return nil
	}
	from := min(m.KeepFrom, s.lost[0].Low)
	if m.Protocol < ledger.Protocol7 { // it can record only where the log begins
		d.Lost = blockstore.Ranges{{Low: from, High: s.lost[len(s.lost)-1].High}}
		return nil
	}
	headless, err := s.lastHeadless(ctx, &d.Plan)
	if err != nil {
		return fmt.Errorf("the archive: %w", err)
	} else if !m.HasArchive() {
		from = 1 // the headers of discarded blocks are cut off too
	}
	d.Lost = s.lost.With(blockstore.Range{Low: from, High: headless})
	if excess := len(d.Lost) - max(m.RoomForLosses(), 1); excess > 0 {
		d.Lost = d.Lost.With(blockstore.Range{Low: d.Lost[0].Low, High: d.Lost[excess].High})
	}
	return nil
}

// lastHeadless returns the highest lost block whose header the era's nodes will not have, or 0. They cannot copy what is below it from each other.
func (s *Survivors) lastHeadless(ctx context.Context, p *Plan) (ledger.Height, error) {
	headless := s.lost
	for _, span := range slices.Concat(p.Earlier, p.Spans) {
		headless = headless.Without(blockstore.Range{Low: span.Blocks[0].Height, High: span.Certificate.Tip.Height})
	}
	for _, f := range s.folders {
		if f.dir == p.Holder {
			headless = headless.Minus(f.Inventory().Proven)
		}
	}
	for len(headless) > 0 {
		highest := headless[len(headless)-1].High
		if s.archive == nil {
			return highest, nil
		}
		segment, err := s.archive.reader.Find(ctx, highest, archive.EvidenceOnly)
		if archive.Unusable(err) {
			run := headless[len(headless)-1]
			if linked, err := s.linkedInArchive(ctx, p, run.Low); err != nil || !linked {
				return highest, err
			}
			headless = headless.Without(run)
			continue
		} else if err != nil {
			return 0, err
		}
		headless = headless.Without(segment.Name.Range)
	}
	return 0, nil
}

// linkedInArchive reports whether the plan's headers and the archive's, its spines among them, lead from the base to a block.
func (s *Survivors) linkedInArchive(ctx context.Context, p *Plan, height ledger.Height) (bool, error) {
	carried := func(h ledger.Height) (*ledger.Header, error) {
		for _, span := range slices.Concat(p.Earlier, p.Spans) {
			if first := span.Blocks[0].Height; first <= h && h <= span.Certificate.Tip.Height {
				return &span.Blocks[h-first].Header, nil
			}
		}
		return nil, blockstore.ErrMissing
	}
	linker := &archive.Linker{Reader: s.archive.reader}
	linker.Local = append(linker.Local, carried)
	_, err := linker.Descend(ctx, p.Base(), height)
	if errors.As(err, new(*archive.UnlinkedError)) {
		return false, nil
	}
	return err == nil, err
}

// writeOffs returns the changes that declare d.Lost.
func (d *Draft) writeOffs() (changes []state.Change) {
	for _, run := range d.Lost {
		change := state.WriteOff(run)
		if d.Membership.Protocol < ledger.Protocol7 {
			change = state.Change{Kind: state.Trim, KeepFrom: run.High + 1}
		}
		changes = append(changes, change)
	}
	return changes
}
