package safety

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

var (
	testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	start   = ledger.Proposal{Header: ledger.Header{Charter: ledger.Hash{1}}}
)

// A node is a signer whose writes are all synced at once.
type node struct {
	*Signer
	t     *testing.T
	disk  Disk
	group ledger.Group // of its first seat alone

	matchmakers ledger.Group // the certified ones
}

func newNode(t *testing.T) *node {
	n := &node{t: t}
	n.restart()
	n.group = ledger.Group{n.seat}
	return n
}

func (n *node) restart() {
	incarnation := ledger.Incarnation(1)
	if n.Signer != nil {
		incarnation += n.seat.Incarnation
	}
	n.Signer = Open(start, testKey, incarnation, n.disk, func(hardState []byte) { n.disk.HardState = hardState })
	n.Begin(&ledger.Charter{Acceptors: n.group, Matches: ledger.Quorum{Of: n.matchmakers}}, ledger.Round{})
}

func (n *node) round(generation ledger.Generation, number uint64) ledger.Round {
	return ledger.Round{Generation: generation, Number: number, Leader: n.seat}
}

// child returns a block on parent. Blocks with other variants are its rivals.
func child(parent *ledger.Proposal, round ledger.Round, variant uint64) *ledger.Proposal {
	return &ledger.Proposal{Header: ledger.Header{Round: round, Height: parent.Height + 1, Parent: parent.Hash(), First: parent.End(), Count: 1, Time: variant}}
}

func (n *node) hold(p *ledger.Proposal) {
	n.disk.Pending = append(n.disk.Pending, &ledger.Block{Proposal: *p})
	n.Hold(p)
}

func (n *node) vote(p *ledger.Proposal) (Pledge, error) {
	n.hold(p)
	return n.Vote(p.Tip(), ledger.Group{n.seat})
}

// commit does what a store does: it keeps no other block at a decided height.
func (n *node) commit(p *ledger.Proposal) {
	n.hold(p)
	n.Commit(p)
	n.disk.Committed = append(n.disk.Committed, ledger.Span{Blocks: []*ledger.Block{{Proposal: *p}}})
	n.disk.Pending = slices.DeleteFunc(n.disk.Pending, func(b *ledger.Block) bool { return b.Height <= p.Height })
}

// want returns a function that takes a method's results, and requires the given error.
func (n *node) want(want error) func(any, error) {
	return func(_ any, err error) {
		if n.t.Helper(); !errors.Is(err, want) {
			n.t.Errorf("got the error %v, want %v", err, want)
		}
	}
}

func TestALeaderProposesOneChainInARound(t *testing.T) {
	n := newNode(t)
	first := child(&start, n.round(0, 1), 0)
	n.want(nil)(n.Propose(first.Header))
	n.want(ErrConflict)(n.Propose(child(&start, first.Round, 1).Header))
	for _, spoil := range []func(*ledger.Header){
		func(h *ledger.Header) { h.Parent[0]++ }, func(h *ledger.Header) { h.Height++ }, func(h *ledger.Header) { h.First-- },
		func(h *ledger.Header) { h.Charter[0]++ }, func(h *ledger.Header) { h.Count = math.MaxUint64 },
	} {
		next := child(first, first.Round, 0).Header
		spoil(&next)
		n.want(ErrConflict)(n.Propose(next))
	}
	n.want(nil)(n.Propose(child(first, first.Round, 0).Header))
}

func TestALeadersRoundsRise(t *testing.T) {
	n := newNode(t)
	n.want(nil)(n.Propose(child(&start, n.round(0, 1), 0).Header))
	n.want(nil)(n.Propose(child(&start, n.round(0, 2), 0).Header))
	n.want(ErrStale)(n.Propose(child(&start, n.round(0, 1), 1).Header))
}

func TestHeightsDoNotWrap(t *testing.T) {
	n := newNode(t)
	last := child(&start, n.round(0, 1), 0)
	last.Height = math.MaxUint64
	n.want(nil)(n.Propose(last.Header))
	n.want(ErrConflict)(n.Propose(child(last, last.Round, 0).Header))
}

