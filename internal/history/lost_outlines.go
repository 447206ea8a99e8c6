package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/store/blockstore"
)

// A block that a recovery has written off may still have its outline, which shows whose entries were lost. Without it no patient's
// history is complete. With no archive the acceptors pass it on, though the log does not record whether it has survived.

// lostOutlines returns the blocks that are written off, and whose outlines this node lacks and should look for.
func (h *History) lostOutlines() (blocks blockstore.Ranges) {
	status := h.config.Status()
	if self := status.Membership.Member(h.config.Self); self == nil || !self.Acceptor || status.Membership.HasArchive() {
		return nil
	}
	for _, run := range status.Membership.Custody.Lost {
		blocks = append(blocks, h.store.Inventory().Held.Holes(run.Overlap(h.retained(status)))...)
	}
	return blocks
}

// seeksLostOutlines reports whether a peer may have one of those outlines.
func (h *History) seeksLostOutlines() bool {
	return len(h.lostOutlines().Minus(*h.stock.outlineless.Load())) > 0
}

// copyLostOutlines goes on asking for what it has done without, since the node that has it may start late.
func (b *backfill) copyLostOutlines(ctx context.Context) time.Duration {
	holes := b.lostOutlines()
	var doubt error
	for _, hole := range slices.Backward(holes) {
		if !b.store.Inventory().Held.Has(hole.High + 1) { // which names the top of the hole
			continue
		}
		switch err := b.fillBlocks(ctx, hole); {
		case err == nil:
			return 0
		case b.holdersSilent(err):
			doubt = fmt.Errorf("the outlines of %v cannot be copied: %w", hole, err)
		default:
			b.stock.outlineless.Store(new(b.stock.outlineless.Load().With(hole)))
		}
	}
	b.report(unoutlined, doubt)
	switch {
	case len(holes) == 0:
		return b.unhurried(follow.SlowPoll)
	case b.seeksLostOutlines():
		return retainInterval
	}
	return forgoneRetry
}

// holdersSilent reports whether a search has missed so many acceptors and leavers that they may be all that have copied an outline.
func (h *History) holdersSilent(err error) bool {
	silent, some := errors.AsType[*silentError](err)
	if !some {
		return false
	}
	acceptors, missed := 0, 0
	for _, m := range h.config.Status().Membership.Members {
		if m.Acceptor {
			acceptors++
		}
		if slices.Contains(silent.peers, m.Key()) && (m.Acceptor || h.awaitedLeaver(m.Key())) {
			missed++
		}
	}
	return missed > acceptors/2
}
