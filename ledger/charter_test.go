package ledger_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A receiptCase is a receipt with at most one thing wrong. The cases are also the test vectors.
type receiptCase struct {
	name    string
	fault   string // part of the error, or empty if the receipt is valid
	genesis *ledger.Genesis
	receipt *ledger.Receipt
}

func wantFault(t *testing.T, name string, err error, fault string) {
	t.Helper()
	if (err == nil) != (fault == "") || err != nil && !strings.Contains(err.Error(), fault) {
		t.Errorf("%s: got error %v, want %q", name, err, fault)
	}
}

func checkCases(t *testing.T, cases []receiptCase) {
	t.Helper()
	for _, c := range cases {
		wantFault(t, c.name, ledger.NewLineage(c.genesis).CheckReceipt(c.receipt), c.fault)
	}
}

// A draft is a charter that a test is spoiling. Nodes 0, 1 and 2 are the
// acceptors and matchmakers, 0 leads, and the base is block 2.
type draft struct {
	*ledgertest.Log
	c *ledger.Charter
}

func byPromises(l *ledgertest.Log) *ledger.Charter { return l.ByPromises(l.Seat(1), l.Group(1, 2, 3)) }
func byYield(l *ledgertest.Log) *ledger.Charter    { return l.ByYield(l.Seat(1), l.Group(1, 2, 3)) }
func byStops(l *ledgertest.Log) *ledger.Charter {
	return l.ByStops(l.Seat(1), l.Group(1, 2, 3), l.Group(2, 3, 4))
}

func byRecovery(l *ledgertest.Log) *ledger.Charter {
	var seats []ledger.Seat
	for _, n := range l.Nodes[2:] {
		seats = append(seats, ledger.Seat{Node: n.Seat.Node, Incarnation: 2})
	}
	return l.ByRecovery(doubleVote(l), seats[0], ledger.NewGroup(seats...), ledger.NewGroup(seats...))
}

// resay has the statement's seat sign an altered one.
func (d draft) resay(s *ledger.Statement, alter func(*ledger.Statement)) {
	alter(s)
	*s = d.Sign(s.By, *s)
}

func (d draft) match(alter func(*ledger.Statement))   { d.resay(&d.c.Matches.Statements[0], alter) }
func (d draft) promise(alter func(*ledger.Statement)) { d.resay(&d.c.Promises[0].Statements[0], alter) }
func (d draft) stop(alter func(*ledger.Statement))    { d.resay(&d.c.Stops[0].Statements[0], alter) }
func (d draft) yield(alter func(*ledger.Statement))   { d.resay(&d.c.Yields[0], alter) }

func (d draft) recovery(alter func(*ledger.Recovery)) {
	alter(d.c.Recovery)
	d.c.Recovery = d.c.Recovery.Sign(d.ID, d.RecoveryKey)
}

// rival is a booking just below the draft's, of another leader and other acceptors.
func (d draft) rival(generation ledger.Generation) ledger.Booking {
	round := ledger.Round{Generation: generation, Number: d.c.Round.Number - 1, Leader: ledger.Seat{Node: d.Seat(0).Node, Incarnation: 9}}
	return ledger.Booking{Round: round, Acceptors: d.Group(3, 4).Hash()}
}

func (d draft) listRival(s *ledger.Statement) {
	s.Listed = append(slices.Clone(s.Listed), d.rival(s.Round.Generation))
}

// padList has one matchmaker list more bookings, all of which the leader's yield settles.
func (d draft) padList(more int) {
	d.match(func(s *ledger.Statement) {
		s.Listed = slices.Clone(s.Listed)
		for i := range more {
			s.Listed = append(s.Listed, ledger.Booking{Round: d.c.Base.Round, Acceptors: ledger.Hash{byte(i), byte(i >> 8)}})
		}
		slices.SortFunc(s.Listed, ledger.Booking.Compare)
	})
}

func (d draft) settleRival() {
	promise := ledger.Statement{Kind: ledger.KindPromise, Round: d.c.Round}
	d.c.Promises = append(d.c.Promises, d.Quorum(d.Group(3, 4), promise))
	d.Complete(d.c)
}

func (d draft) vouchedPromise() *ledger.Vouch {
	d.Answer(&d.c.Promises[0], 1, d.Seat(0), d.Seat(1))
	d.c.Vouches = []ledger.Vouch{d.Vouch(d.Seat(0), d.c.Round)}
	return &d.c.Vouches[0]
}