func TestNoProposalBelowAYield(t *testing.T) {
	n := newNode(t)
	n.want(nil)(n.Yield(n.round(0, 5)))
	n.want(ErrStale)(n.Yield(n.round(0, 3)))
	n.want(ErrStale)(n.Propose(child(&start, n.round(0, 4), 0).Header))
	n.want(nil)(n.Propose(child(&start, n.round(0, 5), 0).Header))
}

func TestAYieldNamesTheLastProposal(t *testing.T) {
	n := newNode(t)
	p := child(&start, n.round(0, 2), 0)
	n.want(nil)(n.Propose(p.Header))
	n.want(ErrStale)(n.Yield(p.Round))
	if yield, err := n.Yield(n.round(0, 3)); err != nil || yield.Tip != p.Tip() {
		t.Errorf("it names %v: %v", yield.Tip, err)
	}
}

func TestOnlyThePresentSeatProposesOrVotes(t *testing.T) {
	n := newNode(t)
	p := child(&start, n.round(0, 1), 0)
	n.restart()
	n.hold(p)
	n.want(ErrNoSeat)(n.Propose(p.Header))
	n.want(ErrNoSeat)(n.Vote(p.Tip(), n.group))
}

func TestAVoteIsOnlyForTheTip(t *testing.T) {
	n := newNode(t)
	high, low := child(&start, n.round(0, 2), 0), child(&start, n.round(0, 1), 0)
	n.want(ErrStale)(n.Vote(high.Tip(), n.group)) // it is not held
	n.want(nil)(n.vote(high))
	n.want(ErrStale)(n.vote(low))
	n.want(ErrStale)(n.vote(child(&start, high.Round, 1)))
}

func TestWithinARoundAVoteDescendsFromTheLast(t *testing.T) {
	n := newNode(t)
	round := n.round(0, 1)
	first, rival := child(&start, round, 0), child(&start, round, 1)
	n.want(nil)(n.vote(first))
	n.commit(rival)
	n.want(ErrConflict)(n.vote(child(rival, round, 0)))

	second := child(first, round, 0)
	n.hold(second)
	n.want(nil)(n.vote(child(second, round, 0)))
	n.want(nil)(n.vote(child(rival, n.round(0, 2), 0)))
}

func TestVotesGoOnAfterASnapshotThatHidesTheirDescent(t *testing.T) {
	n := newNode(t)
	round := n.round(0, 1)
	n.want(nil)(n.vote(child(&start, round, 0)))
	near := child(child(&start, round, 1), round, 0) // its parent shows that it is of another branch
	n.Rejoin(near.Tip())
	far := child(near, round, 0)
	n.want(ErrConflict)(n.vote(far))
	n.Rejoin(far.Tip())
	n.want(nil)(n.vote(child(far, round, 0)))
}

func TestNoVoteBelowAPromise(t *testing.T) {
	n := newNode(t)
	n.want(nil)(n.Promise(n.seat, n.round(0, 5)))
	n.want(ErrStale)(n.vote(child(&start, n.round(0, 4), 0)))
	n.want(nil)(n.vote(child(&start, n.round(0, 5), 0)))
	n.want(ErrStale)(n.Promise(n.seat, n.round(0, 5))) // its tip is no longer from a round below
}

func TestAPromiseNeverFallsEvenAfterARestart(t *testing.T) {
	n := newNode(t)
	n.want(nil)(n.Promise(n.seat, n.round(0, 5)))
	n.restart()
	n.want(ErrStale)(n.Promise(n.group[0], n.round(0, 3)))
	n.want(ErrStale)(n.vote(child(&start, n.round(0, 4), 0)))
}

func TestAPromiseNamesTheSeatThatItSpeaksFor(t *testing.T) {
	n := newNode(t)
	n.restart()
	for i, seat := range []ledger.Seat{n.group[0], n.seat} {
		pledge, err := n.Promise(seat, n.round(0, uint64(i+1)))
		if by := pledge.statement.By; err != nil || by != seat {
			t.Errorf("the promise for %v is by %v: %v", seat, by, err)
		}
	}
}

