package paxos

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// grace is how long a candidate waits for further answers before it counts
	// recalled ones. Any minority of old disks is survived if the rest answer in it.
	grace = time.Second

	// planTimeout is how long a planned change waits for a live leader or member.
	planTimeout = 500 * time.Millisecond

	// maxAnswers is far above what the seats of all prior groups can give.
	maxAnswers = 4096
)

// A campaign is an attempt to open a round. Replacing acceptors, handing over the
// lead and electing a leader are all campaigns, and differ only in who consents.
//
//	step     asks                  is answered by  which
//	pre-vote  are you up?           Ready           gives the acceptors' seats
//	book     record my round       Match, Stop     gives the prior configurations
//	prepare  settle those rounds   Promise, Yield  gives the base
//	open     the charter and its first block
type campaign struct {
	preVote
	certified ledger.Hash // the charter that it started from
	// consenting is the leader that will yield, which makes promises needless
	// and lets its round go on until the last moment. It is zero in an election.
	consenting ledger.Seat

	book     *Book            // once the pre-vote is done
	charter  *ledger.Charter  // once it is booked; lacks the base and what settles it
	asked    []ledger.Seat    // since the pre-vote; no other's answer counts
	answers  []*Answer        // the first of each kind from each seat
	answerAt time.Duration    // when the last new one came
	dropped  []ledger.Key     // nodes whose tips could not be fetched; their answers no longer move answerAt
	askAt    time.Duration    // when to repeat the questions
	vouches  []ledger.Vouch   // from operators
	short    []*ledger.Quorum // the quorums that it still lacks, for the status

	awaited       ledger.Hash // the base, while its packs are being fetched
	awaitedAt     time.Duration
	heedsSuspects bool // it has waited long enough for a quorum without them

	groups map[ledger.Hash]ledger.Group // those that the matchmakers' lists name by hash
}

// nextRound returns a round of this seat that outranks all that it has heard of.
func (c *Core) nextRound() ledger.Round {
	return ledger.Round{Generation: c.membership().Generation, Number: c.view.highest.Number + 1, Leader: c.seat}
}

// startCampaign tries to open the next round, with the given nodes as its acceptors.
func (c *Core) startCampaign(nodes []ledger.Key, consenting ledger.Seat) {
	c.campaignFor(c.nextRound(), nodes, consenting)
}

func (c *Core) campaignFor(round ledger.Round, nodes []ledger.Key, consenting ledger.Seat) {
	c.campaign = &campaign{
		preVote:   preVote{round: round, nodes: nodes, startedAt: c.now},
		certified: c.chain.Committed().Charter, consenting: consenting,
		groups: map[ledger.Hash]ledger.Group{},
	}
	c.pursueCampaign()
}

// planned reports whether a leader consents to the campaign. If none does, it is an election.
func (b *campaign) planned() bool { return b.consenting != ledger.Seat{} }

// pursueCampaign takes the campaign as far as its answers allow, and asks for the rest. It gives
// up if events have overtaken the campaign, or if a planned change cannot find its nodes.
func (c *Core) pursueCampaign() {
	b := c.campaign
	if b == nil {
		return
	}
	outranked := b.round.Less(c.view.highest)
	outdated := b.certified != c.chain.Committed().Charter || b.round.Generation != c.membership().Generation
	needless := b.book == nil && !b.planned() && c.spokenFor()
	late := b.planned() && c.now > max(b.startedAt, b.answerAt)+planTimeout
	unwanted := b.charter == nil && !c.membership().Allows(b.nodes, c.chain.Charter().Acceptors, state.IsAcceptor) // no matchmaker would book it
	if late && b.book == nil && c.lead != nil && slices.Equal(b.nodes, c.chain.Charter().Acceptors.Nodes()) {
		c.lead.snubs++
	}
	if outranked || outdated || unwanted || needless || late && b.book == nil {
		c.campaign = nil
		c.postponeElection(retryEvery)
		return
	}
	if late && b.charter != nil && b.consenting != c.seat {
		b.consenting = ledger.Seat{} // the leader has not yielded, so it takes promises after all
	}
	b.short = nil
	if c.preVoted() && c.booked() && c.settled() {
		c.campaign = nil
	}
}

// preVoted is the first step. It reports whether the next acceptors' seats are known,
// and otherwise asks the nodes that have not answered.
func (c *Core) preVoted() bool {
	b := c.campaign
	if b.book != nil {
		return true
	}
	acceptors := b.group(c.chain.Charter().Acceptors)
	if acceptors == nil || b.planned() && c.awaited(&b.preVote) {
		if c.due(&b.askAt) {
			c.send(&PreVote{Round: b.round, Certified: b.certified, Planned: b.planned(), Clock: c.clock()}, b.silent()...)
		}
		return false
	}
	b.book = &Book{Round: b.round, Acceptors: acceptors, Ready: slices.Clone(b.ready)}
	b.askAt, b.answerAt = 0, c.now
	c.trustRound(b.round)
	return true
}

