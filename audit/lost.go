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
	p := &ledger.Proof{Offence: ledger.LostState, Quorums: [2]ledger.Quorum{first.Quorum, second.Quorum}}
	for _, node := range ledger.Lost(&first.Quorum, &second.Quorum) {
		if q.charged[charge{node, ledger.WrongVouch, p.Era()}] {
			return
		}
		p.Accused = append(p.Accused, ledger.Enrolment{Key: node})
	}
	p.Vouches = slices.Concat(first.vouches, second.vouches)
	q.keep(p)
}

// addFork gives a proof that is of no lie the fork in which its statements had a part. It reports false if there is none.
func (q *inquiry) addFork(p *ledger.Proof) bool {
	if p.Offence.Lie() {
		return true
	}
	for _, f := range q.forks() {
		if f.Explains(p) == nil {
			p.Fork = f
			return true
		}
	}
	return false
}

// forks returns a fork for each charter that drops a certified block, and has a certified block behind it. Any such pair
// holds a contradiction (docs/design/threat-model.md), so it takes the earliest, whose lines are the shortest.
func (a *Auditor) forks() (forks []*ledger.Fork) {
	tops := a.certifiedTops()
	firstBehind := func(c *ledger.Charter) int {
		hash := c.Hash()
		return slices.IndexFunc(tops, func(top ledger.Commit) bool {
			h := &top.Proposals[0].Header
			return !h.Round.Less(c.Round) && a.lineage.Meet(h.Charter, hash) == c.Round
		})
	}
	recoveries := slices.DeleteFunc(slices.Clone(a.valid), func(c *ledger.Charter) bool { return c.Recovery == nil })
	for _, c := range a.valid {
		dropped := slices.IndexFunc(tops, func(top ledger.Commit) bool { return c.Drops(&top.Proposals[0].Header) })
		for _, r := range recoveries { // a later block can stand in for a recovery's base
			if dropped < 0 && c.Drops(&r.Base.Header) {
				dropped = firstBehind(r)
			}
		}
		if dropped < 0 {
			continue
		}
		if kept := firstBehind(c); kept >= 0 {
			forks = append(forks, a.forkOf(tops[dropped], tops[kept]))
		}
	}
	return forks
}

// certifiedTops returns the highest certified block of each charter, in order of round.
func (a *Auditor) certifiedTops() (tops []ledger.Commit) {
	found := map[ledger.Hash]bool{}
	for _, c := range slices.Backward(a.certificates) {
		b := a.byHash[c.Tip.Hash]
		if b == nil || found[b.Charter] {
			continue
		}
		if top := (ledger.Commit{Proposals: []ledger.Proposal{*b.Proposal}, Certificate: *c}); a.lineage.CheckCommit(&top) == nil {
			found[b.Charter] = true
			tops = append(tops, top)
		}
	}
	slices.Reverse(tops)
	return tops
}

// forkOf adds the charters of two commits, from the latest anchor that they share.
func (a *Auditor) forkOf(dropped, kept ledger.Commit) *ledger.Fork {
	left, right := dropped.Proposals[0].Charter, kept.Proposals[0].Charter
	shared := a.lineage.Meet(left, right)
	sides := slices.Concat(a.lineage.Path(left, shared), a.lineage.Path(right, shared))
	last := left
	if len(sides) > 0 {
		last = sides[0].Base.Charter
	}
	return &ledger.Fork{Dropped: dropped, Kept: kept, Lineage: append(a.lineage.Anchored(last), sides...)}
}
