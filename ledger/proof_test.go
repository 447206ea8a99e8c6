package ledger_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

// A court builds proofs against node 1 of the sample log.
type court struct{ *ledgertest.Log }

type proofCase struct {
	name, fault string
	proof       *ledger.Proof
}

func (c court) round(generation ledger.Generation, number uint64) ledger.Round {
	return ledger.Round{Generation: generation, Number: number, Leader: c.Seat(1)}
}

func (c court) tip(number uint64, height ledger.Height, hash byte) ledger.Tip {
	return ledger.Tip{Round: c.round(0, number), Height: height, Hash: ledger.Hash{hash}}
}

func (c court) booking(number uint64) ledger.Booking {
	return ledger.Booking{Round: c.round(0, number)}
}

func (c court) proposal(height ledger.Height, first ledger.Position, alter ...func(*ledger.Header)) ledger.Statement {
	h := &ledger.Header{Round: c.round(0, 5), Height: height, First: first, Count: 10}
	for _, f := range alter {
		f(h)
	}
	return ledger.Statement{Kind: ledger.KindProposal, Header: h}
}

func vote(tip ledger.Tip) ledger.Statement { return ledger.Statement{Kind: ledger.KindVote, Tip: tip} }

func (c court) promise(number uint64, tip ledger.Tip) ledger.Statement {
	return ledger.Statement{Kind: ledger.KindPromise, Round: c.round(0, number), Tip: tip}
}

func (c court) yield(number uint64, tip ledger.Tip) ledger.Statement {
	return ledger.Statement{Kind: ledger.KindYield, Round: c.round(0, number), Tip: tip}
}

func (c court) match(number, floor uint64, listed ...uint64) ledger.Statement {
	s := ledger.Statement{Kind: ledger.KindMatch, Round: c.round(0, number), Floor: c.round(0, floor)}
	for _, n := range listed {
		s.Listed = append(s.Listed, c.booking(n))
	}
	return s
}

func (c court) stop(generation ledger.Generation, next byte, listed ...uint64) ledger.Statement {
	s := c.match(0, 0, listed...)
	s.Kind, s.Round, s.Group = ledger.KindStop, ledger.Round{Generation: generation}, ledger.Hash{next}
	return s
}

func recalled(s ledger.Statement) ledger.Statement {
	s.Recalled = true
	return s
}

func (c court) signed(a, b ledger.Statement) (x, y *ledger.Statement) {
	a, b = c.Sign(c.Seat(1), a), c.Sign(c.Seat(1), b)
	return &a, &b
}

// accuse makes the best proof of the offence that a and b allow.
func (c court) accuse(offence ledger.Offence, a, b ledger.Statement) *ledger.Proof {
	x, y := c.signed(a, b)
	p := ledger.ProveLie(c.Nodes[1].Enrolment, x, y)
	if p.Offence = offence; offence == ledger.HiddenRound && len(b.Listed) == 0 {
		p.Gap = &ledger.Gap{}
	}
	return p
}

func doubleVote(l *ledgertest.Log) *ledger.Proof {
	c := court{l}
	return c.accuse(ledger.DoubleVote, vote(c.tip(5, 7, 1)), vote(c.tip(5, 7, 2)))
}

const honest = "an honest node could"

