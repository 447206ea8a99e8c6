// Package state is the replicated state: what every node computes from the
// control records of the log, and what a newcomer needs in place of history.
// It is the session table, which makes appends exactly-once, the membership,
// and the hashes that later headers' skip links need.
package state

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"example.com/kestrel/ledger"
)

// State is a function of the blocks applied so far.
type State struct {
	Sessions   *Sessions
	Membership *Membership // replaced, never changed, so that it can be shared
	Frontier   ledger.Frontier
}

// New returns the state at genesis.
func New(genesis *ledger.Genesis) *State {
	return &State{Sessions: &Sessions{}, Membership: newMembership(genesis)}
}

// Clone returns a copy that can be applied to separately.
func (s *State) Clone() *State { return &State{s.Sessions.Clone(), s.Membership, s.Frontier} }

// Apply moves the state past b. After an error the state must be thrown away.
func (s *State) Apply(b *Block) error {
	if b.Skip != s.Frontier.Skip(b.Height) {
		return fmt.Errorf("block %d: its skip link does not name its ancestor", b.Height)
	}
	if b.Nonces != b.BarrierTree().Root() {
		return fmt.Errorf("block %d: its barriers differ from its header", b.Height)
	}
	s.Frontier = s.Frontier.With(&b.Header)
	if err := s.Sessions.Apply(b); err != nil {
		return err
	}
	if len(b.Changes) > 0 {
		membership, err := s.Membership.withAll(b.Changes, b.Round)
		if err != nil {
			return fmt.Errorf("block %d: %w", b.Height, err)
		}
		s.Membership = membership
	}
	return nil
}

func (s *State) Code(c *ledger.Codec) {
	ledger.Pointer(c, &s.Sessions)
	ledger.Pointer(c, &s.Membership)
	s.Frontier.Code(c)
}

// A Snapshot is the encoded state just before a checkpoint: a block whose
// control records hold the snapshot's hash.
type Snapshot struct {
	Height ledger.Height // the checkpoint's
	State  []byte
}

// Snapshot returns the state as the snapshot for a checkpoint at height.
func (s *State) Snapshot(height ledger.Height) *Snapshot {
	return &Snapshot{height, ledger.Marshal(s)}
}

// Hash is what the checkpoint holds.
func (s *Snapshot) Hash() ledger.Hash { return sha256.Sum256(s.State) }

// Restore returns the state just before checkpoint, which must name the snapshot.
func (s *Snapshot) Restore(checkpoint *Block) (*State, error) {
	if checkpoint.Height != s.Height || checkpoint.Checkpoint == nil || *checkpoint.Checkpoint != s.Hash() {
		return nil, errors.New("the snapshot is not the one that its checkpoint names")
	}
	state := new(State)
	return state, ledger.Unmarshal(s.State, state)
}

func (s *Snapshot) Code(c *ledger.Codec) {
	ledger.Uint64(c, &s.Height)
	c.Bytes(&s.State)
}
