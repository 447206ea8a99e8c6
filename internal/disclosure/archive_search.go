package disclosure

import (
	"context"
	"maps"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// searchArchive visits each batch that keepers have dropped, unless the search has seen it. It reports whether it could read all.
//
// Each dropped batch is in as many stores as the log needs copies. So it may leave one store fewer than that unread,
// if it has met every batch that this node knows any store to have.
func (s *searcher) searchArchive(ctx context.Context) (whole bool) {
	all, histories := s.remotes(), s.histories
	anyDropped := slices.ContainsFunc(all, func(in remote) bool { return !in.old.empty() })
	for _, h := range histories {
		anyDropped = anyDropped || h.dropped != place{}
	}
	if len(all) == 0 || !anyDropped {
		return true
	}
	seen := new(catalog)
	seen.reset()
	for id, h := range histories {
		for _, in := range h.spans {
			seen.add(id, in.first.Run, ranges.Range{Low: in.first.Number, High: in.last.Number})
		}
	}
	metAll := func() bool { return !slices.ContainsFunc(all, func(in remote) bool { return !seen.covers(&in.old) }) }
	unread, unstocked := 0, 0
	for i, from := range foundFirst(all) {
		if from.Archive == nil || !s.searchStore(ctx, from, seen, metAll) {
			unread++
		} else if !from.Stocked {
			unstocked++
		}
		later := len(all) - i - 1
		whole = unread+later == 0 || metAll() && unread+later+unstocked < min(s.config.Copies(), len(all))
		if whole {
			break
		}
	}
	for id, h := range histories {
		if seen.have[id][h.dropped.Run].Has(h.dropped.Number) { // any earlier batch that is lacking shows as a hole
			h.dropped = place{}
		}
	}
	return whole
}

// searchStore is searchArchive for one store. It lists only the objects that are new since the last search,
// unless it then lacks a batch that this node knows of, or cannot read an object.
func (s *searcher) searchStore(ctx context.Context, from remote, seen *catalog, metAll func() bool) (whole bool) {
	before, _ := s.digests.listed.Load(from.Name)
	known, _ := before.([]archive.Name)
	for {
		names, err := listOld(ctx, from.Archive, known)
		whole = s.searchObjects(ctx, from.Archive, names, seen) && err == nil
		if err != nil {
			return false
		} else if len(known) == 0 || whole && metAll() {
			s.digests.listed.Store(from.Name, names)
			return whole
		}
		known = nil
	}
}

// listOld returns the names of a store's objects of dropped records, given those of an earlier listing. After an error it returns some.
func listOld(ctx context.Context, from Archive, known []archive.Name) (names []archive.Name, _ error) {
	var since ledger.Height
	if len(known) > 0 {
		since = relistFrom(known[len(known)-1].High)
	}
	names = slices.DeleteFunc(slices.Clone(known), func(n archive.Name) bool { return n.High >= since })
	err := eachListing(ctx, from, archive.OldRecords, since, func(listed []archive.Name) error {
		names = append(names, listed...)
		return nil
	})
	return names, err
}

func (s *searcher) searchObjects(ctx context.Context, from Archive, names []archive.Name, seen *catalog) (whole bool) {
	whole = true
	names = slices.DeleteFunc(slices.Clone(names), func(n archive.Name) bool { return ctx.Err() != nil || s.skipObject(n, seen) })
	err := s.readObjects(ctx, from, archive.OldRecords, names, func(_ archive.Name, batches []hashed, damaged bool) error {
		whole = whole && !damaged
		for _, b := range batches {
			if !seen.has(b.batch) {
				seen.add(b.series(), b.Run, ranges.Range{Low: b.Number, High: b.Number})
				s.visit(b)
			}
		}
		return nil
	})
	return whole && err == nil
}

// skipObject reports whether an object's digest will do in its place: if the search has seen all of its batches, or none, and none matches.
func (s *searcher) skipObject(n archive.Name, seen *catalog) bool {
	name := digestOfObject(n)
	d := s.digests.get(name)
	if d == nil {
		return false
	}
	have := d.held()
	unseen := seen.lacking(d.series, have)
	if len(unseen) == 0 {
		return true
	} else if !maps.EqualFunc(unseen, have, slices.Equal) || s.mayMatch(name, d) {
		return false
	}
	for run, all := range have {
		for _, numbers := range all {
			seen.add(d.series, run, numbers)
		}
	}
	s.skip(d)
	return true
}

func foundFirst(all []remote) []remote {
	found := slices.DeleteFunc(slices.Clone(all), func(in remote) bool { return !in.Found })
	return append(found, slices.DeleteFunc(slices.Clone(all), func(in remote) bool { return in.Found })...)
}