// pairCases has, beside each offence, the honest pairs that come nearest to it.
func (c court) pairCases() (cases []proofCase) {
	var offence ledger.Offence
	add := func(name, fault string, a, b ledger.Statement) {
		cases = append(cases, proofCase{strings.ReplaceAll(string(offence), " ", "-") + "-" + name, fault, c.accuse(offence, a, b)})
	}
	low := c.proposal(7, 100)
	offence = ledger.DoubleProposal
	add("one-height", "", low, c.proposal(7, 100, func(h *ledger.Header) { h.Time++ }))
	add("two-charters", "", low, c.proposal(9, 110, func(h *ledger.Header) { h.Charter[0]++ }))
	add("overlap", "", c.proposal(9, 109), low)
	add("other-parent", "", low, c.proposal(8, 110))
	add("same-block", honest, low, low)
	add("child", honest, low, c.proposal(8, 110, func(h *ledger.Header) { h.Parent = low.Header.Hash() }))
	add("apart", honest, c.proposal(9, 110), low)
	add("two-rounds", honest, low, c.proposal(7, 100, func(h *ledger.Header) { h.Round.Number++ }))
	offence = ledger.DoubleVote
	add("one-height", "", vote(c.tip(5, 7, 1)), vote(c.tip(5, 7, 2)))
	add("same-block", honest, vote(c.tip(5, 7, 1)), vote(c.tip(5, 7, 1)))
	add("two-heights", honest, vote(c.tip(5, 7, 1)), vote(c.tip(5, 8, 2)))
	add("two-rounds", honest, vote(c.tip(5, 7, 1)), vote(c.tip(6, 7, 2)))
	offence = ledger.HiddenVote
	add("lower-height", "", vote(c.tip(5, 7, 1)), c.promise(6, c.tip(5, 6, 1)))
	add("lower-round", "", vote(c.tip(5, 7, 1)), c.promise(6, c.tip(4, 9, 1)))
	add("admitted", honest, vote(c.tip(5, 7, 1)), c.promise(6, c.tip(5, 7, 1)))
	add("cast-afterwards", honest, vote(c.tip(6, 7, 1)), c.promise(6, c.tip(5, 6, 1)))
	add("in-a-yield", honest, vote(c.tip(5, 7, 1)), c.yield(6, c.tip(5, 6, 1)))
	add("reversed", honest, c.promise(6, c.tip(5, 6, 1)), vote(c.tip(5, 7, 1)))
	add("recalled", "only firm", vote(c.tip(5, 7, 1)), recalled(c.promise(6, c.tip(5, 6, 1))))
	offence = ledger.BrokenYield
	add("lower-height", "", low, c.yield(6, c.tip(5, 6, 1)))
	add("admitted", honest, low, c.yield(6, low.Header.Tip()))
	add("proposed-afterwards", honest, low, c.yield(5, c.tip(4, 6, 1)))
	add("in-a-promise", honest, low, c.promise(6, c.tip(5, 6, 1)))
	offence = ledger.HiddenRound
	add("empty-list", "", c.match(5, 0), c.match(9, 5))
	add("first", "", c.match(5, 0), c.match(9, 0, 6, 7))
	add("middle", "", c.match(5, 0, 1, 2), c.match(9, 0, 1, 2, 3, 4, 6))
	add("last", "", c.match(5, 0), c.match(9, 0, 1, 2, 3))
	add("in-a-stop", "", c.match(5, 0), c.stop(0, 1, 4))
	add("other-acceptors", "", ledger.Statement{Kind: ledger.KindMatch, Round: c.round(0, 5), Group: ledger.Hash{1}}, c.match(9, 0, 5))
	add("listed", honest, c.match(5, 0), c.match(9, 0, 4, 5, 6))
	add("below-floor", honest, c.match(5, 0), c.match(9, 6))
	add("booked-afterwards", honest, c.match(9, 0, 5), c.match(5, 0))
	add("same-round", honest, c.match(5, 0), c.match(5, 0))
	add("other-generation", honest, c.match(5, 0), c.stop(1, 1))
	offence = ledger.DoubleSuccession
	add("two-groups", "", c.stop(3, 1), c.stop(3, 2))
	add("one-group", honest, c.stop(0, 1), c.stop(0, 1, 4))
	add("two-generations", honest, c.stop(3, 1), c.stop(4, 2))
	return cases
}

