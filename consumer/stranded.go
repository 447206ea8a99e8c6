package consumer

import (
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/client"
)

// passGone moves the reader over entries that the log has discarded. Each shard that may have been owed some waits there for a person.
// It fails if no shard of the consumer could go on.
func (f *feed) passGone(gone *client.GoneError) error {
	anyGoesOn := slices.ContainsFunc(f.record.Shards, func(s Shard) bool { return s.Next >= gone.First })
	var skips []string
	for _, w := range f.workers {
		if w == nil || w.stranded {
			continue
		}
		w.addedTo = max(w.addedTo, f.readTo)
		switch id := fmt.Sprintf("%d-%s", w.addedTo, discarded); {
		case w.addedTo >= gone.First:
			anyGoesOn = true
		case slices.Contains(f.filter.Skip, id):
			f.logger.Warn("discarded entries are skipped, as asked", "shard", w.lease.Shard, "id", id)
			f.skippedTo, anyGoesOn = max(f.skippedTo, gone.First), true
		default:
			w.stranded = true
			skips = append(skips, "--skip "+id)
		}
	}
	f.readTo = gone.First
	advice := fmt.Sprintf("settle the entries before position %d, and then give %s", gone.First, strings.Join(slices.Compact(slices.Sorted(slices.Values(skips))), " "))
	switch {
	case len(skips) == 0:
	case !anyGoesOn:
		return fmt.Errorf("%w. To go on, %s", gone, advice)
	default:
		f.logger.Error("shards wait, because their next entries have been discarded: " + advice)
	}
	return nil
}
