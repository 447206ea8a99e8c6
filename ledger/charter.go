package ledger

import (
	"errors"
	"fmt"
	"slices"
)

// MaxLoneBookings is how much longer one matchmaker's list may be than the next longest in its quorum.
// Without it a matchmaker could pad a charter with bookings that it has made up.
const MaxLoneBookings = 256

// A Charter is the proof that a round may extend its base: every round that
// could hold a commit above the base is settled. It is not changed once shared.
type Charter struct {
	Round     Round
	Acceptors Group
	Base      Proposal
	Recovery  *Recovery // only if the base is of an earlier era
	// BaseVotes certify the base, and come only with a recovery. They are what a receipt of
	// the new era has of the old one's votes, and an audit needs them to show that one was hidden.
	BaseVotes []Vote

	Stops    []Quorum    // one for each generation that has ended since the base (see Since)
	Matches  Quorum      // the round's own booking, with lists of the earlier ones
	Promises []Quorum    // each settles the earlier rounds of one group of acceptors
	Yields   []Statement // each settles the earlier rounds of one leader
	Vouches  []Vouch     // make some recalled statements count as firm

	Enrolments []Enrolment // of Nodes(), in that order

	// Anchor, if there is one, stands in for the checks that need earlier charters. It is added
	// later, by whoever holds the root key, and is no part of the charter's hash.
	Anchor *Anchor
}

// Hash names the charter in headers.
func (c *Charter) Hash() Hash { return digest(kindCharter, fields(c.codeHashed)) }

// Booking returns the round and its acceptors.
func (c *Charter) Booking() Booking { return Booking{c.Round, c.Acceptors.Hash()} }

// BaseCertificate returns that of the base. It has no votes unless the charter has a recovery.
func (c *Charter) BaseCertificate() *Certificate { return &Certificate{c.Base.Tip(), c.BaseVotes} }

// Matchmakers returns the group of the round's generation.
func (c *Charter) Matchmakers() Group { return c.Matches.Of }

// Lists returns the quorums in which matchmakers list their bookings: the stops,
// oldest first, and then the matches.
func (c *Charter) Lists() []Quorum { return append(slices.Clip(c.Stops), c.Matches) }

// Quorums returns the stops, the matches and the promises.
func (c *Charter) Quorums() []Quorum {
	return slices.Concat(c.Lists(), c.Promises)
}

// Nodes lists, in order, every node that the charter names.
func (c *Charter) Nodes() []Key {
	nodes := append(c.Acceptors.Nodes(), c.Round.Leader.Node)
	for _, q := range c.Quorums() {
		nodes = append(nodes, q.Of.Nodes()...)
	}
	for _, y := range c.Yields {
		nodes = append(nodes, y.By.Node)
	}
	slices.SortFunc(nodes, Key.Compare)
	return slices.Compact(nodes)
}

// Since returns the lowest round that the charter must account for. That is its base's
// round, unless a recovery has written off all the rounds before its new generation.
func (c *Charter) Since() Round {
	if c.Recovery != nil {
		return Round{Generation: c.Recovery.Generation}
	}
	return c.Base.Round
}

// Prior lists the bookings that must be settled: that of the base's own charter, which the
// caller supplies, and every one that the matchmakers list from Since up.
func (c *Charter) Prior(base *Charter) []Booking {
	var prior []Booking
	seen := map[Booking]bool{}
	if c.Base.Height > 0 && c.Recovery == nil {
		prior = append(prior, base.Booking())
		seen[base.Booking()] = true
	}
	for _, q := range c.Lists() {
		for _, s := range q.Statements {
			for _, b := range s.Listed {
				if !b.Round.Less(c.Since()) && !seen[b] {
					prior = append(prior, b)
					seen[b] = true
				}
			}
		}
	}
	return prior
}

func (c *Charter) Code(codec *Codec) {
	c.codeHashed(codec)
	Optional(codec, &c.Anchor)
}

