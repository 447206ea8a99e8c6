package chain

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A node is the chain of n2, in its founding seat, with all the output so far. The log's leader is n1.
type node struct {
	*Chain
	signer *safety.Signer
	t      *testing.T
	log    *ledgertest.Log
	all    Output
}

// newNode returns one that has committed the log so far.
func newNode(t *testing.T, l *ledgertest.Log) *node {
	n := &node{t: t, log: l}
	n.open(l.Seat(1).Incarnation, &Disk{})
	n.must(n.take(nil, l, 1))
	return n
}

func (n *node) open(incarnation ledger.Incarnation, disk *Disk) {
	n.Chain, n.signer = Open(ledger.NewLineage(n.log.Genesis), n.log.Nodes[1].Private, incarnation, disk)
}

// disk returns what a start would find of all the writes so far.
func (n *node) disk() *Disk {
	disk := &Disk{}
	n.drain()
	for _, w := range n.all.Writes {
		switch {
		case w.HardState != nil:
			disk.HardState = w.HardState
		case w.Charter != nil:
			disk.Charters = append(disk.Charters, w.Charter)
		case w.Block != nil:
			disk.Pending = append(disk.Pending, w.Block)
		case w.Commit != nil:
			disk.Committed = append(disk.Committed, *w.Commit)
			disk.Pending = slices.DeleteFunc(disk.Pending, func(b *ledger.Block) bool { return b.Height <= w.Commit.Certificate.Tip.Height })
		default:
			disk.Snapshot, disk.Committed = w.Snapshot, disk.Committed[len(disk.Committed)-1:]
		}
	}
	return disk
}

func (n *node) drain() Output {
	out := n.Drain()
	n.all = Output{append(n.all.Writes, out.Writes...), append(n.all.Commits, out.Commits...), append(n.all.Proofs, out.Proofs...)}
	return out
}

// wantWrites requires the kinds of write since the last call, by their initials.
func (n *node) wantWrites(want string) {
	n.t.Helper()
	got := ""
	for _, w := range n.drain().Writes {
		got += string("hlbcs"[slices.Index([]bool{w.HardState != nil, w.Charter != nil, w.Block != nil, w.Commit != nil, true}, true)])
	}
	if got != want {
		n.t.Errorf("it wrote %q, want %q (Hard state, Lineage, Block, Commit, Snapshot)", got, want)
	}
}

func (n *node) must(err error) {
	if n.t.Helper(); err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) mustRefuse(err error, why string) {
	if n.t.Helper(); err == nil || !strings.Contains(err.Error(), why) {
		n.t.Errorf("got %v, want a refusal that says %q", err, why)
	}
}

// take gives the chain a log's certified blocks from a height up.
func (n *node) take(snapshot *state.Snapshot, l *ledgertest.Log, from ledger.Height) error {
	n.must(n.Keep(l.Charters...))
	return n.Take(snapshot, l.Blocks[from-1:], new(l.Certificate(l.Head().Height)))
}

// add gives the chain blocks, and requires that they are new.
func (n *node) add(blocks ...*state.Block) {
	n.t.Helper()
	for _, b := range blocks {
		if added, err := n.Add(b); !added || err != nil {
			n.t.Fatalf("block %d is not added: %v", b.Height, err)
		}
	}
}

func (n *node) ignores(b *state.Block) {
	n.t.Helper()
	if added, err := n.Add(b); added || err != nil {
		n.t.Errorf("block %d is added: %v, with the error %v", b.Height, added, err)
	}
}

func (n *node) refusal(b *state.Block) error { _, err := n.Add(b); return err }

func (n *node) holdAll() { n.Hold(func(*Pending) bool { return true }, func(*Pending) {}) }

func (n *node) wantAt(l *ledgertest.Log) {
	n.t.Helper()
	head := l.Head()
	if *n.Committed() != head || n.Hash() != head.Hash() || n.Certificate().Tip != head.Tip() || n.Charter().Round != head.Round {
		n.t.Fatalf("it has committed %v, want %v", n.Committed().Tip(), head.Tip())
	}
	if n.State().Snapshot(0).Hash() != l.State.Snapshot(0).Hash() {
		n.t.Error("its state is not the log's")
	}
}

func (n *node) vote(b *state.Block) error {
	_, err := n.signer.Vote(b.Tip(), n.log.Group(0, 1, 2))
	return err
}

// altered returns b with another header, signed by the leader.
func altered(l *ledgertest.Log, b *state.Block, alter func(*ledger.Header)) *state.Block {
	opened, block, header := *b, *b.Block, b.Header
	alter(&header)
	opened.Block, block.Proposal = &block, l.Propose(header)
	return &opened
}

