package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

const (
	// The log is down meanwhile, and an old archive takes hours to list. So the newest blocks go first, and the rest are left out.
	// What the listing leaves of this time goes to reading, in the same way.
	listFor    = time.Minute
	listBlocks = 1 << 15 // at a time
	readBlocks = 1 << 10 // likewise
)

// Damage is what the survivors lack that does not keep the log from going on, and that the operator must be told of.
type Damage struct {
	// Missing is the blocks below KeepFrom whose entries no survivor has.
	// They may have been discarded, or have expired.
	Missing blockstore.Ranges
	// Unlinked is the blocks below KeepFrom that survive, and that a gap may keep the nodes from linking to the base, and so from serving.
	Unlinked blockstore.Ranges
	// OnlyIn is the folders that have blocks below KeepFrom, or packs of them, which the archive lacks. No plan carries those, so a node must be given the folders.
	OnlyIn []string
	// Unlisted is the old blocks that there was no time to look for.
	Unlisted blockstore.Range
	// Unread is the old blocks that were not all read and verified, so that rot among them may have gone unnoticed. It includes Unlisted.
	Unread blockstore.Range
	// Doubt names an object, above the end or of an unknown era, that cannot be verified, and has been declared lost. It may be nil.
	Doubt error
	// Unverified names the folders whose last blocks have been declared lost for want of a charter. It may be nil.
	Unverified error
}

// damageBelow looks for the blocks that a plan does not need, since the log had left them to its archive.
// It gives the plan what a node will need to copy them from the folders. As it lists the archive, it looks for a second branch too.
func (s *Survivors) damageBelow(ctx context.Context, p *Plan, keepFrom ledger.Height) (Damage, error) {
	old := blockstore.Range{Low: 1, High: max(keepFrom, 1) - 1}
	d := Damage{Unverified: s.unverified}
	if s.archive == nil {
		d.Missing = d.Missing.With(old)
	} else {
		d.Doubt = errors.Join(s.archive.unknownEra, s.archive.unknownEnd)
		if err := s.seekRival(ctx, blockstore.Range{Low: old.High + 1, High: max(s.Top.Height, s.last.Height)}); err != nil {
			return d, fmt.Errorf("the archive: %w", err)
		}
	}
	began := time.Now()
	for s.archive != nil && old.Len() > 0 {
		if time.Since(began) > listFor {
			d.Unlisted = old
			break
		}
		heights := old.Top(listBlocks)
		missing, err := s.archive.reader.Gaps(ctx, archive.Bodies, heights) // they hold all that the other two objects do
		if err == nil {
			err = s.seekRival(ctx, heights)
		}
		if err != nil {
			return d, fmt.Errorf("the archive: %w", err)
		}
		for _, gap := range missing {
			d.Missing = d.Missing.With(gap)
		}
		old.High = heights.Low - 1
	}
	if s.archive != nil {
		reading, cancel := context.WithDeadline(ctx, began.Add(listFor))
		s.archive.findRot(reading, blockstore.Range{Low: 1, High: max(keepFrom, 1) - 1}, &d)
		cancel()
	}
	gaps := d.Missing
	var given []givenFolder
	var inFolders blockstore.Ranges
	needed := map[*folder]bool{}
	for _, f := range s.allFolders() {
		usable := f.Inventory().Runs()
		givenUp := slices.Contains(s.givenUp, f)
		if givenUp && len(gaps) == 0 {
			continue
		} else if givenUp {
			var err error
			if usable, err = s.keptRuns(ctx, f, p.Base()); err != nil {
				return d, err
			}
		}
		sound, lenders, err := s.readShared(ctx, f, within(d.Missing, usable))
		if err != nil {
			return d, fmt.Errorf("%s: %w", f.dir, err)
		}
		whole, err := s.onBranch(ctx, f, sound)
		if err != nil {
			return d, err
		}
		if len(whole) > 0 {
			needed[f] = true
			maps.Copy(needed, lenders)
		}
		held := within(f.Inventory().Held, usable)
		if s.archive == nil {
			d.Missing = without(d.Missing, whole)
			if givenUp { // a node can tell where its kept blocks end only from the plan
				if _, err := s.linkFolder(ctx, p, f, held, whole, keepFrom); err != nil {
					return d, err
				}
			}
			continue
		}
		bridges := runsInto(usable, gaps, keepFrom)
		g, err := s.linkFolder(ctx, p, f, held, slices.Concat(whole, bridges), keepFrom)
		if err != nil {
			return d, err
		}
		if len(bridges) > 0 && g.linked >= bridges[0].Low {
			needed[f] = true
		}
		if needed[f] || f.dir == p.Holder {
			given = append(given, g)
		}
		inFolders = slices.Concat(inFolders, whole)
		for _, run := range whole {
			d.Missing = d.Missing.Without(run.Overlap(blockstore.Range{Low: 1, High: g.served})) // another folder may link the rest
		}
	}
	d.Unlinked = without(d.Missing, without(d.Missing, inFolders))
	d.Missing = without(d.Missing, inFolders)
	if err := s.findSetAside(ctx, &d); err != nil {
		return d, err
	}
	if s.archive != nil {
		if err := s.findCutOff(ctx, p.Base(), gaps, given, needed, &d); err != nil {
			return d, err
		}
	}
	for _, f := range s.allFolders() {
		if needed[f] {
			d.OnlyIn = append(d.OnlyIn, f.dir)
		}
	}
	return d, ctx.Err()
}

