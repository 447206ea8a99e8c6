package disclosure

import (
	"context"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ranges"
)

// searchArchive passes each batch that keepers have dropped to found, unless a search has seen it. It reports whether it could read all.
//
// Each dropped batch is in as many stores as the log needs copies. So it may leave one store fewer than that unread,
// if it has met every batch that this node knows any store to have.
func (r *Recorder) searchArchive(ctx context.Context, histories map[seriesID]*history, found func(hashed)) (whole bool) {
	all := r.remotes()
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
		for _, l := range h.links {
			seen.add(id, l.Run, ranges.Range{Low: l.Number, High: l.Number})
		}
	}
	unread, unstocked := 0, 0
	for i, from := range foundFirst(all) {
		if from.Archive == nil || !r.searchStore(ctx, from.Archive, seen, found) {
			unread++
		} else if !from.Stocked {
			unstocked++
		}
		later := len(all) - i - 1
		metAll := !slices.ContainsFunc(all, func(in remote) bool { return !seen.covers(&in.old) })
		whole = unread+later == 0 || metAll && unread+later+unstocked < min(r.config.Copies(), len(all))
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

// searchStore is searchArchive for one store.
func (r *Recorder) searchStore(ctx context.Context, from Archive, seen *catalog, found func(hashed)) (whole bool) {
	whole = true
	everyObject := func(archive.Name) bool { return true }
	err := r.eachObject(ctx, from, archive.OldRecords, 0, everyObject, func(_ archive.Name, batches []hashed, damaged bool) error {
		whole = whole && !damaged
		for _, b := range batches {
			if !seen.has(b.batch) {
				seen.add(b.series(), b.Run, ranges.Range{Low: b.Number, High: b.Number})
				found(b)
			}
		}
		return nil
	})
	return whole && err == nil
}

func foundFirst(all []remote) []remote {
	found := slices.DeleteFunc(slices.Clone(all), func(in remote) bool { return !in.Found })
	return append(found, slices.DeleteFunc(slices.Clone(all), func(in remote) bool { return in.Found })...)
}
