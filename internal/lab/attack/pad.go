package attack

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:       "pad",
		Story:      "a leader pads a valid charter to megabytes, which every later receipt and newcomer would have to carry",
		Play:       playPad,
		WithoutFix: []plant.Edit{{File: "ledger/charter.go", Old: "err := c.checkLean(base); err != nil", New: "err := c.checkLean(base); false"}},
	})
	register(Attack{
		Name:       "churn",
		Story:      "a leader opens one round after another as fast as it can, and each leaves a charter for ever",
		Play:       playChurn,
		WithoutFix: []plant.Edit{{File: "internal/consensus/paxos/matchmaker.go", Old: " || !mm.spendBooking(from)", New: ""}},
	})
}

const (
	padBytes        = 2 << 20
	maxLineageBytes = 256 << 10 // a dozen honest rounds take a tenth of this

	campaignTime = 2 * time.Second

	churnTries = 100
	churnBurst = 32 // rounds that one leader may open at once; after that, one a second
)

func leadingRogue(ctx context.Context, s *Scene) (*liar.Rogue, error) {
	rogue, err := s.Corrupt(ctx, "n5")
	if err != nil {
		return nil, err
	}
	return rogue, rogue.Lead(ctx)
}

// reopen has the rogue's core open another round, by handing the lead to itself.
func reopen(rogue *liar.Rogue) {
	rogue.Do(func(core *paxos.Core) {
		s := core.Status()
		_ = core.Step(s.Charter.Round.Leader.Node, &paxos.Transfer{Certified: s.Committed.Charter, Generation: s.Membership.Generation, Acceptors: s.Charter.Acceptors.Nodes()})
	})
}

// lineageNow returns the charters that a new receipt carries.
func lineageNow(ctx context.Context, s *Scene) ([]*ledger.Charter, error) {
	c, err := s.Dial(ctx, bench.HospitalName(0), client.Options{Timeout: HarmTimeout})
	if err != nil {
		return nil, err
	}
	w, err := c.NewWriter(ctx)
	if err != nil {
		return nil, err
	}
	receipt, err := w.Append(ctx, "", []byte("an order"))
	if err != nil {
		return nil, err
	}
	return c.WithLineage(receipt).Lineage, nil
}

func playPad(ctx context.Context, s *Scene) error {
	rogue, err := leadingRogue(ctx, s)
	if err != nil {
		return err
	}
	padded := false
	rogue.Play(liar.Tricks{Say: func(e *paxos.Envelope) bool {
		if m, ok := e.Message.(*paxos.Propose); ok && m.Charter != nil && !padded {
			block, outline, charter := *m.Block, *m.Block.Block, *m.Charter
			block.Block = &outline
			forged := paxos.Propose{Block: &block}
			charter.Yields = slices.Repeat(charter.Yields, padBytes/ledger.Size(&charter.Yields[0]))
			forged.Charter, forged.Header.Charter = &charter, charter.Hash()
			forged.Signature = rogue.Sign(forged.Statement()).Signature
			rogue.Send(&forged, e.To...)
			padded = true
		}
		return !padded
	}})
	// On a busy machine a campaign may be given up, or lose to another node's. So the rogue stands until it opens a round.
	for sent := false; !sent; {
		reopen(rogue)
		soon, cancel := context.WithTimeout(ctx, campaignTime)
		err := rogue.Await(soon, "it has sent the charter", func(*paxos.Status) bool { return padded })
		cancel()
		sent = err == nil
		if !sent && ctx.Err() != nil {
			return err
		}
	}
	lineage, err := lineageNow(ctx, s)
	bytes := 0
	for _, charter := range lineage {
		bytes += ledger.Size(charter)
	}
	if s.Say("a receipt now carries %d bytes of charters", bytes); bytes > maxLineageBytes {
		s.Harm("every receipt carries %d bytes of charters", bytes)
	}
	return err
}

func playChurn(ctx context.Context, s *Scene) error {
	rogue, err := leadingRogue(ctx, s)
	if err != nil {
		return err
	}
	began, opened := time.Now(), 0
	for ; opened < churnTries; opened++ {
		before := rogue.Status().Charter.Round
		reopen(rogue)
		soon, cancel := context.WithTimeout(ctx, 5*settleFor)
		err := rogue.Await(soon, "the round is certified", func(status *paxos.Status) bool { return before.Less(status.Charter.Round) })
		if cancel(); err != nil {
			break
		}
	}
	took := time.Since(began)
	if s.Say("it opened %d rounds in %v", opened, took.Round(time.Millisecond)); opened > churnBurst+int(took.Seconds())+1 {
		s.Harm("one leader added %d charters in %v", opened, took.Round(time.Millisecond))
	}
	rogue.Close()
	return nil
}
