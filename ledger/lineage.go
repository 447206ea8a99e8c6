package ledger

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
)

// ErrUnknownCharter reports something that cannot be checked until more of
// the lineage has been added.
var ErrUnknownCharter = errors.New("unknown charter")

// A Lineage is genesis and the charters verified against it. Rounds that were
// opened but never built on make it a tree. Below an anchored charter it may have
// a gap. It is safe for concurrent use.
type Lineage struct {
	genesis *Genesis
	id      Hash
	trunk   *Lineage // if this is a branch

	disowning []uint64 // see [Lineage.Disown]

	mu         sync.RWMutex
	entries    map[Hash]*entry
	recoveries map[uint64]*Recovery // by era
	anchor     Link                 // the latest
	highest    Link
	store      CharterStore
	signers    map[signer]bool // of packs; verified
	held       []Hash          // the charters in memory that may go back in the charter store, oldest first
	pinned     []Hash          // those that may not
}

// NewLineage starts from a genesis that has passed its Check.
func NewLineage(genesis *Genesis) *Lineage {
	id := genesis.ID()
	acceptors, matchmakers := genesis.Groups()
	first := &entry{Link{Hash: id}, &Charter{Acceptors: acceptors, Matches: Quorum{Of: matchmakers}}}
	return &Lineage{genesis: genesis, id: id, entries: map[Hash]*entry{id: first}, recoveries: map[uint64]*Recovery{}}
}

// Branch returns a lineage that has all that l has or gains, and whose own additions stay out of l.
func (l *Lineage) Branch() *Lineage {
	return &Lineage{genesis: l.genesis, id: l.id, trunk: l, entries: map[Hash]*entry{}, recoveries: map[uint64]*Recovery{}}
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
	e := l.entry(hash)
	switch {
	case e == nil:
		return nil
	case e.charter != nil:
		return e.charter
	case l.trunk != nil:
		return l.trunk.Charter(hash)
	}
	c := l.load(e)
	if c != nil {
		l.hold(e.Link, c)
	}
	return c
}

// Has reports whether adding the charter would add nothing: it is known, and is known to be anchored if it is.
func (l *Lineage) Has(link Link) bool {
	e := l.entry(link.Hash)
	return e != nil && (e.Anchored || !link.Anchored)
}

// Add verifies and keeps charters. Each must be anchored, or come after its base's.
func (l *Lineage) Add(charters ...*Charter) error {
	for _, c := range charters {
		link := c.Link()
		if known := l.entry(link.Hash); known != nil && c.Anchor == nil {
			continue
		}
		if err := l.checkCharter(c); err != nil {
			return fmt.Errorf("charter of round %v: %w", c.Round, err)
		}
		if !l.Has(link) {
			l.hold(link, c)
		}
	}
	return nil
}

// Named picks, from charters that a peer sent, those worth adding: the new ones that are anchored,
// or whose own leader has signed a header that names them, among the proposals or as another charter's
// base. Anyone can make endless valid variants of a charter, so a node should keep no others.
func (l *Lineage) Named(charters []*Charter, proposals ...*Proposal) []*Charter {
	return slices.Collect(l.EachNamed(charters, proposals...))
}

// EachNamed is Named, one at a time, so that a caller which stops at a bad charter pays for no later one.
// It stops at a forged header, which no honest peer sends.
func (l *Lineage) EachNamed(charters []*Charter, proposals ...*Proposal) iter.Seq[*Charter] {
	naming := map[Hash]*Proposal{}
	for _, p := range proposals {
		naming[p.Charter] = p
	}
	for _, c := range charters {
		naming[c.Base.Charter] = &c.Base
	}
	return func(yield func(*Charter) bool) {
		for _, c := range charters {
			link := c.Link()
			p := naming[link.Hash]
			if l.Has(link) || !link.Anchored && (p == nil || p.Round != c.Round) {
				continue
			}
			forged := !link.Anchored && new(p.Statement()).Verify(l.id) != nil
			if forged || !yield(c) {
				return
			}
		}
	}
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

// ErrOverridden reports a commit that was valid in its own era, and that a recovery has since given up.
var ErrOverridden = errors.New("a recovery has given it up")

// JudgeCommit says whether a commit may be acted on. It must be valid by the lineage of its own era, and no
// recovery that is known may override it. A corrupt leader can still drop the block, so keep the commit until the log has it.
func (l *Lineage) JudgeCommit(c *Commit) error {
	if err := l.CheckCommit(c); err != nil {
		return err
	}
	last := &c.Proposals[len(c.Proposals)-1].Header
	if r := l.Overrider(last); r != nil {
		return fmt.Errorf("block %d of era %d: %w: era %d goes on from position %d", last.Height, last.Round.Generation.Era(), ErrOverridden, r.Era(), r.End)
	}
	if era := last.Round.Generation.Era(); l.toDisown(era) {
		return fmt.Errorf("block %d: %w: era %d is disowned", last.Height, ErrOverridden, era)
	}
	return nil
}

// CheckCommit requires a linked chain of proposals whose last is certified. That makes it evidence, even
// if a recovery has given it up. Whoever is to act on a commit calls [Lineage.JudgeCommit] instead.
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

// JudgeSpan is JudgeCommit, and CheckBody of each block.
func (l *Lineage) JudgeSpan(s *Span) error { return checkSpan(s, l.JudgeCommit) }

// CheckSpan is CheckCommit, and CheckBody of each block.
func (l *Lineage) CheckSpan(s *Span) error { return checkSpan(s, l.CheckCommit) }

func checkSpan(s *Span, check func(*Commit) error) error {
	commit := s.Commit(0)
	if err := check(&commit); err != nil {
		return err
	}
	for _, b := range s.Blocks {
		if err := b.CheckBody(); err != nil {
			return err
		}
	}
	return nil
}