// vouchedProcess has the operator vouch for one process of a node, and a process of that node recall its promise.
func (d draft) vouchedProcess(vouched, recalls ledger.Incarnation) {
	v, promise := d.vouchedPromise(), &d.c.Promises[0].Statements[0]
	v.Recaller, promise.Recaller = vouched, recalls
	*v, *promise = v.Sign(d.ID, d.Operator.Private), d.Sign(promise.By, *promise)
}

type charterRule struct {
	name, fault string
	from        func(*ledgertest.Log) *ledger.Charter
	alter       func(draft)
}

var quorumRules = []charterRule{
	{"too-few", "no quorum", byPromises, func(d draft) { d.Answer(&d.c.Promises[0], 0, d.Seat(0)) }},
	{"outsider", "not in the group", byPromises, func(d draft) { d.Answer(&d.c.Promises[0], 0, d.Seat(0), d.Seat(1), d.Seat(3)) }},
	{"other-life", "not in the group", byPromises, func(d draft) { d.promise(func(s *ledger.Statement) { s.By.Incarnation++ }) }},
	{"repeat", "counted twice", byPromises, func(d draft) { d.Answer(&d.c.Promises[0], 0, d.Seat(0), d.Seat(1), d.Seat(0)) }},
	{"spare-bad-signature", "bad signature", byPromises, func(d draft) {
		d.Answer(&d.c.Promises[0], 0, d.Seat(0), d.Seat(1), d.Seat(2))
		d.c.Promises[0].Statements[2].Signature[0] ^= 1
	}},
	{"recalled-bare-majority", "no quorum", byPromises, func(d draft) { d.Answer(&d.c.Promises[0], 1, d.Seat(0), d.Seat(1)) }},
	{"recalled-with-margin", "", byPromises, func(d draft) { d.Answer(&d.c.Promises[0], 3, d.Seat(0), d.Seat(1), d.Seat(2)) }},
	{"recalled-pair", "", byPromises, func(d draft) {
		d.match(d.listRival)
		d.settleRival()
		d.Answer(&d.c.Promises[1], 2, d.Seat(3), d.Seat(4))
	}},
	{"vouched", "", byPromises, func(d draft) { d.vouchedPromise() }},
	{"vouch-for-other-seat", "no quorum", byPromises, func(d draft) { *d.vouchedPromise() = d.Vouch(d.Seat(2), d.c.Round) }},
	{"vouched-process", "", byPromises, func(d draft) { d.vouchedProcess(7, 7) }},
	{"vouch-for-earlier-process", "no quorum", byPromises, func(d draft) { d.vouchedProcess(7, 8) }},
	{"vouch-for-other-round", "vouch is for round", byPromises, func(d draft) { *d.vouchedPromise() = d.Vouch(d.Seat(0), d.c.Base.Round) }},
	{"vouch-forged", "bad signature", byPromises, func(d draft) { d.vouchedPromise().Signature[0] ^= 1 }},
	{"vouch-by-a-node", "not enrolled as", byPromises, func(d draft) {
		v := d.vouchedPromise()
		v.Operator = d.Nodes[0].Enrolment
		*v = v.Sign(d.ID, d.Nodes[0].Private)
	}},
}

