package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// MaxCommitBlocks is the most that one commit of an exhibit may have. Whoever believes a longer one could not raise the alarm with it.
const MaxCommitBlocks = maxRecordBlocks

// An honest exhibit is far smaller than these, which bound the work that its sender can cause.
const (
	maxExhibitCommits = 16
	maxExhibitBlocks  = 2 * maxRecordBlocks
)

// Exhibit returns a bundle of a few commits, each after its lineage. It is how nodes and clients show
// each other what they hold to be committed. It begins at the latest anchor that the commits share,
// and holds some hundreds of charters at most.
func Exhibit(lineage *ledger.Lineage, commits ...*ledger.Commit) []byte {
	shared := sharedRound(lineage, commits)
	return exhibit(commits, func(to ledger.Hash) []*ledger.Charter { return lineage.Abridged(to, shared) })
}

// sharedRound returns the last round that is in the lineage of every commit, or zero if a gap hides it.
func sharedRound(lineage *ledger.Lineage, commits []*ledger.Commit) ledger.Round {
	if len(commits) == 0 {
		return ledger.Round{}
	}
	shared := commits[0].Proposals[0].Round
	for _, c := range commits[1:] {
		if met := lineage.Meet(commits[0].Proposals[0].Charter, c.Proposals[0].Charter); met.Less(shared) {
			shared = met
		}
	}
	return shared
}

// exhibit returns the commits, each after the charters that path gives for it.
func exhibit(commits []*ledger.Commit, path func(to ledger.Hash) []*ledger.Charter) (bundle []byte) {
	shown := map[ledger.Hash]bool{}
	for _, commit := range commits {
		for _, c := range path(commit.Proposals[len(commit.Proposals)-1].Charter) {
			if hash := c.Hash(); !shown[hash] {
				shown[hash] = true
				bundle = AppendRecord(bundle, Record{Charter: c})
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
	err := readExactly(bundle, func(r Record) {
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
	bad = cmp.Or(err, bad)
	trial := lineage.Branch()
	named := lineage.Named(charters, proposals...)
	if bad == nil {
		bad = trial.Add(named...)
	}
	for i := 0; i < len(commits) && bad == nil; i++ {
		bad = trial.CheckCommit(commits[i])
	}
	if bad == nil {
		bad = lineage.Add(worthKeeping(lineage, named, proposals)...)
	}
	if bad != nil {
		return nil, fmt.Errorf("exhibit: %w", bad)
	}
	return commits, nil
}

// worthKeeping picks among an exhibit's new charters, which are oldest first. Whoever once led can sign endless variants
// of its charter, and they must not stay in a node's memory. So it keeps those that a certified block rests on, and the first of a round.
// An exhibit that brings a new anchor is kept whole: the charters in which its lines part may lie below a gap.
func worthKeeping(lineage *ledger.Lineage, charters []*ledger.Charter, certified []*ledger.Proposal) (worth []*ledger.Charter) {
	if slices.ContainsFunc(charters, func(c *ledger.Charter) bool { return c.Anchor != nil }) {
		return charters
	}
	used := map[ledger.Hash]bool{}
	for _, p := range certified {
		used[p.Charter] = true
	}
	seen := map[ledger.Round]bool{}
	for _, c := range charters {
		if !seen[c.Round] && !lineage.HasRound(c.Round) {
			used[c.Hash()] = true
		}
		seen[c.Round] = true
	}
	for _, c := range slices.Backward(charters) {
		if used[c.Hash()] {
			used[c.Base.Charter] = true
			worth = append(worth, c)
		}
	}
	slices.Reverse(worth)
	return worth
}
