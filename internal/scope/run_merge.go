package scope

import (
	"context"
	"iter"
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk"
)

const (
	// At least mergeRuns runs are joined at once, so a row is written about ten times while the sets grow a millionfold.
	mergeRuns = 4
	// The newest runs are left apart. A recovery gives up the last seconds of a log, and with them each run that has any.
	unmergedRuns = 3
	// maxRunRows keeps a merge to a few minutes, and to 2.7 GB of spare disk.
	maxRunRows = 1 << 26
)

// hospitalsOf lists the hospitals that have rows in any of some runs, in order.
func hospitalsOf(runs []run) (names []string) {
	for _, r := range runs {
		names = append(names, r.hospitals()...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// mergedRows yields a hospital's rows in some runs, in order, from a key on. It joins the visits that a run's end has cut in two.
// So what it yields does not depend on how the blocks are divided into runs.
func mergedRows(runs []run, parted parting, hospital string, from pack.KeyHash) iter.Seq2[row, error] {
	type cursor struct {
		read rowReader // nil after the last rows
		rows []row
	}
	return func(yield func(row, error) bool) {
		cursors := make([]cursor, len(runs))
		for i, r := range runs {
			cursors[i].read = r.rows(hospital, from)
		}
		var held row
		for holding := false; ; {
			var least *cursor
			for i := range cursors {
				c := &cursors[i]
				if len(c.rows) == 0 && c.read != nil {
					var err error
					if c.rows, err = c.read(); err != nil {
						yield(row{}, err)
						return
					} else if len(c.rows) == 0 {
						c.read = nil
					}
				}
				if len(c.rows) > 0 && (least == nil || compareRows(c.rows[0], least.rows[0]) < 0) {
					least = c
				}
			}
			if least == nil {
				_ = holding && yield(held, nil)
				return
			}
			next := least.rows[0]
			least.rows = least.rows[1:]
			switch {
			case holding && next.key == held.key && parted.joins(held.visit, next.visit):
				held.last = max(held.last, next.last)
			case holding && !yield(held, nil):
				return
			default:
				held, holding = next, true
			}
		}
	}
}

// merge writes one file that stands for some consecutive runs, which may overlap.
func merge(ctx context.Context, folder disk.Folder, parted parting, runs ...run) (*fileRun, error) {
	return writeRun(ctx, folder, runs[0].extent().through(runs[len(runs)-1].extent()), func(w *runWriter) error {
		for _, hospital := range hospitalsOf(runs) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			for r, err := range mergedRows(runs, parted, hospital, pack.KeyHash{}) {
				if err != nil {
					return err
				}
				w.add(hospital, r)
			}
		}
		return nil
	})
}

// cut writes a file for the first blocks of a run. A visit that goes on beyond them ends at the last one's time, which is up to visitGapMillis too late.
func cut(ctx context.Context, folder disk.Folder, parted parting, whole run, kept extent) (*fileRun, error) {
	return writeRun(ctx, folder, kept, func(w *runWriter) error {
		for _, hospital := range hospitalsOf([]run{whole}) {
			for r, err := range mergedRows([]run{whole}, parted, hospital, pack.KeyHash{}) {
				if err != nil {
					return err
				} else if r.first < kept.End {
					r.last = min(r.last, kept.Until)
					w.add(hospital, r)
				}
			}
		}
		return nil
	})
}

// dueToMerge returns some consecutive files, with no hole between them, of which none has most of the rows. It returns nil if there are none.
func dueToMerge(runs []run) []run {
	runs = runs[:max(0, len(runs)-unmergedRuns)]
	for low := range runs {
		var due []run
		var total, largest uint64
		for high := low; high < len(runs); high++ {
			file, saved := runs[high].(*fileRun)
			if !saved || high > low && runs[high-1].extent().End < file.covered.From || total+file.size() > maxRunRows {
				break
			}
			total += file.size()
			largest = max(largest, file.size())
			if high-low+1 >= mergeRuns && 2*largest <= total {
				due = runs[low : high+1]
			}
		}
		if due != nil {
			return due
		}
	}
	return nil
}