func (c *Charter) codeHashed(codec *Codec) {
	c.Round.Code(codec)
	c.Acceptors.Code(codec)
	c.Base.Code(codec)
	Optional(codec, &c.Recovery)
	if c.Recovery != nil {
		List(codec, &c.BaseVotes)
	}
	List(codec, &c.Stops)
	c.Matches.Code(codec)
	List(codec, &c.Promises)
	List(codec, &c.Yields)
	List(codec, &c.Vouches)
	List(codec, &c.Enrolments)
}

// checkCharter applies rules C1 to C7, or the rules for an anchor.
func (l *Lineage) checkCharter(c *Charter) error {
	if Size(fields(c.codeHashed)) > MaxCharterBytes {
		return fmt.Errorf("it has over %d bytes", MaxCharterBytes)
	}
	if c.Anchor != nil {
		return l.CheckAnchor(c)
	}
	if !c.Base.Round.Less(c.Round) {
		return errors.New("its base is not of an earlier round")
	}
	if c.Base != l.Start() {
		if err := l.CheckProposal(&c.Base); err != nil {
			return fmt.Errorf("base: %w", err)
		}
	}
	base := l.Charter(c.Base.Charter)
	if base == nil { // the charter store has lost it since
		return ErrUnknownCharter
	}
	first := base.Matchmakers()
	if c.Recovery != nil {
		if c.Recovery.Base != c.Base.Tip() || c.Recovery.End != c.Base.End() {
			return errors.New("its recovery names another base")
		}
		if err := l.AddRecovery(c.Recovery); err != nil {
			return err
		}
		if c.Base.Height == 0 && len(c.BaseVotes) > 0 {
			return errors.New("it holds needless votes for the start")
		}
		if err := l.CheckCertificate(c.BaseCertificate(), &c.Base.Header); err != nil && c.Base.Height > 0 {
			return fmt.Errorf("base: %w", err)
		}
		first = c.Recovery.Matchmakers
	}
	if err := l.CheckBooked(c.Booking(), &c.Matches, c.Vouches); err != nil {
		return err
	}
	if err := l.checkLists(c, first); err != nil {
		return err
	}
	if c.Round.Generation.Era() != c.Since().Generation.Era() {
		return errors.New("it begins an era, and has no recovery of that era")
	}
	if err := l.checkSettled(c, base); err != nil {
		return err
	}
	if err := c.checkLean(base); err != nil {
		return err
	}
	return l.checkEnrolled(c)
}

// checkLists requires that the matchmakers' lists can miss no round from Since up (C4).
// Each generation must name the next, starting with first, the matchmakers of Since.
func (l *Lineage) checkLists(c *Charter, first Group) error {
	since := c.Since()
	if c.Round.Less(since) || uint64(len(c.Stops)) != uint64(c.Round.Generation-since.Generation) {
		return errors.New("it lacks the stops of one generation each, from its base's to its own")
	}
	quorums := c.Lists()
	if !slices.Equal(quorums[0].Of, first) {
		return errors.New("its first matchmakers are not its base's")
	}
	for i := range c.Stops {
		generation := since.Generation + Generation(i)
		next := quorums[i+1].Of.Hash()
		err := l.checkQuorum(&c.Stops[i], c.Vouches, func(s *Statement) bool {
			return s.Kind == KindStop && s.Round.Generation == generation && s.Group == next
		})
		if err != nil {
			return fmt.Errorf("stops of generation %d: %w", generation, err)
		}
	}
	for _, q := range quorums {
		if err := q.Of.Check(l.genesis.Policy.LeastMatchmakers); err != nil {
			return fmt.Errorf("matchmakers: %w", err)
		}
		for _, s := range q.Statements {
			if since.Less(s.Floor) {
				return fmt.Errorf("the floor of %v is above its base", s.By)
			}
		}
	}
	return nil
}

