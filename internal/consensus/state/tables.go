package state

import "example.com/kestrel/internal/stretch"

// Nearly all the work of applying a block is in the sessions and the keys. A node does that once, on its working
// state, to check the block. Its committed state needs them only to answer for a writer, or when pending blocks are
// abandoned. So there the work is put off, and is usually made needless by a later copy of the working state's tables.

// Tables is a copy of the sessions, the keys and the commitment to the index after some block.
type Tables struct {
	sessions *Sessions
	keys     *Keys
	index    *stretch.Commitment
}

// CopyTables returns the tables as they are now.
func (s *State) CopyTables() *Tables {
	s.Settle()
	return &Tables{s.Sessions.Clone(), s.Keys.clone(), s.Index.Clone()}
}

// Follow moves the state past a block that has been applied to an equal state. After is that state's tables just
// after the block, which Follow keeps, or nil. Without them Sessions, Keys and Index are out of date until Settle.
func (s *State) Follow(b *Block, after *Tables) error {
	for i := range b.Packs {
		s.Packers.note(&b.Packs[i].PackHeader)
	}
	for link, linker := range b.Links() {
		s.Links = s.Links.with(link, linker, dayOf(b.Time))
	}
	s.unsettled = append(s.unsettled, b)
	if after != nil {
		s.Sessions = after.sessions
		s.Keys = after.keys
		s.Index = after.index
		s.unsettled = nil
	} else if s.bringsHospital(b) || s.beginsIndex(b) || b.Protocol != s.Membership.Protocol { // Settle goes by the present version
		s.Settle()
	}
	return s.finish(b)
}

// Settle brings Sessions, Keys and Index up to date.
func (s *State) Settle() {
	for _, b := range s.unsettled {
		l := lister{State: s, height: b.Height, first: b.First, next: b.First, settling: true}
		for i := range b.Packs {
			l.asListed = judgeAsListed(b.Packs[i].Skips)
			l.listEntries(&b.Packs[i].PackHeader, b.Summaries[i])
		}
		s.addToIndex(b)
	}
	s.unsettled = nil
}
