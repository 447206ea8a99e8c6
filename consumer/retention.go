package consumer

import (
	"context"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// leastPassed keeps the records of a few consumers from prompting each other in a log that has nothing else.
const leastPassed = 16

// watchRetention has a scoped instance save its place before the log discards it. Such an instance cannot tell the orders that it passes over
// from other consumers' records, so to save for each would keep an idle log growing. It saves once its place is in the older half of what the log keeps.
func (f *feed) watchRetention(ctx context.Context) error {
	var checked ledger.Position
	for f.log.Scoped() && await.Sleep(ctx, 2*beat) {
		saved, readTo := f.oldestSaved()
		if readTo == checked || readTo < saved+leastPassed {
			continue
		}
		checked = readTo
		if passed := readTo - saved; passed > saved || f.isDiscarded(ctx, saved-passed) {
			f.mu.Lock()
			f.afterOrder = max(f.afterOrder, readTo)
			f.mu.Unlock()
		}
	}
	return nil
}

// oldestSaved returns the earliest place that the record has for this instance's shards, and how far the log has been read.
func (f *feed) oldestSaved() (saved, readTo ledger.Position) {
	f.mu.Lock()
	defer f.mu.Unlock()
	saved = f.readTo
	for i, w := range f.workers {
		if w != nil {
			saved = min(saved, f.record.Shards[i].Next)
		}
	}
	return saved, f.readTo
}

// isDiscarded is false if the log cannot be asked.
func (f *feed) isDiscarded(ctx context.Context, position ledger.Position) bool {
	discarded, err := f.log.Discarded(ctx, position)
	return discarded && err == nil
}
