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
	// Unsearched is the highest block at which there was no time to search the archive for a second branch, or 0.
	Unsearched ledger.Height

	// Missing is the blocks below KeepFrom whose entries no survivor has.
	// They may have been discarded, or have expired.
	Missing blockstore.Ranges
	// Unlinked is the blocks below KeepFrom that survive, and that a gap may keep the nodes from linking to the base, and so from serving.
	Unlinked blockstore.Ranges
	// OnlyIn is the folders that have blocks below KeepFrom, or packs of them, which the archive lacks. No plan carries those, so a node must be given the folders.
	OnlyIn []string
	// Records is the further folders that a node must be given, since they have records of access which the plan's history lacks.
	Records []string
	// Unlisted is the old blocks that there was no time to look for.
	Unlisted blockstore.Range
	// Unread is the old blocks that were not all read and verified, so that rot among them may have gone unnoticed. It includes Unlisted.
	Unread blockstore.Range
	// Doubt names an object, above the end or of an unknown era, that cannot be verified, and has been declared lost. It may be nil.
	Doubt error
	// Unverified names the folders whose last blocks have been declared lost for want of a charter. It may be nil.
	Unverified error
	// Bundles is the paths of the kept bundles that are torn or damaged. They may have proved a later block, or a fork.
	Bundles []string

	buried blockstore.Ranges // would be unlinked, if they did not lie deep under a certified block
}

// damageBelow looks for the blocks that a plan does not need, since the log had left them to its archive.
// It gives the plan what a node will need to copy them from the folders.
func (x *index) damageBelow(ctx context.Context, p *Plan, keepFrom ledger.Height) (Damage, error) {
	s := &survey{index: x, plan: p, keepFrom: keepFrom, needed: map[*folder]bool{}}
	search := s.searchAll
	if x.archive == nil {
		search = s.searchFolders
	}
	if err := search(ctx, blockstore.Range{Low: 1, High: max(keepFrom, 1) - 1}); err != nil {
		return Damage{}, err
	}
	for _, f := range x.allFolders() {
		if s.needed[f] {
			s.OnlyIn = append(s.OnlyIn, f.dir)
		}
	}
	return s.Damage, ctx.Err()
}

// A survey is the search of an index for damage.
type survey struct {
	*index
	Damage   // found so far
	plan     *Plan
	keepFrom ledger.Height
	needed   map[*folder]bool // those that a node must be given
}

// searchFolders is for a log with no archive.
func (s *survey) searchFolders(ctx context.Context, old blockstore.Range) error {
	s.Missing = s.Missing.With(old)
	for _, f := range s.worthSearching() {
		found, err := s.searchFolder(ctx, f)
		if err != nil {
			return err
		}
		s.Missing = without(s.Missing, found.whole)
		if s.isGivenUp(f) { // a node can tell where its kept blocks end only from the plan
			if _, err := s.linkFolder(ctx, f, found.held, found.whole); err != nil {
				return err
			}
		}
	}
	return s.findSetAside(ctx)
}

// searchAll finds the archive's gaps, what the folders have of those, and what the rest cut off.
func (s *survey) searchAll(ctx context.Context, old blockstore.Range) error {
	if err := s.archive.findGaps(ctx, old, &s.Damage); err != nil {
		return fmt.Errorf("the archive: %w", err)
	}
	gaps := s.Missing
	var given []givenFolder
	var inFolders blockstore.Ranges
	for _, f := range s.worthSearching() {
		found, err := s.searchFolder(ctx, f)
		if err != nil {
			return err
		}
		bridges := runsInto(found.runs, gaps, s.keepFrom)
		g, err := s.linkFolder(ctx, f, found.held, slices.Concat(found.whole, bridges))
		if err != nil {
			return err
		}
		if len(bridges) > 0 && g.linked >= bridges[0].Low {
			s.needed[f] = true
		}
		if s.needed[f] || f.dir == s.plan.Holder {
			given = append(given, g)
		}
		inFolders = slices.Concat(inFolders, found.whole)
		for _, run := range found.whole {
			s.Missing = s.Missing.Without(run.Overlap(blockstore.Range{Low: 1, High: g.served})) // another folder may link the rest
		}
	}
	s.Unlinked = within(s.Missing, inFolders)
	s.Missing = without(s.Missing, inFolders)
	if err := s.findSetAside(ctx); err != nil {
		return err
	}
	return s.findCutOff(ctx, gaps, given)
}

// worthSearching leaves out the folders that end on given-up blocks, unless something is missing.
func (s *survey) worthSearching() []*folder {
	if len(s.Missing) == 0 {
		return s.folders
	}
	return s.allFolders()
}

// searchFolder finds what a folder has of the missing blocks, and notes the folders that a node needs for those.
func (s *survey) searchFolder(ctx context.Context, f *folder) (holding, error) {
	found, err := s.holdingOf(ctx, f, s.plan.Base(), s.Missing)
	if len(found.whole) > 0 {
		s.needed[f] = true
		maps.Copy(s.needed, found.lenders)
	}
	return found, err
}

// findSetAside moves from s.Missing to s.Unlinked the blocks that only a folder which ends on given-up ones has, and that a gap cuts off.
// After a fork nothing may show which of them were kept, so only those that are known to have been given up stay missing.
func (s *survey) findSetAside(ctx context.Context) error {
	for _, f := range s.givenUp {
		if len(s.Missing) == 0 {
			break
		}
		sound, _, err := s.readShared(ctx, f, s.Missing)
		if err != nil {
			return fmt.Errorf("%s: %w", f.dir, err)
		}
		for _, run := range sound {
			run = f.cutAt(run, func(block *ledger.Header) bool {
				apart, _ := s.apart(ctx, block) // a failure of the store shows nothing
				return apart || s.lineage.Overrider(block) != nil
			})
			s.Missing, s.Unlinked = s.Missing.Without(run), s.Unlinked.With(run)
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

// findGaps lists old blocks and then reads them, newest first, for as long as listFor allows.
func (a *archived) findGaps(ctx context.Context, old blockstore.Range, d *Damage) error {
	d.Doubt = errors.Join(a.unknownEra, a.unknownEnd)
	deadline := time.Now().Add(listFor)
	for rest := old; rest.Len() > 0; {
		if time.Now().After(deadline) {
			d.Unlisted = rest
			break
		}
		heights := rest.Top(listBlocks)
		missing, err := a.reader.Gaps(ctx, archive.Bodies, heights) // they hold all that the other two objects do
		if err != nil {
			return err
		}
		for _, gap := range missing {
			d.Missing = d.Missing.With(gap)
		}
		rest.High = heights.Low - 1
	}
	reading, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	a.findRot(reading, old, d)
	return nil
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