// checkSettled requires that no prior round can commit anything above the base (C5).
func (l *Lineage) checkSettled(c, base *Charter) error {
	baseTip := c.Base.Tip()
	settles := func(s *Statement, kind Kind) bool {
		return s.Kind == kind && s.Round == c.Round && !s.Tip.Above(baseTip)
	}
	promised := map[Hash]bool{}
	yielded := map[Seat]bool{}
	for i := range c.Promises {
		q := &c.Promises[i]
		err := errors.Join(q.Of.Check(l.genesis.Policy.LeastAcceptors),
			l.checkQuorum(q, c.Vouches, func(s *Statement) bool { return settles(s, KindPromise) }))
		if err != nil {
			return fmt.Errorf("promises: %w", err)
		}
		promised[q.Of.Hash()] = true
	}
	for i := range c.Yields {
		y := &c.Yields[i]
		if !settles(y, KindYield) || y.Recalled {
			return fmt.Errorf("the yield of %v is recalled, for another round, or above the base", y.By)
		}
		if err := y.Verify(l.id); err != nil {
			return err
		}
		yielded[y.By] = true
	}
	for _, b := range c.Prior(base) {
		if !promised[b.Acceptors] && !yielded[b.Round.Leader] {
			return fmt.Errorf("round %v is not settled", b.Round)
		}
	}
	return nil
}

// checkLean requires that the charter holds only what it needs (C7). It is kept for ever, and goes into receipts.
func (c *Charter) checkLean(base *Charter) error {
	groups := map[Hash]bool{}
	leaders := map[Seat]bool{}
	vouched := map[Seat]bool{}
	for _, b := range c.Prior(base) {
		groups[b.Acceptors], leaders[b.Round.Leader] = true, true
	}
	for _, q := range c.Promises {
		if !groups[q.Of.Hash()] {
			return errors.New("it holds needless promises")
		}
		delete(groups, q.Of.Hash())
	}
	for _, y := range c.Yields {
		if !leaders[y.By] {
			return fmt.Errorf("it holds a needless yield of %v", y.By)
		}
		delete(leaders, y.By)
	}
	for _, v := range c.Vouches {
		if vouched[v.Seat] {
			return fmt.Errorf("it holds a needless vouch for %v", v.Seat)
		}
		vouched[v.Seat] = true
	}
	for _, q := range c.Lists() {
		if i := q.Overlong(); i >= 0 {
			return fmt.Errorf("the list of %v is far longer than the others", q.Statements[i].By)
		}
	}
	return nil
}

// checkEnrolled requires an enrolment for each node that the charter names, so that any of
// them can be accused by name. Each must have the right to a seat, and the acceptors must meet the policy (C6).
func (l *Lineage) checkEnrolled(c *Charter) error {
	if !slices.EqualFunc(c.Enrolments, c.Nodes(), func(e Enrolment, node Key) bool { return e.Key == node }) {
		return errors.New("its enrolments are not those of the nodes that it names")
	}
	for i := range c.Enrolments {
		e := &c.Enrolments[i]
		if err := e.Verify(l.Root(c.Round.Generation.Era()), RoleNode); err != nil {
			return err
		}
		if !e.Seatable {
			return fmt.Errorf("%s is not enrolled with the right to a seat", e.Name)
		}
	}
	return c.Acceptors.Check(l.genesis.Policy.LeastAcceptors)
}

// CheckBooked requires valid vouches, and a quorum of matches for the booking. The caller
// must check that the quorum's group is the matchmakers of the booking's generation.
func (l *Lineage) CheckBooked(booking Booking, matches *Quorum, vouches []Vouch) error {
	for i := range vouches {
		if err := l.CheckVouch(&vouches[i], booking.Round); err != nil {
			return err
		}
	}
	err := l.checkQuorum(matches, vouches, func(s *Statement) bool {
		return s.Kind == KindMatch && s.Round == booking.Round && s.Group == booking.Acceptors
	})
	if err != nil {
		return fmt.Errorf("matches: %w", err)
	}
	return nil
}
