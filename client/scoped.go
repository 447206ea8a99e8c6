package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// shortestScope is the least period that a log can set. Its true period cannot be proved to a client.
	shortestScope = 24 * time.Hour
	// maxPatients bounds what one read remembers, at about 30 MB.
	maxPatients = 1 << 19
)

// Scoped reports whether the client's key is scoped. It is then given only the entries that its hospital is owed: the hospital's own, and
// others' on a key from the hospital's first entry on it, until the log's period after its last. [Client.Lookup] can give the rest.
//
// A scoped read proves by the outlines that it has all of the hospital's own entries, and all that follow within a day on their keys.
// That it has the rest is the word of the hospital's own node, which has proved it, or else of most of the acceptors.
// Where the log has feeds, it checks instead a list of what is owed, which most of the acceptors have signed, and fetches no outline.
// Once outlines are off, a read that has no list takes the word of most of the acceptors, or of the hospital's own node and another hospital's.
func (c *core) Scoped() bool { return c.credentials.Scoped }

// A ScopeError is [ErrOutOfScope] with the position of an entry that is not owed.
type ScopeError struct{ Position ledger.Position }

func (e *ScopeError) Unwrap() error { return ErrOutOfScope }

func (e *ScopeError) Error() string {
	return fmt.Sprintf("the entry at position %d is outside this hospital's scope: it takes a lookup that names a user and a purpose, which is recorded", e.Position)
}

// mayRead says why no node would give the client entries, if none would.
func (c *core) mayRead() error {
	switch {
	case !c.credentials.Reader:
		return fmt.Errorf("%w: %s is not enrolled as a reader", ErrDenied, c.credentials.Name)
	case c.options.Node != "" && len(c.nodes.best(func(n *node) bool { return !c.servesReads(n) })) > 0:
		return fmt.Errorf("%w: %s is a scoped node, and serves only its own hospital's scoped readers", ErrDenied, c.options.Node)
	}
	return nil
}

// servesReads rules out the nodes that cannot show the client all that it is to read.
func (c *core) servesReads(n *node) bool {
	if !c.Scoped() {
		return !n.info.Scoped
	}
	return (c.named(n) || c.hasOwnWord(n) && !n.info.GatewayOnly) && (!n.info.Scoped || n.info.Enrolment.Hospital == c.credentials.Hospital)
}

// A scopeCheck is what a scoped read knows of the entries that it is owed.
type scopeCheck struct {
	patients map[pack.KeyHash]uint64 // the time of the hospital's latest entry on each key, in the pages so far

	seconds []*secondPage // from different nodes
}

// A secondPage is another node's word on the entries that are owed, between two positions. It often covers several of the feed's pages.
type secondPage struct {
	node     *node
	entries  []Entry
	from, to ledger.Position
	whole    bool // the node has said that none of those that the read asks for is outside the scope
}

// checkScope requires that a page has all that the hospital is owed. It adds any entry that only another node gives, and reports that.
func (r *reader) checkScope(ctx context.Context, f *feed, p *page) (leftOut bool, err error) {
	c := r.client
	if !c.Scoped() {
		return false, nil
	} else if p.listed {
		return false, r.checkListed(f, p)
	} else if p.unlisted {
		return r.addUnlisted(ctx, f, p)
	}
	p.withheld = slices.DeleteFunc(p.withheld, func(w pack.Outlined) bool { return w.Position < r.next })
	gained, err := r.scope.judge(c.credentials.Hospital, p)
	if err == nil && !c.suffices(panel{f.node}, true) {
		leftOut, err = r.addSeconded(ctx, f.node, p)
	}
	if err := cmp.Or(err, c.checkLackedInPage(p), r.checkWhole(p)); err != nil {
		return false, err
	}
	if r.scope.patients == nil || len(r.scope.patients) > maxPatients {
		r.scope.patients = map[pack.KeyHash]uint64{}
	}
	maps.Copy(r.scope.patients, gained)
	return leftOut, nil
}

// checkWhole names the page's last entry that is withheld from a read which needs them all.
func (r *reader) checkWhole(p *page) error {
	if !r.query.Whole {
		return nil
	}
	for _, w := range slices.Backward(p.withheld) {
		if w.Position < r.stop && !hasPosition(p.entries, w.Position) {
			return &ScopeError{w.Position}
		}
	}
	return nil
}

