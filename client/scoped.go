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
// That it has the rest is the word of the hospital's own node, which has proved it, or else of two other hospitals' nodes.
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
	return c.hasOwnWord(n) && (!n.info.Scoped || n.info.Enrolment.Hospital == c.credentials.Hospital)
}

// A scopeCheck is what a scoped read knows of the entries that it is owed.
type scopeCheck struct {
	patients map[pack.KeyHash]uint64 // the time of the hospital's latest entry on each key, in the pages so far

	// A second hospital's word on the positions up to secondTo.
	second   []Entry
	secondBy string
	secondTo ledger.Position
}

// checkScope requires that a page has all that the hospital is owed. It adds any entry that only a second node gives, and reports that.
func (r *reader) checkScope(ctx context.Context, f *feed, p *page) (leftOut bool, err error) {
	c := r.client
	if !c.Scoped() {
		return false, nil
	}
	p.withheld = slices.DeleteFunc(p.withheld, func(w pack.Outlined) bool { return w.Position < r.next })
	gained, err := r.scope.judge(c.credentials.Hospital, p)
	believed := c.trusts(f.node) || c.nodes.enoughHospitals() == 1 && f.node.view.Load().GetVoting()
	if err == nil && !believed {
		leftOut, err = r.addSeconded(ctx, f.node.info.Enrolment.Hospital, p)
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

// addSeconded adds the withheld entries that a node of another hospital than the page's gives. It reports whether there are any.
func (r *reader) addSeconded(ctx context.Context, hospital string, p *page) (added bool, _ error) {
	s := &r.scope
	for _, w := range p.withheld {
		if w.Position >= s.secondTo || s.secondBy == hospital {
			if err := r.askSecond(ctx, hospital, w.Position); err != nil {
				s.secondTo = 0 // the page will come again
				return false, err
			}
		}
		for len(s.second) > 0 && s.second[0].Position < w.Position {
			s.second = s.second[1:]
		}
		if len(s.second) == 0 || s.second[0].Position > w.Position {
			continue
		}
		e := s.second[0]
		if !slices.ContainsFunc(p.commit.Proposals, func(b ledger.Proposal) bool { return b.Hash() == e.Block }) {
			s.secondTo = 0
			return false, fmt.Errorf("a node of %s has another block at position %d", s.secondBy, e.Position)
		}
		p.entries = append(p.entries, e)
		added = true
	}
	slices.SortFunc(p.entries, func(a, b Entry) int { return cmp.Compare(a.Position, b.Position) })
	return added, nil
}

// askSecond reads one page from a position on, at a node of any other hospital than the given one. It often covers several of the feed's.
func (r *reader) askSecond(ctx context.Context, besides string, from ledger.Position) error {
	c := r.client
	ctx, cancel := context.WithTimeout(ctx, maxAttemptTimeout) // the own node may be back by then
	defer cancel()
	asked := pageRequest{from: from, stop: r.stop, origin: r.query.Origin, key: r.query.Key, scoped: true}
	another := func(n *node) bool { return c.servesReads(n) && n.info.Enrolment.Hospital != besides }
	a := pick(ctx, c.nodes, another, func(ctx context.Context, n *node) (*page, error) {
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
		return fmt.Errorf("no second hospital has borne out which entries are owed: %w", a.err)
	}
	r.scope.second, r.scope.secondBy, r.scope.secondTo = a.value.entries, a.node.info.Enrolment.Hospital, a.value.next()
	return nil
}
