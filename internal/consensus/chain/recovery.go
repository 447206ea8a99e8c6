package chain

import (
	"cmp"
	"crypto/ed25519"
	"errors"

	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A Recovery is how the log goes on in a new era. A node holds it until the new
// era has a commit. It stands to that era as genesis does to the first: it names
// seats that have never signed, and an ordinary election among them opens a round.
type Recovery struct {
	Signed ledger.Recovery // by the recovery key
	// Changes bring the membership into the era. The node acts on them at once, and its
	// first block repeats them for those who only follow the log.
	Changes []state.Change
}

// HardState returns the new hard state for a node whose disk ends at the recovery's base. It
// knows none of the node's old seats, so leaving a branch contradicts nothing that they
// signed. If seated is set, it holds the node's seat in the recovery. The caller must
// set that at most once for a node, or the seat could forget what it has signed.
func (r *Recovery) HardState(node ledger.Key, seated bool) []byte {
	var incarnations []ledger.Incarnation
	if seat, ok := r.Signed.Matchmakers.SeatOf(node); ok && seated {
		incarnations = append(incarnations, seat.Incarnation)
	}
	return safety.NewEra(r.Signed.Generation, incarnations, ledger.Marshal(r))
}

// Era returns the latest era in which the disk shows the node to have taken part.
func (d *Disk) Era() uint64 { return d.signed().Highest().Generation.Era() }

// founding returns what stands in for a charter, from the recovery's base until the era's first commit.
func (r *Recovery) founding(base ledger.Proposal) *ledger.Charter {
	seats := r.Signed.Matchmakers
	return &ledger.Charter{Round: ledger.Round{Generation: r.Signed.Generation}, Acceptors: seats, Base: base, Matches: ledger.Quorum{Of: seats}}
}

// Membership returns the membership with which the era begins, given that of the base.
func (r *Recovery) Membership(membership *state.Membership, lineage *ledger.Lineage) (_ *state.Membership, err error) {
	at := state.Place{Lineage: lineage, Charter: r.founding(ledger.Proposal{}), Height: r.Signed.Base.Height + 1}
	at.Charter.Recovery = &r.Signed
	at.Charter.Base.Height = r.Signed.Base.Height
	for i := range r.Changes {
		if membership, err = membership.With(&r.Changes[i], at); err != nil {
			return nil, err
		}
	}
	if membership.Generation != r.Signed.Generation {
		return nil, errors.New("the changes do not begin the recovery's era")
	}
	return membership, nil
}

// beginEra puts the chain in the new era, if it stands at the base.
func (ch *Chain) beginEra() {
	r := ch.recovery
	if r == nil || ch.hash != r.Signed.Base.Hash || state.HashChanges(r.Changes) != r.Signed.Changes || ch.lineage.AddRecovery(&r.Signed) != nil {
		return
	}
	if membership, err := r.Membership(ch.state.Membership, ch.lineage); err == nil {
		ch.founding = r.founding(ch.committed)
		ch.state.Membership = membership
		ch.workingAt = ledger.Hash{}
	}
}

// installForgotten goes on from the state that a recovery has signed for its base, which is the commit's first block.
// No checkpoint names that snapshot, so the chain offers it to no peer and no store. The era's leader then owes a checkpoint, which they take.
func (ch *Chain) installForgotten(snapshot *state.Snapshot, commit Commit) error {
	defer ch.unpin()
	if !ch.pin(commit.Blocks[len(commit.Blocks)-1].Charter) {
		return ErrEarly
	}
	s, err := snapshot.RestoreAfter(&commit.Blocks[0].Header, ch.lineage)
	if err != nil {
		return err
	}
	for _, b := range commit.Blocks[1:] {
		if err := s.Apply(b); err != nil {
			return err
		}
	}
	ch.skipTo(s, commit, nil)
	ch.snapshot = nil
	ch.out.Writes = append(ch.out.Writes, Write{Snapshot: snapshot})
	return nil
}

// Founding returns the recovery, if the next round must begin its era, and otherwise nil.
func (ch *Chain) Founding() *Recovery {
	if ch.founding == nil {
		return nil
	}
	return ch.recovery
}

// writtenOff reports whether a round is of an era that the chain has left.
func (ch *Chain) writtenOff(round ledger.Round) bool {
	return round.Generation.Era() < ch.state.Membership.Generation.Era()
}

func (r *Recovery) Code(c *ledger.Codec) {
	r.Signed.Code(c)
	ledger.List(c, &r.Changes)
}

// A Replay gives committed blocks all the checks of a start, with no node. It is how a recovery finds the state at its base.
type Replay struct {
	chain *Chain
	from  *state.Snapshot
}

// NewReplay starts from a snapshot, or from genesis if that is nil.
func NewReplay(lineage *ledger.Lineage, from *state.Snapshot) *Replay {
	chain, _ := Open(lineage, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), 0, &Disk{})
	return &Replay{chain, from}
}

// Take applies the next span. The first must begin at the snapshot's checkpoint.
func (r *Replay) Take(span *ledger.Span) error {
	blocks := openAll(span.Blocks)
	if len(blocks) == 0 || len(blocks) < len(span.Blocks) {
		return errors.New("a block is damaged")
	}
	r.chain.Drain() // nothing is written or sent
	return r.chain.Take(r.from, blocks, &span.Certificate)
}

// At returns the last block taken, the membership after it, and the snapshot from which a start would reach it, unless that is genesis.
func (r *Replay) At() (ledger.Proposal, *state.Membership, *state.Snapshot) {
	return r.chain.committed, r.chain.state.Membership, cmp.Or(r.chain.snapshot, r.from)
}

// State returns the state after the last block taken, which the caller must not change.
func (r *Replay) State() *state.State { return r.chain.state }
