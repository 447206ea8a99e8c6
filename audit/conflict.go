package audit

import (
	"fmt"

	"example.com/kestrel/ledger"
)

// A Conflict is two verified commits whose first blocks cannot be in one log.
// With their lineages, it is the least evidence of a fork.
type Conflict [2]*ledger.Commit

// FindConflict returns a conflict between one of our commits and one of theirs, or nil. It
// ignores those of theirs from before the given era, which a recovery has dealt with.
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
	return exhibit(c[:], func(to ledger.Hash) []*ledger.Charter { return lineage.Path(to, sharedRound(lineage, c[:])) })
}

// Bundle returns the conflict with all the charters that an auditor needs, who has only genesis. Unlike an exhibit, it may be long.
func (c *Conflict) Bundle(lineage *ledger.Lineage) []byte {
	shared := sharedRound(lineage, c[:])
	return exhibit(c[:], func(to ledger.Hash) []*ledger.Charter {
		side := lineage.Path(to, shared)
		if len(side) > 0 {
			to = side[0].Base.Charter
		}
		return append(lineage.Anchored(to), side...)
	})
}

// Verdict returns the proofs that the conflict holds.
func (c *Conflict) Verdict(lineage *ledger.Lineage) ledger.Verdict {
	a := New(lineage)
	a.floor = sharedRound(lineage, c[:])
	a.AddCommit(c[0])
	a.AddCommit(c[1])
	return a.Report().Verdict
}

func (c *Conflict) String() string {
	a, b := c[0].Proposals[0].Tip(), c[1].Proposals[0].Tip()
	return fmt.Sprintf("%v (%v) and %v (%v) are both committed, and cannot be in one log", a, a.Hash, b, b.Hash)
}
