package disclosure

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// A scrub reads one kind of object over and over, a few in each round. What a whole pass has found takes the catalog's place.
// So the batches of an object that has rotted or gone count as lacking, and are stored again.
type scrub struct {
	found     *catalog // nil between passes
	after     archive.Name
	restUntil time.Time
}

// scrubRound gives the other stores any batch that it meets and they lack. So a store's lost object is made again from another's.
// It also takes back any batch whose large object is lost in every store, so that it is stored in a new one.
func (r *Recorder) scrubRound(ctx context.Context, from remote, all []remote) error {
	err := r.scrubSome(ctx, from.Archive, &from.old, 1, func(batches []*batch) error {
		r.share(ctx, from, all, archive.OldRecords, batches)
		return nil
	})
	if err != nil {
		return err
	}
	discarded := r.discarded(ctx)
	return r.scrubSome(ctx, from.Archive, &from.recent, readAtOnce, func(batches []*batch) error {
		r.share(ctx, from, all, archive.Records, batches)
		return r.restore(slices.DeleteFunc(batches, func(b *batch) bool { return !b.OutOfScope && discarded(b.Time) }))
	})
}

// share gives each other store those batches of one object that it lacks.
func (r *Recorder) share(ctx context.Context, from remote, all []remote, kind archive.Kind, batches []*batch) {
	for _, to := range all {
		if to.Name != from.Name && to.catalogued {
			to.note(r.give(ctx, to, kind, batches))
		}
	}
}

func (r *Recorder) give(ctx context.Context, to remote, kind archive.Kind, batches []*batch) error {
	c, take := &to.old, takeNone
	if kind == archive.Records {
		c, take = &to.recent, r.restore
	}
	if !slices.ContainsFunc(batches, func(b *batch) bool { return !c.has(b) }) {
		return nil
	} else if err := r.refresh(ctx, to.Archive, c, take); err != nil { // another keeper may have given them
		return err
	}
	var encoded [][]byte
	bytes := 0
	for _, b := range batches {
		if !c.has(b) {
			encoded = append(encoded, ledger.Marshal(b))
			bytes += len(encoded[len(encoded)-1])
		}
	}
	if len(encoded) == 0 {
		return nil
	} else if err := r.put(ctx, to.Archive, kind, encoded, bytes); err != nil {
		return err
	}
	return r.refresh(ctx, to.Archive, c, take)
}

func (r *Recorder) scrubSome(ctx context.Context, from Archive, c *catalog, count int, take func([]*batch) error) error {
	s := &c.scrub
	if c.empty() || time.Now().Before(s.restUntil) {
		return nil
	} else if s.found == nil {
		s.found = new(catalog)
		s.found.reset()
	}
	names, err := ask.Within(ctx, callTimeout, func(ctx context.Context) ([]archive.Name, error) {
		return from.ListRecords(ctx, c.kind, s.after, count)
	})
	if err != nil {
		return err
	}
	for _, n := range names {
		sound, err := r.readObject(ctx, from, c.kind, n)
		if err != nil && !archive.Unusable(err) {
			return err
		}
		var batches []*batch
		for _, b := range sound {
			batches = append(batches, b.batch)
			s.found.add(b.series(), b.Run, ranges.Range{Low: b.Number, High: b.Number})
		}
		if err := take(batches); err != nil {
			return err
		}
		s.after = n
	}
	if len(names) < count {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.have, c.changed = s.found.have, true
		*s = scrub{restUntil: time.Now().Add(archive.MaxLag)}
	}
	return nil
}