func reopen(l *ledgertest.Log) *state.Block { return l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2))) }

func TestOnlyASoundBlockBecomesPending(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	n.add(l.Append("first"))
	b := l.Append("second")
	forged := altered(l, b, func(*ledger.Header) {})
	forged.Signature[0]++
	for why, bad := range map[string]*state.Block{
		"bad signature":     forged,
		"does not follow":   altered(l, b, func(h *ledger.Header) { h.First++ }),
		"before its parent": altered(l, b, func(h *ledger.Header) { h.Time -= 2 }),
		"skip link":         altered(l, b, func(h *ledger.Header) { h.Skip[0]++ }),
	} {
		n.mustRefuse(n.refusal(bad), why)
	}
	trimming := *b
	trimming.Changes = []state.Change{{Kind: state.Trim}}
	if n.refusal(&trimming) == nil { // this one fails after its pack has been applied
		t.Error("a block with a false change is added")
	}
	n.add(b) // no refused block has left its mark on the working state
	n.must(n.Commit(new(l.Certificate(b.Height))))
	n.wantAt(l)
}

func TestACheckpointMustNameTheState(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	newNode(t, l).mustRefuse(newNode(t, l).refusal(l.Add(state.Controls{Checkpoint: &ledger.Hash{1}})), "another state")
}

func TestABlockWaitsForItsParentAndItsCharter(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	first, second := reopen(l), l.Append("order")
	errs := []error{n.refusal(first)}
	n.must(n.Keep(l.Charter()))
	for _, err := range append(errs, n.refusal(second), n.Commit(new(l.Certificate(first.Height)))) {
		if !errors.Is(err, ErrEarly) {
			t.Errorf("got %v, want %v", err, ErrEarly)
		}
	}
	n.add(first, second)
	n.ignores(first)
	n.ignores(l.Block(1))
}

func TestACommitEndsEveryOtherBranch(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n, rival := newNode(t, l), l.Fork()
	n.add(rival.Append("100 mg"), rival.Append("again"), l.Append("10 mg"))
	n.must(n.Commit(new(l.Certificate(2))))
	n.wantAt(l)
	if n.Holds(new(rival.Head()).Hash()) || n.Stores(new(rival.Head()).Hash()) || n.Len() != 1 || len(n.Unwritten()) != 1 {
		t.Errorf("it holds the other branch, or keeps %d blocks of it", n.Len())
	}
	n.drain()
	n.holdAll()
	n.wantWrites("")
	n.mustRefuse(n.Commit(new(rival.Certificate(3))), "has not arrived")
	rival.Append("and again")
	n.mustRefuse(n.take(nil, rival, 4), "has not arrived")
	n.wantAt(l)
}

func TestNothingIsCommittedWithoutAMajority(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	snapshot := func() *state.Snapshot { l.Append("order"); return l.Checkpoint() }()
	short := l.Certify(l.Block(3).Tip(), l.Seat(0))
	n.mustRefuse(n.Take(snapshot, l.Blocks[2:], &short), "no quorum")
	n.add(l.Blocks[1:]...)
	n.mustRefuse(n.Commit(&short), "no quorum")
	if n.Height() != 1 {
		t.Error("it has committed")
	}
}

func TestCertifiedBlocksGetEveryCheck(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	bad := altered(l, l.Append("order"), func(h *ledger.Header) { h.Skip[0]++ })
	n.mustRefuse(n.Take(nil, []*state.Block{bad}, new(l.Certify(bad.Tip(), l.Group(0, 1)...))), "skip link")
	n.must(n.Take(nil, nil, new(l.Certificate(2))))
	n.must(n.Take(nil, l.Blocks[:1], new(l.Certificate(1))))
}

func TestABlockIsWrittenOnlyAfterItsParentAndItsPacks(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	n.wantWrites("hlbc")
	first, second := l.Append("first"), l.Append("second")
	n.add(first, second)
	var held []ledger.Height
	hold := func(available ...*state.Block) {
		n.Hold(func(p *Pending) bool { return slices.Contains(available, p.Block) }, func(p *Pending) { held = append(held, p.Height) })
	}
	if hold(second); n.Stores(first.Hash()) || n.signer.Tip().Height != 1 || !n.Stores(n.Hash()) {
		t.Error("a block counts as stored before it is written")
	}
	n.wantWrites("")
	if hold(first, second); !n.Stores(second.Hash()) || n.signer.Tip() != second.Proposal || !slices.Equal(held, []ledger.Height{2, 3}) {
		t.Errorf("it holds %v, and the signer's tip is block %d", held, n.signer.Tip().Height)
	}
	n.wantWrites("bb")
	n.must(n.Commit(new(l.Certificate(3))))
	n.wantWrites("c")
}