func TestAPromiseLeavesOutOnlyAStrandedTipThatHadNoVote(t *testing.T) {
	n := newNode(t)
	round := n.round(0, 1)
	committed := child(&start, round, 0)
	number := uint64(1)
	wantNamed := func(seat ledger.Seat, want *ledger.Proposal) {
		t.Helper()
		number += 2
		pledge, named, err := n.PromiseFrom(committed, seat, n.round(0, number))
		if err != nil || named != *want || pledge.statement.Tip != want.Tip() {
			t.Errorf("the promise names %v and comes with %v, want %v: %v", pledge.statement.Tip, named.Tip(), want.Tip(), err)
		}
	}
	rival := child(child(&start, round, 1), round, 1)
	n.hold(rival)
	n.commit(committed)
	wantNamed(n.seat, committed)
	n.want(ErrStale)(n.vote(rival))

	voted := child(rival, n.round(0, 4), 1)
	n.want(nil)(n.vote(voted))
	held := child(voted, voted.Round, 1)
	n.hold(held)
	wantNamed(n.seat, voted)
	if _, _, err := n.PromiseFrom(committed, n.seat, voted.Round); !errors.Is(err, ErrStale) {
		t.Errorf("a promise for an earlier round got the error %v", err)
	}

	n.restart() // it no longer knows which of its blocks had a vote
	wantNamed(n.group[0], held)
}

// wantRecalledTip restarts the node, and requires that its first seat's promise names the given block.
func (n *node) wantRecalledTip(tip *ledger.Proposal) {
	n.t.Helper()
	n.restart()
	pledge, err := n.Promise(n.group[0], n.round(9, 9))
	if promise := pledge.statement; err != nil || promise.Tip != tip.Tip() || !promise.Recalled {
		n.t.Errorf("the promise names %v, recalled: %v: %v", promise.Tip, promise.Recalled, err)
	}
	if recaller := pledge.statement.Recaller; recaller != n.seat.Incarnation {
		n.t.Errorf("incarnation %d recalls the promise in the name of %d", n.seat.Incarnation, recaller)
	}
}

func TestAPromiseNamesTheTipEvenAfterARestart(t *testing.T) {
	n := newNode(t)
	n.wantRecalledTip(&start)
	first := child(&start, n.round(0, 1), 0)
	n.commit(first)
	n.wantRecalledTip(first)
	second := child(first, first.Round, 0)
	n.hold(second)
	n.wantRecalledTip(second)
}

func TestAVoteIsRememberedWhenAnEarlierRoundTakesItsHeight(t *testing.T) {
	n := newNode(t)
	voted := child(&start, n.round(0, 2), 0)
	n.want(nil)(n.vote(voted))
	n.commit(child(&start, n.round(0, 1), 0))
	n.wantRecalledTip(voted)
}

func TestAnEmptyDiskSpeaksForNoEarlierSeat(t *testing.T) {
	n := newNode(t)
	n.disk = Disk{}
	n.restart()
	n.want(ErrNoSeat)(n.Promise(n.group[0], n.round(0, 1)))
	n.want(ErrNoSeat)(n.Match(n.group, n.round(0, 1), n.group))
	n.want(ErrNoSeat)(n.Stop(n.group, 1, ledger.Hash{}))
}

func TestACertifiedSeatOutlastsEndlessRestarts(t *testing.T) {
	n := newNode(t)
	n.restart()
	n.matchmakers = ledger.Group{n.seat}
	for range maxIncarnations + 5 {
		n.restart()
	}
	_, matches := n.SeatIn(n.matchmakers)
	if _, ok := n.SeatIn(n.group); !ok || !matches || len(n.hard.incarnations) > maxIncarnations {
		t.Errorf("it keeps %d seats; the certified one among them: %v", len(n.hard.incarnations), ok)
	}
}

func TestBookingsRiseEvenAfterARestart(t *testing.T) {
	n := newNode(t)
	round := n.round(0, 5)
	n.want(nil)(n.Match(n.group, round, n.group))
	n.restart()
	n.want(ErrStale)(n.Match(n.group, n.round(0, 4), n.group))
	n.want(ErrConflict)(n.Match(n.group, round, ledger.Group{n.seat}))
	n.want(nil)(n.Match(n.group, round, n.group))
}

