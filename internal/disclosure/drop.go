package disclosure

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/await"
)

// Only routine records are dropped, and only beyond the store's bound.
//
// Invariant: a node drops a file only if each of its batches
//   - is in enough stores of the archive (archive.go); or
//   - tells only of entries that the log has discarded; or
//   - is at enough keepers, and this node is not one.
//
// Otherwise the store grows beyond its bound, and allowance.go keeps the disk from filling.

// dropEvery is how often a store that is beyond its bound looks for files to drop.
const dropEvery = 2 * time.Second

// keepDropping has no timer while the store is within its bound.
func (r *Recorder) keepDropping(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.store.outgrown:
		}
		for r.store.over.Load() && ctx.Err() == nil {
			if !r.dropOne(ctx) {
				await.Sleep(ctx, dropEvery)
			}
		}
	}
}

// dropOne drops a series' oldest file, of the largest series that can spare one, and reports whether there was any.
func (r *Recorder) dropOne(ctx context.Context) bool {
	spare, safe := r.handedOver(), func(*batch) bool { return true }
	if r.config.Keeps() {
		discarded := r.discarded(ctx)
		spare = func(f *file) bool { return discarded(f.last.Time) }
		safe = func(b *batch) bool { return discarded(b.Time) }
	}
	return slices.ContainsFunc(r.store.oldestFiles(spare), func(t tail) bool {
		dropped, _ := r.store.dropIf(t, safe) // a disk that fails is reported when it refuses a batch
		return dropped
	})
}

// discarded returns a test of whether a batch that was signed at some time can tell only of entries that the log has discarded.
func (r *Recorder) discarded(ctx context.Context) func(signed uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	signedBefore := max(r.config.DiscardedBefore(ctx), clockSlackMillis) - clockSlackMillis
	return func(signed uint64) bool { return signed < signedBefore }
}

// handedOver returns a test of whether as many of the present keepers have all of a file as a node hands its batches to.
// The test requires the store's lock.
func (r *Recorder) handedOver() func(*file) bool {
	keepers := r.setKeepers(r.config.Keepers())
	enough := max(1, min(copies, len(r.preferForeign(keepers))))
	return func(f *file) bool {
		holders := 0
		for _, k := range keepers {
			if f.sentTo(k.Key, k.run.Load()) == f.size {
				holders++
			}
		}
		return holders >= enough
	}
}

// oldestFiles returns each routine series' oldest file that is spare, largest series first. A series' only file is never spare: the next run links to it.
func (s *store) oldestFiles(spare func(*file) bool) (oldest []tail) {
	_ = s.locked(func() error { // a store that cannot be loaded has none
		for _, in := range slices.SortedFunc(maps.Values(s.series), func(a, b *series) int { return cmp.Compare(b.cost, a.cost) }) {
			if !in.id.outOfScope && len(in.files) > 1 && spare(in.files[0]) {
				oldest = append(oldest, tail{series: in.id, file: in.files[0], until: in.files[0].size})
			}
		}
		return nil
	})
	return oldest
}

// noteCost requires the lock. It is called whenever the files have changed.
func (s *store) noteCost() {
	over := s.largestOverBound() != nil
	s.over.Store(over)
	s.changed.Raise()
	if over {
		s.outgrown.Raise()
	}
}