func TestTheCallerHearsOfEachCommitOnce(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	l.Append("first")
	l.Append("second")
	n.must(n.take(nil, l, 2))
	n.drain()
	if c := n.all.Commits; len(c) != 2 || !c[0].Skipped || c[1].Skipped || !slices.Equal(c[1].Blocks, l.Blocks[1:]) || len(c[1].Span().Blocks) != 2 {
		t.Errorf("the commits are %+v", c)
	}
}

func TestAVoteIsSavedBeforeACommitDiscardsItsBlock(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n, later := newNode(t, l), l.Fork()
	voted := reopen(later)
	n.must(n.Keep(later.Charter()))
	n.add(voted)
	n.holdAll()
	n.wantWrites("hlbclb")
	l.Append("after the yield")
	n.must(n.take(nil, l, 2))
	n.wantWrites("bhc")
}

func TestUncertifiedBlocksAreBounded(t *testing.T) {
	for name, fill := range map[string]func(*node){
		"in number": func(n *node) {
			for range ledger.MaxSpanBlocks {
				n.add(n.log.Add(state.Controls{}))
			}
		},
		"in entries": func(n *node) {
			for range ledger.MaxSpanEntries / ledger.MaxBlockEntries {
				n.add(n.log.AppendKeyed(ledger.MaxBlockEntries))
			}
		},
		"in bytes": func(n *node) { n.add(n.log.Append("order")); n.Find(new(n.log.Head()).Hash()).Size = MaxPendingBytes },
	} {
		t.Run(name, func(t *testing.T) {
			l := ledgertest.New(1, 3, 0)
			n := newNode(t, l)
			fill(n)
			n.mustRefuse(n.refusal(l.Fork().Append("one too many")), "await a certificate")
			n.ignores(l.Block(1))
			n.ignores(l.Block(2))
			opening := reopen(l) // its certificate is what clears the others
			n.must(n.Keep(l.Charter()))
			n.add(opening)
			l.Append("certified")
			n.must(n.take(nil, l, l.Head().Height))
		})
	}
}

func TestBeyondASpanOnlyAnEmptyBlockOpensARound(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	for range ledger.MaxSpanBlocks {
		n.add(l.Add(state.Controls{}))
	}
	padded := *reopen(l)
	padded.Barriers = make([]state.Barrier, 1)
	n.must(n.Keep(l.Charter()))
	n.mustRefuse(n.refusal(&padded), "await a certificate")
}

func TestTheNewestCharterIsThatOfTheHighestRound(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n, old := newNode(t, l), l.Fork()
	reopen(l)
	n.must(n.Keep(l.Charter()))
	if n.add(l.Block(2), old.Append("late")); n.NewestCharter() != l.Charter() {
		t.Errorf("it is of round %v", n.NewestCharter().Round)
	}
	reopen(l)
	l.Append("skipped")
	if n.must(n.take(l.Checkpoint(), l, 5)); n.NewestCharter() != l.Charter() {
		t.Errorf("after a snapshot it is of round %v", n.NewestCharter().Round)
	}
	if n.open(7, &Disk{}); n.NewestCharter().Round != (ledger.Round{}) {
		t.Error("an empty chain has a round")
	}
}

func TestALeadersOwnBlockPassesTheSigner(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	charter := l.ByYield(l.Seat(1), l.Group(0, 1, 2))
	n.must(n.Keep(charter))
	draft := func(time uint64) *state.Block {
		b := &state.Block{Block: new(ledger.Block)}
		b.Header = ledger.Header{Round: charter.Round, Charter: charter.Hash(), Height: 2, Parent: n.Hash(), Time: ledgertest.StartTime + time}
		return b
	}
	own, err := n.Propose(draft(2), nil)
	n.must(err)
	if _, err := n.Propose(draft(3), nil); !errors.Is(err, safety.ErrConflict) || n.Len() != 1 {
		t.Errorf("a second block 2 gives %v", err)
	}
	n.add(l.Append("the refused block has left no mark on the working state"))
	other := newNode(t, ledgertest.New(1, 3, 0))
	other.must(other.Keep(charter))
	other.add(own.Block)
}

func TestALeadersBlockThatDoesNotApplyIsItsOwnBug(t *testing.T) {
	n := newNode(t, ledgertest.New(1, 3, 0))
	defer func() {
		if recover() == nil {
			t.Error("it did not panic")
		}
	}()
	b := &state.Block{Block: new(ledger.Block), Controls: state.Controls{Changes: []state.Change{{Kind: state.Trim}}}}
	b.Header = ledger.Header{Charter: n.Committed().Charter, Height: 2, Parent: n.Hash()}
	_, _ = n.Propose(b, nil)
}

