package attack

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:     "take-back",
		Story:    "a leader gets votes for a block in which an order rides, and has it committed from a copy that carries another body in the order's place",
		Cluster:  dev.Options{Acceptors: 3},
		Lockstep: true,
		Rate:     noLoad,
		Play:     playTakeBack,
		WithoutFix: []plant.Edit{
			{File: "internal/node/mempool.go", Old: "n.storeRiders(w.Block)", New: "_ = w"},
		},
	})
}

func playTakeBack(ctx context.Context, s *Scene) error {
	const order = "warfarin"
	rogue, err := s.Corrupt(ctx, "n3")
	if err != nil {
		return err
	}
	h := &haunting{Rogue: rogue, clocks: newLockstep(ctx, s, rogue)}
	h.voters = slices.DeleteFunc(rogue.Status().Charter.Acceptors.Nodes(), func(node ledger.Key) bool { return node == rogue.Seat.Node })
	rogue.Play(h.clocks.wrap(liar.Tricks{Hear: h.hear, Say: h.say}))
	c, err := s.Dial(ctx, "hospital-09", client.Options{}) // it has no node to keep its packs
	if err != nil {
		return err
	}
	writer, err := c.NewWriter(ctx)
	if err != nil {
		return err
	}
	if _, err := writer.Append(ctx, "", []byte("opens the stream")); err != nil {
		return err
	}
	if err := h.freezeAmong(ctx, "n1", "n2"); err != nil {
		return err
	}
	if err := writer.Send(ctx, "ann", []byte(order), func(*ledger.Receipt, error) {}); err != nil {
		return err
	}
	riding, err := h.awaitOffer(ctx, order)
	if err != nil {
		return err
	}
	position, err := h.takeBack(ctx, riding)
	if err != nil {
		return err
	}
	if err := writer.Flush(ctx); err != nil {
		return fmt.Errorf("the order was not acknowledged: %w", err)
	}
	rogue.Close()
	h.clocks.end()

	for e, err := range c.Read(ctx, client.Query{From: position, Limit: 1}) {
		if err != nil || string(e.Payload) != order {
			s.Harm("the acknowledged order cannot be read at position %d: %v", position, err)
		}
	}
	return nil
}

// takeBack has the voters commit a pack by way of a snapshot, from a larger copy of its block that has only a decoy's body. It returns the pack's position.
func (h *haunting) takeBack(ctx context.Context, riding *ledger.Pack) (ledger.Position, error) {
	s, last, err := h.State()
	if err != nil {
		return 0, err
	}
	decoy, err := h.makeDecoy(last.Height)
	if err != nil {
		return 0, err
	}
	seal := func(checkpoint *ledger.Hash, packs ...ledger.Pack) *state.Block {
		b := &state.Block{Block: new(ledger.Block), Controls: state.Controls{Checkpoint: checkpoint}}
		b.Header = ledger.Header{Round: last.Round, Charter: last.Charter, Height: last.Height + 1, Parent: last.Hash(), First: last.End(), Time: last.Time}
		for _, p := range packs {
			summary, failed := pack.ParseSummary(&p)
			if failed == nil {
				failed = s.List(b, &p, summary)
			}
			err = errors.Join(err, failed)
		}
		err = errors.Join(err, s.Seal(b))
		b.Signature = h.Sign(b.Statement()).Signature
		last = b.Header
		return b
	}
	empty := seal(nil)
	snapshot := s.Snapshot(last.Height + 1)
	outline := *decoy
	outline.Body = nil
	b := seal(new(snapshot.Hash()), *riding, outline)
	if err != nil {
		return 0, err
	}
	h.Send(&mempool.Copy{Pack: *decoy}, h.voters...)
	h.Send(&paxos.Propose{Block: empty}, h.voters...)
	certified, err := h.certify(ctx, b)
	if err != nil {
		return 0, err
	}
	swapped := b.Outline()
	swapped.Packs[1].Body = decoy.Body
	honest := ledger.Certificate{Tip: b.Tip(), Votes: certified.Certificate.Votes[1:]}
	h.Send(&paxos.Blocks{Snapshot: snapshot, Committed: []*state.Block{{Block: swapped}}, Certificate: honest}, h.voters...)
	return b.First, nil
}

// makeDecoy returns a pack of the rogue's own that is larger than an order.
func (h *haunting) makeDecoy(height ledger.Height) (*ledger.Pack, error) {
	c := h.Config.Credentials
	e := ledger.Entry{Origin: c.Hospital, System: "decoy", Writer: "w", Sequence: 1, Payload: make([]byte, 4<<10)}
	rand.Read(e.Payload)
	header := ledger.PackHeader{Signer: *c.Signer(), Run: 1, Number: 1, Last: height + 100}
	p, _, err := pack.Make(h.Config.Genesis.ID(), c.PrivateKey, header, [][]byte{ledger.Marshal(&e)}, nil)
	return p, err
}
