package consumer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// inherit reads the entries that the shard's last holder left waiting. They may be far back, in an archive that is away,
// or discarded. So the feed's reader, which all shards share, does not go back for them.
func (w *worker) inherit() {
	var firsts []client.Entry
	for _, position := range w.inherited.Waiting {
		w.persist(func() error {
			for e, err := range w.feed.log.Read(w.working, client.Query{From: position, Before: position + 1, Follow: true}) { // the node may be behind
				if errors.As(err, new(*client.GoneError)) {
					return w.passDiscarded(position)
				} else if err != nil {
					return err
				}
				e.Payload = bytes.Clone(e.Payload)
				firsts = append(firsts, e)
			}
			return nil
		})
	}
	if w.setKeysAside(firsts) {
		w.persist(w.completeKeys)
	}
}

// persist tries until it succeeds, or the worker is to stop.
func (w *worker) persist(try func() error) {
	backoff := pace.NewBackoff(minBackoff, maxRetryEvery)
	for err := try(); err != nil && w.working.Err() == nil; err = try() {
		w.feed.logger.Warn("a waiting entry cannot be read", "shard", w.lease.Shard, "error", err)
		await.Sleep(w.working, backoff.Next())
	}
}

// passDiscarded fails unless a person has settled what the log has discarded of the key that waits at a position.
func (w *worker) passDiscarded(position ledger.Position) error {
	id := fmt.Sprintf("%d-%s", position, discarded)
	if !slices.Contains(w.feed.filter.Skip, id) {
		return fmt.Errorf("entries that were waiting have been discarded: settle the entry at position %d, and its key's later ones before position %d, "+
			"and then give --skip %s", position, w.inherited.Next, id)
	}
	w.feed.logger.Warn("discarded entries are skipped, as asked", "id", id)
	w.feed.mu.Lock()
	defer w.feed.mu.Unlock()
	w.noteGap(w.inherited.Next)
	return nil
}

// A partialKey is an inherited key whose later entries are being read.
type partialKey struct {
	*worker
	first client.Entry
	later []client.Entry
}

// partialKeys returns those of all the feed's shards, and a query that covers them.
func (f *feed) partialKeys() (map[string]*partialKey, client.Query) {
	f.mu.Lock()
	defer f.mu.Unlock()
	keys, query := map[string]*partialKey{}, client.Query{From: math.MaxUint64, Follow: true}
	for _, w := range slices.DeleteFunc(slices.Clone(f.workers), func(w *worker) bool { return w == nil }) {
		for name, key := range w.waiting {
			if key.partial {
				keys[name] = &partialKey{worker: w, first: key.entries[0]}
				query.From, query.Before = min(query.From, key.entries[0].Position), max(query.Before, w.inherited.Next)
				query.Key = name
			}
		}
	}
	if len(keys) > 1 {
		query.Key = ""
	}
	return keys, query
}

// completeKeys reads the later entries of every shard's inherited keys in one pass, since a failover brings many at once.
func (w *worker) completeKeys() (failure error) {
	f := w.feed
	if err := f.backfill.Acquire(w.working, 1); err != nil {
		return err
	}
	defer f.backfill.Release(1)
	keys, query := f.partialKeys()
	for query.From < query.Before {
		reached, err := f.collect(w.working, query, keys)
		gone, isGone := errors.AsType[*client.GoneError](err)
		if err == nil {
			break
		} else if !isGone || gone.Next() <= reached {
			return err
		}
		for name, key := range keys {
			if key.first.Position >= gone.Next() || key.inherited.Next <= reached {
				continue
			}
			if err := key.passDiscarded(key.first.Position); err != nil {
				failure = err
				delete(keys, name)
			}
		}
		query.From = gone.Next()
	}
	for _, key := range keys {
		key.complete(&key.first, key.later)
	}
	return failure
}

// collect gives each key its chosen entries of a range, and returns how far it has read.
func (f *feed) collect(ctx context.Context, query client.Query, keys map[string]*partialKey) (ledger.Position, error) {
	reached := query.From
	for e, err := range f.log.Read(ctx, query) {
		if err != nil {
			return reached, err
		}
		reached = e.Position + 1
		key := keys[e.Key]
		if key != nil && key.first.Position < e.Position && e.Position < key.inherited.Next && !IsRecord(&e) && f.filter.chooses(&e) {
			e.Payload = bytes.Clone(e.Payload)
			key.later = append(key.later, e)
		}
	}
	return reached, ctx.Err()
}

// setKeysAside makes the keys of the given entries wait, and lets the rest of the shard go on. It reports false if the worker is to stop, and so may not know them all.
func (w *worker) setKeysAside(firsts []client.Entry) bool {
	return w.change(func() {
		for _, first := range firsts {
			key := w.setAside(first.Key)
			key.partial = true
			w.insert(key, 0, first)
		}
		w.blind = false
	})
}

// complete gives an inherited key the entries that follow its first. This instance's Match may not choose the first, though the last holder's did.
func (w *worker) complete(first *client.Entry, later []client.Entry) {
	chosen := w.feed.filter.chooses(first)
	w.change(func() {
		key := w.waiting[first.Key]
		key.partial = false
		w.insert(key, 1, later...)
		if !chosen {
			key.entries = key.entries[1:]
			w.count(-entryBytes - len(first.Payload))
		}
	})
}

func (w *worker) insert(key *waitingKey, at int, entries ...client.Entry) {
	key.entries = slices.Insert(key.entries, at, entries...)
	for i := range entries {
		w.count(entryBytes + len(entries[i].Payload))
		w.noteHalf(&entries[i])
	}
}

func (w *worker) count(size int) {
	w.bytes += size
	w.feed.bytes += size
}

// change alters the backlog, unless the worker is to stop.
func (w *worker) change(alter func()) bool {
	w.feed.mu.Lock()
	defer w.feed.mu.Unlock()
	if w.working.Err() != nil {
		return false
	}
	alter()
	w.wake.Raise()
	return true
}
