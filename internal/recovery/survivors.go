package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// Survivors is what is left of a log: some stopped nodes' data folders, an archive, or both. None is trusted.
type Survivors struct {
	index
	dirs    []string           // as given, with any that are of no use
	eras    []uint64           // that the folders have been in
	earlier []*ledger.Recovery // that are known to have been signed

	disowned []uint64 // the eras that the new one is to disown

	held  Evidence        // in the folders, beside their blocks
	judge *ledger.Lineage // of the evidence

	unverified error // names the folders whose last blocks need a charter that no survivor has, or is nil

	passedOver atomic.Bool       // the archive has a segment of another branch
	unsearched ledger.Height     // the highest that there was no time to search for such a segment, or 0
	withheld   withheldStart     // the highest that has been met
	lost       blockstore.Ranges // see lose
	forgotten  blockstore.Ranges // see goPastHoles

	// Ceiling, if it is set before a draft is made, certifies the highest block that may be kept.
	Ceiling *ledger.Certificate
	// Given, if it is set before a draft is made, is evidence from elsewhere, such as receipts and clients' kept folders.
	Given Evidence
	// Search, if it is set before a draft is made, limits the search for a second branch.
	Search Search
	// Top is the highest block that any of them shows to be committed.
	Top ledger.Header
	// Rival is the archive's last block if that is on another branch than the folders, and otherwise nil.
	Rival *ledger.Header
}

// Open reads the data folders, which must all be of one branch, and the archive's stores at some URLs, which may be none.
// Earlier is the recoveries that are known to have been signed.
func Open(ctx context.Context, genesis *ledger.Genesis, dirs, stores []string, earlier ...*ledger.Recovery) (*Survivors, error) {
	return OpenDisowning(ctx, genesis, dirs, stores, nil, earlier)
}

// OpenDisowning is [Open] for a recovery that disowns some eras. The survivors are read as if those had never begun.
func OpenDisowning(ctx context.Context, genesis *ledger.Genesis, dirs, stores []string, eras []uint64, earlier []*ledger.Recovery) (*Survivors, error) {
	s := newSurvivors(genesis, dirs, earlier)
	s.disowned = eras
	s.lineage.Disown(eras...)
	if err := s.open(ctx, stores); err != nil {
		return nil, err
	}
	return s, nil
}

func newSurvivors(genesis *ledger.Genesis, dirs []string, earlier []*ledger.Recovery) *Survivors {
	return &Survivors{index: index{lineage: ledger.NewLineage(genesis)}, dirs: dirs, earlier: earlier}
}

func (s *Survivors) open(ctx context.Context, stores []string) (err error) {
	defer func() {
		if err != nil {
			_ = s.Close() // nothing was written
		}
	}()
	for _, dir := range s.dirs {
		f, err := openExisting(dir, s.lineage.ID())
		if err != nil {
			return err
		}
		s.folders = append(s.folders, f)
	}
	if err := s.checkNoneFollowed(); err != nil {
		return err
	}
	if err := teach(s.lineage, s.folders...); err != nil {
		return err
	}
	if err := s.learnEras(s.earlier); err != nil {
		return err
	}
	if len(stores) > 0 {
		if s.archive, err = openArchive(ctx, s.lineage, stores...); err != nil {
			return fmt.Errorf("the archive: %w", err)
		}
		if err := teach(s.lineage, s.folders...); err != nil { // the archive may have had a parent that they lack
			return err
		}
	}
	if err := s.compare(); err != nil {
		return err
	}
	if err := s.chooseBranch(ctx); err != nil {
		return fmt.Errorf("the archive: %w", err)
	}
	return nil
}

// Close unlocks the folders. If it fails, one could not all be read, and no draft may be relied on.
func (s *Survivors) Close() (err error) {
	for _, f := range s.allFolders() {
		err = errors.Join(err, f.Close())
	}
	return err
}

// compare orders the folders, and requires that they can be of one log.
func (s *Survivors) compare() error {
	tops := map[*folder]*ledger.Proposal{}
	var usable []*folder
	for _, f := range s.folders {
		top, err := f.lastProposal(s.lineage)
		if errors.Is(err, ledger.ErrUnknownCharter) {
			s.unverified = errors.Join(s.unverified, fmt.Errorf("%s claims to go on to position %d, and its last block cannot be verified: %w", f.dir, top.End(), err))
			top = f.lastVerified(s.lineage)
			err = nil
		}
		if err != nil {
			return fmt.Errorf("%s has committed blocks, and its last cannot be verified: %w. Add other nodes' folders or the archive, or else leave it out", f.dir, err)
		}
		if top != nil && s.lineage.Overrider(&top.Header) == nil && !s.lineage.Disowned(top.Round.Generation.Era()) {
			tops[f] = top
			usable = append(usable, f)
		}
	}
	s.givenUp = slices.DeleteFunc(s.folders, func(f *folder) bool { return tops[f] != nil }) // an empty one does no harm there
	s.folders = usable
	slices.SortStableFunc(usable, func(a, b *folder) int {
		return cmp.Or(tops[b].Round.Compare(tops[a].Round), cmp.Compare(tops[b].Height, tops[a].Height))
	})
	for i, f := range usable {
		for _, behind := range usable[i+1:] {
			same, err := f.Proposal(tops[behind].Height)
			if err == nil && same.Header != tops[behind].Header || s.lineage.Diverge(&tops[f].Header, &tops[behind].Header) {
				return fmt.Errorf("%s and %s are on different branches of a fork: give only folders of the branch to keep", f.dir, behind.dir)
			}
		}
	}
	if len(usable) > 0 {
		s.Top = tops[usable[0]].Header
	}
	return nil
}
