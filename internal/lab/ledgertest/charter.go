package ledgertest

import (
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Open begins the charter's round with an empty block. The methods below only
// make charters, so that a test can alter one first.
func (l *Log) Open(c *ledger.Charter) *state.Block {
	must(l.Lineage.Add(c))
	l.Charters = append(l.Charters, c)
	return l.add(c.Round, c.Hash(), state.Controls{}, nil)
}

// ByYield returns a charter for the next round, to which the present leader yields.
func (l *Log) ByYield(leader ledger.Seat, acceptors ledger.Group) *ledger.Charter {
	c := l.booked(l.nextRound(leader), acceptors, l.Charter().Matchmakers())
	c.Yields = []ledger.Statement{l.Sign(c.Base.Round.Leader, l.settling(ledger.KindYield, c))}
	return l.Complete(c)
}

// ByPromises returns a charter for the next round, won by an election.
func (l *Log) ByPromises(leader ledger.Seat, acceptors ledger.Group) *ledger.Charter {
	return l.promised(l.booked(l.nextRound(leader), acceptors, l.Charter().Matchmakers()))
}

// ByStops returns a charter for the first round of the next generation. It
// does not put the generation in the membership: that takes a state.Succeed.
func (l *Log) ByStops(leader ledger.Seat, acceptors, matchmakers ledger.Group) *ledger.Charter {
	round := l.nextRound(leader)
	stop := ledger.Statement{Kind: ledger.KindStop, Round: ledger.Round{Generation: round.Generation}, Group: matchmakers.Hash()}
	round.Generation++
	c := l.booked(round, acceptors, matchmakers)
	c.Stops = []ledger.Quorum{l.Quorum(l.Charter().Matchmakers(), l.listing(stop))}
	return l.promised(c)
}

func (l *Log) nextRound(leader ledger.Seat) ledger.Round {
	round := l.Head().Round
	return ledger.Round{Generation: round.Generation, Number: round.Number + 1, Leader: leader}
}

func (l *Log) booked(round ledger.Round, acceptors, matchmakers ledger.Group) *ledger.Charter {
	match := ledger.Statement{Kind: ledger.KindMatch, Round: round, Group: acceptors.Hash()}
	return &ledger.Charter{Round: round, Acceptors: acceptors, Base: l.Head(), Matches: l.Quorum(matchmakers, l.listing(match))}
}

// listing adds what a matchmaker knows once it has seen the present round's certificate.
func (l *Log) listing(s ledger.Statement) ledger.Statement {
	if head := l.Head(); head.Height > 0 && head.Round.Generation == s.Round.Generation {
		s.Floor, s.Listed = head.Round, []ledger.Booking{l.Charter().Booking()}
	}
	return s
}

func (l *Log) promised(c *ledger.Charter) *ledger.Charter {
	if c.Base.Height > 0 {
		c.Promises = []ledger.Quorum{l.Quorum(l.Charter().Acceptors, l.settling(ledger.KindPromise, c))}
	}
	return l.Complete(c)
}

func (l *Log) settling(kind ledger.Kind, c *ledger.Charter) ledger.Statement {
	return ledger.Statement{Kind: kind, Round: c.Round, Tip: c.Base.Tip()}
}

// ByRecovery returns a charter that goes on from the last block in a new era,
// with the given groups, whose seats should be new. The proof may be nil.
func (l *Log) ByRecovery(proof *ledger.Proof, leader ledger.Seat, acceptors, matchmakers ledger.Group) *ledger.Charter {
	return l.byRecoveryInto(l.Head().Round.Generation.NextEra(), proof, leader, acceptors, matchmakers)
}

// ByDisowning is ByRecovery into the era after another branch's, with that branch's acceptors.
func (l *Log) ByDisowning(other *Log) *ledger.Charter {
	seats := other.Charter().Acceptors
	return l.byRecoveryInto(other.Head().Round.Generation.NextEra(), nil, seats[0], seats, seats)
}

func (l *Log) byRecoveryInto(first ledger.Generation, proof *ledger.Proof, leader ledger.Seat, acceptors, matchmakers ledger.Group) *ledger.Charter {
	head := l.Head()
	round := ledger.Round{Generation: first, Number: 1, Leader: leader}
	c := l.booked(round, acceptors, matchmakers)
	r := ledger.Recovery{Base: head.Tip(), End: head.End(), Generation: round.Generation, Matchmakers: matchmakers, Root: ledger.KeyOf(l.Root)}
	if r.Changes = state.HashChanges(nil); proof != nil {
		r.Proof = ledger.Marshal(proof)
	}
	c.Recovery = r.Sign(l.ID, l.RecoveryKey)
	if l.voters != nil && len(l.Charters) == 1 {
		c.BaseVotes = l.Certify(head.Tip(), l.voters...).Votes
	} else if head.Height > 0 {
		c.BaseVotes = l.Certificate(head.Height).Votes
	}
	return l.Complete(c)
}

// Anchor anchors the last block's charter, and returns it.
func (l *Log) Anchor() *ledger.Charter {
	c := l.Lineage.SignAnchor(*l.Charter(), l.Root)
	must(l.Lineage.Add(c))
	return c
}
