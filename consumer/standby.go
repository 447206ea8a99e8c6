package consumer

import (
	"math"

	"example.com/kestrel/ledger"
)

// Only work left undone shows that a holder has died, and a reader that lags has yet to see that work. So an instance looks
// its consumer's record up each second, reads nothing that the record calls delivered, and doubts the holders while it is still behind.

// farBehind is how many entries a reader may be behind before that counts. It keeps records alone from prompting more records.
const farBehind = 64

// skipDelivered moves the reader on to the first position that any shard may still need. It needs the feed's lock.
func (f *feed) skipDelivered() {
	needed := ledger.Position(math.MaxUint64)
	for i, s := range f.record.Shards {
		if w := f.workers[i]; w != nil {
			s.Next = w.addedTo
		}
		needed = min(needed, s.Next)
	}
	if needed > f.readTo+farBehind {
		f.readTo = needed
		f.endRead()
	}
}

// hasWorkFor reports whether another instance has cause to write, or may have cause that the reader has not come to.
func (f *feed) hasWorkFor(id string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	lags := f.end > f.readTo+farBehind
	for i, s := range f.record.Shards {
		if s.Holder == id && (lags || f.afterChosen[i] > s.Next || f.readTo >= s.Next+saveEveryEntries) {
			return true
		}
	}
	return false
}
