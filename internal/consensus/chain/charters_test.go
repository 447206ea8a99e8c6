package chain

import (
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// show gives the chain a log's last charter and last proposal, as a leader would.
func (n *node) show(l *ledgertest.Log) error {
	return n.Learn([]*ledger.Charter{l.Charter()}, new(l.Head()))
}

func (n *node) wantProof(offence ledger.Offence) {
	n.t.Helper()
	n.drain()
	proofs := n.all.Proofs
	if offence == "" && len(proofs) == 0 {
		return
	}
	if len(proofs) != 1 || proofs[0].Offence != offence || n.log.Lineage.CheckVerdict(proofs) != nil {
		n.t.Errorf("it reports %v, want one proof of %q", proofs, offence)
	}
}

// variants returns two logs that have opened the same round with different charters.
func variants(l *ledgertest.Log) (one, other *ledgertest.Log) {
	one, other = l.Fork(), l.Fork()
	one.Open(one.ByPromises(l.Seat(0), l.Group(0, 1, 2)))
	reopen(other)
	return one, other
}

func TestOnlyAValidCharterIsKeptAndOnlyOnce(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	n.drain()
	bad := l.ByYield(l.Seat(0), l.Group(0, 1, 2))
	bad.Yields = nil
	n.mustRefuse(n.Keep(bad), "not settled")
	n.must(n.Keep(l.Charter()))
	n.wantWrites("")
}

func TestALeaderCannotFillTheDiskWithVariantsOfItsCharter(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	one, other := variants(l)

	n := newNode(t, l)
	n.must(n.Learn([]*ledger.Charter{one.Charter(), other.Charter()}, new(one.Head()), new(other.Head())))
	n.wantWrites("hlbcl")
	n.wantProof(ledger.DoubleProposal)

	n = newNode(t, one)
	n.drain()
	n.must(n.show(other))
	n.wantWrites("") // the round is over
	n.must(n.Learn([]*ledger.Charter{one.Anchor()}))
	n.wantWrites("l")
}

func TestAVariantThatIsOnlyABaseConvictsToo(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	one, other := variants(l)
	other.Open(other.ByPromises(l.Seat(2), l.Group(0, 1, 2)))
	n := newNode(t, l)
	n.must(n.show(one))
	n.must(n.Learn(other.Charters[1:], new(other.Head())))
	n.wantProof(ledger.DoubleProposal)
}

func TestADoubleProposalIsReportedOnce(t *testing.T) {
	for name, hold := range map[string]func(*node, *ledgertest.Log){
		"pending":   func(n *node, l *ledgertest.Log) { n.add(l.Block(2)) },
		"committed": func(n *node, l *ledgertest.Log) { n.must(n.take(nil, l, 2)) },
	} {
		t.Run(name, func(t *testing.T) {
			ghost := ledgertest.New(1, 3, 0)
			n, other := newNode(t, ghost), ghost.Fork()
			ghost.Append("100 mg")
			hold(n, ghost)
			n.must(n.show(ghost))
			forged := other.Append("10 mg").Proposal
			forged.Signature[0]++
			n.must(n.Learn(nil, &forged))
			n.wantProof("")
			n.must(n.show(other))
			n.must(n.show(other))
			n.wantProof(ledger.DoubleProposal)
		})
	}
}

func TestABrokenYieldIsReportedWhicheverComesFirst(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	ghost, yielded := l.Fork(), l.Fork()
	ghost.Append("100 mg")
	yielded.Open(yielded.ByYield(l.Seat(2), l.Group(0, 1, 2)))
	for _, order := range [][2]*ledgertest.Log{{ghost, yielded}, {yielded, ghost}} {
		n := newNode(t, l)
		n.must(n.show(order[0]))
		n.add(order[0].Block(2))
		n.holdAll()
		n.must(n.show(order[1]))
		n.wantProof(ledger.BrokenYield)
	}

	// A recalled yield convicts no one, so it must not use up the one report.
	n, recalled := newNode(t, ghost), *yielded.Charter()
	yield := recalled.Yields[0]
	yield.Recalled = true
	recalled.Yields = []ledger.Statement{l.Sign(yield.By, yield)}
	n.must(n.Learn([]*ledger.Charter{&recalled}))
	n.wantProof("")
}

func TestOnlyGenuineOpeningsAreRememberedAndOnlyForAWhile(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	one, other := variants(l)
	n.must(n.Keep(other.Charter()))
	forged := other.Head()
	forged.Signature[0]++
	n.must(n.Learn(nil, &forged))
	n.must(n.show(one))
	n.wantProof("")

	n.must(n.take(nil, one, 2))
	one.Add(state.Controls{})
	if n.must(n.show(one)); len(n.openings) > 0 {
		t.Error("it remembers a round that is over")
	}
}

func TestOpeningsAreBounded(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	for i := range uint64(maxOpenings) {
		n.openings[ledger.Round{Generation: 1, Number: i}] = ledger.Proposal{}
	}
	reopen(l)
	if n.must(n.show(l)); len(n.openings) > maxOpenings {
		t.Errorf("it remembers %d", len(n.openings))
	}
}

func TestALiarWhoseCharterIsLostCannotBeNamed(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n, other := newNode(t, l), l.Fork()
	n.open(7, &Disk{Pending: []*ledger.Block{l.Append("100 mg").Block}})
	n.must(n.Learn(nil, &other.Append("10 mg").Proposal))
	n.wantProof("")
}

func TestACommitThatLeavesTheTipBehindNamesTheLiar(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	n.add(l.Append("the base"))
	later := l.Fork()
	charter := later.ByPromises(l.Seat(2), l.Group(0, 1, 2))
	later.Answer(&charter.Promises[0], 0, l.Seat(1), l.Seat(2))
	later.Open(charter)
	n.must(n.show(later))
	n.add(later.Block(3))
	n.holdAll()
	n.must(n.Commit(new(l.Certificate(2)))) // this one leaves nothing behind
	for range 2 {
		b := l.Append("after n3's promise")
		n.add(b)
		n.must(n.Commit(new(l.Certify(b.Tip(), l.Seat(0), l.Seat(2)))))
		n.wantProof(ledger.HiddenVote)
	}
}

// unreadable is a charter store that has every charter, and fails every read.
type unreadable struct{}

func (unreadable) Has(ledger.Link) bool             { return true }
func (unreadable) Load(ledger.Hash) *ledger.Charter { return nil }

func TestTheChartersInUseOutlastAStreamOfOthers(t *testing.T) {
	l := ledgertest.New(1, 1, 0)
	next := func() { l.Open(l.ByYield(l.Seat(0), l.Group(0))) }
	ch, _ := Open(ledger.NewLineage(l.Genesis), l.Nodes[0].Private, 7, &Disk{CharterStore: unreadable{}})
	n := &node{Chain: ch, t: t, log: l}
	n.must(n.take(nil, l, 1))
	certified := l.Charter().Round
	next()
	n.must(n.show(l))
	pending := l.Block(2)
	n.add(pending)

	for range 1100 { // more than a lineage holds in memory
		next()
		n.must(n.show(l))
	}
	if charter := n.Charter(); charter == nil || charter.Round != certified {
		t.Fatal("the certified charter is gone")
	}
	n.must(n.Commit(new(l.Certificate(2))))
	if len(n.pinned) != 1 || n.Charter().Round != pending.Round {
		t.Errorf("%d charters stay in memory for good, want only the certified one", len(n.pinned))
	}
}

// The genuine statement comes after a forged one, so it is reported only by a chain that goes on checking.
func TestNothingIsCheckedAfterAForgery(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	ghost, yielded, twin := l.Fork(), l.Fork(), l.Fork()
	ghost.Append("100 mg")
	twin.Append("10 mg")
	yielded.Open(yielded.ByYield(l.Seat(2), l.Group(0, 1, 2)))
	genuine := yielded.Charter().Yields[0]
	forged := genuine
	forged.Signature[0]++
	harmless := ledger.Statement{Kind: ledger.KindYield}
	for name, yields := range map[string][]ledger.Statement{
		"forged":   {forged, genuine},
		"too many": append(slices.Repeat([]ledger.Statement{harmless}, maxComparedYields), genuine),
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, ghost)
			n.must(n.Learn([]*ledger.Charter{{Yields: yields}}))
			n.wantProof("")
			n.must(n.Learn([]*ledger.Charter{{Yields: []ledger.Statement{genuine}}}))
			n.wantProof(ledger.BrokenYield)
		})
	}

	n, head := newNode(t, ghost), twin.Head()
	head.Signature[0]++
	n.must(n.Learn(nil, &head, new(twin.Head())))
	n.wantProof("")

	n = newNode(t, l)
	n.drain()
	unsigned := &ledger.Charter{Round: ledger.Round{Number: 99}}
	naming := &ledger.Proposal{Header: ledger.Header{Round: unsigned.Round, Charter: unsigned.Hash()}}
	n.must(n.Learn([]*ledger.Charter{unsigned, yielded.Charter()}, naming, new(yielded.Head())))
	n.wantWrites("")
}