var baseRules = []charterRule{
	{"by-promises", "", byPromises, func(draft) {}},
	{"by-yield", "", byYield, func(draft) {}},
	{"by-stops", "", byStops, func(draft) {}},
	{"yield-twice", "needless yield", byYield, func(d draft) { d.c.Yields = slices.Repeat(d.c.Yields, 2) }},
	{"yield-needless", "needless yield", byYield, func(d draft) { d.c.Yields = append(d.c.Yields, d.Sign(d.Seat(1), d.c.Yields[0])) }},
	{"promises-twice", "needless promises", byPromises, func(d draft) { d.c.Promises = slices.Repeat(d.c.Promises, 2) }},
	{"promises-needless", "needless promises", byPromises, func(d draft) { d.settleRival() }},
	{"vouch-twice", "needless vouch", byPromises, func(d draft) { d.vouchedPromise(); d.c.Vouches = slices.Repeat(d.c.Vouches, 2) }},
	{"list-long", "", byYield, func(d draft) { d.padList(ledger.MaxLoneBookings) }},
	{"list-too-long", "far longer", byYield, func(d draft) { d.padList(ledger.MaxLoneBookings + 1) }},
	{"base-of-same-round", "earlier round", byPromises, func(d draft) { d.c.Round = d.c.Base.Round }},
	{"base-unsigned", "bad signature", byPromises, func(d draft) { d.c.Base.Time++ }},
	{"base-of-unknown-charter", "unknown charter", byPromises, func(d draft) {
		d.c.Base.Charter[0] ^= 1
		d.c.Base = d.Propose(d.c.Base.Header)
	}},
	{"base-not-after-its-own", "does not lie after", byPromises, func(d draft) {
		d.c.Base.Height = 0
		d.c.Base = d.Propose(d.c.Base.Header)
	}},
	{"base-false-genesis", "not of its charter's round", byPromises, func(d draft) {
		d.c.Base = d.Lineage.Start()
		d.c.Base.First = 1
	}},
	{"enrolment-missing", "enrolments", byPromises, func(d draft) { d.c.Enrolments = d.c.Enrolments[1:] }},
	{"enrolment-renamed", "bad signature", byPromises, func(d draft) { d.c.Enrolments[0].Name = "n9" }},
	{"enrolment-without-seat", "right to a seat", byPromises, func(d draft) {
		d.c.Enrolments[0].Seatable = false
		d.c.Enrolments[0] = d.c.Enrolments[0].Sign(d.Root)
	}},
	{"enrolment-of-operator", "not enrolled as", func(l *ledgertest.Log) *ledger.Charter {
		return l.ByPromises(l.Operator.Seat, l.Group(1, 2, 3))
	}, func(draft) {}},
	{"acceptors-below-policy", "want 2 to", func(l *ledgertest.Log) *ledger.Charter { return l.ByPromises(l.Seat(1), l.Group(1)) }, func(draft) {}},
	{"acceptors-repeat-a-node", "repeats node", func(l *ledgertest.Log) *ledger.Charter {
		return l.ByPromises(l.Seat(1), ledger.Group{l.Seat(1), {Node: l.Seat(1).Node, Incarnation: 2}})
	}, func(draft) {}},
	{"matchmakers-below-policy", "want 2 to", func(l *ledgertest.Log) *ledger.Charter {
		return l.ByStops(l.Seat(1), l.Group(1, 2), l.Group(1))
	}, func(draft) {}},
}

var listRules = []charterRule{
	{"match-for-other-round", "says something else", byPromises, func(d draft) { d.match(func(s *ledger.Statement) { s.Round.Number++ }) }},
	{"match-for-other-acceptors", "says something else", byPromises, func(d draft) { d.match(func(s *ledger.Statement) { s.Group[0]++ }) }},
	{"match-of-other-kind", "says something else", byPromises, func(d draft) { d.match(func(s *ledger.Statement) { s.Kind = ledger.KindReady }) }},
	{"match-floor-above-base", "floor", byPromises, func(d draft) { d.match(func(s *ledger.Statement) { s.Floor = d.c.Round }) }},
	{"match-list-out-of-order", "out of order", byPromises, func(d draft) {
		d.match(func(s *ledger.Statement) { s.Listed = append(slices.Clone(s.Listed), ledger.Booking{}) })
	}},
	{"matches-of-other-group", "first matchmakers", byPromises, func(d draft) {
		d.c.Matches = d.Quorum(d.Group(1, 2), d.c.Matches.Statements[0])
	}},
	{"stops-missing", "lacks the stops", byStops, func(d draft) { d.c.Stops = nil }},
	{"stops-repeated", "lacks the stops", byStops, func(d draft) { d.c.Stops = append(d.c.Stops, d.c.Stops[0]) }},
	{"stops-too-few", "no quorum", byStops, func(d draft) { d.Answer(&d.c.Stops[0], 0, d.Seat(0)) }},
	{"stop-of-other-generation", "says something else", byStops, func(d draft) { d.stop(func(s *ledger.Statement) { s.Round.Generation++ }) }},
	{"stop-for-other-successor", "says something else", byStops, func(d draft) { d.stop(func(s *ledger.Statement) { s.Group[0]++ }) }},
	{"stop-floor-above-base", "floor", byStops, func(d draft) { d.stop(func(s *ledger.Statement) { s.Floor = d.c.Round }) }},
	{"two-generations", "", byStops, func(d draft) {
		next, match := d.Group(0, 4), d.c.Matches.Statements[0]
		stop := ledger.Statement{Kind: ledger.KindStop, Round: ledger.Round{Generation: 1}, Group: next.Hash()}
		d.c.Round.Generation, match.Round.Generation = 2, 2
		d.c.Stops, d.c.Matches = append(d.c.Stops, d.Quorum(d.c.Matches.Of, stop)), d.Quorum(next, match)
		d.c.Promises[0] = d.Quorum(d.c.Promises[0].Of, ledger.Statement{Kind: ledger.KindPromise, Round: d.c.Round})
	}},
}