// framingCases starts from sound proofs.
func (c court) framingCases() (cases []proofCase) {
	var sound func() *ledger.Proof
	add := func(name, fault string, alter func(*ledger.Proof)) {
		p := sound()
		alter(p)
		cases = append(cases, proofCase{name, fault, p})
	}
	sound = func() *ledger.Proof { return doubleVote(c.Log) }
	add("accused-is-another", "not those who signed", func(p *ledger.Proof) { p.Accused[0] = c.Nodes[0].Enrolment })
	add("accused-has-company", "not those who signed", func(p *ledger.Proof) { p.Accused = append(p.Accused, c.Nodes[0].Enrolment) })
	add("accused-renamed", "bad signature", func(p *ledger.Proof) { p.Accused[0].Name = "n1" })
	add("offence-misnamed", "statements show", func(p *ledger.Proof) { p.Offence = ledger.HiddenVote })
	add("statement-forged", "bad signature", func(p *ledger.Proof) { p.Pair[1].Tip.Hash[0] = 3 })
	add("needless-gap", honest, func(p *ledger.Proof) { p.Gap = &ledger.Gap{} })
	add("two-lives", honest, func(p *ledger.Proof) {
		p.Pair[1].Statement = c.Sign(ledger.Seat{Node: c.Seat(1).Node, Incarnation: 2}, p.Pair[1].Statement)
	})
	add("two-logs", "bad signature", func(p *ledger.Proof) { p.Pair[1].Statement = p.Pair[1].Sign(ledger.Hash{1}, c.Nodes[1].Private) })

	// The gaps of a list that does hold round 5, at index 2.
	gap := func(number uint64) *ledger.Gap {
		return c.accuse(ledger.HiddenRound, c.match(number, 0), c.match(9, 0, 1, 3, 5, 7)).Gap
	}
	sound = func() *ledger.Proof { return c.accuse(ledger.HiddenRound, c.match(5, 0), c.match(9, 0, 1, 3, 5, 7)) }
	add("gap-below", honest, func(p *ledger.Proof) { p.Gap = gap(4) })
	add("gap-above", honest, func(p *ledger.Proof) { p.Gap = gap(6) })
	add("gap-straddles", honest, func(p *ledger.Proof) { p.Gap = &ledger.Gap{Index: 2, Below: gap(4).Below, Above: gap(6).Above} })
	add("gap-open-above", honest, func(p *ledger.Proof) { p.Gap = &ledger.Gap{Index: 2, Below: gap(4).Below} })
	add("gap-open-below", honest, func(p *ledger.Proof) { p.Gap = &ledger.Gap{Index: 3, Above: gap(6).Above} })

	sound = c.wrongVouch
	const unvouched = "did not vouch"
	add("wrong-vouch", "", func(*ledger.Proof) {})
	add("wrong-vouch-for-other-round", unvouched, func(p *ledger.Proof) { p.Vouches[0] = c.Vouch(c.Seat(1), c.round(0, 7)) })
	add("wrong-vouch-for-other-seat", unvouched, func(p *ledger.Proof) { p.Vouches[0] = c.Vouch(c.Seat(0), p.Vouches[0].Round) })
	add("wrong-vouch-for-earlier-process", unvouched, func(p *ledger.Proof) {
		p.Pair[1].Recaller++
		p.Pair[1].Statement = c.Sign(c.Seat(1), p.Pair[1].Statement)
	})
	add("wrong-vouch-accuses-node", unvouched, func(p *ledger.Proof) { p.Accused = p.Accused[:1] })
	add("wrong-vouch-spares-node", unvouched, func(p *ledger.Proof) { p.Accused = p.Accused[1:] })
	add("wrong-vouch-accuses-other-node", "not those who signed", func(p *ledger.Proof) { p.Accused[0] = c.Nodes[0].Enrolment })
	add("wrong-vouch-forged", "bad signature", func(p *ledger.Proof) { p.Vouches[0].Signature[0] ^= 1 })
	add("wrong-vouch-of-firm-pair", unvouched, func(p *ledger.Proof) {
		p.Pair, p.Vouches, p.Accused = doubleVote(c.Log).Pair, nil, []ledger.Enrolment{}
	})
	add("wrong-vouch-in-a-stop", "", func(p *ledger.Proof) { *p = *c.wrongVouchInAStop() })
	add("wrong-vouch-for-earlier-generation", unvouched, func(p *ledger.Proof) {
		*p = *c.wrongVouchInAStop()
		p.Vouches[0] = c.Vouch(c.Seat(1), c.round(0, 6))
	})
	add("wrong-vouch-for-later-round-of-a-stop", "", func(p *ledger.Proof) {
		*p = *c.wrongVouchInAStop()
		p.Vouches[0] = c.Vouch(c.Seat(1), c.round(1, 6))
	})
	add("wrong-vouch-without-fork", noFork, func(p *ledger.Proof) { p.Fork = nil })
	add("wrong-vouch-beside-a-fork", noPart, func(p *ledger.Proof) { p.Fork = c.wrongVouchInAStop().Fork })
	add("wrong-vouch-of-one-in-two", unvouched, func(p *ledger.Proof) {
		p.Pair, p.Gap = c.accuse(ledger.HiddenRound, recalled(c.match(5, 0)), recalled(c.match(6, 0))).Pair, &ledger.Gap{}
	})
	return cases
}

