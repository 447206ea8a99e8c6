package server

import (
	"context"
	"time"

	"example.com/kestrel/internal/owed"
	"example.com/kestrel/ledger"
)

// rootWithin is how long a full node's page waits for a signed root. After that the reader is sent outlines or unlisted pages, until a root has caught up with it.
const rootWithin = 200 * time.Millisecond

// A witnessing is the state of a cursor whose reader takes witnessed lists in place of outlines.
type witnessing struct {
	lister
	list   *owed.List
	unsent bool
	late   bool // the last wait for a root ran out
}

// newWitnessing returns nil unless the read can be answered from the feeds. While outlines are on, no read wakes those,
// and a filtered read is sent outlines, since with a list it would have to be sent all of its hospital's entries.
// Afterwards only a read of one key goes without a list, since a page with no list costs a call to each of several nodes.
func (c *cursor) newWitnessing(ctx context.Context) *witnessing {
	s, id := c.server, caller(ctx)
	if !c.request.Witnessed || c.request.Outlined == nil || !id.Scoped || s.feeds == nil || c.filter.key != "" {
		return nil
	} else if !s.outlinesOff() && (c.filter.any() || !s.feeds.Awake()) {
		return nil
	}
	return &witnessing{lister: lister{host: s.host, hospital: id.Hospital}}
}

// cover gets a list that covers a block, and reports whether it has one. The cursor may be nil.
func (w *witnessing) cover(ctx context.Context, height ledger.Height) bool {
	if w == nil {
		return false
	} else if w.list != nil && height <= w.list.Root.Height {
		return true
	}
	w.list = nil
	if newest, _ := w.feeds.Newest(); w.late && (newest == nil || newest.Root.Height < height) {
		return false
	}
	waiting, cancel := context.WithTimeout(ctx, rootWithin)
	defer cancel()
	tick, err := w.feeds.Next(waiting, height-1)
	w.late = err != nil
	if err == nil {
		w.list, _ = w.listAfter(ctx, height-1, tick) // without one, the page has outlines, or is unlisted
		w.unsent = true
	}
	return w.list != nil
}

// takeList returns the encoded list, if the reader has yet to be sent it.
func (w *witnessing) takeList() []byte {
	if !w.unsent {
		return nil
	}
	w.unsent = false
	return ledger.Marshal(w.list)
}

// readListed is [readServer.readOwed] by a list.
func (s *readServer) readListed(ctx context.Context, list *owed.List, from ledger.Height, maxBytes int, want choice) (found, int, error) {
	span, err := s.blocks.Outlines(ctx, from, maxBytes/outlineShare)
	if err != nil {
		return found{}, 0, err
	}
	positions, count, err := listed(list, span.Blocks, want.from, want.stop, filteredPageBytes)
	if err != nil {
		return found{}, 0, err
	}
	if positions, count, err = s.admitted(ctx, span.Blocks[:count], positions); err != nil {
		return found{}, 0, err
	}
	for count < len(span.Blocks) && span.Blocks[count].Count == 0 { // a reader takes those for a part of the page
		count++
	}
	return readGranted(ctx, s.holdings(), span, count, positions, want)
}