var settlingRules = []charterRule{
	{"base-unsettled-though-unlisted", "not settled", byPromises, func(d draft) {
		d.c.Promises = nil
		d.match(func(s *ledger.Statement) { s.Listed = nil })
		d.Answer(&d.c.Matches, 0, d.Seat(0), d.Seat(1))
	}},
	{"listed-unsettled", "not settled", byPromises, func(d draft) { d.match(d.listRival) }},
	{"listed-in-stop-unsettled", "not settled", byStops, func(d draft) { d.stop(d.listRival) }},
	{"listed-and-settled", "", byYield, func(d draft) { d.match(d.listRival); d.settleRival() }},
	{"listed-below-base", "", byPromises, func(d draft) {
		d.match(func(s *ledger.Statement) {
			s.Floor, s.Listed = ledger.Round{}, append([]ledger.Booking{{}}, s.Listed...)
		})
	}},
	{"promises-of-other-group", "not settled", byPromises, func(d draft) {
		d.c.Promises[0] = d.Quorum(d.Group(0, 1), d.c.Promises[0].Statements[0])
	}},
	{"promise-for-other-round", "says something else", byPromises, func(d draft) { d.promise(func(s *ledger.Statement) { s.Round.Number++ }) }},
	{"promise-above-base", "says something else", byPromises, func(d draft) { d.promise(func(s *ledger.Statement) { s.Tip.Height++ }) }},
	{"promise-of-later-round", "says something else", byPromises, func(d draft) {
		d.promise(func(s *ledger.Statement) { s.Tip = ledger.Tip{Round: d.rival(0).Round, Height: 1} })
	}},
	{"promise-of-other-kind", "says something else", byPromises, func(d draft) { d.promise(func(s *ledger.Statement) { s.Kind = ledger.KindYield }) }},
	{"yield-for-other-round", "the yield", byYield, func(d draft) { d.yield(func(s *ledger.Statement) { s.Round.Number++ }) }},
	{"yield-above-base", "the yield", byYield, func(d draft) { d.yield(func(s *ledger.Statement) { s.Tip.Height++ }) }},
	{"yield-recalled", "the yield", byYield, func(d draft) { d.yield(func(s *ledger.Statement) { s.Recalled = true }) }},
	{"yield-of-other-kind", "the yield", byYield, func(d draft) { d.yield(func(s *ledger.Statement) { s.Kind = ledger.KindPromise }) }},
	{"yield-of-other-life", "not settled", byYield, func(d draft) { d.yield(func(s *ledger.Statement) { s.By.Incarnation++ }) }},
	{"yield-forged", "bad signature", byYield, func(d draft) { d.c.Yields[0].Signature[0] ^= 1 }},
}

var recoveryRules = []charterRule{
	{"recovery", "", byRecovery, func(draft) {}},
	{"recovery-missing", "lacks the stops", byRecovery, func(d draft) { d.c.Recovery = nil }},
	{"recovery-by-operator", "bad signature", byRecovery, func(d draft) { d.c.Recovery = d.c.Recovery.Sign(d.ID, d.Operator.Private) }},
	{"recovery-by-root", "bad signature", byRecovery, func(d draft) { d.c.Recovery = d.c.Recovery.Sign(d.ID, d.Root) }},
	{"recovery-without-proof", "", byRecovery, func(d draft) { d.recovery(func(r *ledger.Recovery) { r.Proof = nil }) }},
	{"recovery-with-unread-proof", "", byRecovery, func(d draft) { d.recovery(func(r *ledger.Recovery) { r.Proof = []byte{1} }) }},
	{"recovery-without-votes", "certificate of block", byRecovery, func(d draft) { d.c.BaseVotes = nil }},
	{"recovery-with-forged-vote", "bad signature", byRecovery, func(d draft) { d.c.BaseVotes[0].Signature[0] ^= 1 }},
	{"recovery-of-other-end", "another base", byRecovery, func(d draft) { d.recovery(func(r *ledger.Recovery) { r.End++ }) }},
	{"recovery-of-other-base", "another base", byRecovery, func(d draft) { d.recovery(func(r *ledger.Recovery) { r.Base = d.Block(1).Tip() }) }},
	{"recovery-within-an-era", "begin an era", byRecovery, func(d draft) { d.recovery(func(r *ledger.Recovery) { r.Generation++ }) }},
	{"recovery-of-same-era", "begin an era", byRecovery, func(d draft) { d.recovery(func(r *ledger.Recovery) { r.Generation = 0 }) }},
	{"recovery-above-round", "lacks the stops", byRecovery, func(d draft) { d.recovery(func(r *ledger.Recovery) { r.Generation *= 2 }) }},
	{"recovery-of-other-matchmakers", "first matchmakers", byRecovery, func(d draft) {
		d.recovery(func(r *ledger.Recovery) { r.Matchmakers = d.Group(2, 3, 4) })
	}},
	{"recovery-writes-off-old-era", "", byRecovery, func(d draft) {
		d.match(func(s *ledger.Statement) { s.Floor, s.Listed = d.rival(0).Round, []ledger.Booking{d.rival(7)} })
	}},
	{"recovery-floor-in-new-era", "floor", byRecovery, func(d draft) { d.match(func(s *ledger.Statement) { s.Floor = d.c.Round }) }},
	{"recovery-listed-unsettled", "not settled", byRecovery, func(d draft) { d.match(d.listRival) }},
	{"recovery-listed-and-settled", "", byRecovery, func(d draft) { d.match(d.listRival); d.settleRival() }},
}

