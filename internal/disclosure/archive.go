package disclosure

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// Each keeper reads what the others have archived, takes any batch that it lacks, and stores those that the archive lacks.
// So a keeper on an empty disk restores the records by itself. A file is dropped only once its batches have been stored again,
// in large objects, and read back. A search reads only those.

// archiveEvery is a keeper's round. It stores a batch in the second round that finds it lacking, since another keeper has usually done so by then.
const archiveEvery = archive.MaxLag / 4

// keepArchiving only scrubs while the archive is known to have every batch.
func (r *Recorder) keepArchiving(ctx context.Context) {
	if r.config.Archive == nil || !r.config.Credentials.Seat {
		return
	}
	var waiting []tail
	for soundAt, rest := time.Now(), time.Duration(0); await.Sleep(ctx, rest); {
		var err error
		rest = pace.SlowestRetry
		if r.config.ArchiveFound() {
			rest = archiveEvery
			if !r.catalogued || len(waiting) > 0 || r.store.overBound() {
				err = r.archiveRound(ctx, waiting)
			}
			if err == nil {
				err = r.scrubRound(ctx)
			}
			r.catalogued = err == nil
			if r.catalogued {
				waiting, err = r.unarchived()
			}
		} else {
			r.catalogued = false // it may come back empty
		}
		if err == nil {
			soundAt = time.Now()
			r.archiveFailure.Store(nil)
		} else if time.Since(soundAt) > 2*archive.MaxLag {
			r.archiveFailure.Store(&err)
		}
	}
}

// ArchiveProblems says if this keeper has long failed to archive the records.
func (r *Recorder) ArchiveProblems() []string {
	if err := r.archiveFailure.Load(); err != nil {
		return []string{fmt.Sprintf("%s cannot archive the records of access: %v", r.config.Credentials.Name, *err)}
	}
	return nil
}

func (r *Recorder) archiveRound(ctx context.Context, waiting []tail) error {
	if err := r.refresh(ctx, &r.old, takeNone); err != nil {
		return err
	} else if err := r.refresh(ctx, &r.recent, r.restore); err != nil {
		return err
	}
	if slices.ContainsFunc(waiting, func(t tail) bool { return len(r.recent.lacking(t.series, t.have)) > 0 }) {
		if err := r.storeUnarchived(ctx); err != nil {
			return err
		} else if err := r.refresh(ctx, &r.recent, r.restore); err != nil {
			return err
		}
	}
	for r.config.ArchiveSafe() {
		due := r.store.dueToDrop()
		if due == nil {
			break
		} else if err := r.upload(ctx, &r.old, []tail{*due}); err != nil {
			return err
		} else if err := r.refresh(ctx, &r.old, takeNone); err != nil {
			return err
		} else if dropped, err := r.store.dropIf(*due, r.old.has); !dropped {
			return err
		}
	}
	return nil
}

func takeNone([]*batch) error { return nil }

// restore adds those of the archive's batches to the store that no keeper has dropped.
func (r *Recorder) restore(batches []*batch) error {
	for _, batches := range bySeries(slices.DeleteFunc(batches, func(b *batch) bool { return !b.OutOfScope && r.old.has(b) })) {
		if err := r.store.add(batches); err != nil {
			return err
		}
	}
	return nil
}

// unarchived lists the files that have a batch which the archive is not known to have.
func (r *Recorder) unarchived() ([]tail, error) {
	return r.store.tails(ledger.Key{}, 0, func(id seriesID, have held) bool { return len(r.recent.lacking(id, have)) > 0 })
}

func (r *Recorder) storeUnarchived(ctx context.Context) error {
	files, err := r.unarchived()
	if err != nil {
		return err
	}
	return r.upload(ctx, &r.recent, files)
}

// upload stores the batches of some files that a catalog lacks.
func (r *Recorder) upload(ctx context.Context, c *catalog, files []tail) error {
	for i, t := range files {
		files[i].have = c.lacking(t.series, t.have)
	}
	for len(files) > 0 {
		lacking, count := offerOf(files)
		err := r.store.eachPage(files[:count], lacking.Offered, func(batches [][]byte, bytes int) error {
			await.Sleep(ctx, r.config.Spare(bytes))
			ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
			defer cancel()
			return r.config.Archive.PutRecords(ctx, c.kind, batches)
		})
		if err != nil {
			return err
		}
		files = files[count:]
	}
	return nil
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

// searchArchive passes each batch that keepers have dropped to found, unless a search has seen it. It reports whether it could read all.
func (r *Recorder) searchArchive(ctx context.Context, histories map[seriesID]*history, found func(hashed)) (whole bool) {
	seen, anyDropped := new(catalog), !r.old.empty()
	seen.reset()
	for _, h := range histories {
		anyDropped = anyDropped || h.dropped != place{}
	}
	if r.config.Archive == nil || !anyDropped {
		return true
	}
	for id, h := range histories {
		for _, l := range h.links {
			seen.add(id, l.Run, ranges.Range{Low: l.Number, High: l.Number})
		}
	}
	whole = true
	err := r.eachObject(ctx, r.old.kind, 0, func(archive.Name) bool { return true }, func(_ archive.Name, batches []hashed, damaged bool) error {
		whole = whole && !damaged
		for _, b := range batches {
			if !seen.has(b.batch) {
				seen.add(b.series(), b.Run, ranges.Range{Low: b.Number, High: b.Number})
				found(b)
			}
		}
		return nil
	})
	for id, h := range histories {
		if seen.have[id][h.dropped.Run].Has(h.dropped.Number) { // any earlier batch that is lacking shows as a hole
			h.dropped = place{}
		}
	}
	return whole && err == nil
}
