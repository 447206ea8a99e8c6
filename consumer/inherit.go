package consumer

import (
	"bytes"
	"errors"
	"fmt"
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
		w.persist(position, func() error {
			found, err := w.readWaiting(position, client.Query{From: position, Before: position + 1})
			firsts = append(firsts, found...)
			return err
		})
	}
	if !w.setKeysAside(firsts) {
		return
	}
	for _, first := range firsts {
		w.persist(first.Position, func() error {
			later, err := w.readWaiting(first.Position, client.Query{From: first.Position + 1, Before: w.inherited.Next, Key: first.Key})
			if err == nil {
				w.complete(&first, later)
			}
			return err
		})
	}
}

// persist tries until it succeeds, or the worker is to stop.
func (w *worker) persist(position ledger.Position, try func() error) {
	backoff := pace.NewBackoff(minBackoff, maxRetryEvery)
	for err := try(); err != nil && w.working.Err() == nil; err = try() {
		w.feed.logger.Warn("a waiting entry cannot be read", "shard", w.lease.Shard, "position", uint64(position), "error", err)
		await.Sleep(w.working, backoff.Next())
	}
}

// readWaiting returns what a range has of the entry that waits at a position, and of the query's key's chosen entries.
// It passes discarded entries only if a person has said so.
func (w *worker) readWaiting(position ledger.Position, query client.Query) (found []client.Entry, _ error) {
	if query.From >= query.Before {
		return nil, nil
	}
	query.Follow = true // the node may be behind
	for e, err := range w.feed.log.Read(w.working, query) {
		if gone, ok := errors.AsType[*client.GoneError](err); ok && gone.First > query.From {
			id := fmt.Sprintf("%d-%s", position, discarded)
			if !slices.Contains(w.feed.filter.Skip, id) {
				return nil, fmt.Errorf("entries that were waiting have been discarded: settle the entry at position %d, and its key's later ones before position %d, "+
					"and then give --skip %s", position, w.inherited.Next, id)
			}
			w.feed.logger.Warn("discarded entries are skipped, as asked", "id", id)
			w.feed.noteSkipped(w.inherited.Next)
			query.From = gone.First
			rest, err := w.readWaiting(position, query)
			return append(found, rest...), err
		}
		if err != nil {
			return nil, err
		}
		if e.Position == position || e.Key == query.Key && !IsRecord(&e) && w.feed.filter.chooses(&e) {
			e.Payload = bytes.Clone(e.Payload)
			found = append(found, e)
		}
	}
	return found, nil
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
			w.feed.bytes -= entryBytes + len(first.Payload)
			w.delivered(key.entries[:1])
		}
	})
}

func (w *worker) insert(key *waitingKey, at int, entries ...client.Entry) {
	key.entries = slices.Insert(key.entries, at, entries...)
	for i := range entries {
		size := entryBytes + len(entries[i].Payload)
		w.bytes += size
		w.feed.bytes += size
	}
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
