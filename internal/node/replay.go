package node

import (
	"context"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// finishReplay gives the core the committed blocks that a hole kept from it at the start, once backfill has closed the hole.
// The core usually has them from a peer first. But if every acceptor has such a hole, none is ahead of the others.
func (n *node) finishReplay(ctx context.Context, top ledger.Height) {
	for at := n.Status().Committed.Height; at < top && ctx.Err() == nil; {
		next := n.replayFrom(ctx, at+1)
		if next <= at {
			await.Sleep(ctx, pace.SlowestRetry)
		}
		at = max(next, n.Status().Committed.Height)
	}
}

// replayFrom steps the core with one span from the disk, and returns the core's height, or 0 if there is no such span.
func (n *node) replayFrom(ctx context.Context, from ledger.Height) ledger.Height {
	span, err := n.store.Read(from, paxos.FetchBytes)
	if err != nil {
		return 0
	}
	m := &paxos.Blocks{Certificate: span.Certificate}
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
