package state

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// The state after a block whose outline is lost cannot be worked out. A recovery may go on beyond it all the same, from a state that
// admits what it does not know. The recovery key signs that state's hash, in the change Forget.
//
// Invariant: such a state takes no writer from before the base for a new one, and no mark from before the base for a good one.
// So no entry is stored twice, and no condition passes for want of an entry that was lost.

// Overlook moves a state past a block that does not follow it, as far as that is safe: it takes those of its links that fit the table, and those of its changes
// that the membership allows. The state is then good only for more of the same, and for [State.Forget].
func (s *State) Overlook(b *Block) {
	for link, linker := range b.Links() {
		if _, fits := s.Links.fits(link); fits { // it may rest on a link or an undo that is lost
			s.Links = s.Links.with(link, linker, dayOf(b.Time))
		}
	}
	at := Place{s.lineage, s.lineage.Charter(b.Charter), b.Height}
	for i := range b.Changes {
		if next, err := s.Membership.With(&b.Changes[i], at); err == nil {
			s.Membership = next
		}
	}
}

// Forget makes the state one that stands just after a base, and knows no writer, pack or key.
// It returns it as a snapshot at the base's height, which no checkpoint names: see [Snapshot.SignedBy].
func (s *State) Forget(base *ledger.Header, frontier ledger.Frontier) *Snapshot {
	s.Settle()
	s.Sessions, s.Packers, s.Keys = &Sessions{floor: uint64(base.End()) + 1}, &Packers{}, &Keys{start: base.End()}
	s.Index = &stretch.Commitment{} // as at the switch: earlier rows are made from outlines, or a lookup is incomplete
	s.Frontier, s.forgotAt = frontier, base.Height
	membership := *s.Membership
	membership.Generation = max(membership.Generation, base.Round.Generation) // a succession may be among what is lost
	s.Membership = &membership
	return s.Snapshot(base.Height)
}

// Forgetting returns the change by which a recovery signs a snapshot that [State.Forget] has made.
func Forgetting(snapshot *Snapshot) Change { return Change{Kind: Forget, State: snapshot.Hash()} }

// SignedBy returns such a snapshot with the recovery's changes as one more chunk. That chunk's hash is the one that the recovery key signs.
func (s *Snapshot) SignedBy(changes []Change) *Snapshot {
	signed := *s
	signed.Chunks = append(slices.Clip(s.Chunks), NewChunk(ledger.Marshal((*changeList)(&changes))))
	return &signed
}

// IsSignedFor reports whether a snapshot ends with the changes of a recovery that the lineage has, and that goes on from a block.
func (s *Snapshot) IsSignedFor(base *ledger.Header, lineage *ledger.Lineage) bool {
	return s.Height == base.Height && uint64(len(s.Chunks)) > s.Head && slices.ContainsFunc(lineage.Recoveries(), func(r *ledger.Recovery) bool {
		return r.Base == base.Tip() && r.Changes == s.Chunks[len(s.Chunks)-1].Hash
	})
}

// RestoreAfter returns the state just after a recovery's base, from a whole snapshot that the recovery has signed.
func (s *Snapshot) RestoreAfter(base *ledger.Header, lineage *ledger.Lineage) (*State, error) {
	if !s.IsSignedFor(base, lineage) || s.Lacks() > 0 {
		return nil, errors.New("the snapshot lacks some of its chunks, or no recovery has signed it")
	}
	last := len(s.Chunks) - 1
	var changes changeList
	if err := ledger.Unmarshal(s.Chunks[last].Data, &changes); err != nil {
		return nil, err
	}
	unsigned := &Snapshot{Height: s.Height, Chunks: s.Chunks[:last], Head: s.Head}
	if !slices.ContainsFunc(changes, func(change Change) bool { return change.Kind == Forget && change.State == unsigned.Hash() }) {
		return nil, errors.New("the snapshot is not the one that the recovery key signed")
	}
	return unsigned.restore(lineage)
}

// Forgets reports whether one of some changes is a Forget.
func Forgets(changes []Change) bool {
	return slices.ContainsFunc(changes, func(change Change) bool { return change.Kind == Forget })
}

// checkForgotten keeps a node that has the true state, and has not been recovered, from going on with it. It must take a later snapshot.
func (s *State) checkForgotten(b *Block) error {
	if Forgets(b.Changes) && s.forgotAt != b.Height-1 {
		return fmt.Errorf("block %d begins an era from a state that only a snapshot can give", b.Height)
	}
	return nil
}

// allowForget leaves the membership alone, since the snapshot has all that the change stands for.
func (r *Membership) allowForget(at Place) error {
	if r.Protocol < ledger.Protocol9 || !at.beginsEra() {
		return errors.New("only a recovery at protocol version 9 may forget the state")
	}
	return nil
}