// lostState has the voters vote and the promisers hide it, the first few of them recalled.
func (c court) lostState(of ledger.Group, voters, promisers []int, recalled int, accused ...int) *ledger.Proof {
	p := &ledger.Proof{Offence: ledger.LostState}
	p.Quorums[0] = c.Quorum(of, vote(c.tip(5, 7, 1)), c.Group(voters...)...)
	p.Quorums[1].Of = of
	for i, node := range promisers {
		s := c.promise(6, c.tip(5, 6, 1))
		s.Recalled = i < recalled
		p.Quorums[1].Statements = append(p.Quorums[1].Statements, c.Sign(c.Seat(node), s))
	}
	for _, seat := range c.Group(accused...) {
		p.Accused = append(p.Accused, c.Member(seat.Node).Enrolment)
	}
	return p
}

func (c court) lostCases() []proofCase {
	three, both, all := c.Group(0, 1, 2), []int{0, 1}, []int{0, 1, 2}
	forked := func(alter func(*ledger.Proof)) *ledger.Proof {
		p := c.lostVotes()
		alter(p)
		return p
	}
	altered := func(alter func(*ledger.Proof)) *ledger.Proof {
		p := c.lostState(three, both, all, 2, 0, 1)
		alter(p)
		return p
	}
	vouched := c.lostState(three, both, []int{1, 2}, 1, 1)
	vouched.Vouches = []ledger.Vouch{c.Vouch(c.Seat(1), c.round(0, 6))}
	return []proofCase{
		{"lost-state-before-a-recovery", "", c.lostBookingBeforeARecovery(true)},
		{"lost-state-before-a-restore", noFork, c.lostBookingBeforeARecovery(false)},
		{"lost-state-in-an-era-after-the-dropped-side", noPart, c.lostBookingAfterARecovery(true)},
		{"lost-state-in-an-era-after-the-kept-side", noPart, c.lostBookingAfterARecovery(false)},
		{"lost-state", "", c.lostVotes()},
		{"lost-state-without-fork", noFork, c.lostState(three, both, all, 2, 0, 1)},
		{"lost-state-beside-a-fork", noPart, altered(func(p *ledger.Proof) { p.Fork = c.lostVotes().Fork })},
		{"lost-state-among-made-up-keys", noPart, forked(c.padWithStrangers)},
		{"lost-state-on-one-branch", noFork, forked(func(p *ledger.Proof) { p.Fork.Kept = p.Fork.Dropped })},
		{"lost-state-before-a-fork", noPart, c.lostBookingBeforeAFork()},
		{"lost-state-with-uncertified-fork", "no quorum", forked(func(p *ledger.Proof) { p.Fork.Kept.Certificate.Votes = nil })},
		{"lost-state-with-charters-out-of-order", "unknown charter", forked(func(p *ledger.Proof) { slices.Reverse(p.Fork.Lineage) })},
		{"lost-state-names-bystander", "not those who signed", c.lostState(three, both, all, 3, 0, 1, 2)},
		{"lost-state-with-firm-liar", "firmly", c.lostState(three, both, all, 1, 0, 1)},
		{"lost-state-without-quorum", "no quorum", c.lostState(three, both, both, 2, 0, 1)},
		{"lost-state-in-made-up-group", "want 2 to", c.lostState(c.Group(1), []int{1}, []int{1}, 1, 1)},
		{"lost-state-within-margin", "too few", vouched},
		{"lost-state-of-two-groups", "different groups", altered(func(p *ledger.Proof) { p.Quorums[0].Of = c.Group(0, 1, 3) })},
		{"lost-state-with-one-truthful", "not at all", altered(func(p *ledger.Proof) {
			p.Quorums[1].Statements[0] = c.Sign(c.Seat(0), recalled(c.promise(6, c.tip(5, 7, 1))))
		})},
		{"lost-state-on-two-occasions", "says something else", altered(func(p *ledger.Proof) {
			p.Quorums[1].Statements[1] = c.Sign(c.Seat(1), recalled(c.promise(8, c.tip(5, 6, 1))))
		})},
	}
}

