package paxos

import (
	"errors"

	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A Recovery is how the log goes on after a fork. A node holds it until the new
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

// Membership returns the membership with which the era begins, given that of the base.
func (r *Recovery) Membership(membership *state.Membership) (_ *state.Membership, err error) {
	for i := range r.Changes {
		if membership, err = membership.With(&r.Changes[i], ledger.Round{Generation: r.Signed.Generation}); err != nil {
			return nil, err
		}
	}
	if membership.Generation != r.Signed.Generation {
		return nil, errors.New("the changes do not begin the recovery's era")
	}
	return membership, nil
}

// beginEra puts the chain in the new era, if it stands at the base.
func (ch *chain) beginEra(r *Recovery) {
	if r == nil || ch.hash != r.Signed.Base.Hash || ch.lineage.AddRecovery(&r.Signed) != nil {
		return
	}
	if membership, err := r.Membership(ch.state.Membership); err == nil {
		seats := r.Signed.Matchmakers
		ch.state.Membership, ch.workingAt = membership, ledger.Hash{}
		ch.founding = &ledger.Charter{
			Round: ledger.Round{Generation: r.Signed.Generation}, Acceptors: seats, Base: ch.committed, Matches: ledger.Quorum{Of: seats},
		}
	}
}

// writtenOff reports whether a round is of an era that the chain has left.
func (ch *chain) writtenOff(round ledger.Round) bool {
	return round.Generation.Era() < ch.state.Membership.Generation.Era()
}

func (r *Recovery) Code(c *ledger.Codec) {
	r.Signed.Code(c)
	ledger.List(c, &r.Changes)
}
