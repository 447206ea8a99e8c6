package consumer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A link, or its undo, is one entry on each of two keys, which may be in two instances' shards.
// Each half waits until the other key's earlier entries are delivered. So neither key goes past the link until both have reached it.
//
// Invariant: a half waits only for entries before it. So the earliest undelivered half waits for no other, and links cannot deadlock.

// errBehindPartner makes a key wait, as a refusal does.
var errBehindPartner = errors.New("the link's other key has not reached it")

// Link returns the link or undo that an entry is half of. A sink is given such an entry only as the first of a delivery.
func (l Lease) Link(e *client.Entry) (_ client.Link, ok bool) {
	half, ok := e.LinkHalf()
	if !ok || l.worker == nil || l.worker.link.Position != half.First {
		return client.Link{}, false
	}
	return l.worker.link, true
}

func isHalf(e client.Entry) bool {
	_, ok := e.LinkHalf()
	return ok
}

// admit returns the entries that may be delivered now, as far as the next half of a link.
func (w *worker) admit(ctx context.Context, entries []client.Entry) (_ []client.Entry, err error) {
	if isHalf(entries[0]) {
		if w.link, err = w.feed.linkOf(ctx, &entries[0]); err != nil {
			return nil, err
		}
		if !w.feed.inOrder && !w.partnerHasReached(ctx, &entries[0]) {
			return nil, errBehindPartner
		} else if err := w.lease.Check(ctx); err != nil { // the reads may have been slow
			return nil, err
		}
	}
	w.feed.mu.Lock()
	defer w.feed.mu.Unlock()
	for _, at := range w.halves {
		if i, found := slices.BinarySearchFunc(entries, at, byPosition); found && i > 0 {
			entries = entries[:i]
		}
	}
	return entries, nil
}

func byPosition(e client.Entry, p ledger.Position) int { return cmp.Compare(e.Position, p) }

// noteHalf spares each delivery a search of the whole backlog.
func (b *backlog) noteHalf(e *client.Entry) {
	if isHalf(*e) {
		b.halves = append(b.halves, e.Position)
	}
}

// linkOf reads a link once. The reader asks first, so the link is still known if the log discards it while it waits.
func (f *feed) linkOf(ctx context.Context, e *client.Entry) (client.Link, error) {
	half, _ := e.LinkHalf()
	f.mu.Lock()
	link, known := f.links[half.First]
	f.mu.Unlock()
	if known {
		return link, nil
	}
	link, err := f.log.ReadLink(ctx, *e)
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.links[half.First] = link
	}
	return link, err
}

// partnerHasReached reports whether the other key of the worker's link has nothing left to deliver before one of its halves.
func (w *worker) partnerHasReached(ctx context.Context, half *client.Entry) bool {
	partner := w.link.Old
	if half.Key == partner {
		partner = w.link.Survivor
	}
	if !allows(w.feed.filter.Keys, partner) {
		return true
	}
	reached, unnamed := w.feed.hasReached(partner, half.Position)
	for _, position := range unnamed {
		if key, known := w.feed.keyAt(ctx, position); !known || key == partner {
			return false
		}
	}
	return reached
}

// hasReached reports whether a key's entries before a position are delivered, unless it is the key that waits at one of the unnamed positions.
func (f *feed) hasReached(key string, position ledger.Position) (reached bool, unnamed []ledger.Position) {
	f.mu.Lock()
	defer f.mu.Unlock()
	shard := shardOf(key, len(f.workers))
	place := f.record.Shards[shard]
	if w := f.workers[shard]; w != nil && !w.blind {
		own := w.waiting[key]
		waits := own != nil && len(own.entries) > 0 && own.entries[0].Position < position
		return !waits && w.place(f.readTo).Next >= position, nil
	}
	if place.Next < position {
		return false, nil
	}
	return true, slices.DeleteFunc(slices.Clone(place.Waiting), func(p ledger.Position) bool { return p >= position })
}

// keyAt returns the key of an entry that waits at another instance. It may be in an archive that is away, so the shard waits only briefly.
func (f *feed) keyAt(ctx context.Context, position ledger.Position) (key string, known bool) {
	f.mu.Lock()
	key, known = f.waitingKeys[position]
	f.mu.Unlock()
	if known {
		return key, true
	}
	ctx, cancel := context.WithTimeout(ctx, maxBackoff)
	defer cancel()
	for e, err := range f.log.Read(ctx, client.Query{From: position, Before: position + 1, Follow: true}) {
		if err == nil {
			f.mu.Lock()
			f.waitingKeys[position] = e.Key
			f.mu.Unlock()
			key, known = e.Key, true
		}
	}
	return key, known
}

// forgetLinks drops what no shard needs by the record in force. It needs the feed's lock.
func (f *feed) forgetLinks() {
	first := f.record.first()
	maps.DeleteFunc(f.links, func(at ledger.Position, _ client.Link) bool { return at+1 < first })
	maps.DeleteFunc(f.waitingKeys, func(at ledger.Position, _ string) bool {
		return !slices.ContainsFunc(f.record.Shards, func(s Shard) bool { return slices.Contains(s.Waiting, at) })
	})
}

// awaitPartner makes a key wait for a moment. Asking again costs nothing, so it does not back off.
func (b *backlog) awaitPartner(key string, began, now time.Time) {
	b.queueFirstUntil = now.Add(now.Sub(began))
	b.setAside(key).retryAt = now.Add(tick)
}