// judge fails if the outlines prove that a withheld entry is owed. It returns the page's additions to the patients.
func (s *scopeCheck) judge(hospital string, p *page) (map[pack.KeyHash]uint64, error) {
	gained := map[pack.KeyHash]uint64{}
	entries, blocks := p.entries, p.commit.Proposals
	gainBefore := func(stop ledger.Position) {
		for ; len(entries) > 0 && entries[0].Position < stop; entries = entries[1:] {
			if e := &entries[0]; e.Origin == hospital && e.Key != "" {
				gained[pack.HashKey(e.Key)] = uint64(e.Time.UnixMilli())
			}
		}
	}
	for _, w := range p.withheld {
		gainBefore(w.Position)
		for blocks[0].End() <= w.Position {
			blocks = blocks[1:]
		}
		last, patient := gained[w.Key]
		if !patient {
			last, patient = s.patients[w.Key]
		}
		if w.Origin == hospital || patient && blocks[0].Time-last <= uint64(shortestScope.Milliseconds()) {
			return nil, fmt.Errorf("%w, such as position %d", errLeftOut, w.Position)
		}
	}
	gainBefore(noStop)
	return gained, nil
}

// addSeconded adds the withheld entries that any other node of a panel gives. It reports whether there are any.
func (r *reader) addSeconded(ctx context.Context, source *node, p *page) (added bool, _ error) {
	s := &r.scope
	covered := ledger.Position(0)
	for _, w := range p.withheld {
		if w.Position >= covered {
			var err error
			if covered, err = r.askSeconds(ctx, source, w.Position, false); err != nil {
				s.seconds = nil // the page will come again
				return false, err
			}
		}
		e, by := s.secondedAt(w.Position)
		if by == nil {
			continue
		} else if !slices.ContainsFunc(p.commit.Proposals, func(b ledger.Proposal) bool { return b.Hash() == e.Block }) {
			s.seconds = nil
			return false, fmt.Errorf("%s has another block at position %d", by.name(), e.Position)
		}
		p.entries = append(p.entries, e)
		added = true
	}
	slices.SortFunc(p.entries, func(a, b Entry) int { return cmp.Compare(a.Position, b.Position) })
	return added, nil
}

// secondedAt returns the entry at a position and a node that gave it, or no node.
func (s *scopeCheck) secondedAt(position ledger.Position) (Entry, *node) {
	for _, second := range s.seconds {
		if i, found := slices.BinarySearchFunc(second.entries, position, func(e Entry, p ledger.Position) int { return cmp.Compare(e.Position, p) }); found {
			return second.entries[i], second.node
		}
	}
	return Entry{}, nil
}

// askSeconds gets pages that cover a position, until their nodes and the source suffice. It returns where the first of those pages ends.
func (r *reader) askSeconds(ctx context.Context, source *node, position ledger.Position, unlisted bool) (covered ledger.Position, _ error) {
	s, whole := &r.scope, unlisted && r.wantsWhole()
	s.seconds = slices.DeleteFunc(s.seconds, func(second *secondPage) bool {
		return position < second.from || position >= second.to || panel{source}.has(second.node) || whole && !second.whole
	})
	for {
		asked := panel{source}
		covered = noStop
		for _, second := range s.seconds {
			asked = append(asked, second.node)
			covered = min(covered, second.to)
		}
		if r.client.suffices(asked, !unlisted) {
			return covered, nil
		}
		second, err := r.askSecond(ctx, asked, position, whole)
		if err != nil {
			return 0, fmt.Errorf("too few acceptors have borne out which entries are owed: %w", err)
		}
		s.seconds = append(s.seconds, second)
	}
}

// askSecond reads one page from a position on, at one more node for a panel.
func (r *reader) askSecond(ctx context.Context, besides panel, from ledger.Position, whole bool) (*secondPage, error) {
	c := r.client
	ctx, cancel := context.WithTimeout(ctx, maxAttemptTimeout) // the own node may be back by then
	defer cancel()
	asked := pageRequest{from: from, stop: r.stop, origin: r.query.Origin, key: r.query.Key, scoped: true, whole: whole}
	a := pickAmong(ctx, c.nodes, c.nodes.bestOfAll, hedgeDelay, c.strengthens(besides), func(ctx context.Context, n *node) (*page, error) {
		response, err := n.link().ReadPage(ctx, asked.wire())
		if err != nil {
			return nil, callError(err)
		}
		p, err := c.verifier.checkPage(ctx, n.link(), asked, response)
		if err == nil && (p.last() == nil || p.commit.Proposals[0].First > from || p.next() <= from) {
			return nil, errors.New("it answered for other positions than were asked for")
		}
		return p, err
	})
	if a.err != nil {
		return nil, a.err
	}
	return &secondPage{a.node, a.value.entries, from, a.value.next(), whole}, nil
}