// booked is the second step. It reports whether a quorum of matchmakers has recorded the
// round, and otherwise asks again. The first round of a generation also needs a quorum
// of the old matchmakers to stop.
func (c *Core) booked() bool {
	b, certified := c.campaign, c.chain.Charter()
	if b.charter != nil {
		return true
	}
	charter := &ledger.Charter{Round: b.round, Acceptors: b.book.Acceptors}
	var unmatched, unstopped ledger.Group
	charter.Matches, unmatched = b.gather(ledger.KindMatch, c.membership().Matchmakers)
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
		b.asked = addSeats(b.asked, slices.Concat(unmatched, unstopped)...)
		c.send(b.book, unmatched.Nodes()...)
		c.send(&Stop{Round: b.round}, unstopped.Nodes()...)
	}
	return done
}

// onAnswer checks an answer to any step of the campaign, keeps it, and goes on.
func (c *Core) onAnswer(m *Answer) error {
	s, b := &m.Statement, c.campaign
	if err := s.Verify(c.Lineage.ID()); err != nil {
		return err
	}
	if s.Kind == ledger.KindReady && c.lead != nil && c.lead.succession != nil {
		c.lead.succession.add(s)
	}
	if b == nil || m.Round != b.round || s.Kind != ledger.KindReady && !slices.Contains(b.asked, s.By) {
		return nil
	}
	switch s.Kind {
	case ledger.KindReady:
		b.add(s)
	case ledger.KindMatch, ledger.KindStop:
		if c.chain.Committed().Round.Less(s.Floor) {
			return nil // the matchmaker has seen a later certificate, which this node must fetch first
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
	c.pursueCampaign()
	return nil
}

// checkList requires a match or a stop that was asked for, and that comes with each
// group that its list names by hash.
func (c *Core) checkList(m *Answer) error {
	s, b := &m.Statement, c.campaign
	fits := b.book != nil && s.Round == b.round && s.Group == b.book.Acceptors.Hash()
	if s.Kind == ledger.KindStop {
		fits = s.Round.Generation+1 == b.round.Generation && s.Group == c.membership().Matchmakers.Hash()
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

// keepAnswer keeps a seat's first answer of each kind.
func (c *Core) keepAnswer(m *Answer) {
	b, by := c.campaign, m.Statement.By
	if b.answer(m.Statement.Kind, by) != nil || len(b.answers) >= maxAnswers {
		return
	}
	b.answers = append(b.answers, m)
	if !slices.Contains(b.dropped, by.Node) {
		b.answerAt = c.now
	}
}

func (b *campaign) answer(kind ledger.Kind, by ledger.Seat) *Answer {
	for _, a := range b.answers {
		if a.Statement.Kind == kind && a.Statement.By == by {
			return a
		}
	}
	return nil
}

// gather returns the group's answers of one kind, and the seats that have given none.
func (b *campaign) gather(kind ledger.Kind, group ledger.Group) (q ledger.Quorum, silent ledger.Group) {
	q.Of = group
	for _, seat := range group {
		if a := b.answer(kind, seat); a != nil {
			q.Statements = append(q.Statements, a.Statement)
		} else {
			silent = append(silent, seat)
		}
	}
	for i := q.Overlong(); i >= 0; i = q.Overlong() { // no charter may hold it
		q.Statements = slices.Delete(q.Statements, i, i+1)
	}
	return q, silent
}

// enough reports whether the campaign may go on with q, and notes the shortfall if not. A
// majority of firm answers is enough at once. Recalled answers count only when every
// seat has answered, or the grace has passed.
func (c *Core) enough(q *ledger.Quorum) bool {
	b := c.campaign
	// The widest margin discounts every recalled answer, except in a group too small to have a margin.
	firm := q.Holds(ledger.MaxGroupSeats, nil) && len(q.Of) > 2
	waited := len(q.Statements) == len(q.Of) || c.now >= b.answerAt+grace
	if firm || waited && q.Holds(c.Lineage.Genesis().Policy.Margin, b.vouches) {
		return true
	}
	b.short = append(b.short, q)
	return false
}

// Vouch gives the campaign an operator's word for a seat's disk.
func (c *Core) Vouch(v ledger.Vouch) error {
	if c.campaign == nil {
		return errors.New("this node is not trying to open a round")
	}
	if err := c.Lineage.CheckVouch(&v, c.campaign.round); err != nil {
		return err
	}
	if !slices.ContainsFunc(c.campaign.vouches, func(o ledger.Vouch) bool { return o.Seat == v.Seat }) {
		c.campaign.vouches = append(c.campaign.vouches, v)
	}
	return nil
}

// due reports whether it is time to ask, and if so sets the time to ask again.
func (c *Core) due(at *time.Duration) bool {
	if c.now < *at {
		return false
	}
	*at = c.now + retryEvery
	return true
}
