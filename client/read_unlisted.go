package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// Once outlines are off, a node that has no signed list sends an unlisted page: the entries, each with its proof, and nothing to show that none is left out.
// So other nodes bear each such page out, as they do a lookup. Any node can claim that outlines are off, so even the hospital's own needs a second.

var errNotWhole = errors.New("it did not say whether any entry is outside the scope")

// wantsWhole reports whether a node is to refuse, and not pass over, an entry that is not owed. A hospital is owed all its own.
func (r *reader) wantsWhole() bool {
	return r.query.Whole && r.client.Scoped() && r.query.Origin != r.client.credentials.Hospital
}

// addUnlisted adds the entries that any other node of a panel gives among a page's positions. It reports whether there are any.
func (r *reader) addUnlisted(ctx context.Context, f *feed, p *page) (added bool, _ error) {
	s := &r.scope
	from, stop := max(r.next, p.commit.Proposals[0].First), min(p.next(), f.stop, r.stop)
	given := map[ledger.Position]bool{}
	for _, e := range p.entries {
		if from <= e.Position && e.Position < stop {
			given[e.Position] = true
		}
	}
	for whole := from+ledger.Position(len(given)) >= stop; !whole && from < stop; {
		covered, err := r.askSeconds(ctx, f.node, from, true)
		if err != nil {
			s.seconds = nil // the page will come again
			return false, err
		}
		for _, second := range s.seconds {
			for _, e := range second.entries {
				if e.Position < from || e.Position >= stop || given[e.Position] {
					continue
				} else if !slices.ContainsFunc(p.commit.Proposals, func(b ledger.Proposal) bool { return b.Hash() == e.Block }) {
					s.seconds = nil
					return false, fmt.Errorf("%s has another block at position %d", second.node.name(), e.Position)
				}
				p.entries, given[e.Position], added = append(p.entries, e), true, true
			}
		}
		from = covered
	}
	slices.SortFunc(p.entries, func(a, b Entry) int { return cmp.Compare(a.Position, b.Position) })
	return added, nil
}
