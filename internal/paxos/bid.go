package paxos

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// grace is how long a candidate waits for further answers before it counts
	// recalled ones. Any minority of old disks is survived if the rest answer in it.
	grace = time.Second

	// planTimeout is how long a planned change waits for a live leader or member.
	planTimeout = 500 * time.Millisecond
)

// A bid is an attempt to open a round. Replacing acceptors, handing over the
// lead and electing a leader are all bids, and differ only in who consents.
//
//	canvass  are you up?           Ready           gives the acceptors' seats
//	book     record my round       Match, Stop     gives the rounds that are owed
//	prepare  settle those rounds   Promise, Yield  gives the base
//	open     the charter and its first block
type bid struct {
	canvass
	certified ledger.Hash // the charter that it started from
	// consenting is the leader that will yield, which makes promises needless
	// and lets its round go on until the last moment. It is zero in an election.
	consenting ledger.Seat

	book     *Book            // once the canvass is done
	charter  *ledger.Charter  // once it is booked; lacks the base and what settles it
	answers  []*Answer        // the latest of each kind from each seat
	answerAt time.Duration    // when the last new one came
	dropped  []ledger.Key     // nodes whose tips could not be fetched; their answers are never new again
	askAt    time.Duration    // when to repeat the questions
	vouches  []ledger.Vouch   // from operators
	short    []*ledger.Quorum // what it is waiting for

	groups map[ledger.Hash]ledger.Group // that the lists name
}

// A canvass finds the present seats of the nodes that are to form a group.
type canvass struct {
	round     ledger.Round
	nodes     []ledger.Key
	ready     []ledger.Statement
	startedAt time.Duration
}

func (v *canvass) add(s *ledger.Statement) {
	if s.Round == v.round && !s.Recalled && slices.Contains(v.silent(), s.By.Node) {
		v.ready = append(v.ready, *s)
	}
}

func (v *canvass) silent() []ledger.Key {
	return slices.DeleteFunc(slices.Clone(v.nodes), func(node ledger.Key) bool {
		return slices.ContainsFunc(v.ready, func(s ledger.Statement) bool { return s.By.Node == node })
	})
}

// group seats those that are ready and carries over the rest, dead or alive.
// It returns nil if that group is not ready.
func (v *canvass) group(certified ledger.Group) ledger.Group {
	var ready, carried []ledger.Seat
	for _, s := range v.ready {
		ready = append(ready, s.By)
	}
	for _, node := range v.silent() {
		seat, ok := certified.SeatOf(node)
		if !ok {
			return nil
		}
		carried = append(carried, seat)
	}
	if group := ledger.NewGroup(slices.Concat(ready, carried)...); isReady(group, ready, certified) {
		return group
	}
	return nil
}

// awaited reports whether a planned change should wait for a live node that has
// yet to answer, so as not to need a second change for it.
func (c *Core) awaited(v *canvass) bool {
	return c.now < v.startedAt+planTimeout/2 && slices.ContainsFunc(v.silent(), c.alive)
}

func (c *Core) nextRound() ledger.Round {
	return ledger.Round{Generation: c.roster().Generation, Number: c.view.highest.Number + 1, Leader: c.seat}
}

func (c *Core) startBid(nodes []ledger.Key, consenting ledger.Seat) {
	c.bidFor(c.nextRound(), nodes, consenting)
}

func (c *Core) bidFor(round ledger.Round, nodes []ledger.Key, consenting ledger.Seat) {
	c.bid = &bid{
		canvass:   canvass{round: round, nodes: nodes, startedAt: c.now},
		certified: c.chain.committed.Charter, consenting: consenting,
		groups: map[ledger.Hash]ledger.Group{},
	}
	c.pursueBid()
}

func (b *bid) planned() bool { return b.consenting != ledger.Seat{} }

func (c *Core) onAnswer(m *Answer) error {
	s, b := &m.Statement, c.bid
	if err := s.Verify(c.Lineage.ID()); err != nil {
		return err
	}
	if s.Kind == ledger.KindReady && c.lead != nil && c.lead.succession != nil {
		c.lead.succession.add(s)
	}
	if b == nil || m.Round != b.round {
		return nil
	}
	switch s.Kind {
	case ledger.KindReady:
		b.add(s)
	case ledger.KindMatch, ledger.KindStop:
		if c.chain.committed.Round.Less(s.Floor) {
			return nil // it has seen a certificate that this node will fetch
		}
		if err := c.checkList(m); err != nil {
			return err
		}
		c.keepAnswer(m)
	case ledger.KindPromise, ledger.KindYield:
		if s.Round != b.round || s.Tip != m.Tip.Tip() || !s.Tip.Round.Less(b.round) {
			return fmt.Errorf("the %v of %v does not fit round %v", s.Kind, s.By, b.round)
		}
		c.keepAnswer(m)
	default:
		return fmt.Errorf("a %v answers no question", s.Kind)
	}
	c.pursueBid()
	return nil
}

