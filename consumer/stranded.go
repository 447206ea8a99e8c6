package consumer

import (
	"fmt"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// passGone moves the reader over entries that the log has discarded. Each shard that may have been owed some waits there for a person.
// It fails if no shard of the consumer could go on.
func (f *feed) passGone(gone *client.GoneError) error {
	anyGoesOn := slices.ContainsFunc(f.record.Shards, func(s Shard) bool { return s.Next >= gone.Next() })
	skip := "" // that would let the waiting shards go on
	for _, w := range f.workers {
		if w == nil || w.stranded {
			continue
		}
		w.addedTo = max(w.addedTo, f.readTo)
		switch {
		case w.addedTo >= gone.Next():
			anyGoesOn = true
		case gone.Next() <= f.filter.settledBefore(w.lease.Era):
			f.logger.Warn("discarded entries are skipped, as asked", "shard", w.lease.Shard, "from", uint64(w.addedTo), "before", uint64(gone.Next()))
			w.noteGap(gone.Next())
			anyGoesOn = true
		default:
			w.stranded, skip = true, fmt.Sprintf(settledID, w.lease.Era, gone.Next())
		}
	}
	f.readTo = gone.Next()
	advice := fmt.Sprintf("settle the entries before position %d, and then give --skip %s. "+
		"If the log discards more meanwhile, settle up to a later position, and name that", gone.Next(), skip)
	switch {
	case skip == "":
	case !anyGoesOn:
		return fmt.Errorf("%w. To go on, %s", gone, advice)
	default:
		f.logger.Error("shards wait, because their next entries have been discarded: " + advice)
	}
	return nil
}

// noteGap records that the shard has skipped discarded entries, which no one can list. It needs the feed's lock.
func (w *worker) noteGap(before ledger.Position) {
	w.afterGap = max(w.afterGap, before)
	w.feed.skippedTo = max(w.feed.skippedTo, before)
}

// leaveGap has the sink opened again if its lease's From has become untrue.
func (w *worker) leaveGap() {
	w.feed.mu.Lock()
	from := w.afterGap
	w.feed.mu.Unlock()
	if from > w.lease.From {
		w.closeSink()
		w.lease.From = from
	}
}
