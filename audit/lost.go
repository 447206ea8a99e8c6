package audit

import (
	"slices"

	"example.com/kestrel/ledger"
)

// A quorum is one that opened a round or certified a block.
type quorum struct {
	ledger.Quorum
	vouches []ledger.Vouch
}

func (q *quorum) recalled() bool {
	return slices.ContainsFunc(q.Statements, func(s ledger.Statement) bool { return s.Recalled })
}

// lostState compares each quorum that holds a recalled statement with the others
// of its group. It takes them from valid charters and never makes one up, so old
// disks that the margin absorbed are not named.
func (q *inquiry) lostState() {
	byGroup := map[ledger.Hash][]*quorum{}
	for _, c := range q.valid {
		for _, promises := range c.Promises {
			q.lostVotes(c, &quorum{promises, c.Vouches})
		}
		for _, answers := range c.Lists() {
			group := answers.Of.Hash()
			byGroup[group] = append(byGroup[group], &quorum{answers, c.Vouches})
		}
	}
	for _, c := range q.valid {
		for _, answers := range c.Lists() {
			if x := (&quorum{answers, c.Vouches}); x.recalled() {
				for _, y := range byGroup[x.Of.Hash()] {
					q.tryQuorums(x, y)
					q.tryQuorums(y, x)
				}
			}
		}
	}
}

// lostVotes compares promises with the certificates that they should have owned up to: those
// of the same group, above the base of their charter.
func (q *inquiry) lostVotes(charter *ledger.Charter, promises *quorum) {
	if !promises.recalled() {
		return
	}
	for _, c := range between(q.certificates, certified, charter.Base.Tip(), charter.Round) {
		if b := q.byHash[c.Tip.Hash]; b != nil && b.committed && slices.Equal(q.lineage.Charter(b.Charter).Acceptors, promises.Of) {
			q.tryQuorums(&quorum{Quorum: ledger.Quorum{Of: promises.Of, Statements: c.Statements()}}, promises)
		}
	}
}

// tryQuorums keeps the proof of lost state, if any, that two quorums make. It names no one
// if an operator already answers for one of the nodes.
func (q *inquiry) tryQuorums(first, second *quorum) {
	p := &ledger.Proof{Offence: ledger.LostState}
	for _, node := range ledger.Lost(&first.Quorum, &second.Quorum) {
		if q.excused[node] {
			return
		}
		p.Accused = append(p.Accused, ledger.Enrolment{Key: node})
	}
	p.Quorums = [2]ledger.Quorum{first.Quorum, second.Quorum}
	p.Vouches = slices.Concat(first.vouches, second.vouches)
	q.keep(p)
}
