package node

import (
	"context"
	"sync"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A packInbox is news of packs for the core. Unlike the loop's events, none of it may be dropped,
// and none may block. The gateway bounds what is submitted, and the mempool what is stored.
type packInbox struct {
	mu        sync.Mutex
	submitted []*ledger.Pack
	synced    []*ledger.PackHeader
}

// Submit makes this node the home of a pack that has been checked whole. It never blocks.
func (n *node) Submit(p *ledger.Pack) {
	n.inbox.mu.Lock()
	n.inbox.submitted = append(n.inbox.submitted, p)
	n.inbox.mu.Unlock()
	n.poke()
}

func (n *node) onSynced(h *ledger.PackHeader) func() {
	return func() {
		n.inbox.mu.Lock()
		n.inbox.synced = append(n.inbox.synced, h)
		n.inbox.mu.Unlock()
		n.poke()
	}
}

func (in *packInbox) take() (submitted []*ledger.Pack, synced []*ledger.PackHeader) {
	in.mu.Lock()
	defer in.mu.Unlock()
	submitted, synced, in.submitted, in.synced = in.submitted, in.synced, nil, nil
	return submitted, synced
}

// stepPacks gives the core what is in the inbox.
func (n *node) stepPacks() {
	submitted, synced := n.inbox.take()
	for _, p := range submitted {
		n.core.Submit(p)
	}
	for _, h := range synced {
		n.core.Synced(h)
	}
}

// storePacks carries out the effects that make packs durable.
func (n *node) storePacks(effects *paxos.Effects) {
	for _, p := range effects.Store {
		n.packs.Put(p, n.onSynced(&p.PackHeader))
	}
	// A vote may rest on a body that rides in a block, and the copy of the block that is committed need not carry it.
	for _, w := range effects.Write {
		for i := 0; w.Block != nil && i < len(w.Block.Packs); i++ {
			if p := &w.Block.Packs[i].Pack; p.Body != nil {
				n.packs.Put(p, nil)
			}
		}
	}
	for _, want := range effects.Want {
		n.gather.Want(want.Pack, want.From, n.onSynced(&want.Pack.PackHeader))
	}
}

// Session returns how far a writer has got in the log, as far as this node has committed it.
func (n *node) Session(ctx context.Context, w state.Writer) (state.Session, error) {
	type outcome struct {
		state.Session
		err error
	}
	found := make(chan outcome, 1)
	n.wait(ctx, func() {
		session, err := n.core.Session(w)
		found <- outcome{session, err}
	})
	select {
	case o := <-found:
		return o.Session, o.err
	case <-ctx.Done():
		return state.Session{}, context.Cause(ctx)
	}
}
