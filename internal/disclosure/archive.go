package disclosure

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// In each store of the archive, a keeper reads what the others have put there, takes any batch that it lacks, and stores those
// that the store lacks. So a keeper on an empty disk restores the records by itself, from any one store.
//
// Invariant: a keeper drops a file only once it has read each of its batches back, in large objects, from as many safe stores
// as the log needs copies. A search reads only those objects.

// archiveEvery is a keeper's round. It stores a batch in the second round that finds it lacking, since another keeper has usually done so by then.
const archiveEvery = archive.MaxLag / 4

// keepArchiving only scrubs a store while that is known to have every batch.
func (r *Recorder) keepArchiving(ctx context.Context) {
	if r.config.Archives == nil || !r.config.Credentials.Seat {
		return
	}
	for rest := time.Duration(0); await.Sleep(ctx, rest); {
		rest = pace.SlowestRetry
		all := r.remotes()
		for _, to := range all {
			if to.Found {
				rest = archiveEvery
				to.note(r.catchUp(ctx, to))
			} else {
				to.catalogued = false // it may come back empty
			}
		}
		r.dropArchived(ctx, all)
		for _, to := range all {
			if to.catalogued {
				to.note(r.scrubRound(ctx, to, all))
			}
			if to.catalogued {
				waiting, err := r.unarchived(to)
				to.waiting = waiting
				to.note(err)
			}
			to.endRound()
		}
	}
}

// ArchiveProblems says if this keeper has long failed to archive the records.
func (r *Recorder) ArchiveProblems() (problems []string) {
	all := r.remotes()
	for _, to := range all {
		if err := to.failure.Load(); err != nil && len(all) > 1 {
			problems = append(problems, fmt.Sprintf("%s cannot archive the records of access in store %s: %v", r.config.Credentials.Name, to.Name, *err))
		} else if err != nil {
			problems = append(problems, fmt.Sprintf("%s cannot archive the records of access: %v", r.config.Credentials.Name, *err))
		}
	}
	return problems
}

// catchUp reads a store's new objects, and stores the batches that it has lacked for a round. It does nothing if the store has every batch.
func (r *Recorder) catchUp(ctx context.Context, to remote) error {
	if to.catalogued && len(to.waiting) == 0 && !r.store.overBound() {
		return nil
	} else if err := r.refresh(ctx, to.Archive, &to.old, takeNone); err != nil {
		return err
	} else if err := r.refresh(ctx, to.Archive, &to.recent, r.restore); err != nil {
		return err
	}
	if slices.ContainsFunc(to.waiting, func(t tail) bool { return len(to.recent.lacking(t.series, t.have)) > 0 }) {
		if err := r.storeUnarchived(ctx, to); err != nil {
			return err
		} else if err := r.refresh(ctx, to.Archive, &to.recent, r.restore); err != nil {
			return err
		}
	}
	to.catalogued = true
	return nil
}

// dropArchived gives the stores each file that the bound would drop, and drops it if enough of them then have it.
func (r *Recorder) dropArchived(ctx context.Context, all []remote) {
	enough := func(stores []remote, has func(remote) bool) bool {
		without := func(in remote) bool { return !in.Safe || !in.catalogued || !has(in) }
		return len(slices.DeleteFunc(slices.Clone(stores), without)) >= r.config.Copies()
	}
	for enough(all, func(remote) bool { return true }) {
		due := r.store.dueToDrop()
		if due == nil {
			return
		}
		for _, to := range all {
			if to.catalogued {
				to.note(r.upload(ctx, to.Archive, &to.old, []tail{*due}))
			}
			if to.catalogued {
				to.note(r.refresh(ctx, to.Archive, &to.old, takeNone))
			}
		}
		all = r.remotes() // the log may have begun to drop a store meanwhile
		dropped, err := r.store.dropIf(*due, func(b *batch) bool { return enough(all, func(in remote) bool { return in.old.has(b) }) })
		if !dropped {
			for _, to := range all {
				to.note(err)
			}
			return
		}
	}
}

func takeNone([]*batch) error { return nil }

// restore adds those of a store's batches to this node's own that no keeper has dropped.
func (r *Recorder) restore(batches []*batch) error {
	all := r.remotes()
	dropped := func(b *batch) bool {
		return !b.OutOfScope && slices.ContainsFunc(all, func(in remote) bool { return in.old.has(b) })
	}
	for _, batches := range bySeries(slices.DeleteFunc(batches, dropped)) {
		if err := r.store.add(batches); err != nil {
			return err
		}
	}
	return nil
}

// unarchived lists the files that have a batch which a store is not known to have.
func (r *Recorder) unarchived(in remote) ([]tail, error) {
	return r.store.tails(ledger.Key{}, 0, func(id seriesID, have held) bool { return len(in.recent.lacking(id, have)) > 0 })
}

func (r *Recorder) storeUnarchived(ctx context.Context, to remote) error {
	files, err := r.unarchived(to)
	if err != nil {
		return err
	}
	return r.upload(ctx, to.Archive, &to.recent, files)
}

// archiveAtStop stores the last batches in all the stores at once, since there is little time.
func (r *Recorder) archiveAtStop(ctx context.Context) {
	var uploads sync.WaitGroup
	for _, to := range r.remotes() {
		if to.catalogued && to.Found {
			uploads.Go(func() { _ = r.storeUnarchived(ctx, to) }) // or else another keeper does, or the next run
		}
	}
	uploads.Wait()
}

// upload stores the batches of some files that a catalog lacks.
func (r *Recorder) upload(ctx context.Context, to Archive, c *catalog, files []tail) error {
	for i, t := range files {
		files[i].have = c.lacking(t.series, t.have)
	}
	for len(files) > 0 {
		lacking, count := offerOf(files)
		err := r.store.eachPage(files[:count], lacking.Offered, func(batches [][]byte, bytes int) error {
			return r.put(ctx, to, c.kind, batches, bytes)
		})
		if err != nil {
			return err
		}
		files = files[count:]
	}
	return nil
}

func (r *Recorder) put(ctx context.Context, to Archive, kind archive.Kind, batches [][]byte, bytes int) error {
	await.Sleep(ctx, r.config.Spare(bytes))
	ctx, cancel := context.WithTimeout(archive.Check.Apply(ctx), archive.ReadTimeout)
	defer cancel()
	return to.PutRecords(ctx, kind, batches)
}

func (s *store) overBound() bool { return s.dueToDrop() != nil }

// dueToDrop returns the file that the bound would drop next, or nil.
func (s *store) dueToDrop() (due *tail) {
	_ = s.locked(func() error { // a store that cannot be loaded has none
		if in := s.largestOverBound(); in != nil {
			f := in.files[0]
			due = &tail{in.id, f, maps.Clone(f.have), 0, f.size}
		}
		return nil
	})
	return due
}

// dropIf drops a series' oldest file, if it has not grown and each of its sound batches is safe elsewhere.
func (s *store) dropIf(t tail, safe func(*batch) bool) (dropped bool, _ error) {
	batches, err := s.read(t.file.name, 0, t.until)
	if err != nil || slices.ContainsFunc(batches, func(b *batch) bool { return !safe(b) }) {
		return false, err
	}
	err = s.locked(func() error {
		in := s.series[t.series]
		dropped = slices.Index(in.files, t.file) == 0 && t.file.size == t.until
		if !dropped {
			return nil
		}
		return s.dropOldest(in)
	})
	return dropped && err == nil, err
}