// checkList requires a match or a stop that was asked for, with its groups spelled out.
func (c *Core) checkList(m *Answer) error {
	s, b := &m.Statement, c.bid
	fits := b.book != nil && s.Round == b.round && s.Group == b.book.Acceptors.Hash()
	if s.Kind == ledger.KindStop {
		fits = s.Round.Generation+1 == b.round.Generation && s.Group == c.roster().Matchmakers.Hash()
	}
	spelled := func(l ledger.Booking, g ledger.Group) bool { return l.Acceptors == g.Hash() }
	if !fits || !slices.EqualFunc(s.Listed, m.Groups, spelled) {
		return fmt.Errorf("the %v of %v does not fit round %v", s.Kind, s.By, b.round)
	}
	for i, listed := range s.Listed {
		b.groups[listed.Acceptors] = m.Groups[i]
	}
	return nil
}

func (c *Core) keepAnswer(m *Answer) {
	if b := c.bid; b.answer(m.Statement.Kind, m.Statement.By) == nil && len(b.answers) < maxAnswers {
		if b.answers = append(b.answers, m); !slices.Contains(b.dropped, m.Statement.By.Node) {
			b.answerAt = c.now
		}
	}
}

// maxAnswers is far above what the seats of all owed groups can give.
const maxAnswers = 4096

func (b *bid) answer(kind ledger.Kind, by ledger.Seat) *Answer {
	for _, a := range b.answers {
		if a.Statement.Kind == kind && a.Statement.By == by {
			return a
		}
	}
	return nil
}

// gather returns the group's answers of one kind, and the seats that have given none.
func (b *bid) gather(kind ledger.Kind, group ledger.Group) (q ledger.Quorum, silent ledger.Group) {
	q.Of = group
	for _, seat := range group {
		if a := b.answer(kind, seat); a != nil {
			q.Statements = append(q.Statements, a.Statement)
		} else {
			silent = append(silent, seat)
		}
	}
	return q, silent
}

// enough reports whether the bid may go on with q, and notes it if not.
func (c *Core) enough(q *ledger.Quorum) bool {
	b := c.bid
	firm := q.Holds(ledger.MaxGroupSeats, nil) && len(q.Of) > 2
	patient := len(q.Statements) == len(q.Of) || c.now >= b.answerAt+grace
	if firm || patient && q.Holds(c.Lineage.Genesis().Policy.Margin, b.vouches) {
		return true
	}
	b.short = append(b.short, q)
	return false
}

// Vouch gives the bid an operator's word for a seat's disk.
func (c *Core) Vouch(v ledger.Vouch) error {
	if c.bid == nil {
		return errors.New("this node is not trying to open a round")
	}
	if err := c.Lineage.CheckVouch(&v, c.bid.round); err != nil {
		return err
	}
	if !slices.ContainsFunc(c.bid.vouches, func(o ledger.Vouch) bool { return o.Seat == v.Seat }) {
		c.bid.vouches = append(c.bid.vouches, v)
	}
	return nil
}

// pursueBid takes the bid as far as its answers allow, and asks for the rest.
func (c *Core) pursueBid() {
	b := c.bid
	if b == nil {
		return
	}
	outbid := b.round.Less(c.view.highest)
	outdated := b.certified != c.chain.committed.Charter || b.round.Generation != c.roster().Generation
	needless := b.book == nil && !b.planned() && c.spokenFor()
	late := b.planned() && c.now > max(b.startedAt, b.answerAt)+planTimeout
	if outbid || outdated || needless || late && b.book == nil {
		c.bid = nil
		c.postponeElection(retryEvery)
		return
	}
	if late && b.charter != nil && b.consenting != c.seat {
		b.consenting = ledger.Seat{} // the leader has not yielded, so it takes promises after all
	}
	b.short = nil
	if c.canvassed() && c.booked() && c.settled() {
		c.bid = nil
	}
}

// due reports whether it is time to ask, and if so sets the time to ask again.
func (c *Core) due(at *time.Duration) bool {
	if c.now < *at {
		return false
	}
	*at = c.now + retryEvery
	return true
}

func (c *Core) canvassed() bool {
	b := c.bid
	if b.book != nil {
		return true
	}
	acceptors := b.group(c.chain.charter().Acceptors)
	if acceptors == nil || b.planned() && c.awaited(&b.canvass) {
		if c.due(&b.askAt) {
			c.send(&Canvass{Round: b.round, Certified: b.certified, Planned: b.planned()}, b.silent()...)
		}
		return false
	}
	b.book = &Book{Round: b.round, Acceptors: acceptors, Ready: slices.Clone(b.ready)}
	b.askAt, b.answerAt = 0, c.now
	c.noteRound(b.round)
	return true
}

func (c *Core) booked() bool {
	b, certified := c.bid, c.chain.charter()
	if b.charter != nil {
		return true
	}
	charter := &ledger.Charter{Round: b.round, Acceptors: b.book.Acceptors}
	var unmatched, unstopped ledger.Group
	charter.Matches, unmatched = b.gather(ledger.KindMatch, c.roster().Matchmakers)
	done := c.enough(&charter.Matches)
	if certified.Round.Generation < b.round.Generation {
		var stops ledger.Quorum
		stops, unstopped = b.gather(ledger.KindStop, certified.Matchmakers())
		charter.Stops = []ledger.Quorum{stops}
		done = c.enough(&stops) && done
	}
	if done {
		b.charter, b.askAt, b.answerAt = charter, 0, c.now
	} else if c.due(&b.askAt) {
		c.send(b.book, unmatched.Nodes()...)
		c.send(&Stop{Round: b.round}, unstopped.Nodes()...)
	}
	return done
}
