package blockstore

import (
	"maps"
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A catalog is what the journals add up to. It speaks only of durable records.
// It is saved now and then, so that a start replays only what came after.
type catalog struct {
	HardState []byte
	Cursors   [disk.Journals]cursor
	Segments  []segment
	Undecided []undecided        // in the order written
	Top       ledger.Certificate // of the highest committed block
	Held      Ranges             // committed heights whose blocks are here
	Proven    Ranges             // committed heights whose proposals are here, with enough certificates
}

// A cursor is the end of a journal.
type cursor struct {
	Segment disk.SegmentID
	Offset  uint64
	Tally   disk.Tally
	Last    ledger.Certificate // the last one written, which may turn out to end its round
}

// A segment is what retention needs to know of one file of a journal.
type segment struct {
	ID      disk.SegmentID
	Bytes   uint64
	Heights Range  // spans every block and commit in it
	Written uint64 // when it was last written, by this node's clock, in Unix seconds
}

// An undecided block has been written, and no commit has yet named its height.
type undecided struct {
	Proposal ledger.Proposal
	At       location
}

// A place says where a committed block is, and its certificate if it has its own.
type place struct{ Block, Commit location }

func (p *place) certified() bool { return p.Commit.Length > 0 }

// An event is a durable record, without a block's body.
type event struct {
	kind    disk.Kind
	at      location
	after   disk.Tally
	written uint64

	hardState []byte
	charter   *ledger.Charter
	blockHead
	commit ledger.Commit
}

// unfiled is what the journals hold and the index and evidence do not yet.
type unfiled struct {
	places       map[ledger.Height]*place
	proposals    map[ledger.Height]*ledger.Proposal
	certificates []*ledger.Certificate
	charters     []*ledger.Charter
}

func newUnfiled() unfiled {
	return unfiled{places: map[ledger.Height]*place{}, proposals: map[ledger.Height]*ledger.Proposal{}}
}

func (u *unfiled) clone() unfiled {
	return unfiled{maps.Clone(u.places), maps.Clone(u.proposals), slices.Clone(u.certificates), slices.Clone(u.charters)}
}

// forget removes what has been filed since it was cloned.
func (u *unfiled) forget(filed *unfiled) {
	maps.DeleteFunc(u.places, func(h ledger.Height, p *place) bool { return filed.places[h] == p })
	maps.DeleteFunc(u.proposals, func(h ledger.Height, p *ledger.Proposal) bool { return filed.proposals[h] == p })
	u.certificates = u.certificates[len(filed.certificates):]
	u.charters = u.charters[len(filed.charters):]
}

// contents is all that a store knows without reading a file.
type contents struct {
	catalog
	unfiled unfiled
}

// apply takes in one record, whether it has just been synced or is being replayed.
func (c *contents) apply(e *event) {
	cursor := &c.Cursors[e.at.Segment.Journal]
	cursor.Offset = e.at.end()
	cursor.Segment = e.at.Segment
	cursor.Tally = e.after
	segment := c.segment(e.at.Segment)
	segment.Bytes = e.at.end()
	segment.Written = e.written
	switch e.kind {
	case kindHardState, kindReminder:
		c.HardState = e.hardState
	case kindCharter:
		c.unfiled.charters = append(c.unfiled.charters, e.charter)
	case kindBlock:
		segment.span(e.proposal.Height)
		if u := c.findUndecided(&e.proposal.Header); u == nil {
			c.Undecided = append(c.Undecided, undecided{e.proposal, e.at})
		} else if e.at.Length >= u.At.Length { // a vote may rest on the bodies that ride in the first copy
			u.At = e.at
		}
	case kindCommit:
		heights := heightsOf(e.commit.Proposals)
		segment.span(heights.Low)
		segment.span(heights.High)
		c.decide(&e.commit, e.at)
		c.certify(cursor, &e.commit)
	}
}

func heightsOf(proposals []ledger.Proposal) Range {
	return Range{Low: proposals[0].Height, High: proposals[len(proposals)-1].Height}
}

// decide gives the committed blocks their places, and forgets their rivals.
func (c *contents) decide(commit *ledger.Commit, at location) {
	decided := heightsOf(commit.Proposals)
	marks := make([]blockMark, len(commit.Proposals))
	for i := range commit.Proposals {
		p := commit.Proposals[i]
		c.unfiled.proposals[p.Height] = &p
		marks[i].round = p.Round
		// A block that is not found was committed before, or has rotted and leaves a hole.
		if u := c.findUndecided(&p.Header); u != nil {
			marks[i].weight = int(u.At.Weight)
			place := &place{Block: u.At}
			if p.Height == commit.Certificate.Tip.Height {
				place.Commit = at
			}
			c.hold(p.Height, place)
		}
	}
	// A certificate commits its block's ancestors too. Those that were left
	// undecided, by a snapshot install or by a lost record, may be the last copies.
	for parent := commit.Proposals[0].Parent; !c.Held.Has(decided.Low - 1); decided.Low-- {
		u := c.findNamed(decided.Low-1, parent)
		if u == nil || c.Top.Tip.Height > 0 && u.Proposal.Height == c.Top.Tip.Height+1 && u.Proposal.Parent != c.Top.Tip.Hash {
			break // in the second case a snapshot has crossed to another branch, and the hole must stay (join.go)
		}
		p := u.Proposal
		c.unfiled.proposals[p.Height] = &p
		parent = p.Parent
		c.hold(p.Height, &place{Block: u.At})
	}
	// The core takes any span that is certified, however long. A fill has been judged already.
	if at.Segment.Journal == disk.FillJournal || !bare(marks, maxBareBlocks) {
		c.Proven = c.Proven.With(decided)
	}
	c.Undecided = slices.DeleteFunc(c.Undecided, func(u undecided) bool { return decided.Has(u.Proposal.Height) })
}

func (c *contents) hold(h ledger.Height, p *place) {
	c.unfiled.places[h] = p
	c.Held = c.Held.With(Range{Low: h, High: h})
}

// certify keeps a certificate as evidence if it is the last of an interval, of
// a round, or of a stretch that the journal does not continue.
func (c *contents) certify(cursor *cursor, commit *ledger.Commit) {
	last, next := cursor.Last, commit.Certificate
	if len(next.Votes) == 0 {
		return
	}
	continues := last.Tip.Height+1 == commit.Proposals[0].Height && !KeepsCertificate(last.Tip, next.Tip)
	if !continues && len(last.Votes) > 0 {
		c.unfiled.certificates = append(c.unfiled.certificates, &last)
	}
	cursor.Last = next
	if next.Tip.Height >= c.Top.Tip.Height {
		c.Top = next
	}
}

func (c *catalog) findUndecided(h *ledger.Header) *undecided {
	for i := range c.Undecided {
		if u := &c.Undecided[i]; u.Proposal.Height == h.Height && u.Proposal.Header == *h {
			return u
		}
	}
	return nil
}

func (c *catalog) findNamed(height ledger.Height, hash ledger.Hash) *undecided {
	for i := range c.Undecided {
		if u := &c.Undecided[i]; u.Proposal.Height == height && u.Proposal.Hash() == hash {
			return u
		}
	}
	return nil
}

// segment returns the entry for id, which it adds if need be.
func (c *catalog) segment(id disk.SegmentID) *segment {
	for i := len(c.Segments) - 1; i >= 0; i-- {
		if c.Segments[i].ID == id {
			return &c.Segments[i]
		}
	}
	c.Segments = append(c.Segments, segment{ID: id})
	return &c.Segments[len(c.Segments)-1]
}

func (s *segment) span(h ledger.Height) {
	if s.Heights.Low == 0 || h < s.Heights.Low {
		s.Heights.Low = h
	}
	s.Heights.High = max(s.Heights.High, h)
}

func (c *catalog) clone() *catalog {
	clone := *c
	clone.Segments = slices.Clone(c.Segments)
	clone.Undecided = slices.Clone(c.Undecided)
	return &clone
}

func (c *catalog) Code(codec *ledger.Codec) {
	codec.Bytes(&c.HardState)
	for i := range c.Cursors {
		cursor := &c.Cursors[i]
		cursor.Segment.Code(codec)
		ledger.Uint64(codec, &cursor.Offset)
		cursor.Tally.Code(codec)
		cursor.Last.Code(codec)
	}
	ledger.Each(codec, &c.Segments, func(s *segment) {
		s.ID.Code(codec)
		ledger.Uint64(codec, &s.Bytes)
		s.Heights.Code(codec)
		ledger.Uint64(codec, &s.Written)
	})
	ledger.Each(codec, &c.Undecided, func(u *undecided) {
		u.Proposal.Code(codec)
		u.At.Code(codec)
	})
	c.Top.Code(codec)
	c.Held.Code(codec)
	c.Proven.Code(codec)
}

func (p *place) Code(c *ledger.Codec) {
	p.Block.Code(c)
	p.Commit.Code(c)
}
