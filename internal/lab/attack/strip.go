package attack

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:    "strip",
		Story:   "an acceptor gives a newcomer true history without its certificates, so that no read or receipt can end within it",
		Cluster: dev.Options{Spares: 2},
		Rate:    noLoad,
		Play:    playStrip,
		WithoutFix: []plant.Edit{
			{File: "internal/history/spacing.go", Old: "!b.store.BareChain(chain)", New: "true"},
			{File: "internal/history/backfill.go", Old: "!settled && b.store.BareChain(chain)", New: "settled && false"},
		},
	})
}

const (
	// A node promises a certificate within certificateEvery blocks of any that it holds.
	certificateEvery = 256
	strippedBlocks   = certificateEvery + 50
)

func playStrip(ctx context.Context, s *Scene) error {
	const newcomer = "n7"
	rogue, err := s.Corrupt(ctx, "n5")
	if err != nil {
		return err
	}
	if err := buryOrders(ctx, s); err != nil {
		return err
	}
	var given atomic.Bool
	rogue.Play(liar.Tricks{History: historian(rogue, func(r *historyRequest) ledger.Coder {
		blocks, err := rogue.Blocks()
		if err != nil || r.kind != askChain || r.heights.High > ledger.Height(len(blocks)) || r.heights.Len() < strippedBlocks {
			return nil
		}
		given.Store(true)
		return &blockstore.Chain{Blocks: blocks[r.heights.Low-1 : r.heights.High]}
	})})
	for range maxRejoins {
		if rogue.Status().Leads() { // the leader is asked last
			handOver(rogue)
		}
		if err := s.rejoin(ctx, newcomer); err != nil {
			return err
		}
		if err := awaitFirstBlock(ctx, s, newcomer); err != nil {
			return err
		}
		if given.Load() {
			return checkFirstReceipt(ctx, s, newcomer)
		}
	}
	return errors.New("the newcomer never asked the liar")
}

// handOver has n1 take the lead.
func handOver(rogue *liar.Rogue) {
	status := rogue.Status()
	transfer := &paxos.Transfer{Certified: status.Committed.Charter, Generation: status.Membership.Generation, Acceptors: status.Charter.Acceptors.Nodes()}
	rogue.Send(transfer, status.Membership.Named("n1").Key())
}

// buryOrders appends orders, each in a block of its own. Two replacements then bring two checkpoints,
// so that a node with an empty disk begins at a snapshot and copies the orders afterwards.
func buryOrders(ctx context.Context, s *Scene) error {
	c, err := s.Dial(ctx, "hospital-01", client.Options{})
	if err != nil {
		return err
	}
	w, err := c.NewWriter(ctx)
	for i := 0; i < strippedBlocks && err == nil; i++ {
		_, err = w.Append(ctx, "patient 7", []byte("an order"))
	}
	for _, swap := range []client.Swap{{Old: "n3", New: "n6"}, {Old: "n4", New: "n7"}} {
		if err == nil && pause(ctx, time.Second) { // replacements bring at most one checkpoint a second
			_, err = s.Operator.Replace(ctx, []client.Swap{swap}, func(client.Progress) {})
		}
	}
	return err
}

// awaitFirstBlock returns once a node has copied the log back to its beginning.
func awaitFirstBlock(ctx context.Context, s *Scene, name string) error {
	node, err := s.Node(name)
	if err != nil {
		return err
	}
	for copied := false; !copied; {
		if !pause(ctx, lieEvery) {
			return ctx.Err()
		}
		// The folder is in use, and at first is empty.
		_ = blockstore.ReadEvidence(node.DataDir, s.Operator.Genesis().ID(), func(e *blockstore.Evidence) error {
			copied = copied || len(e.Proposals) > 0 && e.Proposals[0].Height == 1
			return nil
		})
	}
	return nil
}

func checkFirstReceipt(ctx context.Context, s *Scene, node string) error {
	c, err := s.Dial(ctx, "hospital-40", client.Options{Node: node})
	if err != nil {
		return err
	}
	for e, err := range c.Read(ctx, client.Query{Key: "patient 7", Limit: 1}) {
		if err != nil {
			s.Harm("%s cannot serve the first order: %v", node, err)
			return nil
		}
		blocks := len(e.Receipt.Commit.Proposals)
		s.Say("%s was given blocks with no certificates, and its receipt for the first order runs through %d", node, blocks)
		if blocks > certificateEvery {
			s.Harm("%s holds %d blocks with no certificate, and must serve them all at once or not at all", node, blocks)
		}
		return nil
	}
	return errors.New("the first order is not in the log")
}
