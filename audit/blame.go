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
	trails
	proofs  ledger.Verdict
	charged map[charge]bool
	forks   func() []*ledger.Fork
}

// A charge is one offence of one key. One proof of each is enough.
type charge struct {
	ledger.Key
	ledger.Offence
	era uint64 // 0 for a lie, as in [ledger.Verdict.Covers]
}

func chargeOf(accused ledger.Key, p *ledger.Proof) charge {
	if p.Offence.Lie() {
		return charge{accused, p.Offence, 0}
	}
	return charge{accused, p.Offence, p.Era()}
}

// blame returns one proof for each culprit and offence.
func (a *Auditor) blame() ledger.Verdict {
	q := &inquiry{Auditor: a, charged: map[charge]bool{}, forks: sync.OnceValue(a.forks)}
	q.doubleProposals()
	q.doubleVotes()
	statements := slices.DeleteFunc(slices.Clone(a.statements), q.namesNoOne)
	for _, s := range statements {
		if s.Kind == ledger.KindPromise {
			q.hiddenVote(s)
		}
		if s.Kind == ledger.KindYield {
			q.brokenYield(s)
		}
	}
	q.matchmakers(statements)
	q.lostState()
	return q.proofs
}

// namesNoOne reports whether a statement is not worth comparing. Any key can sign without end, and so can a liar
// that calls its statements recalled. Those name someone only through a vouch, which counts only in a charter.
func (q *inquiry) namesNoOne(s *statement) bool {
	isEnrolled := func(r *ledger.Recovery) bool {
		_, ok := q.enrolments[enrolled{q.rootUnder(r), s.By.Node}]
		return ok
	}
	return s.Recalled && !s.used || !slices.ContainsFunc(q.eras(), isEnrolled)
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
	case !q.charged[charge{a.By.Node, offence, 0}]:
		q.keep(ledger.ProveLie(ledger.Enrolment{Key: a.By.Node}, a.Statement, b.Statement))
	}
}

// keep adds a proof that says something new and passes the verifier's check. It needs only the keys of accused nodes.
func (q *inquiry) keep(p *ledger.Proof) {
	news := slices.ContainsFunc(p.Accused, func(e ledger.Enrolment) bool { return !q.charged[chargeOf(e.Key, p)] })
	if !news || !q.addFork(p) || !slices.ContainsFunc(q.eras(), func(r *ledger.Recovery) bool { return q.holdsUnder(r, p) }) {
		return
	}
	for _, e := range p.Accused {
		q.charged[chargeOf(e.Key, p)] = true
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
			case q.charged[charge{vote.By.Node, ledger.DoubleVote, 0}] || !q.verify(&vote):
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
	if len(between(q.certificates, certified, promise.Tip, promise.Round)) == 0 {
		return
	}
	if q.votes == nil {
		q.votes = map[ledger.Seat]*trail[*ledger.Certificate]{}
		for _, c := range q.certificates {
			for _, v := range c.Votes {
				extend(q.votes, v.By, c)
			}
		}
	}
	var vote *ledger.Statement
	genuine := func(c *ledger.Certificate) bool {
		return slices.ContainsFunc(c.Votes, func(v ledger.Vote) bool {
			vote = &ledger.Statement{Kind: ledger.KindVote, By: v.By, Tip: c.Tip, Signature: v.Signature}
			return v.By == promise.By && q.verify(vote)
		})
	}
	if _, ok := q.votes[promise.By].first(certified, promise.Statement, genuine); ok {
		q.try(&statement{Statement: vote}, promise)
	}
}

// brokenYield looks for a proposal of the yield's seat that the yield should have owned up to.
func (q *inquiry) brokenYield(yield *statement) {
	if len(between(q.blocks, (*block).tip, yield.Tip, yield.Round)) == 0 {
		return
	}
	if q.proposals == nil {
		q.proposals = map[ledger.Seat]*trail[*block]{}
		for _, b := range q.blocks {
			extend(q.proposals, b.Round.Leader, b)
		}
	}
	if b, ok := q.proposals[yield.By].first((*block).tip, yield.Statement, q.genuine); ok {
		q.try(proposal(b), yield)
	}
}

// A tenure is what one seat has said as a matchmaker of one generation. However much a liar signs, few of its firm statements are compared.
type tenure struct {
	matches  []*statement // firm, in order of booking, and one for each
	stops    []*statement // firm, and of two successors at most
	recalled []*statement
}

// matchmakers looks for hidden rounds and double successions. It tries each match or stop against
// the same seat's matches that it should list, and each stop against that seat's other stops.
func (q *inquiry) matchmakers(statements []*statement) {
	type key struct {
		ledger.Seat
		ledger.Generation
	}
	statements = slices.DeleteFunc(statements, func(s *statement) bool { return s.Kind != ledger.KindMatch && s.Kind != ledger.KindStop })
	tenures := map[key]*tenure{}
	for _, s := range statements {
		k := key{s.By, s.Round.Generation}
		if tenures[k] == nil {
			tenures[k] = new(tenure)
		}
		switch t := tenures[k]; {
		case s.Recalled:
			t.recalled = append(t.recalled, s)
		case s.Kind == ledger.KindMatch:
			t.matches = append(t.matches, s)
		case len(t.stops) == 0, len(t.stops) == 1 && t.stops[0].Group != s.Group:
			t.stops = append(t.stops, s)
		}
	}
	booking := func(s *statement) ledger.Booking { return ledger.Booking{Round: s.Round, Acceptors: s.Group} }
	for _, t := range tenures {
		slices.SortStableFunc(t.matches, func(x, y *statement) int { return booking(x).Compare(booking(y)) })
		t.matches = slices.CompactFunc(t.matches, func(x, y *statement) bool { return booking(x) == booking(y) })
	}
	for _, s := range statements {
		t := tenures[key{s.By, s.Round.Generation}]
		q.hiddenRound(s, t.matches)
		for _, other := range slices.Concat(t.stops, t.recalled) {
			q.try(other, s)
		}
	}
}

// hiddenRound tries s against the first of its seat's firm matches that it should list, and does not. Each before that is in its list.
func (q *inquiry) hiddenRound(s *statement, matches []*statement) {
	for _, match := range matches[sort.Search(len(matches), func(i int) bool { return !matches[i].Round.Less(s.Floor) }):] {
		if s.Kind == ledger.KindMatch && !match.Round.Less(s.Round) {
			return
		}
		if ledger.Contradiction(match.Statement, s.Statement) != "" {
			q.try(match, s)
			return
		}
	}
}
