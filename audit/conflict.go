package audit

import (
	"bytes"
	"errors"
	"fmt"

	"example.com/kestrel/ledger"
)

// An honest exhibit is far smaller than these, which bound the work that its sender can cause.
const (
	maxExhibitCommits = 16
	maxExhibitBlocks  = 2 * maxRecordBlocks
)

// Exhibit returns a bundle of a few commits, each after its lineage. It is how
// nodes and clients show each other what they hold to be committed.
func Exhibit(lineage *ledger.Lineage, commits ...*ledger.Commit) []byte {
	return exhibit(lineage, ledger.Round{}, commits)
}

func exhibit(lineage *ledger.Lineage, after ledger.Round, commits []*ledger.Commit) (bundle []byte) {
	shown := map[*ledger.Charter]bool{}
	for _, commit := range commits {
		for _, c := range lineage.Path(commit.Proposals[len(commit.Proposals)-1].Charter, after) {
			if !shown[c] {
				shown[c], bundle = true, AppendRecord(bundle, Record{Charter: c})
			}
		}
		bundle = AppendRecord(bundle, Record{Commit: commit})
	}
	return bundle
}

// ReadExhibit verifies an exhibit, adds the charters of its commits to the lineage, and returns the commits.
func ReadExhibit(lineage *ledger.Lineage, bundle []byte) ([]*ledger.Commit, error) {
	var charters []*ledger.Charter
	var commits []*ledger.Commit
	var proposals []*ledger.Proposal
	var bad error
	_, err := ReadBundle(bytes.NewReader(bundle), func(r Record) {
		switch {
		case r.Charter != nil:
			charters = append(charters, r.Charter)
		case r.Commit == nil || len(commits) == maxExhibitCommits || len(proposals)+len(r.Commit.Proposals) > maxExhibitBlocks:
			bad = errors.New("it holds more than a few commits and their charters")
		default:
			commits = append(commits, r.Commit)
			for i := range r.Commit.Proposals {
				proposals = append(proposals, &r.Commit.Proposals[i])
			}
		}
	})
	if bad == nil {
		bad = lineage.Add(lineage.Named(charters, proposals...)...)
	}
	for i := 0; i < len(commits) && bad == nil; i++ {
		bad = lineage.CheckCommit(commits[i])
	}
	if err := errors.Join(err, bad); err != nil {
		return nil, fmt.Errorf("exhibit: %w", err)
	}
	return commits, nil
}

// A Conflict is two verified commits whose first blocks cannot be in one log.
// With their lineages, it is the least evidence of a fork.
type Conflict [2]*ledger.Commit

// FindConflict returns a conflict of one of ours with one of theirs, or nil. It
// passes over those of theirs that are from before the given era, for a recovery
// has settled them.
func FindConflict(lineage *ledger.Lineage, ours, theirs []*ledger.Commit, era uint64) *Conflict {
	for _, their := range theirs {
		for _, our := range ours {
			if Era(their) >= era && lineage.Diverge(&our.Proposals[0].Header, &their.Proposals[0].Header) {
				return &Conflict{our, their}
			}
		}
	}
	return nil
}

// Era returns the latest era in which any of the commits was certified.
func Era(commits ...*ledger.Commit) (era uint64) {
	for _, c := range commits {
		era = max(era, c.Certificate.Tip.Round.Generation.Era())
	}
	return era
}

// Era returns the era in which the log forked.
func (c *Conflict) Era() uint64 { return min(Era(c[0]), Era(c[1])) }

// Brief returns the conflict's exhibit without the charters that its two sides
// share, which may be those of years. A node on either side has them.
func (c *Conflict) Brief(lineage *ledger.Lineage) []byte {
	shared := (&Auditor{lineage: lineage}).lastShared(&c[0].Proposals[0].Header, &c[1].Proposals[0].Header)
	return exhibit(lineage, shared.Round, c[:])
}

// Verdict returns the proofs that the conflict holds.
func (c *Conflict) Verdict(lineage *ledger.Lineage) ledger.Verdict {
	a := New(lineage)
	a.AddCommit(c[0])
	a.AddCommit(c[1])
	return a.Report().Verdict
}

func (c *Conflict) String() string {
	a, b := c[0].Proposals[0].Tip(), c[1].Proposals[0].Tip()
	return fmt.Sprintf("%v (%v) and %v (%v) are both committed, and cannot be in one log", a, a.Hash, b, b.Hash)
}
