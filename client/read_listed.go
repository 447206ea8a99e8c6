package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/owed"
	"example.com/kestrel/ledger"
)

// Where the log has feeds, a scoped read needs no outline. The node sends all that the hospital is owed, with a list of those
// positions under a root that most acceptors have signed. So the read rests on no node's word, not even that of the hospital's own.

// outlinesFor is for how long a list with too few voices keeps a client from asking for lists.
const outlinesFor = time.Minute

// takesLists reports whether a list can answer the read. It cannot show that a stranger's entry has the query's key or origin.
func (r *reader) takesLists() bool {
	q, until := &r.query, r.client.verifier.noListsUntil.Load()
	return r.client.Scoped() && (until == nil || time.Now().After(*until)) && (!r.wantsWhole() || q.Key == "" && q.Origin == "")
}

// serves is [core.servesReads] for one read. The hospital's gateway-only node may be a light one, and needs no word to give a list.
func (r *reader) serves(n *node) bool {
	c := r.client
	return c.servesReads(n) || r.takesLists() && n.info.GatewayOnly && c.believesAlone(n)
}

// checkList requires a signed list of what a hospital is owed, up to a block that is in the log.
func (v *verifier) checkList(ctx context.Context, from link, hospital string, encoded []byte) (*owed.List, error) {
	list := new(owed.List)
	if err := ledger.Unmarshal(encoded, list); err != nil {
		return nil, err
	} else if err := v.check(ctx, from, &list.Commit); err != nil {
		return nil, err
	} else if err := v.checkSigned(list, hospital); err != nil {
		return nil, fmt.Errorf("it sent a bad list of what is owed: %w", err)
	}
	return list, nil
}

// checkSigned gives no voice to a leaver that is barred, or was released by the list's block. It may have signed before it was barred, and every node may then have only that root.
// So reads ask for outlines for a while.
func (v *verifier) checkSigned(list *owed.List, hospital string) error {
	err := list.Check(v.lineage, hospital, func(leaver ledger.Key) bool {
		return v.nodes.isBarred(leaver) || v.nodes.releasedBy(leaver, list.Root.Height)
	})
	if errors.Is(err, ledger.ErrFeedSigners) {
		v.noListsUntil.Store(new(time.Now().Add(outlinesFor)))
	}
	return err
}

// checkListed requires that a page has just the entries that its feed's list names, and then applies the query's filter.
func (r *reader) checkListed(f *feed, p *page) error {
	from, stop := max(f.start, p.commit.Proposals[0].First), min(p.next(), f.askedStop)
	var due owed.Positions
	for i := range p.commit.Proposals[:len(p.commit.Proposals)-p.beyond] {
		block := &p.commit.Proposals[i].Header
		if max(from, block.First) >= min(stop, block.End()) {
			continue
		} else if f.list == nil || r.client.verifier.lineage.Overrider(f.list.Block()) != nil {
			return owed.ErrNotCovered
		}
		positions, err := f.list.Of(block)
		if err != nil {
			return err
		}
		due = append(due, positions...)
	}
	due = slices.DeleteFunc(due, func(position ledger.Position) bool { return position < from || position >= stop })
	if !slices.EqualFunc(due, p.entries, func(position ledger.Position, e Entry) bool { return position == e.Position }) {
		return fmt.Errorf("%w, or added, from position %d", errLeftOut, from)
	}
	for next := stop; r.wantsWhole() && next > max(from, r.next); next-- {
		if _, found := slices.BinarySearch(due, next-1); !found {
			return &ScopeError{next - 1}
		}
	}
	asked := pageRequest{origin: r.query.Origin, key: r.query.Key}
	p.entries = slices.DeleteFunc(p.entries, func(e Entry) bool { return !asked.selects(&e.Entry) })
	return nil
}
