package recovery

import (
	"slices"

	"example.com/kestrel/ledger"
)

// looseParts is proposals and certificates that came in records of their own, as a node and the archive export them.
// Both go by the block's hash. Every copy that differs is kept, so that a false one displaces no true one.
type looseParts struct {
	proposals    map[ledger.Hash][]*ledger.Proposal
	certificates map[ledger.Hash][]ledger.Certificate
}

func (l *looseParts) add(part *ledger.Commit) {
	l.addProposals(part.Proposals)
	c := part.Certificate
	same := func(held ledger.Certificate) bool { return held.Tip == c.Tip && slices.Equal(held.Votes, c.Votes) }
	if len(c.Votes) > 0 && !slices.ContainsFunc(l.certificates[c.Tip.Hash], same) {
		l.certificates[c.Tip.Hash] = append(l.certificates[c.Tip.Hash], c)
	}
}

func (l *looseParts) addProposals(proposals []ledger.Proposal) {
	if l.proposals == nil {
		l.proposals = map[ledger.Hash][]*ledger.Proposal{}
		l.certificates = map[ledger.Hash][]ledger.Certificate{}
	}
	for i := range proposals {
		p, hash := &proposals[i], proposals[i].Hash()
		if !slices.ContainsFunc(l.proposals[hash], func(held *ledger.Proposal) bool { return held.Signature == p.Signature }) {
			l.proposals[hash] = append(l.proposals[hash], p)
		}
	}
}

// join returns the commits that the parts make. None is verified. A certificate gives one that reaches down to the
// next certified block, and one of its own block alone, which stands even if an ancestor's signature is false.
func (l *looseParts) join(lineage *ledger.Lineage) (commits []*ledger.Commit) {
	for hash, certificates := range l.certificates {
		var chain []ledger.Proposal
		for p := l.proposal(lineage, hash); p != nil; p = l.proposal(lineage, p.Parent) {
			chain = append(chain, *p)
			if l.certificates[p.Parent] != nil {
				break
			}
		}
		if len(chain) == 0 {
			continue
		}
		slices.Reverse(chain)
		for _, c := range certificates {
			commits = append(commits, &ledger.Commit{Proposals: chain, Certificate: c}, &ledger.Commit{Proposals: chain[len(chain)-1:], Certificate: c})
		}
	}
	return commits
}

// proposal returns a block's, or nil. Of several copies, it takes the one that the leader signed.
func (l *looseParts) proposal(lineage *ledger.Lineage, block ledger.Hash) *ledger.Proposal {
	copies := l.proposals[block]
	for i, p := range copies {
		if i == len(copies)-1 || lineage.CheckProposal(p) == nil {
			return p
		}
	}
	return nil
}

// headless returns the blocks of which there is a certificate and no proposal.
func (l *looseParts) headless() (tips []ledger.Tip) {
	for hash, certificates := range l.certificates {
		for i := 0; i < len(certificates) && l.proposals[hash] == nil; i++ {
			tips = append(tips, certificates[i].Tip)
		}
	}
	return tips
}
