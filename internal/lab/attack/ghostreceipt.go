package attack

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:     "ghost-duplicate",
		Story:    "an acceptor has a gateway-only node answer a resend from a block that the log goes on without",
		Lockstep: true,
		Rate:     noLoad,
		Play:     playGhostDuplicate,
		WithoutFix: []plant.Edit{
			{File: "internal/server/word.go", Old: "trace := keeping(s.commits, api.LogClient.Trace)", New: "trace := api.LogClient.Trace"},
		},
	})
	register(Attack{
		Name:  "false-receipt",
		Story: "an acceptor gives the plain caller of a gateway-only node a true commit with a false order, and a page that passes over an order",
		Rate:  noLoad,
		Play:  playFalseReceipt,
		WithoutFix: []plant.Edit{
			{File: "internal/server/passed.go", Old: "return s.lineage.Branch().CheckReceipt(&receipt)", New: "return nil"},
			{File: "internal/server/passed.go", Old: "if res.From != req.From &&", New: "if false &&"},
		},
	})
}

// A hauntedGateway is a gateway-only node whose upstream is a liar, with a caller that verifies nothing.
type hauntedGateway struct {
	*haunting
	node dev.Node
	ward api.LogClient
	home *falseHome
}

func newHauntedGateway(ctx context.Context, s *Scene) (g *hauntedGateway, err error) {
	g = &hauntedGateway{home: new(falseHome)}
	if g.node, err = s.AddGateway(ctx); err != nil {
		return nil, err
	}
	if g.ward, err = s.plainClient(sixthNode); err != nil {
		return nil, err
	}
	if _, err := plainAppend(ctx, g.ward, "ward", 1, "", "warfarin 5 mg"); err != nil {
		return nil, err
	}
	if g.haunting, err = newHaunting(ctx, s, 2); err != nil {
		return nil, err
	}
	return g, nil
}

// turnToLiar asks a node for a charter that only the liar claims to know, so that the node takes the liar for its upstream.
func turnToLiar(ctx context.Context, node api.LogClient) error {
	_, err := node.Lineage(ctx, &api.LineageRequest{Charter: make([]byte, len(ledger.Hash{}))})
	return err
}

func playGhostDuplicate(ctx context.Context, s *Scene) error {
	g, err := newHauntedGateway(ctx, s)
	if err != nil {
		return err
	}
	ghost, err := g.certifyGhost(ctx)
	if err != nil {
		return err
	}
	packs := ghost.Blocks[0].Packs
	_, tree, err := pack.Open(&packs[0].Pack)
	if err != nil {
		return err
	}
	listed := &packer.Listed{Commit: new(ghost.Commit(0)), Pack: ledger.NewPackTree(packs).Place(0)}
	g.home.trace = func(*api.TraceRequest) *api.TraceResponse {
		return &api.TraceResponse{Acknowledgements: packer.Acknowledgements([]packer.Answer{{Listed: listed, Path: tree.Path(0)}})}
	}
	if _, err := g.home.serve(ctx, s, g.Config); err != nil {
		return err
	}
	if err := turnToLiar(ctx, g.ward); err != nil {
		return err
	}
	res, err := g.ward.Trace(ctx, &api.TraceRequest{})
	if err != nil || len(res.GetAcknowledgements()) == 0 {
		return errors.Join(errors.New("the caller was not given the ghost"), err)
	}
	if err := g.hide(ctx, nil); err != nil {
		return err
	}
	return s.wantConviction(ctx, g.Config.Name, g.node)
}

func playFalseReceipt(ctx context.Context, s *Scene) error {
	g, err := newHauntedGateway(ctx, s)
	if err != nil {
		return err
	}
	sound, err := g.ward.Receipt(ctx, &api.ReceiptRequest{})
	if err != nil {
		return err
	}
	var receipt ledger.Receipt
	if err := json.Unmarshal([]byte(sound.GetReceipt()), &receipt); err != nil {
		return err
	}
	receipt.Entry.Payload = []byte(forgedOrder)
	forged, err := json.Marshal(receipt)
	if err != nil {
		return err
	}
	if _, err := g.home.serve(ctx, s, g.Config); err != nil {
		return err
	}

	if err := turnToLiar(ctx, g.ward); err != nil {
		return err
	}
	g.home.receipt.Store(&api.ReceiptResponse{Receipt: string(forged)})
	res, err := g.ward.Receipt(ctx, &api.ReceiptRequest{})
	if err != nil || g.home.receipt.Load() != nil {
		return errors.Join(errors.New("the liar was not asked for a receipt, or no one else was"), err)
	} else if strings.Contains(res.GetReceipt(), string(forged)) {
		s.Harm("a caller's own node gives it a receipt of %q, which is in no block", forgedOrder)
	}

	if err := turnToLiar(ctx, g.ward); err != nil {
		return err
	}
	g.home.page.Store(&api.ReadResponse{From: 1, Next: 1, End: 1})
	page, err := g.ward.ReadPage(ctx, &api.ReadRequest{})
	if err != nil || g.home.page.Load() != nil {
		return errors.Join(errors.New("the liar was not asked for a page, or no one else was"), err)
	} else if len(page.GetEntries()) == 0 {
		s.Harm("a caller that reads from position 0 is told to go on from %d, and is given no order", page.GetNext())
	}
	return nil
}
