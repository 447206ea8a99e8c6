package chain

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// recoveryAt returns a recovery whose base is the log's last block, and which gives the same nodes new seats.
func recoveryAt(l *ledgertest.Log) *Recovery {
	seats := l.Group(0, 1, 2)
	for i := range seats {
		seats[i].Incarnation = 50
	}
	head, changes := l.Head(), []state.Change{{Kind: state.Recover, Matchmakers: seats}}
	signed := ledger.Recovery{
		Base: head.Tip(), End: head.End(), Generation: head.Round.Generation.NextEra(), Matchmakers: seats,
		Root: l.Genesis.Root, Changes: state.HashChanges(changes),
	}
	return &Recovery{*signed.Sign(l.ID, l.RecoveryKey), changes}
}

// resign gives the recovery other changes, which the recovery key signs.
func resign(l *ledgertest.Log, r *Recovery, changes ...state.Change) {
	r.Changes, r.Signed.Changes = changes, state.HashChanges(changes)
	r.Signed = *r.Signed.Sign(l.ID, l.RecoveryKey)
}

func (n *node) enter(r *Recovery, seated bool) {
	disk := n.disk()
	disk.HardState = r.HardState(n.log.Seat(1).Node, seated)
	n.open(7, disk)
}

func TestANewEraWritesOffTheOldOnesBlocks(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n, r := newNode(t, l), recoveryAt(l)
	n.add(l.Append("pending"))
	n.holdAll()
	if n.Founding() != nil {
		t.Error("it has a recovery before there is one")
	}
	n.enter(r, true)
	_, seated := n.signer.SeatIn(r.Signed.Matchmakers)
	if !seated || n.Founding() == nil || n.Len() > 0 || n.Charter().Round.Generation != r.Signed.Generation {
		t.Errorf("seated: %v; it holds %d blocks, in round %v", seated, n.Len(), n.Charter().Round)
	}
	n.ignores(l.Block(2))
	snapshot := l.Checkpoint()
	n.mustRefuse(n.take(snapshot, l, snapshot.Height), "leaves the committed log")
}

func TestOnlyANodeThatIsToldToTakesItsSeatInTheEra(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	n, r := newNode(t, l), recoveryAt(l)
	n.enter(r, false)
	if _, seated := n.signer.SeatIn(r.Signed.Matchmakers); seated {
		t.Error("it has the seat")
	}
}

func TestAnEraBeginsOnlyAtItsBaseAndOnlyIfItIsSound(t *testing.T) {
	for name, spoil := range map[string]func(*node, *Recovery){
		"another base": func(n *node, _ *Recovery) { n.log.Append("order"); n.must(n.take(nil, n.log, 2)) },
		"forged":       func(_ *node, r *Recovery) { r.Signed.Signature[0]++ },
		"unsigned changes": func(_ *node, r *Recovery) {
			r.Changes = append(r.Changes, state.Change{Kind: state.Revoke, Node: ledger.Key{1}})
		},
		"no changes":    func(n *node, r *Recovery) { resign(n.log, r) },
		"false changes": func(n *node, r *Recovery) { resign(n.log, r, r.Changes[0], state.Change{Kind: state.Release}) },
	} {
		l := ledgertest.New(1, 3, 0)
		n, r := newNode(t, l), recoveryAt(l)
		spoil(n, r)
		if n.enter(r, true); n.Founding() != nil {
			t.Errorf("%s: the era has begun", name)
		}
	}
}

// A recovered node is in the era before its first block, and every other node only after it.
// So the two would judge that block's packs differently.
func TestWhatARecoveredNodeVotesForEveryNodeCanApply(t *testing.T) {
	for _, withPack := range []bool{false, true} {
		l := ledgertest.New(1, 3, 0)
		voter, replica := newNode(t, l), newNode(t, l)
		seats := l.Group(0, 1, 2)
		for i := range seats {
			seats[i].Incarnation = 50
		}
		r := recoveryAt(l)
		charter := l.ByRecovery(nil, seats[0], seats, seats)
		charter.Recovery = &r.Signed
		voter.enter(r, true)
		voter.must(voter.Keep(charter))
		replica.must(replica.Keep(charter))

		base := l.Head()
		b := &state.Block{Block: new(ledger.Block), Controls: state.Controls{Changes: r.Changes}}
		b.Header = ledger.Header{Round: charter.Round, Charter: charter.Hash(), Height: base.Height + 1, Parent: base.Hash(), First: base.End(), Time: base.Time}
		leader := voter.State().Clone()
		if withPack {
			p := l.PackIn(1, ledgertest.Entry(1, "order"))
			summary, err := pack.ParseSummary(p)
			voter.must(errors.Join(err, leader.List(b, p, summary)))
		}
		_ = leader.Seal(b) // a liar signs it anyway
		b.Proposal = l.Propose(b.Header)

		voted := voter.refusal(b)
		applied := replica.Take(nil, []*state.Block{b}, new(l.Certify(b.Tip(), seats[:2]...)))
		if (voted == nil) != (applied == nil) || !withPack && voted != nil {
			t.Errorf("with a pack: %v; a recovered node says %v, and a replica says %v", withPack, voted, applied)
		}
	}
}

func TestAReplayRefusesADamagedBlock(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("order")
	replay, damaged := NewReplay(l.Lineage, nil), l.Span(1, 2)
	damaged.Blocks = append(damaged.Blocks, &ledger.Block{Records: []byte("damaged")})
	if replay.Take(damaged) == nil || replay.Take(&ledger.Span{}) == nil {
		t.Error("it takes a damaged span, or an empty one")
	}
	if err := replay.Take(l.Span(1, 2)); err != nil {
		t.Fatal(err)
	}
	if head, _, _ := replay.At(); head != l.Head() {
		t.Errorf("it is at block %d", head.Height)
	}
}