func TestAListHasEveryBookingFromTheFloorUp(t *testing.T) {
	n := newNode(t)
	for number := range uint64(4) {
		n.want(nil)(n.Match(n.group, n.round(0, number+1), n.group))
	}
	n.RaiseFloor(n.round(0, 2))
	n.RaiseFloor(n.round(0, 1))
	match, _ := n.Match(n.group, n.round(0, 4), n.group)
	stop, _ := n.Stop(n.group, 1, ledger.Hash{})
	next, _ := n.Match(n.group, n.round(1, 1), n.group)
	for want, list := range map[int]List{2: match, 3: stop, 0: next} {
		if s := list.statement; s.Floor.Number != 2 || len(s.Listed) != want || len(list.Groups) != want {
			t.Errorf("a %v lists %v from %v up, want %d bookings", s.Kind, s.Listed, s.Floor, want)
		}
	}
}

func TestNoBookingAtOrBelowTheFloor(t *testing.T) {
	n := newNode(t)
	n.RaiseFloor(n.round(0, 5))
	n.want(ErrStale)(n.Match(n.group, n.round(0, 5), n.group))
}

func TestAStopIsFinalEvenAfterARestart(t *testing.T) {
	n := newNode(t)
	n.want(ErrStale)(n.Stop(n.group, 0, ledger.Hash{}))
	n.want(nil)(n.Stop(n.group, 2, ledger.Hash{1}))
	n.restart()
	n.want(ErrStale)(n.Match(n.group, n.round(1, 9), n.group))
	n.want(ErrStale)(n.Stop(n.group, 1, ledger.Hash{1}))
	n.want(ErrConflict)(n.Stop(n.group, 2, ledger.Hash{2}))
	n.want(nil)(n.Stop(n.group, 2, ledger.Hash{1}))
}

func TestANewEraWritesOffTheOldOne(t *testing.T) {
	n := newNode(t)
	n.hold(child(&start, n.round(4, 1), 0))
	n.disk.HardState = NewEra(5, []ledger.Incarnation{n.seat.Incarnation}, []byte("recovery"))
	n.restart()
	if n.Tip() != start || string(n.Recovery()) != "recovery" || n.disk.Highest().Generation != 5 {
		t.Errorf("its tip is %v, its recovery %q, and its highest round %v", new(n.Tip()).Tip(), n.Recovery(), n.disk.Highest())
	}
	n.want(ErrStale)(n.Match(n.group, n.round(4, 2), n.group))
	if n.Begin(&ledger.Charter{}, n.round(5, 1)); n.Recovery() != nil {
		t.Error("it keeps the recovery after the era has a commit")
	}
}

// The caller here obeys no protocol at all. Even recalled statements must agree, since the disk is never old.
func TestNoCallerCanMakeItContradictItself(t *testing.T) {
	for seed := range uint64(2000) {
		rng, n := rand.New(rand.NewPCG(seed, 0)), newNode(t)
		blocks := []*ledger.Proposal{&start}
		var said []ledger.Statement
		for step := range 60 {
			round := n.round(ledger.Generation(rng.IntN(1+step/25)), rng.Uint64N(3)+uint64(step/8))
			p := child(blocks[len(blocks)-1-rng.IntN(min(3, len(blocks)))], round, rng.Uint64N(2))
			blocks = append(blocks, p)
			if s, err := n.act(rng, p); err == nil {
				said = append(said, s)
			}
		}
		for i := range said {
			for j := range said {
				if offence := ledger.Contradiction(&said[i], &said[j]); offence != "" {
					t.Fatalf("seed %d: a %s: %+v and %+v", seed, offence, said[i], said[j])
				}
			}
		}
	}
}

// act asks the signer for something at random, about the given block or its round.
func (n *node) act(rng *rand.Rand, p *ledger.Proposal) (ledger.Statement, error) {
	var pledge Pledge
	var list List
	err, seats := errors.New("nothing was signed"), []ledger.Group{n.group, {n.seat}}[rng.IntN(2)]
	switch k := rng.IntN(40); {
	case k < 6:
		proposal, err := n.Propose(p.Header)
		return proposal.Statement(), err
	case k < 8:
		return n.Yield(p.Round)
	case k < 16:
		pledge, err = n.vote(p)
	case k < 22:
		pledge, err = n.Promise(seats[0], p.Round)
	case k < 29:
		list, err = n.Match(seats, p.Round, ledger.Group{{Incarnation: ledger.Incarnation(p.Time)}})
		pledge = list.Pledge
	case k < 31:
		list, err = n.Stop(seats, p.Round.Generation, ledger.Hash{byte(p.Time)})
		pledge = list.Pledge
	case k < 33:
		n.RaiseFloor(p.Round)
	case k < 37:
		n.commit(p)
	case k < 38:
		n.Rejoin(p.Tip())
	default:
		n.restart()
	}
	return pledge.statement, err
}

