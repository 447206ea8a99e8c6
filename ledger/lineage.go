package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

// ErrUnknownCharter reports something that cannot be checked until more of
// the lineage has been added.
var ErrUnknownCharter = errors.New("unknown charter")

// A Lineage is genesis and the charters verified against it. Rounds that were
// opened but never built on make it a tree. It is safe for concurrent use.
type Lineage struct {
	genesis *Genesis
	id      Hash

	mu       sync.RWMutex
	charters map[Hash]*Charter
}

// NewLineage starts from a genesis that has passed its Check.
func NewLineage(genesis *Genesis) *Lineage {
	id := genesis.ID()
	acceptors, matchmakers := genesis.Groups()
	first := &Charter{Acceptors: acceptors, Matches: Quorum{Of: matchmakers}}
	return &Lineage{genesis: genesis, id: id, charters: map[Hash]*Charter{id: first}}
}

// Genesis returns the root of trust.
func (l *Lineage) Genesis() *Genesis { return l.genesis }

// ID returns the log's id.
func (l *Lineage) ID() Hash { return l.id }

// Start returns the block at height 0. It is unsigned, and its charter is the
// log's id, under which the lineage keeps the founders' groups.
func (l *Lineage) Start() Proposal { return Proposal{Header: Header{Charter: l.id}} }

// Charter returns a verified charter, or nil.
func (l *Lineage) Charter(hash Hash) *Charter {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.charters[hash]
}

// Add verifies and keeps charters. Each must come after its base's.
func (l *Lineage) Add(charters ...*Charter) error {
	for _, c := range charters {
		hash := c.Hash()
		if l.Charter(hash) != nil {
			continue
		}
		if err := l.checkCharter(c); err != nil {
			return fmt.Errorf("charter of round %v: %w", c.Round, err)
		}
		l.mu.Lock()
		l.charters[hash] = c
		l.mu.Unlock()
	}
	return nil
}

// Named picks, from charters that a peer sent, those worth adding: the new ones whose own
// leader has signed a header that names them, among the proposals or as another charter's
// base. Anyone can make endless valid variants of a charter, so a node should keep no others.
func (l *Lineage) Named(charters []*Charter, proposals ...*Proposal) (named []*Charter) {
	naming := map[Hash]*Proposal{}
	for _, p := range proposals {
		naming[p.Charter] = p
	}
	for _, c := range charters {
		naming[c.Base.Charter] = &c.Base
	}
	for _, c := range charters {
		hash := c.Hash()
		if p := naming[hash]; p != nil && p.Round == c.Round && l.Charter(hash) == nil && new(p.Statement()).Verify(l.id) == nil {
			named = append(named, c)
		}
	}
	return named
}

// Path returns the line of charters that ends in the given one, oldest first. It leaves out
// those whose rounds are not above after.
func (l *Lineage) Path(to Hash, after Round) []*Charter {
	var path []*Charter
	for c := l.Charter(to); c != nil && after.Less(c.Round); c = l.Charter(c.Base.Charter) {
		path = append(path, c)
	}
	slices.Reverse(path)
	return path
}

// Diverge reports whether two committed blocks cannot be in one log, as far as they and the
// lineage can tell. It may miss a fork within one round, unless it is given two blocks of
// one height.
func (l *Lineage) Diverge(a, b *Header) bool {
	if b.Round.Less(a.Round) {
		a, b = b, a
	}
	if path := l.Path(b.Charter, a.Round); len(path) > 0 {
		// Follow b's lineage down to where it left a's round, or a lower one.
		b = &path[0].Base.Header
		if b.Round != a.Round || b.Height < a.Height {
			return true
		}
	}
	return a.Excludes(b)
}

// CheckPlace requires a header that is of its charter's round, and lies after that charter's base.
func (l *Lineage) CheckPlace(h *Header) error {
	c := l.Charter(h.Charter)
	switch {
	case c == nil:
		return fmt.Errorf("block %d: %w %v", h.Height, ErrUnknownCharter, h.Charter)
	case h.Charter == l.id || h.Round != c.Round:
		return fmt.Errorf("block %d is not of its charter's round", h.Height)
	case h.Height <= c.Base.Height || h.First < c.Base.End() || h.End() < h.First:
		return fmt.Errorf("block %d does not lie after its charter's base", h.Height)
	}
	return nil
}

// CheckProposal is CheckPlace, and requires the signature of the charter's leader (R3).
func (l *Lineage) CheckProposal(p *Proposal) error {
	if err := l.CheckPlace(&p.Header); err != nil {
		return err
	}
	s := p.Statement()
	return s.Verify(l.id)
}

// CheckLink requires that child follows parent with no gap, and that the round changes
// only at the base of the new one (R4).
func (l *Lineage) CheckLink(parent, child *Header) error {
	c := l.Charter(child.Charter)
	switch {
	case c == nil:
		return fmt.Errorf("block %d: %w %v", child.Height, ErrUnknownCharter, child.Charter)
	case child.Parent != parent.Hash() || child.Height != parent.Height+1 || child.First != parent.End():
		return fmt.Errorf("block %d does not follow block %d", child.Height, parent.Height)
	case child.Charter != parent.Charter && *parent != c.Base.Header:
		return fmt.Errorf("block %d changes round away from its charter's base", child.Height)
	}
	return nil
}

// CheckCertificate requires a majority of votes for the given header (R5).
func (l *Lineage) CheckCertificate(certificate *Certificate, h *Header) error {
	c := l.Charter(h.Charter)
	switch {
	case c == nil:
		return fmt.Errorf("block %d: %w %v", h.Height, ErrUnknownCharter, h.Charter)
	case certificate.Tip != h.Tip():
		return fmt.Errorf("block %d: the certificate is for another block", h.Height)
	}
	votes := Quorum{Of: c.Acceptors, Statements: certificate.Statements()}
	if err := l.checkQuorum(&votes, nil, func(*Statement) bool { return true }); err != nil {
		return fmt.Errorf("certificate of block %d: %w", h.Height, err)
	}
	return nil
}

// CheckCommit requires a linked chain of proposals whose last is certified.
func (l *Lineage) CheckCommit(c *Commit) error {
	if len(c.Proposals) == 0 {
		return fmt.Errorf("%w: a commit with no block", ErrMalformed)
	}
	for i := range c.Proposals {
		if err := l.CheckProposal(&c.Proposals[i]); err != nil {
			return err
		}
		if i == 0 {
			continue
		}
		if err := l.CheckLink(&c.Proposals[i-1].Header, &c.Proposals[i].Header); err != nil {
			return err
		}
	}
	return l.CheckCertificate(&c.Certificate, &c.Proposals[len(c.Proposals)-1].Header)
}

// CheckSpan is CheckCommit and CheckBody of each block.
func (l *Lineage) CheckSpan(s *Span) error {
	commit := s.Commit(0)
	if err := l.CheckCommit(&commit); err != nil {
		return err
	}
	for _, b := range s.Blocks {
		if err := b.CheckBody(); err != nil {
			return err
		}
	}
	return nil
}
