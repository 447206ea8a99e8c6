package server

import (
	"context"
	"slices"
	"sync"

	"example.com/kestrel/ledger"
)

// vouchPageBytes is how much of the lineage a search holds at once. The whole of an old log's is hundreds of megabytes.
const vouchPageBytes = 1 << 20

// A vouchedRound is a round that was opened on vouches.
type vouchedRound struct {
	base    ledger.Height
	vouches []ledger.Vouch
}

// A vouchSearch is what has been found in an unbroken line of charters.
type vouchSearch struct {
	found      []vouchedRound // newest first
	unsearched ledger.Header  // the last block of the rounds whose charters have not been read
}

// A vouchFinder remembers its searches, so that the next reads only the charters that those did not. Its zero value is ready.
type vouchFinder struct {
	mu       sync.Mutex
	searches map[ledger.Hash]vouchSearch // by the newest charter of each
}

// search goes back from a block as far as the lineage does. If ctx ends first, a later search goes on from there.
func (f *vouchFinder) search(ctx context.Context, lineage *ledger.Lineage, from ledger.Header) (vouchSearch, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	search := vouchSearch{unsearched: from}
	for ctx.Err() == nil {
		next := search.unsearched.Charter
		if earlier, ok := f.searches[next]; ok {
			delete(f.searches, next)
			search = vouchSearch{slices.Concat(search.found, earlier.found), earlier.unsearched}
		} else if page := lineage.Ancestors(next, vouchPageBytes); len(page) > 0 {
			f.extend(&search, page)
		} else {
			break
		}
	}
	if f.searches == nil {
		f.searches = map[ledger.Hash]vouchSearch{}
	}
	f.searches[from.Charter] = search
	return search, context.Cause(ctx)
}

// extend adds a page of charters to a search, up to one at which an earlier search began.
func (f *vouchFinder) extend(search *vouchSearch, page []*ledger.Charter) {
	for _, charter := range page {
		if len(charter.Vouches) > 0 {
			search.found = append(search.found, vouchedRound{charter.Base.Height, charter.Vouches})
		}
		search.unsearched = charter.Base.Header
		if _, ok := f.searches[charter.Base.Charter]; ok {
			return
		}
	}
}