func TestAProposalIsSigned(t *testing.T) {
	n := newNode(t)
	p, err := n.Propose(child(&start, n.round(0, 1), 0).Header)
	if err = errors.Join(err, new(p.Statement()).Verify(start.Charter)); err != nil {
		t.Error(err)
	}
}

func TestADamagedHardStateIsAnEmptyOne(t *testing.T) {
	n := newNode(t)
	n.disk.HardState = n.disk.HardState[:len(n.disk.HardState)-1]
	n.restart()
	n.want(ErrNoSeat)(n.Promise(n.group[0], n.round(0, 1)))
}

func TestAnotherNodesSeatIsNotThisOnes(t *testing.T) {
	n := newNode(t)
	n.disk.HardState = NewHardState(0)
	n.restart()
	n.want(ErrNoSeat)(n.Promise(ledger.Seat{Node: ledger.Key{1}}, n.round(0, 1)))
}

func TestCommitsCostNoWriteUnlessTheyDiscardTheTip(t *testing.T) {
	n, writes := newNode(t), 0
	n.write = func([]byte) { writes++ }
	first := child(&start, n.round(0, 1), 0)
	second := child(first, first.Round, 0)
	n.commit(first)
	n.hold(child(second, n.round(0, 2), 0))
	if n.commit(second); writes > 0 {
		t.Error("it wrote though the tip is safe")
	}
	third := child(second, first.Round, 0)
	n.commit(third)
	if n.commit(child(third, first.Round, 0)); writes != 1 {
		t.Errorf("it wrote %d times", writes)
	}
}

// Such a block may come late, from a round that has since been overtaken.
func TestABlockOfAnotherRoundDoesNotStopTheVotes(t *testing.T) {
	n := newNode(t)
	first := child(&start, n.round(0, 2), 0)
	n.want(nil)(n.vote(first))
	n.hold(child(first, n.round(0, 1), 0))
	n.Rejoin(ledger.Tip{Round: n.round(0, 1), Height: 9})
	n.want(nil)(n.vote(child(first, first.Round, 0)))
}

// Both copies have one seat, and neither knows what the other has signed.
func TestLimitAProcessThatIsResumedTwiceIsConvicted(t *testing.T) {
	n := newNode(t)
	image := *n.Signer
	first, err := n.Propose(child(&start, n.round(0, 1), 0).Header)
	n.want(nil)(first, err)
	second, refused := image.Propose(child(&start, n.round(0, 1), 1).Header)
	var broken error
	if offence := ledger.Contradiction(new(first.Statement()), new(second.Statement())); refused == nil && offence != "" {
		broken = fmt.Errorf("the node can be convicted of a %s", offence)
	}
	knownbug.Expect(t, broken, "convicted of a double proposal")
}

func TestOnlyAHardStateThatIsAsItWasMadeIsUnused(t *testing.T) {
	made := ledger.Incarnation(1)
	if got, ok := (Disk{HardState: NewHardState(made)}).Unused(); !ok || got != made {
		t.Errorf("a new hard state: %v, %v", got, ok)
	}
	for name, hard := range map[string][]byte{
		"none":             nil,
		"damaged":          NewHardState(made)[1:],
		"with a promise":   ledger.Marshal(&hardState{incarnations: []ledger.Incarnation{made}, promised: ledger.Round{Generation: 1}}),
		"two incarnations": ledger.Marshal(&hardState{incarnations: []ledger.Incarnation{made, 2}}),
	} {
		if _, ok := (Disk{HardState: hard}).Unused(); ok {
			t.Errorf("%s: it is called unused", name)
		}
	}
}