// findSetAside moves from d.Missing to d.Unlinked the blocks that only a folder which ends on given-up ones has, and that a gap cuts off.
// After a fork nothing may show which of them were kept, so only those that are known to have been given up stay missing.
func (x *index) findSetAside(ctx context.Context, d *Damage) error {
	for _, f := range x.givenUp {
		if len(d.Missing) == 0 {
			break
		}
		sound, _, err := x.readShared(ctx, f, d.Missing)
		if err != nil {
			return fmt.Errorf("%s: %w", f.dir, err)
		}
		for _, run := range sound {
			run = f.cutAt(run, func(block *ledger.Header) bool {
				apart, _ := x.apart(ctx, block) // a failure of the store shows nothing
				return apart || x.lineage.Overrider(block) != nil
			})
			d.Missing, d.Unlinked = d.Missing.Without(run), d.Unlinked.With(run)
		}
	}
	return nil
}

// cutAt ends a run of a folder's blocks before the first that is abandoned. All that follow it are too.
func (f *folder) cutAt(run blockstore.Range, abandoned func(*ledger.Header) bool) blockstore.Range {
	h := run.Low
	for ; run.Has(h); h++ {
		if block, err := f.Header(h); err == nil && abandoned(block) {
			break
		}
	}
	return blockstore.Range{Low: run.Low, High: h - 1}
}

// findRot reads old blocks, since a name cannot tell rot or a false object from the true one. It adds to d.Missing those that are not sound.
// The log can go on without them, so a failure of the store only ends the search, as does the end of ctx.
func (a *archived) findRot(ctx context.Context, old blockstore.Range, d *Damage) {
	for old.Len() > 0 {
		heights := old.Top(readBlocks)
		for h := heights.Low; h <= heights.High; {
			next, lost, err := a.readOld(ctx, blockstore.Range{Low: h, High: heights.High}, d.Missing)
			if err != nil {
				d.Unread = old
				return
			} else if lost {
				d.Missing = d.Missing.With(blockstore.Range{Low: h, High: next - 1})
			}
			h = next
		}
		old.High = heights.Low - 1
	}
}

// readOld judges the first of some blocks, and returns the next that is still to be judged. All before that are sound, or known to be missing, or else all are lost.
func (a *archived) readOld(ctx context.Context, heights blockstore.Range, missing blockstore.Ranges) (next ledger.Height, lost bool, err error) {
	if err := ctx.Err(); err != nil {
		return 0, false, err
	} else if run, ok := missing.Around(heights.Low); ok {
		return run.High + 1, false, nil
	}
	next = a.reader.ReadBack(ctx, heights)
	if next > heights.Low {
		return next, false, nil
	}
	p, err := a.reader.Find(ctx, heights.Low, archive.WithBodies)
	if err == nil {
		return p.Name.High + 1, false, nil
	} else if !archive.Lacks(err) {
		return 0, false, err
	}
	next, err = a.reader.Resume(ctx, heights.Low, heights.High+1)
	return next, true, err
}