func TestASnapshotIsInstalledOnlyBeyondTheCommittedBlock(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	far, near := newNode(t, l), newNode(t, l)
	far.add(l.Append("voted for"))
	far.holdAll()
	far.must(far.vote(l.Block(2)))
	l.Append("never seen")
	near.must(near.take(nil, l, 2))
	far.drain()
	near.drain()

	snapshot := l.Checkpoint()
	l.Append("after")
	for n, skipped := range map[*node]bool{far: true, near: false} {
		n.must(n.take(snapshot, l, snapshot.Height))
		n.wantAt(l)
		if n.wantWrites("bbcs"); n.all.Commits[len(n.all.Commits)-1].Skipped != skipped || n.Checkpoint() != snapshot.Height {
			t.Errorf("skipped is not %v, or its checkpoint is %d", skipped, n.Checkpoint())
		}
		if n.FarBehind(2) != skipped {
			t.Error("it would send a node that is only a little behind its snapshot, or would not send one that it alone can help")
		}
	}
	far.add(l.Append("next"))
	far.holdAll()
	far.must(far.vote(l.Block(6)))
}

func TestASnapshotIsChecked(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	l.Append("order")
	snapshot := l.Checkpoint()
	n.mustRefuse(n.take(l.Fork().State.Snapshot(snapshot.Height), l, snapshot.Height), "snapshot")
	bad := altered(l, l.Append("order"), func(h *ledger.Header) { h.Skip[0]++ })
	n.mustRefuse(n.Take(snapshot, []*state.Block{l.Block(3), bad}, new(l.Certify(bad.Tip(), l.Group(0, 1)...))), "skip link")
}

func TestASnapshotOfAnotherBranchIsRefused(t *testing.T) {
	for name, grow := range map[string]func(*ledgertest.Log){
		"it left this round sooner": func(l *ledgertest.Log) { l.Append("committed") },
		"it never had this round":   func(l *ledgertest.Log) { l.Open(l.ByYield(l.Seat(2), l.Group(0, 1, 2))) },
	} {
		t.Run(name, func(t *testing.T) {
			l := ledgertest.New(1, 3, 0)
			other := l.Fork()
			grow(l)
			if l.Charter() != other.Charter() {
				other.Append("so that it is no lower")
			}
			reopen(other)
			reopen(other)
			n, snapshot := newNode(t, l), other.Checkpoint()
			n.mustRefuse(n.take(snapshot, other, snapshot.Height), "leaves the committed log")
		})
	}
}

func TestAnAnchorAnswersForTheChartersThatASnapshotSkips(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	reopen(l)
	reopen(l)
	snapshot := l.Checkpoint()
	n.must(n.Learn([]*ledger.Charter{l.Anchor()}))
	n.must(n.Take(snapshot, l.Blocks[3:], new(l.Certificate(4))))
	n.wantAt(l)
}

func TestAStartFindsAllThatWasWritten(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	reopen(l)
	l.Append("skipped")
	n.must(n.take(l.Checkpoint(), l, 4))
	committed := l.Fork()
	n.add(l.Append("pending"))
	n.holdAll()

	disk := n.disk()
	disk.Pending = append(disk.Pending, &ledger.Block{Records: []byte("damaged")})
	n.open(7, disk)
	n.wantAt(committed)
	n.wantWrites("h")
	if _, old := n.signer.SeatIn(l.Group(1)); !old || !n.Stores(new(l.Head()).Hash()) {
		t.Error("it has lost its old seat, or its pending block")
	}
}

// A charter store holds charters that were verified in an earlier run.
type charterStore struct{ *ledger.Lineage }

func (s charterStore) Load(hash ledger.Hash) *ledger.Charter { return s.Charter(hash) }

func TestAStartTakesChartersFromTheCharterStore(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	disk := n.disk()
	disk.Charters, disk.CharterStore, disk.StoredCharters = nil, charterStore{l.Lineage}, []ledger.Link{l.Charter().Link()}
	n.open(7, disk)
	n.wantAt(l)
}

func TestTheStateAfterABlockDoesNotDependOnWhatWasAskedBefore(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n := newNode(t, l)
	first, second := l.Append("order"), l.Append("dispense")
	n.add(first)
	n.add(second)
	want := ledger.Marshal(&n.StateAfter(second.Hash()).Frontier)
	n.StateAfter(first.Hash())
	if got := ledger.Marshal(&n.StateAfter(second.Hash()).Frontier); !bytes.Equal(got, want) {
		t.Error("it is the state after another block")
	}
}
