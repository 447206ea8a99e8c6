package attack

import (
	"context"
	"errors"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:     "ghost-skip",
		Story:    "a leader has an acceptor that holds the true blocks commit a ghost, and then skip back to the true log with a snapshot",
		Lockstep: true,
		Rate:     noLoad,
		Play:     playGhostSkip,
		WithoutFix: []plant.Edit{
			{File: "internal/store/blockstore/catalog.go", Old: "&& u.Proposal.Parent != c.Top.Tip.Hash", New: "&& false"},
		},
	})
}

func playGhostSkip(ctx context.Context, s *Scene) error {
	const victim, hospital = "n2", "hospital-02"
	h, err := newHaunting(ctx, s, 2)
	if err != nil {
		return err
	}
	ghost, err := h.certifyGhost(ctx)
	if err != nil {
		return err
	}
	shown, err := state.Open(ghost.Blocks[0])
	if err != nil {
		return err
	}
	blocks, snapshot, err := h.makeBlocksToCheckpoint()
	if err != nil {
		return err
	}
	membership := h.Status().Membership
	to := membership.Named(victim).Key()
	h.Do(func(*paxos.Core) { h.voters = []ledger.Key{membership.Named("n1").Key(), to} })
	var last *ledger.Span
	for _, b := range blocks {
		if last, err = h.certify(ctx, b); err != nil {
			return err
		}
	}
	h.fallSilent()
	// The victim convicts the liar on the first of these, but by then the second has come.
	h.Send(&paxos.Blocks{Committed: []*state.Block{shown}, Certificate: ghost.Certificate}, to)
	h.Send(&paxos.Blocks{Snapshot: snapshot, Committed: blocks[len(blocks)-1:], Certificate: last.Certificate}, to)
	if err := s.awaitHeight(ctx, victim, shown.Height); err != nil {
		return err
	}
	h.clocks.end()

	s.Forker = h.Config.Name
	s.ExpectHalt = true
	if s.awaitConviction(ctx, h.Config.Name) {
		return nil
	}
	s.Harm("%s has committed a block that the log goes on without, and the cluster knows of no fork", victim)
	c, err := s.Dial(ctx, hospital, client.Options{Node: victim})
	if err != nil {
		return err
	}
	for e, err := range c.Read(ctx, client.Query{From: shown.First, Limit: 1, Fresh: true}) {
		if err == nil && string(e.Payload) == forgedOrder {
			s.Harm("%s gives a fresh read %q", victim, forgedOrder)
		}
	}
	return nil
}

// awaitHeight returns once a node has committed a block at the given height. It needs no quorum.
func (s *Scene) awaitHeight(ctx context.Context, name string, height ledger.Height) error {
	node, err := s.plainClient(name)
	if err != nil {
		return err
	}
	return awaitTrue(ctx, name+" has committed the block", func() bool {
		list, _ := node.Members(ctx, &api.MembersRequest{})
		return list.GetHeight() >= uint64(height)
	})
}

// makeBlocksToCheckpoint signs three blocks above the committed one. The first has an order, and the last is a checkpoint.
func (h *haunting) makeBlocksToCheckpoint() (blocks []*state.Block, snapshot *state.Snapshot, _ error) {
	first, err := h.makeOrder(laterOrder)
	if err != nil {
		return nil, nil, err
	}
	s, _, err := h.State()
	if err != nil {
		return nil, nil, err
	}
	err = s.Apply(first)
	for blocks = append(blocks, first); len(blocks) < 3; {
		parent := blocks[len(blocks)-1]
		b := &state.Block{Block: new(ledger.Block)}
		b.Header = ledger.Header{Round: parent.Round, Charter: parent.Charter, Height: parent.Height + 1, Parent: parent.Hash(), First: parent.End(), Time: parent.Time}
		if len(blocks) == 2 {
			snapshot = s.Snapshot(b.Height)
			b.Checkpoint = new(snapshot.Hash())
		}
		err = errors.Join(err, s.Seal(b))
		b.Signature = h.Sign(b.Statement()).Signature
		blocks = append(blocks, b)
	}
	return blocks, snapshot, err
}
