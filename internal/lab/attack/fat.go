package attack

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/ledger"
)

// Each attack goes up to a bound and then tries to pass it. So it also shows that the most which is allowed can be carried.
func init() {
	cluster := dev.Options{Spares: 1, Archive: ownArchive}
	noSpanBound := plant.Edit{File: "internal/consensus/chain/pending.go", Old: " || ch.outrunsCertificates(b)", New: ""}
	register(Attack{
		Name:     "fat-join",
		Story:    "a leader commits a padded block that fits a proposal's frame and nothing else, and is then replaced",
		Lockstep: true,
		Cluster:  cluster,
		Rate:     noLoad,
		Play: func(ctx context.Context, s *Scene) error {
			return playFat(ctx, s, []int{ledger.MaxOutlineBytes, ledger.MaxFrameBytes - 2})
		},
		// Either bound alone defeats it.
		WithoutFix: []plant.Edit{noSpanBound, {File: "ledger/bounds.go", Old: " || bulk.OutlineBytes > MaxOutlineBytes", New: ""}},
	})
	register(Attack{
		Name:     "fat-read",
		Story:    "a leader puts an order under more padded blocks than a page of a read holds, with one certificate for them all",
		Lockstep: true,
		Cluster:  cluster,
		Rate:     noLoad,
		Play: func(ctx context.Context, s *Scene) error {
			return playFat(ctx, s, slices.Repeat([]int{ledger.MaxOutlineBytes}, ledger.MaxPageBytes/ledger.MaxOutlineBytes+1))
		},
		WithoutFix: []plant.Edit{noSpanBound},
	})
}

// A block that has no votes after this long has been refused.
const refusedAfter = HarmTimeout

func playFat(ctx context.Context, s *Scene, sizes []int) error {
	h, err := newHaunting(ctx, s, 4)
	if err != nil {
		return err
	}
	height, err := h.fatten(ctx, s, sizes)
	err = errors.Join(err, h.partVoters(false))
	h.Close() // every acceptor has voted for the blocks, so the next leader must commit them
	h.clocks.end()
	if err != nil {
		return err
	}
	return checkCarried(ctx, s, height)
}

// fatten proposes an order, and then padded blocks of the given sizes until one is refused.
// It returns the height of the last that was not, and shows no certificate to anyone.
func (h *haunting) fatten(ctx context.Context, s *Scene, sizes []int) (ledger.Height, error) {
	order, err := h.certifyGhost(ctx)
	if err != nil {
		return 0, err
	}
	parent := order.Blocks[0].Header
	replicated, _, err := h.State()
	if err != nil {
		return 0, err
	}
	replicated.Frontier = replicated.Frontier.With(&parent) // that is all of the state that an empty block shows
	for _, size := range sizes {
		b := &state.Block{Block: new(ledger.Block)}
		b.Header = ledger.Header{Round: parent.Round, Charter: parent.Charter, Height: parent.Height + 1, Parent: parent.Hash(), First: parent.End(), Time: parent.Time}
		b.Barriers = make([]state.Barrier, (size-ledger.Size(b)-ledger.Size(&b.Controls))/ledger.Size(new(state.Barrier)))
		if err := replicated.Seal(b); err != nil {
			return 0, err
		}
		b.Signature = h.Sign(b.Statement()).Signature
		if !h.gatherVotes(ctx, b) {
			s.Say("block %d, of %d bytes, is refused", b.Height, ledger.Size(b))
			break
		}
		parent = b.Header
	}
	s.Say("the order and %d padded blocks have their votes", parent.Height-order.Certificate.Tip.Height)
	return parent.Height, nil
}

// gatherVotes proposes a block, and reports whether all the voters vote for it.
func (h *haunting) gatherVotes(ctx context.Context, b *state.Block) bool {
	h.Do(func(*paxos.Core) { h.ghost = ledger.Certificate{Tip: b.Tip()} })
	h.Send(&paxos.Propose{Block: b}, h.voters...)
	ctx, cancel := context.WithTimeout(ctx, refusedAfter)
	defer cancel()
	return h.Await(ctx, "the block has its votes", func(*paxos.Status) bool { return len(h.ghost.Votes) == len(h.voters) }) == nil
}

// checkCarried requires that a reader, a newcomer and the archive all get past a height.
func checkCarried(ctx context.Context, s *Scene, height ledger.Height) error {
	reader, err := s.Dial(ctx, bench.HospitalName(0), client.Options{Timeout: HarmTimeout})
	if err != nil {
		return err
	}
	soon, cancel := context.WithTimeout(ctx, 2*HarmTimeout)
	defer cancel()
	for _, err := range reader.Read(soon, client.Query{Fresh: true}) {
		if err != nil {
			s.Harm("the log cannot be read: %v", err)
		}
	}

	soon, cancel = context.WithTimeout(ctx, 3*HarmTimeout)
	defer cancel()
	progress, err := s.Operator.Replace(soon, []client.Swap{{Old: "n5", New: "n6"}}, nil)
	if err != nil {
		s.Harm("the liar cannot be replaced: %s", progress.Waiting)
	}

	for giveUp := time.Now().Add(2 * HarmTimeout); ; time.Sleep(settleFor) {
		status, err := s.Operator.Status(ctx)
		switch {
		case err != nil:
			return err
		case status.Archive != nil && status.Archive.KeepFrom > height:
			return nil
		case time.Now().After(giveUp):
			s.Harm("the archive does not get past block %d: %q", height, status.Problems)
			return nil
		}
	}
}
