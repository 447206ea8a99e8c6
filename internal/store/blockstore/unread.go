package blockstore

import (
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The rule: a height is given up only once it has been read, and found damaged.
//
// A read that fails may work later, and this may be the last copy. So such a height is only unread: it is not
// claimed, and is fetched again like any hole, but the saved catalog still has it, and Check keeps trying it.

// maxFailedRereads bounds what one Check asks of a disk that is still failing.
const maxFailedRereads = 64

// A claim is one of the inventory's two sets.
type claim struct {
	what            string
	claimed, unread *Ranges // under the store's lock
	// read returns the proposal at a height if all that is claimed for it is sound, and nil if any is damaged.
	read func(ledger.Height) (*ledger.Proposal, error)
}

func (s *Store) heldClaim() claim { return claim{"entries", &s.Held, &s.unreadHeld, s.rereadBlock} }

func (s *Store) provenClaim() claim {
	return claim{"evidence", &s.Proven, &s.unreadProven, s.rereadProposal}
}

// suspect stops claiming heights that a read did not yield. It gives up those that a second read shows to be damaged.
func (s *Store) suspect(c claim, suspects ...Range) {
	for _, r := range suspects {
		if !s.unclaim(c, r) {
			continue
		}
		for h := r.Low; h <= r.High; h++ {
			p, err := c.read(h)
			if err != nil {
				s.logger.Warn("the disk cannot be read; it will be tried again", "err", err)
				break
			}
			if p == nil {
				s.settleUnread(c, h, false)
			}
		}
	}
}

// unclaim makes claimed heights unread, and reports whether there were any: retention may have dropped them in the meantime.
func (s *Store) unclaim(c claim, r Range) bool {
	s.mu.Lock()
	before := *c.claimed
	for _, claimed := range before {
		*c.unread = c.unread.With(claimed.Overlap(r))
	}
	*c.claimed = before.Without(r)
	wasClaimed := !slices.Equal(before, *c.claimed)
	s.mu.Unlock()
	if wasClaimed {
		s.logger.Warn("damage found on the disk", "what", c.what, "from", r.Low, "through", r.High)
	}
	return wasClaimed
}

// reread claims again the unread heights that can now be read, but for some pages that are left to the scrub. The caller holds s.filing.
func (s *Store) reread(c claim, except map[page]bool) {
	s.mu.Lock()
	unread := *c.unread
	s.mu.Unlock()
	for p := range except {
		unread = unread.Without(p.heights())
	}
	failures := 0
	for _, r := range unread {
		for h := r.Low; h <= r.High && failures < maxFailedRereads; h++ {
			p, err := c.read(h)
			if err != nil {
				failures++
				continue
			}
			s.settleUnread(c, h, p != nil && s.checkJoin([]ledger.Proposal{*p}) == nil)
		}
	}
}

func (s *Store) settleUnread(c claim, h ledger.Height, sound bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !c.unread.Has(h) {
		return
	}
	*c.unread = c.unread.Without(Range{Low: h, High: h})
	if sound {
		*c.claimed = c.claimed.With(Range{Low: h, High: h})
	}
	s.changed = true
}

func (s *Store) rereadBlock(h ledger.Height) (*ledger.Proposal, error) {
	places, err := lookUp(s, s.index, s.unfiled.places, Range{Low: h, High: h})
	if len(places) == 0 || places[0] == nil {
		return nil, err
	}
	blocks, err := s.readBlocks([]location{places[0].Block})
	if len(blocks) == 0 || blocks[0] == nil || blocks[0].Height != h {
		return nil, err
	}
	if places[0].certified() {
		if certificate, err := s.certificateAt(places[0].Commit, h); certificate == nil {
			return nil, err
		}
	}
	return &blocks[0].Proposal, nil
}

func (s *Store) rereadProposal(h ledger.Height) (*ledger.Proposal, error) {
	proposals, err := lookUp(s, s.proposals, s.unfiled.proposals, Range{Low: h, High: h})
	if len(proposals) == 0 || proposals[0] == nil {
		return nil, err
	}
	return proposals[0], nil
}

// refuseIfUnread fails a start that is about to give something up for want of a block that is only unread.
func (s *Store) refuseIfUnread() error {
	if len(s.unreadHeld) == 0 {
		return nil
	}
	return &disk.UnreadableError{What: s.unreadHeld[0].String()}
}
