package consumer

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	// maxWaitingKeys bounds a shard's part of a record. With so many keys refused, the rest of the shard waits too.
	maxWaitingKeys = 64
	// maxRetryEvery is the longest pause between tries of a refused entry.
	maxRetryEvery = 10 * time.Second
	// entryBytes is what an entry takes in memory beside its payload.
	entryBytes = 256
)

// A backlog is the entries of one shard that have been read and not delivered.
type backlog struct {
	queue   []client.Entry
	waiting map[string]*waitingKey // no entry in the queue has one of these keys
	addedTo ledger.Position        // it has been offered every entry before this position
	bytes   int
	halves  []ledger.Position // of its entries that are half of a link
	// The queue goes before retries until this time. Otherwise a few keys that are slowly refused would take all of the shard's time.
	queueFirstUntil time.Time

	inherited Shard // the place that the last holder saved
	stranded  bool  // the log has discarded the entries from addedTo on, so it takes no later ones
	blind     bool  // it does not know yet which keys that holder left waiting
}

// A waitingKey is an entry that the sink has refused, and its key's later ones.
type waitingKey struct {
	entries []client.Entry
	backoff pace.Backoff[time.Duration]
	retryAt time.Time
	partial bool // it is inherited, and its entries between the first and the inherited place are still to be read
}

func newBacklog(from Shard) backlog {
	return backlog{waiting: map[string]*waitingKey{}, addedTo: from.Next, inherited: from, blind: len(from.Waiting) > 0}
}

// add takes the shard's next entry, unless it or the last holder has had it.
func (b *backlog) add(e *client.Entry) {
	if e.Position < b.addedTo || b.stranded {
		return
	}
	b.addedTo = e.Position + 1
	b.bytes += entryBytes + len(e.Payload)
	b.noteHalf(e)
	if w := b.waiting[e.Key]; w != nil {
		w.entries = append(w.entries, *e)
	} else {
		b.queue = append(b.queue, *e)
	}
}

// next returns the entries to deliver now. If there are none, it returns when a refused one is to be tried, if any is.
func (b *backlog) next(now time.Time) (_ []client.Entry, retryAt time.Time) {
	b.requeue()
	var soonest *waitingKey
	for _, w := range b.waiting {
		if !w.partial && (soonest == nil || w.retryAt.Before(soonest.retryAt)) {
			soonest = w
		}
	}
	queued := len(b.queue) > 0 && len(b.waiting) < maxWaitingKeys
	switch {
	case b.blind, soonest == nil && !queued:
		return nil, time.Time{}
	case soonest == nil, queued && now.Before(b.queueFirstUntil):
		return slices.Clip(b.queue), time.Time{}
	case !soonest.retryAt.After(now):
		return slices.Clip(soonest.entries[:b.beforeQueue(soonest.entries)]), time.Time{}
	case queued:
		return slices.Clip(b.queue), time.Time{}
	}
	return nil, soonest.retryAt
}

// nextInOrder is next, but lets no entry pass an earlier one.
func (b *backlog) nextInOrder(now time.Time) (_ []client.Entry, retryAt time.Time) {
	b.requeue() // so each waiting key is partial, or begins before the queue
	keys := slices.Collect(maps.Values(b.waiting))
	if b.blind || slices.ContainsFunc(keys, func(w *waitingKey) bool { return w.partial }) {
		return nil, time.Time{}
	} else if len(keys) == 0 {
		return slices.Clip(b.queue), time.Time{}
	}
	slices.SortFunc(keys, func(x, y *waitingKey) int { return cmp.Compare(x.entries[0].Position, y.entries[0].Position) })
	if keys[0].retryAt.After(now) {
		return nil, keys[0].retryAt
	}
	entries := keys[0].entries[:b.beforeQueue(keys[0].entries)]
	if len(keys) > 1 {
		entries = entries[:sort.Search(len(entries), func(i int) bool { return entries[i].Position > keys[1].entries[0].Position })]
	}
	return slices.Clip(entries), time.Time{}
}

// delivered removes the first of the entries that next returned.
func (b *backlog) delivered(entries []client.Entry) {
	for i := range entries {
		b.bytes -= entryBytes + len(entries[i].Payload)
	}
	key := entries[0].Key
	b.halves = slices.DeleteFunc(b.halves, func(at ledger.Position) bool { return at == entries[0].Position })
	clear(entries)
	w := b.waiting[key]
	if w == nil {
		b.queue = b.queue[len(entries):]
		return
	}
	w.entries = w.entries[len(entries):]
	w.backoff.Reset()
}

// requeue ends the wait of each key that has caught up with the queue. It moves entries, so no delivery may be in progress.
func (b *backlog) requeue() {
	for key, w := range b.waiting {
		if !w.partial && b.beforeQueue(w.entries) == 0 {
			delete(b.waiting, key)
			b.queue = append(b.queue, w.entries...)
			slices.SortFunc(b.queue, func(x, y client.Entry) int { return cmp.Compare(x.Position, y.Position) })
		}
	}
}

// beforeQueue returns how many of a waiting key's entries come before the queue's first. No place could say that a later one is delivered.
func (b *backlog) beforeQueue(entries []client.Entry) int {
	return sort.Search(len(entries), func(i int) bool { return len(b.queue) > 0 && entries[i].Position > b.queue[0].Position })
}

// refused makes a key wait, and gives the queue as much time as the try took.
func (b *backlog) refused(key string, began, now time.Time) {
	b.queueFirstUntil = now.Add(now.Sub(began))
	w := b.setAside(key)
	w.retryAt = now.Add(w.backoff.Next())
}

// setAside takes a key's entries out of the queue.
func (b *backlog) setAside(key string) *waitingKey {
	w := b.waiting[key]
	if w == nil {
		w = &waitingKey{backoff: pace.NewBackoff(minBackoff, maxRetryEvery)}
		b.waiting[key] = w
		for i := range b.queue {
			if b.queue[i].Key == key {
				w.entries = append(w.entries, b.queue[i])
			}
		}
		b.queue = slices.DeleteFunc(b.queue, func(e client.Entry) bool { return e.Key == key })
	}
	return w
}

// place returns what to save, given how far the log has been read.
func (b *backlog) place(readTo ledger.Position) Shard {
	place := b.inherited
	place.Next = max(readTo, b.addedTo)
	if b.stranded {
		place.Next = b.addedTo
	}
	if len(b.queue) > 0 {
		place.Next = b.queue[0].Position
	}
	if b.blind {
		return place
	}
	place.Waiting = nil
	for _, w := range b.waiting {
		if len(w.entries) > 0 && w.entries[0].Position < place.Next { // a key that has caught up stays until requeue
			place.Waiting = append(place.Waiting, w.entries[0].Position)
		}
	}
	slices.Sort(place.Waiting)
	return place
}