// sampleLog has a policy of two seats to a group, and three entries in block 2.
func sampleLog() *ledgertest.Log {
	c := ledgertest.NewConsortium(1, 3, 2)
	c.Protocol = ledger.FirstProtocol // as in the published vectors
	c.Genesis.Policy = ledger.Policy{LeastAcceptors: 2, LeastMatchmakers: 2, Margin: 1}
	l := c.Start()
	l.Append("a", "b", "c")
	return l
}

// receiptUnder returns a receipt that is valid if the charter is.
func receiptUnder(l *ledgertest.Log, c *ledger.Charter) *ledger.Receipt {
	entry := ledger.Entry{Origin: "hospital-n2", System: "ward", Writer: "w", Sequence: 1, Payload: []byte("d")}
	tree := ledger.NewPackTree([]ledger.Listing{{Pack: *l.PackIn(c.Round.Generation.Era(), entry)}})
	p := l.Propose(ledger.Header{
		Round: c.Round, Charter: c.Hash(), Height: c.Base.Height + 1, Parent: c.Base.Hash(),
		First: c.Base.End(), Count: 1, Root: tree.Root().Hash,
	})
	commit := ledger.Commit{Proposals: []ledger.Proposal{p}, Certificate: l.Certify(p.Tip(), c.Acceptors[:c.Acceptors.Majority()]...)}
	return &ledger.Receipt{Position: p.First, Entry: entry, Pack: tree.Place(0), Commit: commit, Lineage: append(slices.Clone(l.Charters), c)}
}

func charterCases() (cases []receiptCase) {
	l := sampleLog()
	for _, rule := range slices.Concat(quorumRules, baseRules, listRules, settlingRules, recoveryRules) {
		d := draft{l, rule.from(l)}
		rule.alter(d)
		cases = append(cases, receiptCase{"charter-" + rule.name, rule.fault, l.Genesis, receiptUnder(l, d.c)})
	}
	return cases
}

func TestEachCharterRuleIsEnforced(t *testing.T) { checkCases(t, charterCases()) }

func TestQuorumArithmetic(t *testing.T) {
	for _, c := range []struct {
		seats, firm, recalled int
		margin                uint8
		want                  bool
	}{
		{7, 4, 0, 1, true}, {7, 3, 0, 1, false}, {7, 3, 1, 1, false}, {7, 4, 1, 1, true}, {7, 0, 5, 1, true},
		{7, 0, 5, 2, false}, {7, 0, 4, 0, true}, {4, 2, 0, 1, false}, {2, 0, 2, 1, true}, {1, 0, 1, 1, true}, {0, 0, 0, 0, false},
	} {
		q := ledger.Quorum{Of: make(ledger.Group, c.seats), Statements: make([]ledger.Statement, c.firm+c.recalled)}
		for i := range c.recalled {
			q.Statements[i].Recalled = true
		}
		if q.Holds(c.margin, nil) != c.want {
			t.Errorf("%+v: got the opposite", c)
		}
	}
}

func TestLineageTakesChartersInOrder(t *testing.T) {
	l := longLog()
	lineage, last := ledger.NewLineage(l.Genesis), l.Head().Charter
	if err := lineage.Add(l.Charters[1]); !errors.Is(err, ledger.ErrUnknownCharter) {
		t.Errorf("a charter before its base's: %v", err)
	}
	if err := lineage.Add(slices.Concat(l.Charters, l.Charters)...); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(lineage.Path(last, ledger.Round{}), l.Charters) || !slices.Equal(lineage.Path(last, l.Charters[0].Round), l.Charters[1:]) {
		t.Error("the path is not the charters after the given round")
	}
}
