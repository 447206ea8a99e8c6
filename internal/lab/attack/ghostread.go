package attack

import (
	"context"
	"errors"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:     "ghost-read",
		Story:    "an acceptor offers the plain reader of a gateway-only node an order with no proof, and then one from a block that the log goes on without",
		Lockstep: true,
		Rate:     noLoad,
		Play:     playGhostRead,
		WithoutFix: []plant.Edit{
			{File: "internal/server/passed.go", Old: "return res, s.takePage(ctx, from, req, res)", New: "return res, nil"},
		},
	})
}

func playGhostRead(ctx context.Context, s *Scene) error {
	gateway, err := s.AddGateway(ctx)
	if err != nil {
		return err
	}
	ward, err := s.plainClient(sixthNode)
	if err != nil {
		return err
	}
	h, err := newHaunting(ctx, s, 2)
	if err != nil {
		return err
	}
	home := new(falseHome)
	if _, err := home.serve(ctx, s, h.Config); err != nil {
		return err
	}
	// show has the liar answer one read, and reports whether the reader is given the forged order.
	show := func(ctx context.Context, page *api.ReadResponse) (bool, error) {
		if err := turnToLiar(ctx, ward); err != nil {
			return false, err
		}
		home.page.Store(page)
		res, err := ward.ReadPage(ctx, &api.ReadRequest{})
		if home.page.Load() != nil {
			return false, errors.New("the liar was not asked")
		}
		return slices.ContainsFunc(res.GetEntries(), func(e *api.Entry) bool { return string(e.Payload) == forgedOrder }), err
	}

	page := &api.ReadResponse{Next: 1, End: 1, Entries: []*api.Entry{{Payload: []byte(forgedOrder)}}}
	fooled, err := show(ctx, page)
	if err != nil {
		return err
	} else if fooled {
		s.Harm("a reader is given %q, of which there is no proof", forgedOrder)
	}

	ghost, err := h.certifyGhost(ctx)
	if err != nil {
		return err
	}
	packs := ghost.Blocks[0].Packs
	entries, _, err := pack.Open(&packs[0].Pack)
	if err != nil {
		return err
	}
	selected := &api.SelectedPack{Placement: ledger.Marshal(ledger.NewPackTree(packs).Place(0)), Indexes: []uint64{0}, Entries: entries, Paths: [][]byte{nil}}
	page.Selection = &api.Selection{Commit: ledger.Marshal(new(ghost.Commit(0))), Packs: []*api.SelectedPack{selected}}
	calling, hangUp := context.WithCancel(ctx)
	defer hangUp()
	given := make(chan bool, 1)
	go func() {
		fooled, _ := show(calling, page) // if the liar is not asked, the ghost is not saved, and that is reported
		given <- fooled
	}()
	s.wantWithheld(ctx, gateway, ghost.Blocks[0].Tip(), hangUp, given)
	if err := h.hide(ctx, nil); err != nil {
		return err
	}
	return s.wantConviction(ctx, h.Config.Name, gateway)
}
