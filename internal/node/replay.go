package node

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// unreplayed is what a start may have left on the disk, for want of a block or a charter that it could not read.
type unreplayed struct {
	snapshot *state.Snapshot
	top      ledger.Height   // of the committed blocks
	pending  []*ledger.Block // above those
}

func (n *node) unreplayed(durable *chain.Disk) unreplayed {
	top := n.store.Inventory().Top.Height
	pending := slices.DeleteFunc(slices.Clone(durable.Pending), func(b *ledger.Block) bool { return b.Height <= top })
	return unreplayed{durable.Snapshot, top, pending}
}

// finishReplay gives the core what a hole kept from it at the start, once the disk can be read or backfill has closed the hole.
// The core usually has the committed blocks from a peer first. But if every acceptor has such a hole, none is ahead of the others.
// The pending blocks must follow: the node names the highest in every promise, and no round can open until some node supplies it.
func (n *node) finishReplay(ctx context.Context, rest unreplayed) {
	for at := n.Status().Committed.Height; at < rest.top && ctx.Err() == nil; {
		next := n.replayFrom(ctx, at+1, rest.snapshot)
		if next <= at {
			n.awaitMending(ctx)
		}
		at = max(next, n.Status().Committed.Height)
	}
	pending := n.resume(ctx, rest.pending)
	for len(pending) > 0 && ctx.Err() == nil {
		n.awaitMending(ctx)
		pending = n.resume(ctx, pending)
	}
}

// awaitMending rests, and then gives back to the lineage any charter that it forgot because the disk would not read it.
func (n *node) awaitMending(ctx context.Context) {
	await.Sleep(ctx, pace.SlowestRetry)
	charters := n.store.CharterStore()
	for _, hash := range charters.Lost() {
		charters.Load(hash)
	}
	n.lineage.Recall(charters, charters.Links()...)
}

// resume gives the core pending blocks, and returns those that it cannot take yet.
func (n *node) resume(ctx context.Context, pending []*ledger.Block) []*ledger.Block {
	early := make(chan []*ledger.Block, 1)
	n.wait(ctx, func() { early <- n.core.Resume(pending) })
	select {
	case left := <-early:
		return left
	case <-time.After(pace.SlowestRetry): // a halted loop drops what it is given
	case <-ctx.Done():
	}
	return pending
}

// replayFrom steps the core with one span from the disk, and returns the core's height, or 0 if there is no such span.
func (n *node) replayFrom(ctx context.Context, from ledger.Height, snapshot *state.Snapshot) ledger.Height {
	m := new(paxos.Blocks)
	if snapshot != nil && from < snapshot.Height { // what is below it may have been dropped
		from, m.Snapshot = snapshot.Height, snapshot
	}
	span, err := n.store.Read(from, paxos.FetchBytes)
	if err != nil {
		return 0
	}
	m.Certificate = span.Certificate
	for _, b := range span.Blocks {
		opened, err := state.Open(b)
		if err != nil {
			return 0
		}
		m.Committed = append(m.Committed, opened)
	}
	tip, _ := replicated{n}.Take(ctx, n.seat.Node, m) // what the core refuses is left to come from a peer
	return tip.Height
}