func proofCases() []proofCase {
	c := court{sampleLog()}
	return slices.Concat(c.pairCases(), c.framingCases(), c.lostCases())
}

func verifyProof(lineage *ledger.Lineage, file []byte) error {
	var v ledger.Verdict
	if err := json.Unmarshal(file, &v); err != nil {
		return err
	}
	return lineage.CheckVerdict(v)
}

func TestProofsConvictOnlyLiars(t *testing.T) {
	lineage := ledger.NewLineage(sampleLog().Genesis)
	for _, c := range proofCases() {
		wantFault(t, c.name, verifyProof(lineage, toJSON(t, ledger.Verdict{c.proof})), c.fault)
	}
	wantFault(t, "empty", verifyProof(lineage, toJSON(t, ledger.Verdict{})), "no proof in it")
	wantFault(t, "zero", lineage.CheckProof(&ledger.Proof{}), "malformed")
}

func TestProofRejectsEveryFlippedBit(t *testing.T) {
	lineage, tried := ledger.NewLineage(sampleLog().Genesis), map[ledger.Offence]bool{}
	for _, c := range slices.Backward(proofCases()) {
		if c.fault != "" || tried[c.proof.Offence] {
			continue
		}
		tried[c.proof.Offence] = true
		t.Run(c.name, func(t *testing.T) {
			slowtest.MarkUnless(t, c.proof.Fork == nil)
			t.Parallel()
			rejectsEveryFlippedBit(t, ledger.Marshal(c.proof), func(data []byte) error {
				var p ledger.Proof
				if err := ledger.Unmarshal(data, &p); err != nil {
					return err
				}
				return lineage.CheckProof(&p)
			})
			if c.proof.Offence == ledger.DoubleVote {
				rejectsEveryFlippedBit(t, toJSON(t, ledger.Verdict{c.proof}), func(file []byte) error { return verifyProof(lineage, file) })
			}
		})
	}
}

func TestPaddedListKeepsTheProofSmall(t *testing.T) {
	c := court{sampleLog()}
	var padding []uint64
	for n := range uint64(100_000) {
		padding = append(padding, 2*n)
	}
	file := toJSON(t, ledger.Verdict{c.accuse(ledger.HiddenRound, c.match(1001, 0, padding...), c.stop(0, 1, padding...))})
	if wantFault(t, "padded", verifyProof(c.Lineage, file), ""); len(file) >= 4096 {
		t.Errorf("the proof has %d bytes", len(file))
	}
}

func FuzzProof(f *testing.F) {
	l := sampleLog()
	for _, c := range proofCases() {
		f.Add(toJSON(f, ledger.Verdict{c.proof}))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		var v ledger.Verdict
		if json.Unmarshal(file, &v) == nil && l.Lineage.CheckVerdict(v) == nil && slices.Contains(v[0].Accused, l.Nodes[3].Enrolment) {
			t.Error("a node that never signed is convicted")
		}
	})
}
