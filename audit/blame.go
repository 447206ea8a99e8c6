package audit

import (
	"slices"
	"sort"
	"sync"

	"example.com/kestrel/ledger"
)

// An inquiry is one search for contradictions. Its methods only pick the pairs of statements
// that are worth trying: whether a pair is an offence is for package ledger to say.
type inquiry struct {
	*Auditor
	proofs  ledger.Verdict
	charged map[charge]bool
	forks   func() []*ledger.Fork
}

// A charge is one offence of one key. One proof of each is enough.
type charge struct {
	ledger.Key
	ledger.Offence
}

// blame returns one proof for each culprit and offence.
func (a *Auditor) blame() ledger.Verdict {
	q := &inquiry{Auditor: a, charged: map[charge]bool{}, forks: sync.OnceValue(a.forks)}
	q.doubleProposals()
	q.doubleVotes()
	for _, s := range a.statements {
		if s.Kind == ledger.KindPromise {
			q.hiddenVote(s)
		}
		if s.Kind == ledger.KindYield {
			q.brokenYield(s)
		}
	}
	q.matchmakers()
	q.lostState()
	return q.proofs
}

// try keeps the proof, if any, that two genuine statements make.
func (q *inquiry) try(a, b *statement) {
	offence := ledger.Contradiction(a.Statement, b.Statement)
	switch {
	case offence == "":
	case a.Recalled || b.Recalled:
		if p := ledger.ProveWrongVouch(ledger.Enrolment{Key: a.By.Node}, a.Statement, b.Statement, slices.Concat(a.vouches, b.vouches)); p != nil {
			q.keep(p)
		}
	case !q.charged[charge{a.By.Node, offence}]:
		q.keep(ledger.ProveLie(ledger.Enrolment{Key: a.By.Node}, a.Statement, b.Statement))
	}
}

// keep adds a proof that says something new and passes the verifier's check. It needs only the keys of accused nodes.
func (q *inquiry) keep(p *ledger.Proof) {
	news := slices.ContainsFunc(p.Accused, func(e ledger.Enrolment) bool { return !q.charged[charge{e.Key, p.Offence}] })
	if !news || !q.addFork(p) || !slices.ContainsFunc(q.eras(), func(r *ledger.Recovery) bool { return q.holdsUnder(r, p) }) {
		return
	}
	for _, e := range p.Accused {
		q.charged[charge{e.Key, p.Offence}] = true
	}
	q.proofs = append(q.proofs, p)
}

// holdsUnder completes a proof with the enrolments of one era, and reports whether it is then valid.
func (q *inquiry) holdsUnder(r *ledger.Recovery, p *ledger.Proof) bool {
	p.Recovery = r
	for i, accused := range p.Accused {
		if e, ok := q.enrolments[enrolled{q.rootUnder(r), accused.Key}]; ok && (i == 0 || p.Offence != ledger.WrongVouch) {
			p.Accused[i] = e
		}
	}
	return q.lineage.CheckProof(p) == nil
}

func proposal(b *block) *statement {
	s := b.Statement()
	return &statement{Statement: &s}
}

// doubleProposals walks the blocks in order. It is enough to compare neighbours: if no two
// of them exclude each other, no two blocks do. A forged block could stand between two
// that conflict, so when a pair conflicts any forgery in it is dropped, and the next compared.
func (q *inquiry) doubleProposals() {
	var chain []*block
	for _, b := range q.blocks {
		for len(chain) > 0 && excludes(chain[len(chain)-1], b) && q.genuine(b) {
			last := chain[len(chain)-1]
			chain = chain[:len(chain)-1]
			if q.genuine(last) {
				q.try(proposal(last), proposal(b))
				break
			}
		}
		if !b.checked || !b.forged {
			chain = append(chain, b)
		}
	}
}

// doubleVotes looks for certificates of different blocks at one round and height.
func (q *inquiry) doubleVotes() {
	for rest := q.certificates; len(rest) > 0; {
		n := 1
		rivals := false
		for ; n < len(rest) && compareTips(rest[0].Tip, rest[n].Tip) == 0; n++ {
			rivals = rivals || rest[0].Tip != rest[n].Tip
		}
		if rivals {
			q.compareVotes(rest[:n])
		}
		rest = rest[n:]
	}
}

// compareVotes looks for a seat that voted in two of the rival certificates.
func (q *inquiry) compareVotes(rivals []*ledger.Certificate) {
	first := map[ledger.Seat]*statement{}
	for _, c := range rivals {
		for _, vote := range c.Statements() {
			switch earlier := first[vote.By]; {
			case q.charged[charge{vote.By.Node, ledger.DoubleVote}] || !q.verify(&vote):
			case earlier == nil:
				first[vote.By] = &statement{Statement: &vote}
			default:
				q.try(earlier, &statement{Statement: &vote})
			}
		}
	}
}

// between returns the part of a list whose tips are above the given tip, and of rounds before
// the given round. The list must be in the order of tips.
func between[T any](list []T, tip func(T) ledger.Tip, above ledger.Tip, before ledger.Round) []T {
	list = list[sort.Search(len(list), func(i int) bool { return tip(list[i]).Above(above) }):]
	return list[:sort.Search(len(list), func(i int) bool { return !tip(list[i]).Round.Less(before) })]
}

func certified(c *ledger.Certificate) ledger.Tip { return c.Tip }

// hiddenVote looks for a vote of the promise's seat that the promise should have owned up to.
func (q *inquiry) hiddenVote(promise *statement) {
	for _, c := range between(q.certificates, certified, promise.Tip, promise.Round) {
		for _, v := range c.Votes {
			if v.By != promise.By {
				continue
			}
			vote := &ledger.Statement{Kind: ledger.KindVote, By: v.By, Tip: c.Tip, Signature: v.Signature}
			if q.verify(vote) {
				q.try(&statement{Statement: vote}, promise)
				return
			}
		}
	}
}

// brokenYield looks for a proposal of the yield's seat that the yield should have owned up to.
func (q *inquiry) brokenYield(yield *statement) {
	for _, b := range between(q.blocks, (*block).tip, yield.Tip, yield.Round) {
		if b.Round.Leader == yield.By && q.genuine(b) {
			q.try(proposal(b), yield)
			return
		}
	}
}

// matchmakers looks for hidden rounds and double successions. It tries each match or stop against
// the same seat's matches that it should list, and each stop against that seat's other stops.
func (q *inquiry) matchmakers() {
	// A tenure is one seat in one generation.
	type tenure struct {
		ledger.Seat
		ledger.Generation
	}
	matches := map[tenure][]*statement{}
	stops := map[tenure][]*statement{}
	for _, s := range q.statements {
		if b := (tenure{s.By, s.Round.Generation}); s.Kind == ledger.KindMatch {
			matches[b] = append(matches[b], s)
		}
	}
	for _, list := range matches {
		slices.SortStableFunc(list, func(x, y *statement) int { return x.Round.Compare(y.Round) })
	}
	for _, s := range q.statements {
		if s.Kind != ledger.KindMatch && s.Kind != ledger.KindStop {
			continue
		}
		b := tenure{s.By, s.Round.Generation}
		list := matches[b]
		for _, match := range list[sort.Search(len(list), func(i int) bool { return !list[i].Round.Less(s.Floor) }):] {
			if s.Kind == ledger.KindMatch && !match.Round.Less(s.Round) {
				break
			}
			q.try(match, s)
		}
		if s.Kind == ledger.KindStop {
			for _, earlier := range stops[b] {
				q.try(earlier, s)
			}
			stops[b] = append(stops[b], s)
		}
	}
}
