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

// exhibit is Exhibit without the charters of rounds up to after.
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
