package attack

import (
	"context"
	"errors"
	"sync/atomic"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:     "ghost-index",
		Story:    "a former leader gives a new replica an empty block that was certified once, in place of the one with a patient's order",
		Lockstep: true,
		Cluster:  dev.Options{Spares: 1, Replicas: 1},
		Rate:     noLoad,
		Play:     playGhostIndex,
		WithoutFix: []plant.Edit{
			{File: "internal/history/descent.go", Old: "*own != last.Header", New: "own == nil"},
		},
	})
}

func playGhostIndex(ctx context.Context, s *Scene) error {
	const replica, hospital, patient = "n7", "hospital-07", "patient 7"
	if err := s.Stop(replica); err != nil { // it joins later
		return err
	}
	h, err := newHaunting(ctx, s, 2)
	if err != nil {
		return err
	}
	ghost, err := h.hideEmptyGhost(ctx)
	if err != nil {
		return err
	}
	var given atomic.Bool
	h.Play(liar.Tricks{
		Say: func(e *paxos.Envelope) bool { // only what it needs to keep up
			_, fetches := e.Message.(*paxos.Fetch)
			return fetches
		},
		Relay: goodParent(ctx, h.Rogue),
		History: historian(h.Rogue, func(r *historyRequest) ledger.Coder {
			// An index asks for many outlines at once.
			if r.kind != askSpan || r.heights.Low != ghost.Certificate.Tip.Height || r.maxBytes <= 1 || r.whole {
				return nil
			}
			given.Store(true)
			return ghost
		}),
	})
	// A replacement brings a checkpoint, at which the replica will begin.
	if _, err := s.Operator.Replace(ctx, []client.Swap{{Old: "n4", New: "n6"}}, func(client.Progress) {}); err != nil {
		return err
	}
	err = h.Await(ctx, "the liar has the checkpoint", func(s *paxos.Status) bool {
		return s.Snapshot != nil && s.Snapshot.Height > ghost.Certificate.Tip.Height
	})
	if err != nil {
		return err
	}
	for range maxRejoins {
		if err := s.rejoin(ctx, replica); err != nil {
			return err
		}
		orders, err := lookUpAt(ctx, s, replica, hospital, patient)
		switch {
		case err != nil:
			s.Harm("the new replica answers no lookup: %v", err)
			return nil
		case len(orders.Entries) == 0:
			s.Harm("a fresh lookup at a hospital's own node says that %s has no order, so a second would be accepted", patient)
			return nil
		case given.Load():
			s.Say("the new replica was given the empty block %d, and has the order all the same", ghost.Certificate.Tip.Height)
			return nil
		}
	}
	return errors.New("the replica never asked the liar")
}

// hideEmptyGhost has an empty block certified, and then puts an order in its place.
func (h *haunting) hideEmptyGhost(ctx context.Context) (*ledger.Span, error) {
	if err := h.freeze(ctx); err != nil {
		return nil, err
	}
	withOrder, err := h.makeGhost()
	if err != nil {
		return nil, err
	}
	empty, err := h.makeBlock(withOrder.Round, withOrder.Charter, nil)
	if err != nil {
		return nil, err
	}
	ghost, err := h.certify(ctx, empty)
	if err != nil {
		return nil, err
	}
	return ghost, h.hide(ctx, &withOrder.Packs[0].Pack)
}

func lookUpAt(ctx context.Context, s *Scene, node, hospital, key string) (*client.History, error) {
	c, err := s.Dial(ctx, hospital, client.Options{Node: node})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return c.Lookup(ctx, key, client.LookupOptions{Fresh: true})
}
