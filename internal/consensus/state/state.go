// Package state is the replicated state: what every node computes from the outlines of
// the log's blocks, and what a newcomer needs in place of history. It never reads a payload.
//
//	listing.go     which entries of a pack take a position
//	sessions.go    the session table, which makes appends exactly-once; cohort.go keeps its rows
//	makers.go      which packs may still be listed
//	keys.go        the window of keys against which conditions are judged
//	membership.go  the members and their roles; change.go alters them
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
	Makers     *Makers
	Keys       *Keys
	Membership *Membership // replaced, never changed, so that it can be shared
	Frontier   ledger.Frontier

	lineage *ledger.Lineage // has the charter of each block that is applied; not encoded
}

// New returns the state at genesis.
func New(lineage *ledger.Lineage) *State {
	return &State{Sessions: &Sessions{}, Makers: &Makers{}, Keys: &Keys{}, Membership: newMembership(lineage.Genesis()), lineage: lineage}
}

// Clone returns a copy that can be applied to separately.
func (s *State) Clone() *State {
	return &State{Sessions: s.Sessions.Clone(), Makers: s.Makers.clone(), Keys: s.Keys.clone(), Frontier: s.Frontier, Membership: s.Membership, lineage: s.lineage}
}

// Apply checks b, and moves the state past it. After an error the state must be thrown away.
func (s *State) Apply(b *Block) error { return s.apply(b, false) }

// Reapply is Apply for a block that has been applied to an equal state, or is certified. It saves judging conditions.
func (s *State) Reapply(b *Block) error { return s.apply(b, true) }

func (s *State) apply(b *Block, checked bool) error {
	if b.Skip != s.Frontier.Skip(b.Height) {
		return fmt.Errorf("block %d: its skip link does not name its ancestor", b.Height)
	}
	if b.Nonces != b.BarrierTree().Root() {
		return fmt.Errorf("block %d: its barriers differ from its header", b.Height)
	}
	if err := s.applyPacks(b, checked); err != nil {
		return fmt.Errorf("block %d: %w", b.Height, err)
	}
	return s.finish(b)
}

// Seal completes the header of a block that has been made with List, and moves the state past the rest of it.
func (s *State) Seal(b *Block) error {
	b.Records = ledger.Marshal(&b.Controls)
	b.Root, b.Control = ledger.NewPackTree(b.Packs).Root().Hash, sha256.Sum256(b.Records)
	b.Skip, b.Nonces = s.Frontier.Skip(b.Height), b.BarrierTree().Root()
	return s.finish(b)
}

func (s *State) finish(b *Block) error {
	s.Frontier = s.Frontier.With(&b.Header)
	s.Makers.sweep(b.Height)
	at := Place{s.lineage, s.lineage.Charter(b.Charter), b.Height}
	// Nodes that were recovered have made an era's first changes already, so the state before that block cannot be a checkpoint.
	if at.beginsEra() && (HashChanges(b.Changes) != at.Charter.Recovery.Changes || b.Checkpoint != nil) {
		return fmt.Errorf("block %d begins an era, and does not hold just the changes that the recovery key signed", b.Height)
	}
	if len(b.Changes) > 0 {
		membership, err := s.Membership.withAll(b.Changes, at)
		if err != nil {
			return fmt.Errorf("block %d: %w", b.Height, err)
		}
		s.Membership = membership
	}
	return nil
}

func (s *State) Code(c *ledger.Codec) {
	ledger.Pointer(c, &s.Sessions)
	ledger.Pointer(c, &s.Makers)
	ledger.Pointer(c, &s.Keys)
	ledger.Pointer(c, &s.Membership)
	s.Frontier.Code(c)
}

// A Snapshot is the encoded state just before a checkpoint: a block whose
// control records hold the snapshot's hash.
type Snapshot struct {
	Height ledger.Height // the checkpoint's
	State  []byte
	Chunks []Chunk // the retired members, and then the full pages of keys
}

// A Chunk is a part of the state that does not change, so that snapshots share it and its hash.
type Chunk struct {
	Data []byte
	Hash ledger.Hash // not encoded
}

// Snapshot returns the state as the snapshot for a checkpoint at height.
func (s *State) Snapshot(height ledger.Height) *Snapshot {
	snapshot := &Snapshot{Height: height, State: ledger.Marshal(s)}
	snapshot.Chunks = append([]Chunk{Chunk(s.Membership.retired)}, s.Sessions.chunks()...)
	for _, page := range s.Keys.full {
		snapshot.Chunks = append(snapshot.Chunks, Chunk{page.records, page.hash})
	}
	return snapshot
}

// Hash is what the checkpoint holds.
func (s *Snapshot) Hash() ledger.Hash {
	hash := sha256.Sum256(s.State)
	hashes := hash[:]
	for i := range s.Chunks {
		hashes = append(hashes, s.Chunks[i].Hash[:]...)
	}
	return sha256.Sum256(hashes)
}

// Restore returns the state just before checkpoint, which must name the snapshot.
func (s *Snapshot) Restore(checkpoint *Block, lineage *ledger.Lineage) (*State, error) {
	if checkpoint.Height != s.Height || checkpoint.Checkpoint == nil || *checkpoint.Checkpoint != s.Hash() {
		return nil, errors.New("the snapshot is not the one that its checkpoint names")
	}
	state := &State{lineage: lineage}
	if err := ledger.Unmarshal(s.State, state); err != nil {
		return nil, err
	}
	if len(s.Chunks) == 0 {
		return nil, errors.New("the snapshot lacks its retired members")
	}
	state.Membership.retired = retired(s.Chunks[0])
	pages, err := state.Sessions.restore(s.Chunks[1:])
	if err != nil {
		return nil, err
	}
	return state, state.Keys.restore(pages)
}

func (s *Snapshot) Code(c *ledger.Codec) {
	ledger.Uint64(c, &s.Height)
	c.Bytes(&s.State)
	ledger.Each(c, &s.Chunks, func(chunk *Chunk) {
		if c.Bytes(&chunk.Data); c.Decoding() {
			// Only the first may be empty, or four bytes of a frame could take sixty of memory.
			if len(s.Chunks) > 1 && len(chunk.Data) < rowBytes {
				c.Reject("a chunk is too short")
			}
			chunk.Hash = sha256.Sum256(chunk.Data)
		}
	})
}
