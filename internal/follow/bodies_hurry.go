package follow

import (
	"slices"

	"example.com/kestrel/internal/peer"
)

const (
	// A read that lacks more packs than this wants much of the log, and would use up the budget.
	maxHurriedPacks = 4
	// Each tick asks one more holder for a hurried body that has not come, up to this many.
	maxHurriedHolders = 2
)

// hurry asks a holder for each body that a read lacks. Each stays wanted from its forwarder.
func (f *scheduler) hurry(requests []bodyRequest) {
	f.lock()
	defer f.unlock()
	if !f.plan.replica() || len(requests) > maxHurriedPacks {
		return
	}
	for _, r := range requests {
		if w := f.wants[r.key.ID]; w != nil && w.class == live && len(w.hurriedFrom) == 0 {
			f.askNearestHolder(w)
		}
	}
}

// hurryAgain asks another holder for a hurried body that is late.
func (f *scheduler) hurryAgain(w *want) {
	if asked := len(w.hurriedFrom); asked > 0 && asked < maxHurriedHolders && f.now-w.hurriedAt > tickEvery/2 {
		f.askNearestHolder(w)
	}
}

// askNearestHolder asks in the class that has its own queue at the holder. A replica's key gets the background rate there.
func (f *scheduler) askNearestHolder(w *want) {
	if f.hurried.spent(f.now) {
		return
	}
	for _, node := range f.Nearest() {
		holds := len(w.holders) == 0 || slices.Contains(w.holders, node)
		if !holds || slices.Contains(w.hurriedFrom, node) || f.usable(node, w) == nil {
			continue
		}
		w.hurriedFrom = append(w.hurriedFrom, node)
		w.hurriedAt = f.now
		if owes := w.askedAt != 0 && w.line.source.node == node; !owes {
			f.hurried.charge(f.now, max(w.bytes, leastHurryBytes))
			f.config.Send(node, peer.Asks, encodeBodyFrame(&bodyAsk{urgent, []ref{{Key: w.key, Height: w.height}}}))
		}
		return
	}
}
