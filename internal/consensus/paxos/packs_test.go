package paxos

import (
	"crypto/sha256"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// outline proposes a block without its bodies.
func outline(b *state.Block) *Propose { return &Propose{Block: &state.Block{Block: b.Outline()}} }

// told has a seat tell the victim that it holds the block's packs.
func (v *victim) told(by ledger.Seat, b *state.Block) {
	held := &mempool.Held{Incarnation: by.Incarnation}
	for i := range b.Packs {
		held.Packs = append(held.Packs, b.Packs[i].ID())
	}
	if err := v.Step(by.Node, held); err != nil {
		v.t.Fatal(err)
	}
	v.mustHear(&Certify{})
}

func (v *victim) wantHeld(b *state.Block, want bool, when string) {
	v.t.Helper()
	voted := slices.ContainsFunc(v.said, func(s ledger.Statement) bool { return s.Kind == ledger.KindVote && s.Tip == b.Tip() })
	written := slices.ContainsFunc(v.writes, func(w chain.Write) bool { return w.Block != nil && w.Block.Header == b.Header })
	if voted != want || written != want {
		v.t.Errorf("%s: block %d is voted for: %v, and written: %v", when, b.Height, voted, written)
	}
}

func TestAVoteWaitsForAMajorityOfTheRoundsSeats(t *testing.T) {
	l := ledgertest.New(1, 5, 1)
	v := newVictim(t, l)
	b, child := l.Append("order"), l.Append()
	v.mustHear(outline(b))
	v.mustHear(outline(child))
	v.told(l.Seat(0), b)
	v.told(l.Seat(2), b)
	v.wantHeld(b, false, "two of five hold the pack")
	v.told(l.Seat(5), b)
	v.wantHeld(b, false, "so does a spare")
	v.told(ledger.Seat{Node: l.Seat(3).Node, Incarnation: 9}, b)
	v.wantHeld(b, false, "so does a node that has restarted")
	v.wantHeld(child, false, "its parent's pack is not available")
	v.told(l.Seat(4), b)
	v.wantHeld(b, true, "three hold it")
	v.wantHeld(child, true, "three hold its parent's")
}

func TestAStuckVoterFetchesThePackAndThenVotes(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v := newVictim(t, l)
	b := l.Append("order")
	v.mustHear(outline(b))
	var wanted []Want
	for start := v.now; v.now < start+2*wantAfter; wanted = append(wanted, v.Effects().Want...) {
		v.Tick(v.wall.Add(choreEvery))
	}
	if len(wanted) != 1 {
		t.Fatalf("it asked %d times", len(wanted))
	}
	v.Synced(&wanted[0].Pack.PackHeader)
	v.mustHear(&Certify{})
	v.wantHeld(b, true, "it holds the pack itself")
}

// Its summary says that the entry has another sequence number, so the entry could be applied twice.
func TestABodyThatRidesInABlockIsCheckedWhole(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v := newVictim(t, l)
	p, other := l.Pack(ledgertest.Entry(2, "order")), l.Pack(ledgertest.Entry(1, "order"))
	p.Summary, p.SummaryHash, p.Signer = other.Summary, sha256.Sum256(other.Summary), l.Nodes[0].Enrolment
	p.PackHeader = p.Sign(l.ID, l.Nodes[0].Private)
	b := l.List(state.Controls{}, p)
	v.mustHear(&Propose{Block: b})
	v.wantHeld(b, false, "the summary lies")
}

func TestACertifiedOutlineIsCommittedWithoutItsPacks(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v := newVictim(t, l)
	b := l.Append("order")
	v.mustHear(outline(b))
	v.mustHear(&Certify{l.Certificate(b.Height)})
	if v.start(9); v.Status().Committed != b.Header {
		t.Error("the block is not committed on its disk")
	}
}
