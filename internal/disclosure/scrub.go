package disclosure

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/ranges"
)

// A scrub reads one kind of object over and over, a few in each round. What a whole pass has found takes the catalog's place.
// So the batches of an object that has rotted or gone count as lacking, and are stored again.
type scrub struct {
	found     *catalog // nil between passes
	after     archive.Name
	restUntil time.Time
}

// scrubRound also takes back any batch whose large object is lost, so that it is stored in another.
func (r *Recorder) scrubRound(ctx context.Context) error {
	if err := r.scrubSome(ctx, &r.old, 1, takeNone); err != nil {
		return err
	}
	discards := r.config.KeepsAll == nil || !r.config.KeepsAll()
	return r.scrubSome(ctx, &r.recent, readAtOnce, func(batches []*batch) error {
		return r.restore(slices.DeleteFunc(batches, func(b *batch) bool { return discards && !b.OutOfScope }))
	})
}

func (r *Recorder) scrubSome(ctx context.Context, c *catalog, count int, take func([]*batch) error) error {
	s := &c.scrub
	if c.empty() || time.Now().Before(s.restUntil) {
		return nil
	} else if s.found == nil {
		s.found = new(catalog)
		s.found.reset()
	}
	names, err := ask.Within(ctx, callTimeout, func(ctx context.Context) ([]archive.Name, error) {
		return r.config.Archive.ListRecords(ctx, c.kind, s.after, count)
	})
	if err != nil {
		return err
	}
	for _, n := range names {
		sound, err := r.readObject(ctx, c.kind, n)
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
